package holder

import (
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

const (
	// lazySyncSize is the amount of lazily received records that is synced before LazySyncInterval has passed.
	lazySyncSize = 1 << 20
	// absentContactInterval replaces MaxContactInterval after an hour of the owner's absence.
	absentContactInterval = 15 * time.Second
)

// heldLog is this relay's copy of one owner's log.
type heldLog struct {
	*host.Environment
	versionMarks *versionMarks
	ownerSession
	ownerID     identity.RelayID
	markID      identity.RelayID // of the volatile mark of the acknowledged position
	log         *sealedlog.Log
	metadata    heldMetadata
	absentSince clock.Instant // the absence before it is counted in the metadata
	wakeAt      clock.Instant
	// withinLimitTerm is the owner's last term in which the copy was up to date and had space. See service.getRecordLimit.
	withinLimitTerm protocol.Term
	// requestedReserveBytes is the size of the owner's due notices and acknowledgements, and reserveBytes the part that is kept allocated.
	requestedReserveBytes, reserveBytes int64
	// stallAt is when the disk operation in progress times out, or zero. It began with the log synced up to observedSynced.
	stallAt        clock.Instant
	observedSynced store.Position
}

// ownerSession is the state that ends with the link to the owner.
type ownerSession struct {
	peer           link.Peer
	announcedBytes int64 // the size of the log, until the copy is complete

	isReportDue       bool
	reportID          protocol.RequestID
	hasEndedTransfers bool // an unrequested report is due as well

	streamID     protocol.RequestID // zero if no stream is open
	acknowledged store.Position
	space        protocol.SpaceLevel      // as last acknowledged
	spaceLimit   protocol.SpaceLimitFrame // as last sent, or zero
	isProbed     bool                     // an acknowledgement is due even without progress
	reliableEnd  store.Position           // acknowledgements are reliable until one reaches it

	fetchID               protocol.RequestID
	fetchNext, fetchLimit store.Position

	contactAt       clock.Instant
	contactInterval time.Duration
	ownerSearch
}

func (h *heldLog) loadMetadata() (err error) {
	if h.log.Health() == store.Missing {
		h.metadata.completeAt = store.MaxPosition
		return nil
	}
	h.metadata, err = decodeHeldMetadata(h.log.Metadata())
	return err
}

// mayLackRecords reports whether a log that has just been opened is damaged, rolled back or a file copy.
func (h *heldLog) mayLackRecords() bool {
	return !h.metadata.isRetired && (h.log.Health() != store.Intact || h.GetVolatileMark(h.markID) > h.log.End() ||
		h.DataStamp.CompareID(h.metadata.dataStamp, h.metadata.hasLegacyStamp) == host.StampReplaced)
}

func (h *heldLog) saveMetadata() {
	h.metadata.dataStamp = h.DataStamp.ID
	h.log.SetMetadata(h.metadata.encode())
}

func (h *heldLog) markIncomplete() {
	h.Logger.Warn("a held log is damaged or was restored from a copy; its owner will repair it", "owner", h.ownerID)
	h.Counters.UnreliableLogs.Increment()
	h.metadata.completeAt = store.MaxPosition
	h.saveMetadata()
}

func (h *heldLog) getSize() int64 { return int64(h.log.End() - h.log.Start()) }

// getPendingBytes returns the part of the announced size that has not arrived.
func (h *heldLog) getPendingBytes() int64 { return max(0, h.announcedBytes-h.getSize()) }

func (h *heldLog) getDeadline() clock.Instant { return min(h.wakeAt, h.log.Deadline()) }

// queueReport has a report sent once the manifest is durable. An owner has one request outstanding.
func (h *heldLog) queueReport(id protocol.RequestID) {
	h.isReportDue, h.reportID, h.wakeAt = true, id, 0
}

// endTransfers closes the stream and the fetch, and tells the owner.
func (h *heldLog) endTransfers() {
	h.streamID, h.fetchID, h.hasEndedTransfers, h.wakeAt = 0, 0, true, 0
}

func (h *heldLog) configure(now clock.Instant, frame protocol.ConfigureFrame, isRetired bool) {
	m := &h.metadata
	if isRetired || frame.Version.Term != m.version.Term {
		h.streamID, h.fetchID = 0, 0
	}
	h.announcedBytes = frame.LogBytes
	if isRetired {
		h.SetVolatileMark(h.markID, 0)
		h.log.Reset(0)
		h.requestedReserveBytes = 0
		m.completeAt, m.isSuffix, h.announcedBytes, h.space = store.MaxPosition, false, 0, protocol.SpaceAmple
	}
	m.version, m.sealedMembership, m.isRetired = frame.Version, slices.Clone(frame.SealedMembership), isRetired
	m.ownerEndpoint, m.absentHours = protocol.NewMember(h.Links.Info(h.peer)).Endpoint, 0
	h.saveMetadata()
	h.UpdateHold(now, h.peer)
}

func (h *heldLog) rewind(id protocol.RequestID, frame protocol.RewindFrame) {
	h.streamID, h.fetchID = 0, 0
	h.SetVolatileMark(h.markID, min(frame.Position, h.log.Synced()))
	switch {
	case frame.IsReset:
		h.log.Reset(frame.Position)
	case frame.Position < h.log.Start() || frame.Position > h.log.Synced():
		h.Counters.RejectedUnexpected.Increment()
		return
	case h.differsAt(frame.Position, frame.Fingerprint):
		h.log.Reset(0)
		h.markIncomplete()
		return
	case h.log.Truncate(frame.Position) != nil:
		h.discardDamagedRecords(frame.Position)
		return
	}
	h.streamID, h.acknowledged, h.reliableEnd, h.space, h.spaceLimit = id, frame.Position, 0, protocol.SpaceAmple, protocol.SpaceLimitFrame{}
	h.metadata.completeAt, h.metadata.isSuffix = frame.CompleteAt, frame.IsSuffix
	h.log.ExpectBacklog(frame.CompleteAt)
	h.saveMetadata()
}

// differsAt reports whether the copy follows a branch that the owner has abandoned.
func (h *heldLog) differsAt(position store.Position, fingerprint uint64) bool {
	own := h.log.ReadFingerprint(position)
	return own != 0 && fingerprint != 0 && own != fingerprint
}

func (h *heldLog) discardDamagedRecords(position store.Position) {
	if h.log.Truncate(position) != nil {
		h.log.Reset(0)
	}
	h.markIncomplete()
}

func (h *heldLog) appendBatch(now clock.Instant, header protocol.AppendHeader, batch store.Batch) {
	if header.TrimBefore > h.log.Start() {
		h.log.Trim(header.TrimBefore)
	}
	h.log.AppendBatch(batch)
	syncAt := now
	if header.Urgency == protocol.UrgencyLazy && h.log.End()-h.log.Synced() < lazySyncSize {
		syncAt = now.Add(protocol.LazySyncInterval)
	}
	h.log.ScheduleSync(syncAt)
	if header.Urgency == protocol.UrgencyProbe {
		h.reliableEnd = h.log.End()
	}
	h.isProbed = h.isProbed || header.Urgency == protocol.UrgencyProbe && h.acknowledged == h.log.End()
	h.wakeAt = 0
}

func (h *heldLog) advance(now clock.Instant) {
	h.wakeAt = clock.Never
	h.sendRecords(now)
	if h.isReportDue && h.streamID == 0 {
		h.log.ScheduleSync(now)
	}
	h.advanceLog(now)
	h.Fail(h.log.Err())
	if h.Err != nil {
		return
	}
	h.sendReports(now)
	if h.log.Synced() >= h.metadata.completeAt {
		h.announcedBytes = 0
	}
	if h.streamID == 0 && h.fetchID == 0 && !h.metadata.isRetired {
		h.contactOwner(now)
	}
}

func (h *heldLog) sendToOwner(now clock.Instant, frame []byte) bool {
	isSent := h.SendFrame(now, h.peer, frame)
	if !isSent {
		h.wakeAt = min(h.wakeAt, now.Add(protocol.MinAckTimeout))
	}
	return isSent
}

// sendReports describes durable state only. Outside a stream it first syncs the records that were
// received lazily, unless the disk is full.
func (h *heldLog) sendReports(now clock.Instant) {
	isSyncing := h.streamID == 0 && h.log.Synced() < h.log.End() && h.log.HasFreeSpace()
	if !h.isReportDue && !h.hasEndedTransfers || !h.log.IsManifestSaved() || isSyncing {
		return
	}
	if !h.versionMarks.ensureMark(h.ownerID, h.metadata.version) {
		return
	}
	if !h.log.AwaitLoad(h.log.Synced()) {
		h.wakeAt = min(h.wakeAt, now.Add(protocol.RetryInterval))
		return
	}
	current := protocol.Report{State: protocol.CopyIncomplete, SealedMembership: h.metadata.sealedMembership, Extent: h.log.GetExtent()}
	current.Fingerprint, current.IsSuffix = h.log.ReadFingerprint(current.End), h.metadata.isSuffix
	if h.metadata.isRetired {
		current.State = protocol.CopyRetired
	} else if current.End >= h.metadata.completeAt {
		current.State = protocol.CopyComplete
	}
	if h.isReportDue {
		h.isReportDue = !h.sendToOwner(now, current.AppendTo(protocol.BeginFrame(h.Frame, protocol.KindReport, h.reportID)))
	}
	if h.hasEndedTransfers && !h.isReportDue {
		h.hasEndedTransfers = !h.sendToOwner(now, current.AppendTo(protocol.BeginFrame(h.Frame, protocol.KindReport, 0)))
	}
	h.contactAt = h.Phase.RoundUp(now.Add(protocol.MaxContactInterval), time.Second)
}

// isStreamConfirmed reports whether the owner has been told that its stream is open.
func (h *heldLog) isStreamConfirmed() bool {
	return h.Err == nil && h.streamID != 0 && (!h.isReportDue || h.reportID != h.streamID)
}

// isSpaceLimitOutdated reports whether the owner must be sent current.
func (h *heldLog) isSpaceLimitOutdated(current protocol.SpaceLimitFrame) bool {
	availableBytes := int64(current.End - h.log.End())
	if h.spaceLimit.End == 0 {
		return min(availableBytes, current.Capacity) < ampleCapacityFactor*h.getSize()+ampleCapacity
	}
	endChange, capacityChange := int64(current.End)-int64(h.spaceLimit.End), current.Capacity-h.spaceLimit.Capacity
	if endChange < 0 && !h.log.HasFreeSpace() { // the owner's write limit needs the exact end
		return true
	}
	return max(endChange, -endChange) > availableBytes/8 || max(capacityChange, -capacityChange) > current.Capacity/8
}

func (h *heldLog) sendSpaceLimit(now clock.Instant, current protocol.SpaceLimitFrame) {
	if h.isStreamConfirmed() && h.isSpaceLimitOutdated(current) && h.sendToOwner(now, current.AppendTo(protocol.BeginFrame(h.Frame, protocol.KindSpaceLimit, h.streamID))) {
		h.spaceLimit = current
	}
	if h.streamID != 0 && int64(current.End-h.log.End()) < h.GetReserveBytes() { // the owner may send nothing until there is more
		h.wakeAt = min(h.wakeAt, now.Add(spaceCheckInterval))
	}
}

func (h *heldLog) sendAck(now clock.Instant, space protocol.SpaceLevel) {
	if !h.isStreamConfirmed() {
		return
	}
	ack := protocol.AckFrame{Synced: h.log.Synced(), Space: space}
	isForced := h.isProbed || space != h.space
	if ack.Synced == h.acknowledged && !isForced {
		return
	}
	h.SetVolatileMark(h.markID, ack.Synced)
	h.Frame = ack.AppendTo(protocol.BeginFrame(h.Frame, protocol.KindAck, h.streamID))
	if !isForced && h.acknowledged >= h.reliableEnd {
		h.Links.SendUnreliable(now, h.peer, h.Frame)
	} else if !h.sendToOwner(now, h.Frame) {
		return
	}
	h.acknowledged, h.space, h.isProbed = ack.Synced, space, false
}

func (h *heldLog) sendRecords(now clock.Instant) {
	for h.fetchID != 0 && h.fetchNext < h.fetchLimit {
		if h.fetchNext < h.log.Start() || h.fetchNext >= h.log.Synced() {
			h.Counters.RejectedUnexpected.Increment()
			h.endTransfers()
			return
		}
		if h.Links.BulkBacklog(h.peer) >= protocol.MaxLinkBacklog {
			h.wakeAt = min(h.wakeAt, now.Add(protocol.SendRetryInterval))
			return
		}
		if !h.log.PrepareBatch(h.fetchNext, h.Offload, &h.wakeAt) {
			return
		}
		frame := protocol.AppendPosition(protocol.BeginFrame(h.Frame, protocol.KindRecords, h.fetchID), h.fetchNext)
		frame, next, err := h.log.ReadBatch(frame, h.fetchNext, h.log.Synced())
		if err != nil {
			h.discardDamagedRecords(h.fetchNext)
			h.endTransfers()
			return
		}
		if !h.SendRecordFrame(now, h.peer, frame) {
			h.wakeAt = min(h.wakeAt, now.Add(protocol.MinAckTimeout))
			return
		}
		h.fetchNext = next
	}
}

// contactOwner keeps offering the copy to an owner that is not using it. An owner that was restored
// from an old backup of its keys has no other way to find it.
func (h *heldLog) contactOwner(now clock.Instant) {
	if now >= h.contactAt {
		h.contactInterval = min(h.contactInterval+time.Second, protocol.MaxContactInterval)
		if h.peer != link.NoPeer {
			h.endTransfers()
		} else {
			h.Links.Connect(now, h.metadata.ownerEndpoint, h.ownerID)
			h.countAbsence(now)
		}
		h.contactAt = h.Phase.RoundUp(now.Add(h.contactInterval), time.Second)
	}
	h.wakeAt = min(h.wakeAt, h.contactAt)
}

// countAbsence uses running time, so that neither a wrong calendar nor this relay's own downtime
// makes a log look abandoned.
func (h *heldLog) countAbsence(now clock.Instant) {
	if now.Sub(h.absentSince) >= time.Hour {
		h.absentSince = now
		h.metadata.absentHours++
		h.saveMetadata()
	}
	if h.metadata.absentHours > 0 {
		h.contactInterval = absentContactInterval
	}
}
