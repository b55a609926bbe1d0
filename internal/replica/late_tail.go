package replica

import (
	"fmt"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/store"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	spoolName = "log-late"
	// longerCopyTimeout is how long spooled records wait for other copies of their tail, which can have later
	// acknowledgements. It exceeds a replica's dial interval. A copy that arrives later only repeats read messages.
	longerCopyTimeout = 20 * time.Second
)

// spool is a local queue of late records: each is its original position and its sealed form. It lets
// a replica give up a late tail before the log is ready, which may need that very replica.
type spool struct {
	*store.Log
	previewed  store.Position // the first record that Config.PreviewLateRecord has not received
	next       store.Position // the first record that Config.HandleLateRecord has not received
	handledEnd store.Position // the end of the relay's own log after the last such call
	dueAt      clock.Instant  // the end of longerCopyTimeout; 0 until this process has seen the spool's first record
}

// findLateTail returns where a replica's copy leaves the lineage, if records after that point may
// have been committed. Any other divergent tail was never acknowledged, and is discarded.
func (o *owner) findLateTail(held extent) (start store.Position, found bool) {
	lineage, lastTerm := o.membership.lineage, held.history.getLastTerm()
	fork, isRelated := held.findFork(lineage)
	if !isRelated {
		return held.start, held.committed > 0 && held.start < held.end && !o.isTermForgotten(lastTerm)
	}
	wasSkipped := held.committed > 0 && lastTerm < o.membership.lossTerm
	return max(fork, held.start), fork < held.end && (wasSkipped || held.committed > fork)
}

// isTermForgotten reports whether t is older than a lineage that has reached its size limit.
func (o *owner) isTermForgotten(t term) bool {
	return len(o.membership.lineage) == maxHistorySize && t < o.membership.lineage[0].term
}

// collectLateTail reports whether r's copy may be truncated. If not, it transfers the late tail.
func (o *owner) collectLateTail(now clock.Instant, r *remote) bool {
	start, found := o.findLateTail(r.report.extent)
	if !found {
		return true
	}
	if lastTerm := r.report.history.getLastTerm(); lastTerm >= o.membership.voidTerm && o.membership.voidTerm != o.header.term {
		o.recordDataLoss(lastTerm)
		return false
	}
	if r.fetch == nil {
		o.Logger.Warn("a replica holds records that this relay had lost", "replica", r.id, "bytes", r.report.end-start)
		o.fetchLateTail(now, r, start)
	}
	o.continueFetch(now, r, o.spool.Synced()+fetchWindow >= o.spool.End())
	o.scheduleReview(now.Add(spoolPollInterval))
	if r.fetch == nil || r.fetch.next < r.fetch.end || o.spool.Synced() < o.spool.End() {
		return false
	}
	// Unless commits are waiting for it, the replica keeps the tail until the spool is empty.
	return o.spool.End() == 0 || !o.hasRemote(isResponsive)
}

// recordDataLoss records that a late tail has turned up, which ends in lastTerm and which no voidTerm follows.
func (o *owner) recordDataLoss(lastTerm term) {
	if next := o.deriveMembership(); o.saving == nil {
		if next.voidTerm = next.term; lastTerm >= next.lossTerm { // no operator has accepted this loss
			next.lossTerm = next.term
		}
		o.saveMembership(next)
	}
}

// markAcceptedLoss records in next that the start continues although isBlocked. A rebooted relay whose directories are
// the originals waits only because peers are absent, so its tokens stay valid unless a late tail turns up.
func (o *owner) markAcceptedLoss(next *membership) {
	next.lossTerm = next.term
	if o.hasRollbackEvidence() || o.isMembershipMissing() || o.isHistoryUnknown() || o.listLostDisks() != nil {
		next.voidTerm = next.term
	}
}

// fetchLateTail begins to spool r's records from start on, none of which may belong to the lineage.
func (o *owner) fetchLateTail(now clock.Instant, r *remote, start store.Position) {
	o.beginFetch(now, r, start, r.report.end)
	r.fetch.acceptRecord = func(now clock.Instant, f *fetch, sealed, _ []byte) bool {
		if header := parseRecordHeader(sealed); header.term == o.membership.lineage.getTermAt(f.next) || o.isTermForgotten(header.term) {
			return false
		}
		o.spoolEntry(now, f.next, sealed)
		return true
	}
}

func (o *owner) spoolEntry(now clock.Instant, position store.Position, sealed []byte) {
	if !parseRecordHeader(sealed).isMarker() {
		o.spool.Append(append(appendPosition(nil, position), sealed...))
		o.spool.ScheduleSync(now)
	}
}

// drainSpool passes late records on, and empties the spool once their effects are committed.
func (o *owner) drainSpool(now clock.Instant) {
	s := &o.spool
	if s.End() == 0 {
		return
	}
	if s.dueAt == 0 {
		s.dueAt = now.Add(longerCopyTimeout)
	}
	for limit := s.previewed + fetchWindow; s.previewed < min(s.End(), limit) && o.err == nil && s.AwaitLoad(s.previewed); {
		previewed, generation := o.readSpool(&s.previewed)
		for origin, record := range previewed.listRecords() {
			if o.PreviewLateRecord != nil {
				o.PreviewLateRecord(generation, origin, record)
			}
		}
	}
	isPreviewed := now >= s.dueAt && s.previewed == s.End() && !o.hasRemote(func(r *remote) bool { return r.fetch != nil && r.fetch.next < r.fetch.end })
	for limit := s.next + fetchWindow; isPreviewed && s.next < min(s.End(), limit) && o.err == nil && (*Log)(o).HasRoom() && s.AwaitLoad(s.next); {
		handled, generation := o.readSpool(&s.next)
		for origin, record := range handled.listRecords() {
			o.counters.lateRecords.Increment()
			o.HandleLateRecord(now, generation, origin, record)
			s.handledEnd = (*Log)(o).End()
		}
	}
	if s.next < s.End() || o.committed < s.handledEnd {
		o.scheduleReview(now.Add(spoolPollInterval))
		return
	}
	s.Reset(0)
	s.previewed, s.next, s.dueAt = 0, 0, 0
	o.Logger.Info("merged the late records into the log")
}

// readSpool returns the bundle at *position, and the generation in which it was written.
// It advances position unless the read fails.
func (o *owner) readSpool(position *store.Position) (opened *bundle, generation uint64) {
	entry, err := o.spool.Read(*position)
	if err != nil {
		o.fail(fmt.Errorf("read a late record: %w", err))
		return &bundle{}, 0
	}
	*position = position.Next(entry)
	reader := wire.NewReader(entry)
	origin, sealed := readPosition(&reader), reader.Rest()
	header := parseRecordHeader(sealed)
	if header.isMarker() { // a control entry of version 0.2
		return &bundle{}, 0
	}
	return new(o.keyring.openBundle(nil, origin, sealed)), header.term.getGeneration()
}
