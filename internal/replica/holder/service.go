package holder

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/replica/host"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/replica/sealedlog"
	"mosaiccommons.example/hypermesh/internal/store"
)

// LogNamePrefix starts the name of each held log's files.
const LogNamePrefix = "replica-"

// maxRetiredLogs bounds the logs that are kept without records, for their last membership.
const maxRetiredLogs = 32

// LargeLogSize is the size above which an overloaded relay declines a log. A smaller one would add little to its load, and a
// refusal costs its owner a change of membership.
const LargeLogSize = 16 << 20

// Config holds the fields of replica.Config with these names.
type Config struct {
	GetOwnStallTime  func() clock.Instant
	GetReservedBytes func() int64
}

// Service holds other relays' logs. It trusts an owner, whom the link authenticates, with that
// owner's log only.
type Service struct {
	*host.Environment
	Config
	versionMarks *versionMarks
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

func (s *Service) openHeldLog(ownerID identity.RelayID) (*heldLog, error) {
	name := fmt.Sprintf("%s%x", LogNamePrefix, ownerID[:])
	h := &heldLog{Environment: s.Environment, versionMarks: s.versionMarks, ownerID: ownerID, markID: s.DeriveBootMarkID(name)}
	options := s.BuildStoreOptions(s.Limits.MaxHeldBytes, s.Counters.HeldSyncs)
	options.GetSegmentLimit = func(now clock.Instant) int64 { return s.getSegmentLimit(now, h) }
	options.HandleDamage = func(position store.Position, _ error) {
		h.discardDamagedRecords(position)
		h.endTransfers()
	}
	log, err := sealedlog.Open(name, options)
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

func (s *Service) deleteHeldLog(h *heldLog) {
	s.held = slices.DeleteFunc(s.held, func(other *heldLog) bool { return other == h })
	s.SetVolatileMark(h.markID, 0)
	s.Fail(h.log.Delete())
}

// evictHeldLog moves the membership to the witness table if that has space, because this relay may be a witness.
func (s *Service) evictHeldLog(h *heldLog) {
	s.witnessTable.evictOwner(h.ownerID)
	s.witnessTable.storeEntry(witnessEntry{ownerID: h.ownerID, version: h.metadata.version, sealedMembership: h.metadata.sealedMembership}, 0)
	s.deleteHeldLog(h)
}

func (s *Service) findHeldLog(peer link.Peer) *heldLog {
	for _, h := range s.held {
		if h.peer == peer {
			return h
		}
	}
	return nil
}

// GetDeadline returns when Advance is next needed.
func (s *Service) GetDeadline() clock.Instant {
	deadline := min(s.witnessTable.getDeadline(), s.witnessTable.contactAt, s.versionMarks.getDeadline(), s.getStallDeadline(), s.stallRetryAt)
	for _, h := range s.held {
		deadline = min(deadline, h.getDeadline())
		if h.space != protocol.SpaceAmple {
			deadline = min(deadline, s.spare.measureAt)
		}
	}
	return deadline
}

// Advance runs due timers, and sends what each write has made durable.
func (s *Service) Advance(now clock.Instant) {
	s.witnessTable.repeatOutdatedHellos(now)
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

// HandlePeerUp gives peer its secret, and reports the copy of its log if there is one.
func (s *Service) HandlePeerUp(now clock.Instant, peer link.Peer) {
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

// HandlePeerDown starts to count the absence of an owner.
func (s *Service) HandlePeerDown(now clock.Instant, peer link.Peer) {
	s.witnessTable.handlePeerDown(now, peer)
	if h := s.findHeldLog(peer); h != nil {
		h.ownerSession, h.absentSince, h.wakeAt = ownerSession{}, now, 0
	}
}

func (s *Service) handleQuery(now clock.Instant, peer link.Peer, id protocol.RequestID) {
	if h := s.findHeldLog(peer); h != nil {
		h.queueReport(id)
	} else {
		s.SendFrame(now, peer, s.witnessTable.buildReport(s.Links.Info(peer).Relay).AppendTo(protocol.BeginFrame(s.Frame, protocol.KindReport, id)))
	}
}

// handleConfigure replies with a report, from which the owner can tell a refusal.
func (s *Service) handleConfigure(now clock.Instant, peer link.Peer, id protocol.RequestID, frame protocol.ConfigureFrame, isRetired bool) {
	switch h := s.findHeldLog(peer); {
	case s.isStale(peer, frame.Version):
		s.Counters.RejectedStale.Increment()
	case h != nil && (isRetired || !h.metadata.isRetired):
		h.configure(now, frame, isRetired)
		s.limitRetiredLogs()
	case isRetired:
	case !s.reclaimSpace(now, frame.LogBytes) && !s.acceptsOvercommit(frame):
		s.Counters.RefusedSpace.Increment()
		s.SendFrame(now, peer, protocol.BeginFrame(s.Frame, protocol.KindNoSpace, id))
	case !s.isFairShare(now, peer, frame) || s.DataStamp.ID == 0:
		s.Counters.RefusedSpread.Increment()
	case h != nil:
		h.configure(now, frame, false)
	default:
		s.createHeldLog(now, peer, frame)
	}
	s.recordOwner(now, peer, frame)
	s.handleQuery(now, peer, id)
}

func (s *Service) createHeldLog(now clock.Instant, peer link.Peer, frame protocol.ConfigureFrame) {
	created, err := s.openHeldLog(s.Links.Info(peer).Relay)
	s.Fail(err)
	if err == nil {
		s.held, created.peer = append(s.held, created), peer
		created.configure(now, frame, false)
	}
}

// reclaimSpace reports whether another log of LogBytes may be held. If a cap forbids it, abandoned logs are deleted.
func (s *Service) reclaimSpace(now clock.Instant, logBytes int64) bool {
	for {
		s.measureSpareSpace(now)
		if logCount, _ := s.MeasureUsage(); logCount < s.Limits.MaxHeldLogs && s.hasSpaceFor(logBytes) {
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
func (s *Service) isFairShare(now clock.Instant, peer link.Peer, frame protocol.ConfigureFrame) bool {
	hasAlternatives := frame.HasAlternatives()
	if hasAlternatives && s.IsOverloaded(now) && frame.LogBytes > LargeLogSize {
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
	return activeCount < int(frame.MaxHeldLogs)
}

// expireAbandonedLog deletes the log whose owner has been absent longest, if that exceeds
// Limits.AbandonTimeout. An owner that returns is told that the copy is absent, never that it is empty.
func (s *Service) expireAbandonedLog() bool {
	if len(s.held) == 0 {
		return false
	}
	h := slices.MaxFunc(s.held, func(a, b *heldLog) int { return cmp.Compare(a.metadata.absentHours, b.metadata.absentHours) })
	if time.Duration(h.metadata.absentHours)*time.Hour < s.Limits.AbandonTimeout.Duration || h.peer != link.NoPeer || !h.log.IsIdle() {
		return false
	}
	s.Logger.Info("deleting an abandoned log to free space", "owner", h.ownerID, "absent_hours", h.metadata.absentHours)
	s.Counters.ExpiredLogs.Increment()
	s.evictHeldLog(h)
	return true
}

func (s *Service) limitRetiredLogs() {
	if logCount, _ := s.MeasureUsage(); len(s.held)-logCount > maxRetiredLogs {
		if index := slices.IndexFunc(s.held, func(h *heldLog) bool { return h.metadata.isRetired && h.log.IsIdle() }); index >= 0 {
			s.evictHeldLog(s.held[index])
			s.limitRetiredLogs()
		}
	}
}

func (s *Service) handleRewind(now clock.Instant, peer link.Peer, id protocol.RequestID, frame protocol.RewindFrame) {
	if h := s.findHeldLog(peer); h == nil || h.metadata.isRetired || frame.Term != h.metadata.version.Term {
		s.Counters.RejectedStale.Increment()
	} else if frame.IsReset || h.log.AwaitLoad(frame.Position) {
		h.rewind(id, frame)
	} else {
		return // the owner repeats its request
	}
	s.handleQuery(now, peer, id)
}

func (s *Service) handleAppend(now clock.Instant, peer link.Peer, id protocol.RequestID, header protocol.AppendHeader, batch store.Batch) {
	h := s.findHeldLog(peer)
	switch {
	case h == nil || id == 0 || id != h.streamID:
		s.Counters.RejectedStale.Increment()
	case batch.Start() != h.log.End() || header.TrimBefore > h.log.Synced():
		s.Counters.RejectedUnexpected.Increment()
		h.endTransfers()
	case s.exceedsShare(h, s.getRecordLimit(h)+h.getSize()-int64(batch.End()-max(header.TrimBefore, h.log.Start()))),
		h.log.End()-h.log.Synced() > protocol.StreamWindow+store.MaxEntrySize:
		s.Counters.RefusedSpace.Increment()
		h.endTransfers()
	default:
		h.appendBatch(now, header, batch)
	}
}

func (s *Service) handleFetch(peer link.Peer, id protocol.RequestID, frame protocol.FetchFrame) {
	h := s.findHeldLog(peer)
	if h == nil {
		s.Counters.RejectedStale.Increment()
		return
	}
	if id != h.fetchID {
		h.fetchID, h.fetchNext = id, frame.From
	}
	h.fetchLimit, h.wakeAt = frame.Limit, 0
}

// ChooseKeepalive returns 0 unless peer is an owner that needs this relay.
func (s *Service) ChooseKeepalive(peer link.Peer) time.Duration {
	if h := s.findHeldLog(peer); h != nil && !h.metadata.isRetired {
		return protocol.KeepaliveInterval
	} else if s.witnessTable.findOwner(s.Links.Info(peer).Relay) != nil {
		return protocol.WitnessKeepaliveInterval
	}
	return 0
}

func (s *Service) handlePing(now clock.Instant, peer link.Peer, id protocol.RequestID, ping protocol.PingFrame) {
	if h := s.findHeldLog(peer); h == nil || ping.StreamID == 0 || ping.StreamID != h.streamID {
		s.Counters.RejectedStale.Increment()
		return
	}
	s.SendFrame(now, peer, ping.AppendTo(protocol.BeginFrame(s.Frame, protocol.KindPong, id)))
}
