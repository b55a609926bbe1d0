package distribution

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/epoch/bulk"
	"mosaiccommons.example/hypermesh/internal/epoch/cache"
)

// A download has no time limit, and keeps every byte that it has received. So it costs nothing to leave
// a source or a path, and one rule covers those that are slow, broken or hostile: try the next.

const (
	// A connection that carries less than the smallest supported line, of 5 Mbit/s, gives way to another.
	minBytesPerSecond = 500_000
	rateInterval      = time.Minute
)

var errSlowSource = errors.New("the transfer is slow, so it continues on another connection")

// downloadSnapshot tries the sources in turn, each over TCP and then inside its link, and returns the last error.
func (s *Service) downloadSnapshot(request epoch.FetchRequest, sources []epoch.Source) (err error) {
	s.lastSource = epoch.Source{}
	for _, source := range sources {
		for _, client := range s.listClients(source) {
			var receivedSize int64
			if receivedSize, err = s.downloadFrom(client, request); err == nil {
				s.lastSource = epoch.Source{}
				s.postCompletion(func(clock.Instant) { s.downloads.Increment() })
				return nil
			}
			if receivedSize > 0 {
				s.lastSource = source
			}
			if errors.Is(err, bulk.ErrRefused) { // the path works
				break
			}
		}
	}
	s.collectGarbage() // the disk may be full
	return err
}

// listSources adds the source that last made progress, which may be the only one and need not offer the snapshot again.
func (s *Service) listSources(request epoch.FetchRequest) []epoch.Source {
	if s.lastSource == (epoch.Source{}) || slices.Contains(request.Sources, s.lastSource) {
		return request.Sources
	}
	return append(slices.Clone(request.Sources), s.lastSource)
}

// listClients returns the paths to source. TCP costs less, but a link is known to work, also where
// TCP is filtered or its segments exceed the path's MTU.
func (s *Service) listClients(source epoch.Source) (clients []bulk.Client) {
	if source.Endpoint.IsValid() {
		clients = append(clients, bulk.Client{Endpoint: source.Endpoint.String(), Relay: source.Relay})
	}
	return append(clients, bulk.Client{Endpoint: source.Relay.Tag().String(), Relay: source.Relay, Dial: s.config.DialOverLink})
}

// downloadFrom continues the download on one path. Each repetition follows a stored revision, so their number is finite.
func (s *Service) downloadFrom(client bulk.Client, request epoch.FetchRequest) (receivedSize int64, err error) {
	for {
		size, err := s.receiveTransfer(client, request)
		if receivedSize += size; !errors.Is(err, cache.ErrPartIsStored) {
			return receivedSize, err
		}
	}
}

// receiveTransfer continues the download on one connection.
func (s *Service) receiveTransfer(client bulk.Client, request epoch.FetchRequest) (receivedSize int64, err error) {
	ctx, cancel := context.WithCancelCause(s.ctx)
	defer cancel(nil)
	missing := s.cache.FindMissingPart(request.Manifest.SnapshotReference())
	partial := s.cache.FindPartial(missing.Hash)
	download := bulk.Download{
		Target: missing.Hash, Bases: partial.ListBases(s.cache.ListKnownSnapshots(request.Bases)),
		From: bulk.Position{Prefix: partial.Header, Offset: partial.Size},
	}
	var input countingReader
	err = client.DownloadTransfer(ctx, download, func(transfer io.Reader, isResumed bool) error {
		if !isResumed {
			partial = cache.Partial{}
		}
		input.Reader = transfer
		go cancelIfSlow(ctx, &input.size, cancel)
		return s.cache.StoreDownload(s.ctx, missing, partial, &input)
	})
	return input.size.Load(), err
}

func cancelIfSlow(ctx context.Context, receivedSize *atomic.Int64, cancel context.CancelCauseFunc) {
	for previousSize := int64(0); clock.Sleep(ctx, rateInterval); {
		size := receivedSize.Load()
		if size-previousSize < minBytesPerSecond*int64(rateInterval/time.Second) {
			cancel(errSlowSource)
		}
		previousSize = size
	}
}

type countingReader struct {
	io.Reader
	size atomic.Int64
}

func (r *countingReader) Read(buffer []byte) (int, error) {
	size, err := r.Reader.Read(buffer)
	r.size.Add(int64(size))
	return size, err
}
