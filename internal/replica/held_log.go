package replica

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/store"
)

// heldLog is this relay's copy of one owner's log.
type heldLog struct {
	*environment
	ownerSession
	ownerID     identity.RelayID
	markID      identity.RelayID // of the volatile mark of the acknowledged position
	log         *indexedLog
	metadata    heldMetadata
	absentSince clock.Instant // the absence before it is counted in the metadata
	wakeAt      clock.Instant
	// settledTerm is the owner's last term in which the copy was up to date and had space. See service.getRecordLimit.
	settledTerm term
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
	reportID          requestID
	hasEndedTransfers bool // an unrequested report is due as well

	streamID     requestID // zero if no stream is open
	acknowledged store.Position
	space        spaceLevel     // as last acknowledged
	room         roomFrame      // as last sent, or zero
	isProbed     bool           // an acknowledgement is due even without progress
	reliableEnd  store.Position // acknowledgements are reliable until one reaches it

	fetchID               requestID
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
	return !h.metadata.isRetired && (h.log.Health() != store.Intact || h.getVolatileMark(h.markID) > h.log.End() ||
		h.dataStamp.compareID(h.metadata.dataStamp, h.metadata.hasLegacyStamp) == stampReplaced)
}

func (h *heldLog) saveMetadata() {
	h.metadata.dataStamp = h.dataStamp.id
	h.log.SetMetadata(h.metadata.encode())
}

func (h *heldLog) markIncomplete() {
	h.Logger.Warn("a held log is damaged or was restored from a copy; its owner will repair it", "owner", h.ownerID)
	h.counters.unreliableLogs.Increment()
	h.metadata.completeAt = store.MaxPosition
	h.saveMetadata()
}

func (h *heldLog) getSize() int64 { return int64(h.log.End() - h.log.Start()) }

// getPendingBytes returns the part of the announced size that has not arrived.
func (h *heldLog) getPendingBytes() int64 { return max(0, h.announcedBytes-h.getSize()) }

func (h *heldLog) getDeadline() clock.Instant { return min(h.wakeAt, h.log.Deadline()) }

// queueReport has a report sent once the manifest is durable. An owner has one request outstanding.
func (h *heldLog) queueReport(id requestID) {
	h.isReportDue, h.reportID, h.wakeAt = true, id, 0
}

// endTransfers closes the stream and the fetch, and tells the owner.
func (h *heldLog) endTransfers() {
	h.streamID, h.fetchID, h.hasEndedTransfers, h.wakeAt = 0, 0, true, 0
}

func (h *heldLog) configure(now clock.Instant, frame configureFrame, isRetired bool) {
	m := &h.metadata
	if isRetired || frame.version.term != m.version.term {
		h.streamID, h.fetchID = 0, 0
	}
	h.announcedBytes = frame.logBytes
	if isRetired {
		h.setVolatileMark(h.markID, 0)
		h.log.Reset(0)
		h.requestedReserveBytes = 0
		m.completeAt, m.isSuffix, h.announcedBytes, h.space = store.MaxPosition, false, 0, spaceAmple
	}
	m.version, m.sealedMembership, m.isRetired = frame.version, slices.Clone(frame.sealedMembership), isRetired
	m.ownerEndpoint, m.absentHours = newMember(h.Links.Info(h.peer)).endpoint, 0
	h.saveMetadata()
	h.updateHold(now, h.peer)
}

func (h *heldLog) rewind(id requestID, frame rewindFrame) {
	h.streamID, h.fetchID = 0, 0
	h.setVolatileMark(h.markID, min(frame.position, h.log.Synced()))
	switch {
	case frame.isReset:
		h.log.Reset(frame.position)
	case frame.position < h.log.Start() || frame.position > h.log.Synced():
		h.counters.rejectedUnexpected.Increment()
		return
	case h.differsAt(frame.position, frame.fingerprint):
		h.log.Reset(0)
		h.markIncomplete()
		return
	case h.log.Truncate(frame.position) != nil:
		h.discardDamagedRecords(frame.position)
		return
	}
	h.streamID, h.acknowledged, h.reliableEnd, h.space, h.room = id, frame.position, 0, spaceAmple, roomFrame{}
	h.metadata.completeAt, h.metadata.isSuffix = frame.completeAt, frame.isSuffix
	h.log.ExpectBacklog(frame.completeAt)
	h.saveMetadata()
}

// differsAt reports whether the copy follows a branch that the owner has abandoned (branch.go).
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

func (h *heldLog) appendBatch(now clock.Instant, header appendHeader, batch store.Batch) {
	if header.trimBefore > h.log.Start() {
		h.log.Trim(header.trimBefore)
	}
	h.log.AppendBatch(batch)
	syncAt := now
	if header.urgency == urgencyLazy && h.log.End()-h.log.Synced() < lazySyncSize {
		syncAt = now.Add(lazySyncInterval)
	}
	h.log.ScheduleSync(syncAt)
	if header.urgency == urgencyProbe {
		h.reliableEnd = h.log.End()
	}
	h.isProbed = h.isProbed || header.urgency == urgencyProbe && h.acknowledged == h.log.End()
	h.wakeAt = 0
}

func (h *heldLog) advance(now clock.Instant) {
	h.wakeAt = clock.Never
	h.sendRecords(now)
	if h.isReportDue && h.streamID == 0 {
		h.log.ScheduleSync(now)
	}
	h.advanceLog(now)
	h.fail(h.log.Err())
	if h.err != nil {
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
	isSent := h.sendFrame(now, h.peer, frame)
	if !isSent {
		h.wakeAt = min(h.wakeAt, now.Add(minAckTimeout))
	}
	return isSent
}

// sendReports describes durable state only. Outside a stream it first syncs the records that were
// received lazily, unless the disk is full.
func (h *heldLog) sendReports(now clock.Instant) {
	isSyncing := h.streamID == 0 && h.log.Synced() < h.log.End() && h.log.HasRoom()
	if !h.isReportDue && !h.hasEndedTransfers || !h.log.IsManifestSaved() || isSyncing {
		return
	}
	if !h.versionMarks.ensureMark(h.ownerID, h.metadata.version) {
		return
	}
	if !h.log.AwaitLoad(h.log.Synced()) {
		h.wakeAt = min(h.wakeAt, now.Add(retryInterval))
		return
	}
	current := report{state: copyIncomplete, sealedMembership: h.metadata.sealedMembership, extent: h.log.getExtent()}
	current.fingerprint, current.isSuffix = h.log.ReadFingerprint(current.end), h.metadata.isSuffix
	if h.metadata.isRetired {
		current.state = copyRetired
	} else if current.end >= h.metadata.completeAt {
		current.state = copyComplete
	}
	if h.isReportDue {
		h.isReportDue = !h.sendToOwner(now, current.appendTo(beginFrame(h.frame, kindReport, h.reportID)))
	}
	if h.hasEndedTransfers && !h.isReportDue {
		h.hasEndedTransfers = !h.sendToOwner(now, current.appendTo(beginFrame(h.frame, kindReport, 0)))
	}
	h.contactAt = now.Add(maxContactInterval).RoundUp(time.Second)
}

// isStreamConfirmed reports whether the owner has been told that its stream is open.
func (h *heldLog) isStreamConfirmed() bool {
	return h.err == nil && h.streamID != 0 && (!h.isReportDue || h.reportID != h.streamID)
}

// isRoomOutdated reports whether the owner must be sent current.
func (h *heldLog) isRoomOutdated(current roomFrame) bool {
	roomBytes := int64(current.end - h.log.End())
	if h.room.end == 0 {
		return min(roomBytes, current.capacity) < ampleCapacityFactor*h.getSize()+ampleCapacity
	}
	endChange, capacityChange := int64(current.end)-int64(h.room.end), current.capacity-h.room.capacity
	if endChange < 0 && !h.log.HasRoom() { // owner.flushRecords needs the exact end
		return true
	}
	return max(endChange, -endChange) > roomBytes/8 || max(capacityChange, -capacityChange) > current.capacity/8
}

func (h *heldLog) sendRoom(now clock.Instant, current roomFrame) {
	if h.isStreamConfirmed() && h.isRoomOutdated(current) && h.sendToOwner(now, current.appendTo(beginFrame(h.frame, kindRoom, h.streamID))) {
		h.room = current
	}
	if h.streamID != 0 && int64(current.end-h.log.End()) < h.getReserveBytes() { // the owner may send nothing until there is more
		h.wakeAt = min(h.wakeAt, now.Add(spaceCheckInterval))
	}
}

func (h *heldLog) sendAck(now clock.Instant, space spaceLevel) {
	if !h.isStreamConfirmed() {
		return
	}
	ack := ackFrame{h.log.Synced(), space}
	isForced := h.isProbed || space != h.space
	if ack.synced == h.acknowledged && !isForced {
		return
	}
	h.setVolatileMark(h.markID, ack.synced)
	h.frame = ack.appendTo(beginFrame(h.frame, kindAck, h.streamID))
	if !isForced && h.acknowledged >= h.reliableEnd {
		h.Links.SendUnreliable(now, h.peer, h.frame)
	} else if !h.sendToOwner(now, h.frame) {
		return
	}
	h.acknowledged, h.space, h.isProbed = ack.synced, space, false
}

func (h *heldLog) sendRecords(now clock.Instant) {
	for h.fetchID != 0 && h.fetchNext < h.fetchLimit {
		if h.fetchNext < h.log.Start() || h.fetchNext >= h.log.Synced() {
			h.counters.rejectedUnexpected.Increment()
			h.endTransfers()
			return
		}
		if h.Links.BulkBacklog(h.peer) >= maxLinkBacklog {
			h.wakeAt = min(h.wakeAt, now.Add(sendRetryInterval))
			return
		}
		if !h.log.prepareBatch(h.fetchNext, h.Offload, &h.wakeAt) {
			return
		}
		frame := appendPosition(beginFrame(h.frame, kindRecords, h.fetchID), h.fetchNext)
		frame, next, err := h.log.ReadBatch(frame, h.fetchNext, h.log.Synced())
		if err != nil {
			h.discardDamagedRecords(h.fetchNext)
			h.endTransfers()
			return
		}
		if !h.sendRecordFrame(now, h.peer, frame) {
			h.wakeAt = min(h.wakeAt, now.Add(minAckTimeout))
			return
		}
		h.fetchNext = next
	}
}

// contactOwner keeps offering the copy to an owner that is not using it. An owner that was restored
// from an old backup of its keys has no other way to find it.
func (h *heldLog) contactOwner(now clock.Instant) {
	if now >= h.contactAt {
		h.contactInterval = min(h.contactInterval+time.Second, maxContactInterval)
		if h.peer != link.NoPeer {
			h.endTransfers()
		} else {
			h.Links.Connect(now, h.metadata.ownerEndpoint, h.ownerID)
			h.countAbsence(now)
		}
		h.contactAt = now.Add(h.contactInterval).RoundUp(time.Second)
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
