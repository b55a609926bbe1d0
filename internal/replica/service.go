package replica

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/store"
)

const heldLogPrefix = "replica-"

// service holds other relays' logs. It trusts an owner, whom the link authenticates, with that
// owner's log only.
type service struct {
	*environment
	held         []*heldLog
	witnessTable *witnessTable
	// unmarkedOwners get their confirmations once their version marks are synced.
	unmarkedOwners []identity.RelayID
	spare          spareSpace
	openedBytes    int64 // the size of the held records at the start
	// reportedStallAt is the result of getStallTime while the peers have been told of a stall, and otherwise zero.
	reportedStallAt clock.Instant
	stallRetryAt    clock.Instant // clock.Never unless a link has refused a disk stall frame
}

func (s *service) openHeldLog(ownerID identity.RelayID) (*heldLog, error) {
	name := fmt.Sprintf("%s%x", heldLogPrefix, ownerID[:])
	h := &heldLog{environment: s.environment, ownerID: ownerID, markID: s.deriveBootMarkID(name)}
	options := s.buildStoreOptions(s.Limits.MaxHeldBytes, s.counters.heldSyncs)
	options.GetSegmentLimit = func(now clock.Instant) int64 { return s.getSegmentLimit(now, h) }
	log, err := openIndexedLog(name, options)
	if err != nil {
		return nil, err
	}
	h.log = log
	if err := h.loadMetadata(); err != nil {
		log.Close()
		return nil, fmt.Errorf("open %s: %w", name, err)
	}
	return h, nil
}

func (s *service) deleteHeldLog(h *heldLog) {
	s.held = slices.DeleteFunc(s.held, func(other *heldLog) bool { return other == h })
	s.setVolatileMark(h.markID, 0)
	s.fail(h.log.Delete())
}

// evictHeldLog moves the membership to the witness table if that has room, because this relay may be a witness.
func (s *service) evictHeldLog(h *heldLog) {
	s.witnessTable.evictOwner(h.ownerID)
	s.witnessTable.storeEntry(witnessEntry{ownerID: h.ownerID, version: h.metadata.version, sealedMembership: h.metadata.sealedMembership}, 0)
	s.deleteHeldLog(h)
}

func (s *service) findHeldLog(peer link.Peer) *heldLog {
	for _, h := range s.held {
		if h.peer == peer {
			return h
		}
	}
	return nil
}

func (s *service) isLinkNeeded(peer link.Peer) bool {
	h := s.findHeldLog(peer)
	return h != nil && !h.metadata.isRetired
}

func (s *service) getDeadline() clock.Instant {
	deadline := min(s.witnessTable.getDeadline(), s.witnessTable.contactAt, s.versionMarks.getDeadline(), s.getStallDeadline(), s.stallRetryAt)
	for _, h := range s.held {
		deadline = min(deadline, h.getDeadline())
		if h.space != spaceAmple {
			deadline = min(deadline, s.spare.measureAt)
		}
	}
	return deadline
}

func (s *service) advance(now clock.Instant) {
	if now >= s.witnessTable.getDeadline() {
		s.witnessTable.writeRegister(now, s.confirmAnnouncement)
	}
	if now >= s.versionMarks.getDeadline() {
		s.versionMarks.writeRegister(now, s.resumeReports)
	}
	if now >= s.witnessTable.contactAt {
		s.contactOwners(now)
	}
	if now >= s.spare.measureAt {
		s.measureSpareSpace(now)
	}
	for _, h := range s.held {
		if now >= h.getDeadline() {
			h.advance(now)
			s.searchForOwner(now, h)
			s.reportSpace(now, h)
		}
	}
	s.reportDiskStall(now)
}

func (s *service) handlePeerUp(now clock.Instant, peer link.Peer) {
	s.witnessTable.handlePeerUp(now, peer)
	if s.reportedStallAt != 0 {
		s.sendDiskStall(now, peer)
	}
	id := s.Links.Info(peer).Relay
	for _, h := range s.held {
		if h.ownerID == id {
			h.peer = peer
			h.queueReport(0)
		}
		s.continueSearch(now, h, peer)
	}
}

func (s *service) handlePeerDown(now clock.Instant, peer link.Peer) {
	s.witnessTable.handlePeerDown(now, peer)
	if h := s.findHeldLog(peer); h != nil {
		h.ownerSession, h.absentSince, h.wakeAt = ownerSession{}, now, 0
	}
}

func (s *service) handleQuery(now clock.Instant, peer link.Peer, id requestID) {
	if h := s.findHeldLog(peer); h != nil {
		h.queueReport(id)
	} else {
		s.sendFrame(now, peer, s.witnessTable.buildReport(s.Links.Info(peer).Relay).appendTo(beginFrame(s.frame, kindReport, id)))
	}
}

// handleConfigure replies with a report, from which the owner can tell a refusal.
func (s *service) handleConfigure(now clock.Instant, peer link.Peer, id requestID, frame configureFrame, isRetired bool) {
	switch h := s.findHeldLog(peer); {
	case s.isStale(peer, frame.version):
		s.counters.rejectedStale.Increment()
	case h != nil && (isRetired || !h.metadata.isRetired):
		h.configure(now, frame, isRetired)
		s.limitRetiredLogs()
	case isRetired:
	case !s.makeRoom(now, frame.logBytes) && !s.acceptsOnLoan(frame):
		s.counters.refusedSpace.Increment()
		s.sendFrame(now, peer, beginFrame(s.frame, kindNoSpace, id))
	case !s.isFairShare(now, peer, frame) || s.dataStamp.id == 0:
		s.counters.refusedSpread.Increment()
	case h != nil:
		h.configure(now, frame, false)
	default:
		s.createHeldLog(now, peer, frame)
	}
	s.recordOwner(now, peer, frame)
	s.handleQuery(now, peer, id)
}

func (s *service) createHeldLog(now clock.Instant, peer link.Peer, frame configureFrame) {
	created, err := s.openHeldLog(s.Links.Info(peer).Relay)
	s.fail(err)
	if err == nil {
		s.held, created.peer = append(s.held, created), peer
		created.configure(now, frame, false)
	}
}

// makeRoom reports whether another log of logBytes may be held. If a cap forbids it, abandoned logs are deleted.
func (s *service) makeRoom(now clock.Instant, logBytes int64) bool {
	for {
		s.measureSpareSpace(now)
		if logCount, _ := s.measureUsage(); logCount < s.Limits.MaxHeldLogs && s.hasSpaceFor(logBytes) {
			return true
		}
		if !s.expireAbandonedLog() {
			return false
		}
	}
}

// isFairShare reports whether the log of peer keeps this relay within the bound that peer has set. Until other
// relays have refused it, a log is also kept off an overloaded relay if it is large, and off a relay that holds
// one of another shard of the same relay. Those have one endpoint.
func (s *service) isFairShare(now clock.Instant, peer link.Peer, frame configureFrame) bool {
	hasAlternatives := frame.hasAlternatives()
	if hasAlternatives && s.isOverloaded(now) && frame.logBytes > largeLogSize {
		return false
	}
	activeCount, endpoint := 0, s.Links.Info(peer).Endpoint
	for _, h := range s.held {
		if h.peer == link.NoPeer || h.metadata.isRetired {
			continue
		}
		activeCount++
		if hasAlternatives && s.Links.Info(h.peer).Endpoint == endpoint {
			return false
		}
	}
	return activeCount < int(frame.maxHeldLogs)
}

// expireAbandonedLog deletes the log whose owner has been absent longest, if that exceeds
// Limits.AbandonTimeout. An owner that returns is told that the copy is absent, never that it is empty.
func (s *service) expireAbandonedLog() bool {
	if len(s.held) == 0 {
		return false
	}
	h := slices.MaxFunc(s.held, func(a, b *heldLog) int { return cmp.Compare(a.metadata.absentHours, b.metadata.absentHours) })
	if time.Duration(h.metadata.absentHours)*time.Hour < s.Limits.AbandonTimeout.Duration || h.peer != link.NoPeer || !h.log.IsIdle() {
		return false
	}
	s.Logger.Info("deleting an abandoned log to make room", "owner", h.ownerID, "absent_hours", h.metadata.absentHours)
	s.counters.expiredLogs.Increment()
	s.evictHeldLog(h)
	return true
}

func (s *service) limitRetiredLogs() {
	if logCount, _ := s.measureUsage(); len(s.held)-logCount > maxRetiredLogs {
		if index := slices.IndexFunc(s.held, func(h *heldLog) bool { return h.metadata.isRetired && h.log.IsIdle() }); index >= 0 {
			s.evictHeldLog(s.held[index])
			s.limitRetiredLogs()
		}
	}
}

func (s *service) handleRewind(now clock.Instant, peer link.Peer, id requestID, frame rewindFrame) {
	if h := s.findHeldLog(peer); h == nil || h.metadata.isRetired || frame.term != h.metadata.version.term {
		s.counters.rejectedStale.Increment()
	} else if frame.isReset || h.log.AwaitLoad(frame.position) {
		h.rewind(id, frame)
	} else {
		return // the owner repeats its request
	}
	s.handleQuery(now, peer, id)
}

func (s *service) handleAppend(now clock.Instant, peer link.Peer, id requestID, header appendHeader, batch store.Batch) {
	h := s.findHeldLog(peer)
	switch {
	case h == nil || id == 0 || id != h.streamID:
		s.counters.rejectedStale.Increment()
	case batch.Start() != h.log.End() || header.trimBefore > h.log.Synced():
		s.counters.rejectedUnexpected.Increment()
		h.endTransfers()
	case s.exceedsShare(h, s.getRecordLimit(h)+h.getSize()-int64(batch.End()-max(header.trimBefore, h.log.Start()))),
		h.log.End()-h.log.Synced() > streamWindow+store.MaxEntrySize:
		s.counters.refusedSpace.Increment()
		h.endTransfers()
	default:
		h.appendBatch(now, header, batch)
	}
}

func (s *service) handleFetch(peer link.Peer, id requestID, frame fetchFrame) {
	h := s.findHeldLog(peer)
	if h == nil {
		s.counters.rejectedStale.Increment()
		return
	}
	if id != h.fetchID {
		h.fetchID, h.fetchNext = id, frame.from
	}
	h.fetchLimit, h.wakeAt = frame.limit, 0
}
