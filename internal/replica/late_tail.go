package replica

import (
	"fmt"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/store"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const spoolName = "log-late"

// spool is a local queue of late records: each is its original position and its sealed form. It lets
// a replica give up a late tail before the log is ready, which may need that very replica.
type spool struct {
	*store.Log
	previewed  store.Position // the first record that Config.PreviewLateRecord has not received
	next       store.Position // the first record that Config.HandleLateRecord has not received
	handledEnd store.Position // the end of the relay's own log after the last such call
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
	if r.report.history.getLastTerm() >= o.membership.lossTerm && o.membership.lossTerm != o.header.term {
		o.recordDataLoss()
		return false
	}
	if r.fetch == nil {
		o.Logger.Warn("a replica holds records that this relay had lost", "replica", r.id, "bytes", r.report.end-start)
		o.beginFetch(now, r, start, r.report.end)
		r.fetch.acceptRecord = o.spoolRecord
	}
	o.continueFetch(now, r, o.spool.Synced()+fetchWindow >= o.spool.End())
	o.scheduleReview(now.Add(spoolPollInterval))
	// Unless commits are waiting for it, the replica keeps the tail until the spool is empty.
	isDurable := o.spool.End() == 0 || o.spool.Synced() == o.spool.End() && !o.hasRemote(isResponsive)
	return r.fetch != nil && r.fetch.next >= r.fetch.end && isDurable
}

// recordDataLoss has the accounts told of a loss that no operator has accepted.
func (o *owner) recordDataLoss() {
	if next := o.deriveMembership(); o.saving == nil {
		next.lossTerm = next.term
		o.saveMembership(next)
	}
}

// spoolRecord queues the authentic record at f.next, unless it belongs to the lineage.
func (o *owner) spoolRecord(now clock.Instant, f *fetch, sealed, _ []byte) bool {
	header := parseRecordHeader(sealed)
	if header.term == o.membership.lineage.getTermAt(f.next) || o.isTermForgotten(header.term) {
		return false
	}
	o.spoolEntry(now, f.next, sealed)
	return true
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
	for limit := s.previewed + fetchWindow; s.previewed < min(s.End(), limit) && o.err == nil; {
		previewed, generation, origin := o.readSpool(&s.previewed)
		if o.SetLateOrigin != nil {
			o.SetLateOrigin(generation, uint64(origin))
		}
		for record := range previewed.listRecords() {
			if o.PreviewLateRecord != nil {
				o.PreviewLateRecord(record)
			}
		}
	}
	isPreviewed := s.previewed == s.End() && !o.hasRemote(func(r *remote) bool { return r.fetch != nil && r.fetch.next < r.fetch.end })
	for limit := s.next + fetchWindow; isPreviewed && s.next < min(s.End(), limit) && o.err == nil && (*Log)(o).HasRoom(); {
		handled, _, _ := o.readSpool(&s.next)
		for record := range handled.listRecords() {
			o.counters.lateRecords.Increment()
			o.HandleLateRecord(now, record)
			s.handledEnd = (*Log)(o).End()
		}
	}
	switch {
	case s.End() == 0:
	case s.next == s.End() && o.committed >= s.handledEnd:
		s.Reset(0)
		s.previewed, s.next = 0, 0
	default:
		o.scheduleReview(now.Add(spoolPollInterval))
	}
}

// readSpool returns the bundle at *position, its generation and its log position, and advances position unless the read fails.
func (o *owner) readSpool(position *store.Position) (opened *bundle, generation uint64, origin store.Position) {
	entry, err := o.spool.Read(*position)
	if err != nil {
		o.fail(fmt.Errorf("read a late record: %w", err))
		return &bundle{}, 0, 0
	}
	*position = position.Next(entry)
	reader := wire.NewReader(entry)
	origin, sealed := readPosition(&reader), reader.Rest()
	generation = parseRecordHeader(sealed).term.getGeneration()
	return new(o.keyring.openBundle(nil, origin, sealed)), generation, origin
}
