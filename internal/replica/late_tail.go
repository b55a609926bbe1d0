package replica

import (
	"encoding/binary"
	"fmt"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/replica/commit"
	"mosaiccommons.example/hypermesh/internal/replica/membership"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/replica/sealedlog"
	"mosaiccommons.example/hypermesh/internal/store"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	spoolName = "log-late"
	// longerCopyTimeout is how long spooled records wait for other copies of their tail, which can have later
	// acknowledgements. It exceeds a replica's dial interval. A copy that arrives later only repeats read messages.
	longerCopyTimeout = 20 * time.Second
	spoolPollInterval = 100 * time.Millisecond // while late records are in transit
	// flagPrecedesTail is set in the position of an entry that is spooled only for its shared records.
	flagPrecedesTail = 1 << 63
)

// spool is a local queue of late records: each is its original position and its sealed form. It lets
// a replica give up a late tail before the log is ready, which may need that very replica. It has each entry once,
// however many copies are fetched.
type spool struct {
	owner      *owner
	log        *store.Log
	previewed  store.Position // the first record that LateTailHandler.PreviewLateRecord has not received
	next       store.Position // the first record that LateTailHandler.HandleLateRecord has not received
	handledEnd store.Position // the end of the relay's own log after the last such call
	dueAt      clock.Instant  // the end of longerCopyTimeout; 0 until this process has seen the spool's first record
	keys       map[spoolKey]struct{}
}

// spoolKey identifies an entry by its authentication tag, which also differs between two branches of one term.
type spoolKey struct {
	tag          [16]byte
	precedesTail bool
}

func decodeSpoolEntry(entry []byte) (flaggedPosition uint64, sealed []byte) {
	reader := wire.NewReader(entry)
	return reader.Uvarint(), reader.Rest()
}

// addKey reports whether the spool lacked the entry.
func (s *spool) addKey(flaggedPosition uint64, sealed []byte) (isNew bool) {
	key := spoolKey{precedesTail: flaggedPosition&flagPrecedesTail != 0}
	copy(key.tag[:], sealed[max(0, len(sealed)-len(key.tag)):])
	_, isKnown := s.keys[key]
	s.keys[key] = struct{}{}
	return !isKnown
}

func (s *spool) openLog(options store.Options) (err error) {
	s.keys = map[spoolKey]struct{}{}
	s.log, err = store.Open(spoolName, options, func(_ store.Position, entry []byte) { s.addKey(decodeSpoolEntry(entry)) })
	return err
}

// findLateTail returns where a replica's copy leaves the ancestry of m, if records after that point may
// have been committed. Any other divergent tail was never acknowledged, and is discarded.
func findLateTail(m *membership.Membership, held protocol.Extent) (start store.Position, found bool) {
	lastTerm := held.History.GetLastTerm()
	fork, isRelated := held.FindFork(m.Ancestry)
	if !isRelated {
		return held.Start, held.Committed > 0 && held.Start < held.End && !m.Ancestry.HasForgotten(lastTerm)
	}
	wasSkipped := held.Committed > 0 && lastTerm < m.LossTerm
	return max(fork, held.Start), fork < held.End && (wasSkipped || held.Committed > fork)
}

func (s *spool) isEmpty() bool { return s.log.End() == 0 }

func (s *spool) isSynced() bool { return s.log.Synced() >= s.log.End() }

// collectLateTail reports whether r's copy may be truncated. If not, it transfers the late tail.
func (s *spool) collectLateTail(now clock.Instant, r *membership.Remote) bool {
	o, current := s.owner, s.owner.roster.GetCurrent()
	start, found := findLateTail(current, r.Report.Extent)
	if !found {
		return true
	}
	if lastTerm := r.Report.History.GetLastTerm(); lastTerm >= current.VoidTerm && current.VoidTerm != o.run.Term {
		s.recordDataLoss(lastTerm)
		return false
	}
	if r.Fetch == nil {
		o.env.Logger.Warn("a replica holds records that this relay had lost", "replica", r.ID, "bytes", r.Report.End-start)
		s.beginFetch(now, r, start)
	}
	s.log.RefreshFreeSpace(now)
	o.roster.ContinueFetch(now, r, s.log.Synced()+membership.FetchWindow >= s.log.End() && !s.lacksSpaceFor(r))
	o.timer.ScheduleRun(now.Add(spoolPollInterval))
	if r.Fetch == nil || r.IsFetching() || !s.isSynced() {
		return false
	}
	// Unless commits are waiting for it, the replica keeps the tail until the spool is empty.
	return s.isEmpty() || !o.roster.HasRemote((*membership.Remote).IsResponsive)
}

// lacksSpaceFor reports whether the fetch of r's late tail waits for disk space. It never does while commits wait for r.
func (s *spool) lacksSpaceFor(r *membership.Remote) bool {
	if !r.IsFetching() || !s.owner.roster.HasRemote((*membership.Remote).IsResponsive) {
		return false
	}
	start, found := findLateTail(s.owner.roster.GetCurrent(), r.Report.Extent)
	return found && int64(r.Report.End-start)-int64(s.log.End()) > max(0, s.log.GetFreeBytes()-s.owner.env.Limits.MinFreeBytes)
}

func (s *spool) isReceivingFrom(r *membership.Remote) bool {
	return r.IsFetching() && !s.lacksSpaceFor(r)
}

// describeShortage returns "" unless late records wait for disk space.
func (s *spool) describeShortage() string {
	if r := s.owner.roster.FindRemoteFunc(s.lacksSpaceFor); r != nil {
		return fmt.Sprintf("replica %v holds lost records that do not fit the disk; they are fetched once there is space", r.Member)
	}
	if s.next < s.log.End() && !s.owner.log.HasFreeSpace() {
		return fmt.Sprintf("lost records take %d bytes of the disk until they are merged, which needs more disk space or a higher max_log_bytes", s.log.AllocatedBytes())
	}
	return ""
}

// recordDataLoss records that a late tail has turned up, which ends in lastTerm and which no VoidTerm follows.
func (s *spool) recordDataLoss(lastTerm protocol.Term) {
	if next := s.owner.roster.DeriveNext(); s.owner.saving == nil {
		if next.VoidTerm = next.Term; lastTerm >= next.LossTerm { // no operator has accepted this loss
			next.LossTerm = next.Term
		}
		s.owner.saveMembership(next)
	}
}

// beginFetch transfers the tail of r's copy from start, and refuses an entry that belongs to the ancestry. If the tail lacks a
// shared record, the rest of the copy follows in the same step, so drainRecords waits for both.
func (s *spool) beginFetch(now clock.Instant, r *membership.Remote, start store.Position) {
	roster, held, late := s.owner.roster, r.Report.Extent, s.newLateCopy()
	acceptEarlierEntry := func(now clock.Instant, position store.Position, sealed, _ []byte) bool {
		late.addEarlierEntry(now, position, sealed)
		return true
	}
	roster.BeginFetch(now, r, start, held.End, func(now clock.Instant, position store.Position, sealed, _ []byte) bool {
		ancestry, entryTerm := roster.GetCurrent().Ancestry, sealedlog.ParseHeader(sealed).Term
		if entryTerm == ancestry.GetTermAt(position) || ancestry.HasForgotten(entryTerm) {
			return false
		}
		if late.addTailEntry(now, position, sealed); position.Next(sealed) >= held.End && late.hasMissingRecords() {
			roster.BeginFetch(now, r, held.Start, start, acceptEarlierEntry)
		}
		return true
	})
}

func (s *spool) appendEntry(now clock.Instant, flaggedPosition uint64, sealed []byte) {
	if sealedlog.ParseHeader(sealed).IsMarker() || !s.addKey(flaggedPosition, sealed) {
		return
	}
	s.log.Append(append(binary.AppendUvarint(nil, flaggedPosition), sealed...))
	s.log.ScheduleSync(now)
	if flaggedPosition&flagPrecedesTail != 0 { // after an interrupted fetch, records were handled without it
		s.next = 0
	}
}

// drainRecords passes late records on, and empties the spool once their effects are committed.
func (s *spool) drainRecords(now clock.Instant) {
	o := s.owner
	if s.isEmpty() {
		return
	}
	if s.dueAt == 0 {
		s.dueAt = now.Add(longerCopyTimeout)
	}
	for limit := s.previewed + membership.FetchWindow; s.canRead(s.previewed, limit); {
		previewed, generation, precedesTail := s.readBundle(&s.previewed)
		for origin, record := range previewed.ListRecords() {
			if precedesTail {
				if _, isDefinition := o.config.LateTails.ParseSharedKeys(record); !isDefinition {
					continue
				}
			}
			o.config.LateTails.PreviewLateRecord(generation, origin, record)
		}
	}
	isPreviewed := now >= s.dueAt && s.previewed == s.log.End() && !o.roster.HasRemote(s.isReceivingFrom)
	for limit := s.next + membership.FetchWindow; isPreviewed && o.pipeline.HasFreeSpace() && s.canRead(s.next, limit); {
		handled, generation, precedesTail := s.readBundle(&s.next)
		if precedesTail {
			continue
		}
		for origin, record := range handled.ListRecords() {
			o.env.Counters.LateRecords.Increment()
			o.config.LateTails.HandleLateRecord(now, generation, origin, record)
			s.handledEnd = o.pipeline.GetRecords().GetEnd()
		}
	}
	if s.next < s.log.End() || o.pipeline.GetCommitted() < s.handledEnd {
		o.timer.ScheduleRun(now.Add(spoolPollInterval))
		return
	}
	s.log.Reset(0)
	s.previewed, s.next, s.dueAt, s.keys = 0, 0, 0, map[spoolKey]struct{}{}
	o.env.Logger.Info("merged the late records into the log")
}

// canRead reports whether there is an entry at position, before limit, that can be read without waiting for the disk.
func (s *spool) canRead(position, limit store.Position) bool {
	return position < min(s.log.End(), limit) && s.owner.env.Err == nil && s.log.AwaitLoad(position)
}

// readBundle returns the bundle at *position, and the generation in which it was written.
// It advances position unless the read fails.
func (s *spool) readBundle(position *store.Position) (opened *commit.Bundle, generation uint64, precedesTail bool) {
	entry, err := s.log.Read(*position)
	if err != nil {
		s.owner.env.Fail(fmt.Errorf("read a late record: %w", err))
		return &commit.Bundle{}, 0, false
	}
	*position = position.Next(entry)
	flaggedOrigin, sealed := decodeSpoolEntry(entry)
	header := sealedlog.ParseHeader(sealed)
	if header.IsMarker() { // a control entry of version 0.2
		return &commit.Bundle{}, 0, false
	}
	return new(commit.OpenBundle(s.owner.keyring, nil, store.Position(flaggedOrigin&^flagPrecedesTail), sealed)), header.Term.GetGeneration(), flaggedOrigin&flagPrecedesTail != 0
}
