package accounts

import (
	"io"
	"strings"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/accounts/exportfile"
	"mosaiccommons.example/hypermesh/internal/accounts/importcancel"
	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/forward"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
)

// newHomeProbeTimeout bounds the wait for the answer of an exported account's new home.
const newHomeProbeTimeout = 5 * time.Second

// ExportAccount retires account and writes its export to output. The account's operation ends before
// the first write, because an owner can call this and read slowly.
func (c *Coordinator) ExportAccount(t *Task, account string, requested client.Move, output io.Writer) error {
	if err := c.waitUntilReconciled(t); err != nil {
		return err
	}
	record, err := c.index.findRecord(t, account)
	if err != nil {
		return err
	}
	id := record.ID
	if c.writingExports[id] {
		return message.Refuse(message.CodeConflict, "another export of account %.80q is still being written", account)
	}
	c.writingExports[id] = true
	defer delete(c.writingExports, id)
	move, replaced, err := c.validateMove(t, record, requested)
	if err != nil {
		return err
	}
	hasNoFile := replaced.Destination == 0 || c.isExportUnfinished(replaced)
	record, export, err := c.retireAccount(t, id, move, replaced)
	if hasNoFile { // also after an error, which may follow the retirement
		c.unfinishedExports[id] = c.shards.chooseShard(id).findExport(id)
	}
	if err != nil {
		return err
	}
	return c.writeExport(t, record, export, move, output)
}

// isExportUnfinished reports whether this process has retired the account, and has written no whole file of it since.
func (c *Coordinator) isExportUnfinished(subject importcancel.Subject) bool {
	return c.unfinishedExports[subject.Account] == subject
}

// validateMove also returns the earlier export, once a redirect may replace it.
func (c *Coordinator) validateMove(t *Task, record accountstore.Record, requested client.Move) (move message.Move, replaced importcancel.Subject, err error) {
	move.Redirect, move.IsForced = requested.Redirect, requested.Force
	if err := move.Destination.UnmarshalText([]byte(requested.To)); err != nil {
		return move, replaced, message.Refuse(message.CodeInvalid, "to: %v", err)
	}
	if move.Destination == 0 {
		return move, replaced, message.Refuse(message.CodeInvalid, "to is %s, expected the ID of a relay", move.Destination)
	}
	if requested.Force && !requested.Redirect {
		return move, replaced, message.Refuse(message.CodeInvalid, "force is valid only with redirect")
	}
	if len(requested.URLs) > client.MaxMoveURLs || requested.Adoption && len(requested.URLs) == 0 {
		return move, replaced, message.Refuse(message.CodeInvalid, "urls has %d URLs, expected at most %d, and one for an adoption", len(requested.URLs), client.MaxMoveURLs)
	}
	for _, url := range requested.URLs {
		if err := client.CheckMoveURL(url); err != nil {
			return move, replaced, message.Refuse(message.CodeInvalid, "urls: %v", err)
		}
	}
	move.URLs, move.IsAdoption, move.PushSigner = strings.Join(requested.URLs, " "), requested.Adoption, c.config.PushSigner
	move.IsCancellation = move.Destination == c.shards.getFirst().tag
	home := c.shards.getHome(record)
	replaced = home.findExport(record.ID)
	if described := c.shards.describeAccount(record); move.Redirect && described.State == client.AccountRetired && c.hasLaterHome(t, home, replaced, move.IsForced) {
		return move, replaced, message.Refuse(message.CodeConflict, "another relay already hosts account %q; export it from there", described.Account)
	}
	isReplacing := move.Redirect && replaced.Destination != 0 && replaced.Destination != move.Destination
	if isReplacing && !requested.Force && c.shards.findIndex(replaced.Destination) < 0 {
		err = c.obtainImportCancellation(t, home, replaced)
	}
	return move, replaced, err
}

// retireAccount returns the account's keys as they are at its retirement. A redirect replaces no export but replaced.
func (c *Coordinator) retireAccount(t *Task, id identity.AccountID, move message.Move, replaced importcancel.Subject) (accountstore.Record, message.Export, error) {
	if err := c.operations.begin(t, id, operationExporting); err != nil {
		return accountstore.Record{}, message.Export{}, err
	}
	defer c.operations.end(id)
	record, err := c.index.findStationaryRecord(t, id)
	if err != nil {
		return record, message.Export{}, err
	}
	home := c.shards.getHome(record)
	switch current := home.findExport(id); {
	case !move.Redirect || current.Destination == 0 || current.Destination == move.Destination:
	case current != replaced:
		return record, message.Export{}, refuseChangedExport(id)
	case c.shards.findIndex(current.Destination) >= 0 && c.shards.mayHaveImported(current):
		return record, message.Export{}, message.Refuse(message.CodeConflict, "another shard of this relay has imported account %s", id)
	}
	export, err := home.beginExport(t, id, move)
	return record, export, err
}

func refuseChangedExport(id identity.AccountID) error {
	return message.RefuseTemporarily(message.CodeConflict, "the export state of account %s changed during this request", id)
}

func (c *Coordinator) writeExport(t *Task, record accountstore.Record, export message.Export, move message.Move, output io.Writer) error {
	home := c.shards.getHome(record)
	header := exportfile.Header{
		Network: c.config.Network, ID: record.ID, Handle: c.chooseExportedHandle(record), Seeds: exportfile.ListSeeds(record.Keys),
		Lineage: export.Lineage, MoveCounter: export.MoveCounter, Destination: move.Destination, IsCancellation: move.IsCancellation,
		CancellationRequestCount: readValue(home, func(n *node.Node) uint32 { return n.Delivery.Accounts.CountCancellationRequests(record.ID, export) }),
	}
	if err := t.offload(func() error { return exportfile.WriteHeader(output, header) }); err != nil {
		return err
	}
	for offset := uint64(0); ; {
		piece, next, err := home.readExport(t, record.ID, offset)
		if err != nil {
			return err
		}
		isLast := len(piece) == 0
		if isLast {
			delete(c.unfinishedExports, record.ID)
		}
		if err := t.offload(func() error { return exportfile.WritePiece(output, piece) }); err != nil || isLast {
			return err
		}
		offset = next
	}
}

// chooseExportedHandle returns the present handle, or the one that a sign-up still asks for.
func (c *Coordinator) chooseExportedHandle(record accountstore.Record) string {
	if handle := c.shards.describeAccount(record).Account; handle != record.ID.FormatProvisionalHandle() {
		return handle
	}
	return record.Handle
}

// probeNewHome repeats delivery.Engine.ProbeNewHome for up to newHomeProbeTimeout. Only its answer proves an import:
// a trace also reaches an outdated home, and that of another lineage.
func (s *shard) probeNewHome(t *Task, id identity.AccountID) (hasAnswered, canProbe bool) {
	t.pollUntil(newHomeProbeTimeout, func() bool {
		s.runStep(func(now clock.Instant, n *node.Node) { hasAnswered, canProbe = n.Delivery.Moves.ProbeNewHome(now, id) })
		return hasAnswered || !canProbe
	})
	return hasAnswered, canProbe
}

// traceAccount returns the route to an account, or a zero Trace if it has none within newHomeProbeTimeout.
func (s *shard) traceAccount(t *Task, id identity.AccountID) forward.Trace {
	pending, done := newFuture[forward.Trace](t)
	s.runStep(func(now clock.Instant, n *node.Node) {
		if active := n.Epochs.Active(); active != nil {
			if target, found := active.Snapshot.FindID(id); found {
				n.Tracer.Start(now, active, target, func(trace forward.Trace) { done(trace, nil) })
				return
			}
		}
		done(forward.Trace{}, nil)
	})
	t.waitUntil(newHomeProbeTimeout, pending.hasResult)
	return pending.value
}

// hasLaterHome reports whether another relay serves a later state of the account than the export replaced.
func (c *Coordinator) hasLaterHome(t *Task, home *shard, replaced importcancel.Subject, isForced bool) bool {
	trace := c.shards.getFirst().traceAccount(t, replaced.Account) // unlike a probe, it fails at once if there is no home
	if !trace.Arrived {
		return false
	}
	hasAnswered, canProbe := home.probeNewHome(t, replaced.Account)
	// A forced redirect asks for no import cancellation, so the trace is all the evidence that it has.
	isAtDestination := len(trace.Hops) > 0 && trace.Hops[len(trace.Hops)-1].Relay.Tag() == replaced.Destination
	return hasAnswered || canProbe && isForced && isAtDestination
}
