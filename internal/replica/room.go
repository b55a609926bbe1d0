package replica

import (
	"cmp"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/store"
)

// The log is one queue: a record that the disk or the primary cannot take stops every later commit, and so
// the trim that would make space for it. Each kind of record therefore leaves room for the more important ones:
// new messages for the copies of a compaction, those and settings for acknowledgements, and those for notices and starts.

// getReserveBytes returns the room that is kept for settings and starts. It is half of what a
// log keeps allocated besides the room of Log.ReserveDueRoom.
func (e *environment) getReserveBytes() int64 { return e.Limits.MinSegmentBytes / 4 }

// getStartBytes returns the last part of that room, which is for starts, revocations and deletions.
func (e *environment) getStartBytes() int64 { return e.getReserveBytes() / 4 }

// getMarkerBytes returns the last part of getStartBytes, which only the markers of starts may use.
func (e *environment) getMarkerBytes() int64 { return e.getStartBytes() / 4 }

func (o *owner) handleRoom(peer link.Peer, id requestID, room roomFrame) {
	if r := o.findRemote(peer); r != nil && id != 0 && r.stream.id == id {
		r.stream.room = room
		o.requestReview()
	} else {
		o.counters.rejectedStale.Increment()
	}
}

// sendReserve tells r the size of the due notices and acknowledgements, once that has changed by more than r keeps allocated for settings.
func (o *owner) sendReserve(now clock.Instant, r *remote) {
	dueBytes := o.noticeBytes + o.ackBytes
	change := dueBytes - r.stream.reserveBytes
	if max(change, -change) > o.getReserveBytes() &&
		o.sendFrame(now, r.peer, appendPosition(beginFrame(o.frame, kindReserve, r.stream.id), store.Position(dueBytes))) {
		r.stream.reserveBytes = dueBytes
	}
}

func (s *service) handleReserve(peer link.Peer, id requestID, byteCount int64) {
	if h := s.findHeldLog(peer); h != nil && id != 0 && h.streamID == id {
		h.requestedReserveBytes, h.wakeAt = byteCount, 0
	} else {
		s.counters.rejectedStale.Increment()
	}
}

// updateReserve allocates at most half of h's room, because the requested size is unverified.
func (s *service) updateReserve(h *heldLog) {
	if h.requestedReserveBytes != 0 || h.reserveBytes != 0 {
		h.reserveBytes = min(h.requestedReserveBytes, s.getRoom(h)/2)
		h.log.SetReserve(h.reserveBytes)
	}
}

// getPrimaryRoom returns how many more bytes the primary can take besides the due notices.
func (o *owner) getPrimaryRoom() int64 {
	if primary := o.findRemoteByID(o.membership.primary); primary != nil && primary.stream.room.end != 0 {
		return int64(primary.stream.room.end) - int64((*Log)(o).End()) - o.noticeBytes
	}
	return int64(store.MaxPosition)
}

// IsPrimaryFull reports whether the primary has room only for notices, acknowledgements and starts.
func (l *Log) IsPrimaryFull() bool {
	return (*owner)(l).getPrimaryRoom()-l.ackBytes < l.getReserveBytes()/2
}

// getPrimaryCopyRoom lets copies use the acknowledgements' room, because their trim returns it. That is not so
// once the log is far above the primary's capacity, because something else has filled its disk.
func (o *owner) getPrimaryCopyRoom() int64 {
	if primary := o.findRemoteByID(o.membership.primary); primary != nil && primary.getCapacity() < int64(o.log.End()-o.log.Start())/2 {
		return o.getPrimaryRoom() - o.ackBytes
	}
	return o.getPrimaryRoom()
}

// getRoom returns how many more bytes could be committed, besides the due records, if keptBytes of the local disk stay free.
func (o *owner) getRoom(keptBytes int64) int64 {
	roomEnd := int64(o.log.End()) + o.log.GetRoom(o.log.GetFreeBytes()) - keptBytes - o.ackBytes
	return min(roomEnd-int64((*Log)(o).End())-o.noticeBytes, o.getPrimaryCopyRoom())
}

// subtractReserve returns the part of roomBytes that messages and copies may use.
func (o *owner) subtractReserve(roomBytes int64) int64 {
	return roomBytes - max(roomBytes/4, o.getReserveBytes())
}

// hasSpace reports whether the disk and the replicas can take new messages.
func (o *owner) hasSpace() bool {
	return o.log.HasRoom() && !o.areReplicasFull &&
		o.subtractReserve(min(o.getRoom(0), o.getPrimaryRoom()-o.ackBytes)) > o.copyBytes+o.copyBytes/8
}

// GetCopyRoom returns how many bytes may be appended in order to trim the records that precede before.
// Only a trim that frees a segment may use min_free_bytes, and only one of half of the log may use part of the reserve.
func (l *Log) GetCopyRoom(before store.Position) int64 {
	o, keptBytes := (*owner)(l), l.Limits.MinFreeBytes
	if l.log.FreesSegment(before) {
		keptBytes = 0
	}
	roomBytes := o.getRoom(keptBytes)
	if before < l.Start()+(l.End()-l.Start())/2 {
		return o.subtractReserve(roomBytes)
	}
	return max(o.subtractReserve(roomBytes), roomBytes/4)
}

// ReserveCopyRoom has HasRoom leave byteCount bytes for copies, in place of any earlier reservation.
func (l *Log) ReserveCopyRoom(byteCount int64) { l.copyBytes = byteCount }

// IsAllocating reports whether copies must wait for a segment. Only its creation proves that the disk has space.
func (l *Log) IsAllocating() bool { return l.log.IsAllocating() }

// ReserveDueRoom keeps disk space allocated for the notices and acknowledgements that the log's records
// will cause, in place of any earlier reservation.
func (l *Log) ReserveDueRoom(noticeBytes, ackBytes int64) {
	l.noticeBytes, l.ackBytes = noticeBytes, ackBytes
	l.log.SetReserve(noticeBytes + ackBytes)
}

// getLocalRoom returns how many more bytes the local disk can take.
func (l *Log) getLocalRoom() int64 {
	if l.log.HasRoom() {
		return int64(store.MaxPosition)
	}
	return l.log.GetRoom(l.log.GetFreeBytes()) - int64(l.End()-l.log.End())
}

// GetSpareRoom returns how many bytes the local disk can take and still leave room for the due notices and for starts.
// Revocations can precede the acknowledgements, which leave all of getStartBytes, so their part is left twice.
func (l *Log) GetSpareRoom() int64 {
	revocationBytes := l.getStartBytes() - l.getMarkerBytes()
	return l.getLocalRoom() - l.getStartBytes() - revocationBytes - l.noticeBytes
}

// HasAckRoom reports whether the local disk, and whether a replica, has room for a client's acknowledgement.
func (l *Log) HasAckRoom() (onDisk, onReplica bool) {
	return l.fitsAck(l.getLocalRoom()), l.replicaRoomEnd == 0 || l.fitsAck(int64(l.replicaRoomEnd)-int64(l.End()))
}

// fitsAck leaves the room of the due notices only if they fit in roomBytes. They may not after an upgrade or
// a failover on a full disk, and then no refusal would let them commit.
func (l *Log) fitsAck(roomBytes int64) bool {
	if roomBytes-l.getMarkerBytes() >= l.noticeBytes {
		roomBytes -= l.noticeBytes
	}
	return roomBytes > l.getStartBytes()
}

// updateReplicaRoomEnd keeps the last value while no member can be asked, as when a full one restarts.
func (o *owner) updateReplicaRoomEnd() {
	var end store.Position
	for _, r := range o.remotes {
		if isResponsive(r) || r.stream.id != 0 && r.id == o.membership.primary {
			end = max(end, cmp.Or(r.stream.room.end, store.MaxPosition))
		}
	}
	o.replicaRoomEnd = cmp.Or(end, o.replicaRoomEnd)
}

// flushRecords starts the commit of the records before dueEnd, as far as they leave getMarkerBytes on the local disk and on a
// replica. A start must commit all that any disk has synced, and then its marker, before it shows anything. So the other
// records stay in memory: their notices are shown from there, and a start issues them again.
func (o *owner) flushRecords(now clock.Instant) {
	o.updateReplicaRoomEnd()
	roomEnd := min(int64(o.log.End())+o.log.GetRoom(0), int64(cmp.Or(o.replicaRoomEnd, store.MaxPosition)))
	limit := max(o.flushed, o.log.findEntryStart(store.Position(max(0, roomEnd-o.getMarkerBytes()))))
	o.log.SetWriteLimit(limit)
	if end := min(o.dueEnd, limit); end > o.flushed {
		o.flushed = end
		o.log.ScheduleSync(now)
	}
}
