package replica

import (
	"encoding/binary"
	"fmt"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/store"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	spoolName = "log-late"
	// completeTailTimeout is how long a copy that may be lagging waits for the primary's. It exceeds a replica's dial interval.
	completeTailTimeout = 20 * time.Second
)

// A control entry of the spool is the header of a marker, with a copy's ID as its term and one of these as its salt.
const (
	controlSelectCopy   uint32 = iota // the following records are from that copy
	controlCompleteCopy               // see Config.CompleteLateCopy; the entry's position is start
	controlWholeCopy                  // has no copy's ID in its header, which a wholeCopy and its copySource follow
)

// reopenedSpoolTerm is the key in spool.deadlines of the copies that an earlier process has spooled.
const reopenedSpoolTerm term = 1

// copySource identifies a relay's copy of the lost run that successor has ended.
type copySource struct {
	successor term
	relay     identity.RelayID
}

// wholeCopy is a spooled copy that is complete from start on if it is the last primary's.
type wholeCopy struct {
	id    uint64
	start store.Position
}

type finishedCopy struct{ id, lossGeneration uint64 }

// spool is a local queue of late records: each is its original position and its sealed form. It lets
// a replica give up a late tail before the log is ready, which may need that very replica.
type spool struct {
	*store.Log
	previewed  store.Position // the first record that Config.PreviewLateRecord has not received
	next       store.Position // the first record that Config.HandleLateRecord has not received
	handledEnd store.Position // the end of the relay's own log after the last such call

	appendedCopyID, previewedCopyID uint64                 // of the last record appended and previewed
	primaries                       map[term]namedPrimary  // see notePrimary; may be nil
	deadlines                       map[term]clock.Instant // of the wait for a primary's tail, by lostRun.successor; nil until the first drain

	answerCollector
	wholeCopies map[copySource]wholeCopy // that are not marked as complete; nil until the first drain
	finished    []finishedCopy           // that Config.FinishLateCopy has yet to receive
}

// ensureDeadlines has the copies of an earlier process wait anew, because no deadline is stored.
func (s *spool) ensureDeadlines(now clock.Instant) {
	if s.deadlines != nil {
		return
	}
	s.deadlines, s.wholeCopies = map[term]clock.Instant{}, map[copySource]wholeCopy{}
	if s.End() > 0 {
		s.deadlines[reopenedSpoolTerm] = now.Add(completeTailTimeout)
	}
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
		if run, isIntact := o.findIntactRun(r.report); o.noteSpooledCopy(r) && isIntact {
			o.spoolWholeCopy(now, copySource{run.successor.term, r.id}, wholeCopy{id: o.Random.Uint64()})
		}
		return true
	}
	if r.report.history.getLastTerm() >= o.membership.lossTerm && o.membership.lossTerm != o.header.term {
		o.recordDataLoss()
		return false
	}
	if r.fetch == nil {
		runs, run := o.updateLostRuns(&o.membership, r.report.history.getLastTerm())
		if !areLostRunsEqual(runs, o.membership.lostRuns) {
			o.saveLostRuns(runs)
			return false
		}
		o.Logger.Warn("a replica holds records that this relay had lost", "replica", r.id, "bytes", r.report.end-start)
		o.fetchLateTail(now, r, start, run)
	}
	o.continueFetch(now, r, o.spool.Synced()+fetchWindow >= o.spool.End())
	o.scheduleReview(now.Add(spoolPollInterval))
	if r.fetch == nil || r.fetch.next < r.fetch.end || o.spool.Synced() < o.spool.End() {
		return false
	}
	o.noteSpooledCopy(r)
	// Unless commits are waiting for it, the replica keeps the tail until the spool is empty.
	return o.spool.End() == 0 || !o.hasRemote(isResponsive)
}

// recordDataLoss has the accounts told of a loss that no operator has accepted.
func (o *owner) recordDataLoss() {
	if next := o.deriveMembership(); o.saving == nil {
		next.lossTerm = next.term
		o.saveMembership(next)
	}
}

func (o *owner) saveLostRuns(runs []lostRun) {
	if next := o.deriveMembership(); o.saving == nil {
		next.lostRuns = runs
		o.saveMembership(next)
	}
}

// fetchLateTail begins to spool r's records from start on, none of which may belong to the lineage.
func (o *owner) fetchLateTail(now clock.Instant, r *remote, start store.Position, run lostRun) {
	o.spool.ensureDeadlines(now)
	if _, found := o.spool.deadlines[run.successor.term]; !found {
		o.spool.deadlines[run.successor.term] = now.Add(completeTailTimeout)
	}
	copyID := o.Random.Uint64()
	completeStart, isComplete := o.findCompleteStart(r, run)
	o.beginFetch(now, r, start, r.report.end)
	r.fetch.acceptRecord = func(now clock.Instant, f *fetch, sealed, _ []byte) bool {
		if header := parseRecordHeader(sealed); header.term == o.membership.lineage.getTermAt(f.next) || o.isTermForgotten(header.term) {
			return false
		}
		o.spoolEntry(now, copyID, f.next, sealed)
		if isComplete && f.next.Next(sealed) >= f.end {
			o.spoolWholeCopy(now, copySource{run.successor.term, r.id}, wholeCopy{copyID, completeStart})
		}
		return true
	}
}

func (o *owner) spoolEntry(now clock.Instant, copyID uint64, position store.Position, sealed []byte) {
	if parseRecordHeader(sealed).isMarker() {
		return
	}
	if o.spool.appendedCopyID != copyID {
		o.spool.appendedCopyID = copyID
		o.spool.appendControlEntry(controlSelectCopy, copyID, 0)
	}
	o.spool.Append(append(appendPosition(nil, position), sealed...))
	o.spool.ScheduleSync(now)
}

func (o *owner) spoolCompletion(now clock.Instant, copyID uint64, start store.Position) {
	if o.spool.End() > 0 {
		o.spool.appendControlEntry(controlCompleteCopy, copyID, start)
		o.spool.ScheduleSync(now)
	}
}

// spoolWholeCopy follows the last record of whole, which has none if the loss has taken none of its records.
func (o *owner) spoolWholeCopy(now clock.Instant, source copySource, whole wholeCopy) {
	o.spool.ensureDeadlines(now)
	body := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, whole.id), uint64(source.successor))
	o.spool.appendControlEntry(controlWholeCopy, 0, whole.start, append(body, source.relay[:]...)...)
	o.spool.ScheduleSync(now)
}

func (s *spool) previewWholeCopy(now clock.Instant, start store.Position, body []byte) {
	reader := wire.NewReader(body)
	whole, source := wholeCopy{reader.Uint64(), start}, copySource{successor: term(reader.Uint64())}
	reader.Fill(source.relay[:])
	s.wholeCopies[source] = whole
	s.queryAt, s.queryInterval = now, 0
}

// completeLastCopy takes the previewed copy of run's last primary. The spool does not store that decision, because
// another loss can void it (see applyNewLoss).
func (o *owner) completeLastCopy(now clock.Instant, last wholeCopy, run lostRun) {
	o.completeCopy(last)
	o.spool.finished = append(o.spool.finished, finishedCopy{last.id, run.successor.term.getGeneration()})
	o.spool.deadlines[run.successor.term] = now
}

func (o *owner) completeCopy(whole wholeCopy) {
	delete(o.spool.deadlines, reopenedSpoolTerm)
	if o.CompleteLateCopy != nil {
		o.CompleteLateCopy(whole.id, uint64(whole.start))
	}
}

func (s *spool) appendControlEntry(kind uint32, copyID uint64, position store.Position, body ...byte) {
	s.Append(append(recordHeader{term(copyID), kind, markerLag}.appendTo(appendPosition(nil, position)), body...))
}

// drainSpool passes late records on, and empties the spool once their effects are committed.
func (o *owner) drainSpool(now clock.Instant) {
	s := &o.spool
	s.ensureDeadlines(now)
	for limit := s.previewed + fetchWindow; s.previewed < min(s.End(), limit) && o.err == nil && s.AwaitLoad(s.previewed); {
		previewed, header, origin, body := o.readSpool(&s.previewed)
		switch {
		case header.isMarker() && header.salt == controlSelectCopy:
			s.previewedCopyID = uint64(header.term)
		case header.isMarker() && header.salt == controlWholeCopy:
			s.previewWholeCopy(now, origin, body)
		case header.isMarker():
			o.completeCopy(wholeCopy{uint64(header.term), origin})
		case o.SetLateOrigin != nil:
			o.SetLateOrigin(s.previewedCopyID, header.term.getGeneration(), uint64(origin))
		}
		for record := range previewed.listRecords() {
			if o.PreviewLateRecord != nil {
				o.PreviewLateRecord(record)
			}
		}
	}
	if s.previewed == s.End() {
		o.reviewLostRuns(now)
	}
	isPreviewed := s.previewed == s.End() && !o.hasRemote(func(r *remote) bool { return r.fetch != nil && r.fetch.next < r.fetch.end })
	for _, deadline := range s.deadlines {
		isPreviewed = isPreviewed && now >= deadline
	}
	for limit := s.next + fetchWindow; isPreviewed && s.next < min(s.End(), limit) && o.err == nil && (*Log)(o).HasRoom() && s.AwaitLoad(s.next); {
		next := s.next
		handled, _, _, _ := o.readSpool(&next)
		if !o.awaitBundleLoads(handled) {
			break
		}
		s.next = next
		for record := range handled.listRecords() {
			o.counters.lateRecords.Increment()
			o.HandleLateRecord(now, record)
			s.handledEnd = (*Log)(o).End()
		}
	}
	for ; len(s.finished) > 0 && s.next == s.End() && (*Log)(o).HasRoom(); s.finished = s.finished[1:] {
		if o.FinishLateCopy != nil {
			o.FinishLateCopy(now, s.finished[0].id, s.finished[0].lossGeneration)
			s.handledEnd = (*Log)(o).End()
		}
	}
	switch {
	case s.End() == 0 && len(s.finished) == 0:
	case s.next == s.End() && len(s.finished) == 0 && o.committed >= s.handledEnd:
		s.Reset(0)
		s.previewed, s.next, s.appendedCopyID = 0, 0, 0
		o.Logger.Info("merged the late records into the log")
	default:
		o.scheduleReview(now.Add(spoolPollInterval))
	}
}

func (o *owner) awaitBundleLoads(late *bundle) (isLoaded bool) {
	for record := range late.listRecords() {
		if o.AwaitLateLoads != nil && !o.AwaitLateLoads(record) {
			return false
		}
	}
	return true
}

// readSpool returns the bundle at *position, which is empty for a control entry, its header, its log position and a control entry's body.
// It advances position unless the read fails.
func (o *owner) readSpool(position *store.Position) (opened *bundle, header recordHeader, origin store.Position, body []byte) {
	entry, err := o.spool.Read(*position)
	if err != nil {
		o.fail(fmt.Errorf("read a late record: %w", err))
		return &bundle{}, header, 0, nil
	}
	*position = position.Next(entry)
	reader := wire.NewReader(entry)
	origin, sealed := readPosition(&reader), reader.Rest()
	if header = parseRecordHeader(sealed); header.isMarker() {
		return &bundle{}, header, origin, sealed[recordHeaderSize:]
	}
	return new(o.keyring.openBundle(nil, origin, sealed)), header, origin, nil
}
