package replica

import (
	"encoding/binary"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/store"
)

// fetch is a transfer of the records [start, end) from a replica: into the log during recovery,
// and afterwards into the spool of late records or for a comparison.
type fetch struct {
	id               requestID
	start, next, end store.Position
	limit            store.Position // of the requests so far
	progressAt       clock.Instant
	needsReset       bool // the records replace the whole local log
	// acceptRecord receives the authentic record at next, and reports whether it was expected.
	acceptRecord func(now clock.Instant, f *fetch, sealed, record []byte) bool
}

func (o *owner) beginFetch(now clock.Instant, r *remote, start, end store.Position) {
	o.lastRequestID++
	r.fetch = &fetch{id: o.lastRequestID, start: start, next: start, end: end, limit: start, progressAt: now}
}

// continueFetch requests more records if there is room for them, and checks for a timeout.
func (o *owner) continueFetch(now clock.Instant, r *remote, hasRoom bool) {
	f, isSent := r.fetch, true
	if f.next >= f.limit {
		f.progressAt = now
	}
	if hasRoom && f.limit < min(f.next+fetchWindow/2, f.end) {
		f.limit = min(f.next+fetchWindow, f.end)
		isSent = o.sendFrame(now, r.peer, fetchFrame{f.start, f.limit}.appendTo(beginFrame(o.frame, kindFetch, f.id)))
	}
	if !isSent || o.pollTimer(now, f.progressAt.Add(fetchTimeout)) {
		o.failRemote(now, r)
	}
}

func (o *owner) handleRecords(now clock.Instant, peer link.Peer, id requestID, batch store.Batch) {
	r := o.findRemote(peer)
	if r == nil || r.fetch == nil || r.fetch.id != id || r.fetch.next != batch.Start() || o.phase > phaseRunning {
		o.counters.rejectedStale.Increment()
		return
	}
	f := r.fetch
	if o.phase == phaseRestoring {
		defer o.log.ScheduleSync(now)
	}
	for position, sealed := range batch.All() {
		if position >= f.end {
			break
		}
		record, isAuthentic := o.keyring.openRecord(o.scratch, position, sealed)
		o.scratch = record
		if !isAuthentic || !f.acceptRecord(now, f, sealed, record) {
			o.counters.rejectedForged.Increment()
			o.Logger.Warn("a replica sent a record that is not part of the log", "replica", r.id, "position", position)
			o.failRemote(now, r)
			r.retryAt, r.hasForged = now.Add(fetchTimeout), true
			return
		}
		f.next, f.progressAt = position.Next(sealed), now
	}
	if o.phase == phaseRestoring && f.next >= f.end {
		r.fetch = nil
	}
	o.requestReview()
}

// restoreRecord appends the authentic record at f.next if it continues the lineage. Local records
// are discarded only now that a replacement is known to be authentic.
func (o *owner) restoreRecord(_ clock.Instant, f *fetch, sealed, record []byte) bool {
	header := parseRecordHeader(sealed)
	if expected := o.recovery.lineage.getTermAt(f.next); expected != 0 && expected != header.term {
		return false
	}
	if f.needsReset {
		f.needsReset = false
		o.log.Reset(f.next)
	} else if f.next < o.log.End() {
		o.fail(o.log.Truncate(f.next))
	}
	previousTerm := header.term
	if header.isMarker() {
		previousTerm = term(binary.LittleEndian.Uint64(record))
	}
	if o.err != nil || len(o.log.history) > 0 && previousTerm != o.log.history.getLastTerm() {
		return false
	}
	o.log.Append(sealed)
	o.counters.restoredBytes.Add(len(sealed) + store.EntryOverhead)
	return true
}
