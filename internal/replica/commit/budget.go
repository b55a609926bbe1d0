package commit

import (
	"cmp"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/replica/host"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/replica/sealedlog"
	"mosaiccommons.example/hypermesh/internal/store"
)

// Budget divides the space of the local disk and of the primary among the kinds of record.
//
// The log is one queue: a record that the disk or the primary cannot take stops every later commit, and so
// the trim that would free space for it. Each kind of record therefore leaves space for the more important ones:
// new messages for the copies of a compaction, those and settings for acknowledgements, and those for notices and starts.
type Budget struct {
	env     *host.Environment
	log     *sealedlog.Log
	records *Records
	plan    *Plan

	reserved     store.Reservation
	replicaLimit store.Position // up to which some follower can take the log; zero until one has a stream
}

// getStartBytes returns the last part of the reserve, which is for starts, revocations and deletions.
func (b *Budget) getStartBytes() int64 { return b.env.GetReserveBytes() / 4 }

// getMarkerBytes returns the last part of getStartBytes, which only the markers of starts may use.
func (b *Budget) getMarkerBytes() int64 { return b.getStartBytes() / 4 }

// ReserveCompactionSpace has FitsMessages leave byteCount bytes for copies, in place of any earlier reservation.
func (b *Budget) ReserveCompactionSpace(byteCount int64) { b.reserved.CopyBytes = byteCount }

// ReserveDueSpace keeps disk space allocated for the notices and acknowledgements that the log's records
// will cause, in place of any earlier reservation.
func (b *Budget) ReserveDueSpace(noticeBytes, ackBytes int64) {
	b.reserved.NoticeBytes, b.reserved.AckBytes = noticeBytes, ackBytes
	b.log.SetReserve(b.reserved.GetDueBytes())
}

// sendReserve tells f the size of the due notices and acknowledgements, once that has changed by more than f keeps allocated for settings.
func (b *Budget) sendReserve(now clock.Instant, f *Follower) {
	dueBytes := b.reserved.GetDueBytes()
	change := dueBytes - f.stream.reserveBytes
	if max(change, -change) > b.env.GetReserveBytes() &&
		b.env.SendFrame(now, f.Peer, protocol.AppendPosition(protocol.BeginFrame(b.env.Frame, protocol.KindReserve, f.stream.id), store.Position(dueBytes))) {
		f.stream.reserveBytes = dueBytes
	}
}

// getPrimaryBytes returns how many more bytes the primary can take besides the due notices.
func (b *Budget) getPrimaryBytes() int64 {
	if primary := b.plan.Primary; primary != nil && primary.stream.spaceLimit.End != 0 {
		return int64(primary.stream.spaceLimit.End) - int64(b.records.GetEnd()) - b.reserved.NoticeBytes
	}
	return int64(store.MaxPosition)
}

// IsPrimaryFull reports whether the primary has space only for notices, acknowledgements and starts.
func (b *Budget) IsPrimaryFull() bool {
	return b.getPrimaryBytes()-b.reserved.AckBytes < b.env.GetReserveBytes()/2
}

// getPrimaryCompactionBytes lets copies use the acknowledgements' space, because their trim returns it. That is not so
// once the log is far above the primary's capacity, because something else has filled its disk.
func (b *Budget) getPrimaryCompactionBytes() int64 {
	if primary := b.plan.Primary; primary != nil && primary.GetCapacity() < int64(b.log.End()-b.log.Start())/2 {
		return b.getPrimaryBytes() - b.reserved.AckBytes
	}
	return b.getPrimaryBytes()
}

// getAvailableBytes returns how many more bytes could be committed, besides the due records, if keptBytes of the local disk stay free.
func (b *Budget) getAvailableBytes(keptBytes int64) int64 {
	limit := int64(b.log.End()) + b.log.GetWritableBytes(b.log.GetFreeBytes()) - keptBytes - b.reserved.AckBytes
	return min(limit-int64(b.records.GetEnd())-b.reserved.NoticeBytes, b.getPrimaryCompactionBytes())
}

// subtractReserve returns the part of availableBytes that messages and copies may use.
func (b *Budget) subtractReserve(availableBytes int64) int64 {
	return availableBytes - max(availableBytes/4, b.env.GetReserveBytes())
}

// FitsMessages reports whether the disk and the replicas can take new messages.
func (b *Budget) FitsMessages() bool {
	return b.log.HasFreeSpace() && !b.plan.AreReplicasFull &&
		b.subtractReserve(min(b.getAvailableBytes(0), b.getPrimaryBytes()-b.reserved.AckBytes)) > b.reserved.CopyBytes+b.reserved.CopyBytes/8
}

// GetCompactionBudget returns how many bytes may be appended in order to trim the records from start up to before.
// Only a trim that frees a segment may use min_free_bytes, and only one of half of the log may use part of the reserve.
func (b *Budget) GetCompactionBudget(start, before store.Position) int64 {
	keptBytes := b.env.Limits.MinFreeBytes
	if b.log.FreesSegment(before) {
		keptBytes = 0
	}
	availableBytes := b.getAvailableBytes(keptBytes)
	if before < start+(b.records.GetEnd()-start)/2 {
		return b.subtractReserve(availableBytes)
	}
	return max(b.subtractReserve(availableBytes), availableBytes/4)
}

// getLocalBytes returns how many more bytes the local disk can take.
func (b *Budget) getLocalBytes() int64 {
	if b.log.HasFreeSpace() {
		return int64(store.MaxPosition)
	}
	return b.log.GetWritableBytes(b.log.GetFreeBytes()) - int64(b.records.GetEnd()-b.log.End())
}

// GetSpareBytes returns how many bytes the local disk can take and still leave space for the due notices and for starts.
// Revocations can precede the acknowledgements, which leave all of getStartBytes, so their part is left twice.
func (b *Budget) GetSpareBytes() int64 {
	revocationBytes := b.getStartBytes() - b.getMarkerBytes()
	return b.getLocalBytes() - b.getStartBytes() - revocationBytes - b.reserved.NoticeBytes
}

// HasAckSpace reports whether the local disk, and whether a replica, has space for a client's acknowledgement.
func (b *Budget) HasAckSpace() (onDisk, onReplica bool) {
	return b.fitsAck(b.getLocalBytes()), b.replicaLimit == 0 || b.fitsAck(int64(b.replicaLimit)-int64(b.records.GetEnd()))
}

func (b *Budget) fitsAck(availableBytes int64) bool {
	return b.reserved.FitsAck(availableBytes, b.getStartBytes(), b.getMarkerBytes())
}

// updateWriteLimit returns the end of the entries that leave getMarkerBytes on the local disk and on a replica. A start must commit
// all that any disk has synced, and then its marker, before it shows anything. While no follower can be
// asked, as when a full one restarts, the replicas' last limit stays.
func (b *Budget) updateWriteLimit() store.Position {
	var end store.Position
	for _, f := range b.plan.Followers {
		if f.IsResponsive() || f.IsStreaming() && f == b.plan.Primary {
			end = max(end, cmp.Or(f.stream.spaceLimit.End, store.MaxPosition))
		}
	}
	b.replicaLimit = cmp.Or(end, b.replicaLimit)
	limit := min(int64(b.log.End())+b.log.GetWritableBytes(0), int64(cmp.Or(b.replicaLimit, store.MaxPosition)))
	return b.log.FindEntryStart(store.Position(max(0, limit-b.getMarkerBytes())))
}
