// Package publisher holds the publishers' side of epochs: keys, signing with a durable record of what
// was signed, handing a manifest to the mesh, and sampling its adoption.
package publisher

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/epoch/bulk"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/progress"
)

// Publication is an epoch to hand to the mesh.
type Publication struct {
	Manifest *epoch.SignedManifest
	Snapshot *graph.Snapshot // may be nil if the relay has it
	Base     *graph.Snapshot // optional: if the relay has it, only the difference between the bases is uploaded
	Progress io.Writer       // optional: receives the progress of the upload
}

// Publish hands the epoch to the first of endpoints that accepts it, and returns that endpoint.
// Repeating it is harmless.
func (p Publication) Publish(ctx context.Context, endpoints []string) (string, error) {
	switch missing := p.Manifest.CountMissingSignatures(); {
	case missing > 0:
		return "", fmt.Errorf("manifest has %d of the %d required signatures", len(p.Manifest.Signatures), p.Manifest.Publishers.Threshold)
	case p.Snapshot != nil && p.Snapshot.Hash() != p.Manifest.Snapshot:
		return "", fmt.Errorf("snapshot has hash %s, but the manifest names %s", p.Snapshot.Hash(), p.Manifest.Snapshot)
	case len(endpoints) == 0:
		return "", errors.New("there is no relay endpoint to publish to")
	}
	var failures []error
	var handoverClients []bulk.Client // of relays that lack the snapshot; a last resort
	for _, endpoint := range endpoints {
		client := bulk.Client{Endpoint: endpoint}
		err := client.PublishEpoch(ctx, p.Manifest, nil)
		if errors.Is(err, bulk.ErrNoSnapshot) && p.Snapshot != nil {
			err = p.uploadSnapshot(ctx, client)
		} else if errors.Is(err, bulk.ErrNoSnapshot) && !p.Manifest.Successors.IsZero() {
			handoverClients = append(handoverClients, client)
		}
		if err == nil {
			return endpoint, nil
		}
		failures = append(failures, err)
	}
	for _, client := range handoverClients {
		err := client.PublishHandover(ctx, p.Manifest)
		if err == nil {
			return "", fmt.Errorf("%s accepted the handover, so only the successors can publish now, but epoch %d cannot activate unless another relay has its snapshot: %w",
				client.Endpoint, p.Manifest.Number, bulk.ErrNoSnapshot)
		}
		failures = append(failures, err)
	}
	if !p.Manifest.Successors.IsZero() {
		failures = append(failures, errors.New("a relay whose answer was lost may have the handover, so keep both sets of keys until one has published an epoch"))
	}
	return "", fmt.Errorf("no relay accepted epoch %d:\n%w", p.Manifest.Number, errors.Join(failures...))
}

// uploadSnapshot first omits what the relay holds. If that fails it uploads everything, because a
// relay holds a snapshot in memory even if its files have been erased or damaged.
func (p Publication) uploadSnapshot(ctx context.Context, client bulk.Client) error {
	held := listHeldSnapshots(ctx, client)
	err := p.uploadTransfer(ctx, client, held)
	if err != nil && len(held) > 0 && !errors.Is(err, bulk.ErrRejected) && ctx.Err() == nil {
		err = p.uploadTransfer(ctx, client, nil)
	}
	return err
}

func (p Publication) uploadTransfer(ctx context.Context, client bulk.Client, held []graph.Hash) error {
	reader, writer := io.Pipe()
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		meter := progress.NewMeter(p.Progress, "uploading to "+client.Endpoint, 0)
		defer meter.Close()
		writer.CloseWithError(p.writeTransfer(io.MultiWriter(writer, meter), held))
	}()
	err := client.PublishEpoch(ctx, p.Manifest, reader)
	reader.Close()
	<-finished // the caller may unmap the snapshots
	return err
}

func listHeldSnapshots(ctx context.Context, client bulk.Client) (held []graph.Hash) {
	probe, _ := client.FetchProbe(ctx) // without an answer, everything is uploaded
	for _, info := range probe.Epochs {
		if info.IsHeld() {
			held = append(held, info.Snapshot)
		}
	}
	return held
}

// writeTransfer writes the revisions from the newest backwards and then the base, until the relay
// holds the rest.
func (p Publication) writeTransfer(output io.Writer, held []graph.Hash) error {
	for _, revision := range slices.Backward(p.Snapshot.Revisions()) {
		if _, err := output.Write(revision.Bytes()); err != nil || slices.Contains(held, revision.Previous.Hash) {
			return err
		}
	}
	earlier := graph.NewEmpty()
	if p.Base != nil && slices.Contains(held, p.Base.Hash()) {
		earlier = p.Base.Base()
	}
	return graph.WriteDelta(output, earlier, p.Snapshot.Base())
}
