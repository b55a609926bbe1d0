package replica

import (
	"errors"

	"mosaiccommons.example/hypermesh/internal/bundle"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/replica/commit"
	"mosaiccommons.example/hypermesh/internal/store"
)

// MaxRecordSize is the size limit of a record passed to Log.Append, in bytes.
const MaxRecordSize = bundle.MaxRecordSize

// Log is a relay's own replicated log. Until IsReady, only HasFreeSpace and Committed may be
// called. Positions are not dense: obtain them from Append, Read, Start and End only.
type Log struct {
	owner    *owner
	pipeline *commit.Pipeline
}

// IsReady reports whether recovery has finished and all that it recovered is committed.
func (l *Log) IsReady() bool { return l.pipeline.IsReady() }

// Generation rises on every start. It is 1 only if the relay has provably never started before.
func (l *Log) Generation() uint64 { return l.owner.run.Term.GetGeneration() }

// DataLossGeneration returns the last generation that started without a required replica or found a
// late tail, or 0. Positions from before that start may have been reused.
func (l *Log) DataLossGeneration() uint64 {
	return l.owner.roster.GetCurrent().LossTerm.GetGeneration()
}

// VoidGeneration returns the last generation that had evidence of missing records, or 0. Unlike DataLossGeneration,
// it does not rise when the operator ends the wait of a relay whose log is intact.
func (l *Log) VoidGeneration() uint64 { return l.owner.roster.GetCurrent().VoidTerm.GetGeneration() }

// RestoreGeneration returns the last generation whose start may have lacked records that were synced but not committed, or 0.
func (l *Log) RestoreGeneration() uint64 {
	return l.owner.roster.GetCurrent().RestoreTerm.GetGeneration()
}

// Start returns the position of the first record. It may precede the last argument of Trim: by
// less than a bundle, or after a restart by more.
func (l *Log) Start() store.Position {
	return l.owner.log.SkipMarkers(max(l.owner.log.Start(), l.pipeline.GetRequestedTrim()))
}

// End returns a position that follows every record's, and does not follow the next one's.
func (l *Log) End() store.Position { return l.pipeline.GetRecords().GetEnd() }

// Synced returns the position before which records are on the local disk.
func (l *Log) Synced() store.Position { return l.owner.log.Synced() }

// Committed returns the position before which records are on the primary replica's disk as well, and which a commit mark holds.
func (l *Log) Committed() store.Position { return l.pipeline.GetPublishedEnd() }

// Append copies record, of at most MaxRecordSize bytes, to the log and returns its position.
// An urgent record is committed at once, with all earlier ones; any other within about a second.
func (l *Log) Append(now clock.Instant, record []byte, urgent bool) store.Position {
	return l.AppendSimilar(now, record, urgent, store.MaxPosition)
}

// AppendSimilar is Append for a record that resembles the one at similar. It takes less space if both are in one bundle.
func (l *Log) AppendSimilar(now clock.Instant, record []byte, urgent bool, similar store.Position) store.Position {
	return l.pipeline.AppendRecord(now, record, urgent, similar)
}

// ScheduleCommit has the records appended so far committed from deadline on, or earlier.
func (l *Log) ScheduleCommit(deadline clock.Instant) { l.pipeline.ScheduleCommit(deadline) }

// IsBacklogged reports whether a record appended now would wait for more than the log has lately
// committed in half a second. Whatever appends in bulk must then wait, so that other records stay prompt.
func (l *Log) IsBacklogged(now clock.Instant) bool { return l.pipeline.IsBacklogged(now) }

// GetDiskWaitPosition returns a position that stays the same until the local write in progress has finished, or 0 without one.
func (l *Log) GetDiskWaitPosition() store.Position {
	switch saving := l.owner.saving; {
	case l.pipeline.GetPendingMark() != 0:
		return l.pipeline.GetPendingMark()
	case saving != nil && saving.retryAt == clock.Never:
		return saving.state.synced
	case l.pipeline.IsSyncing():
		return l.Synced()
	}
	return 0
}

// Read returns the record at position in buffer's memory, and the position of the next record.
// An error that matches store.ErrDamaged also stops the relay: see Replicator.Err.
func (l *Log) Read(position store.Position, buffer []byte) (record []byte, next store.Position, err error) {
	record, next, err = l.pipeline.GetRecords().ReadRecord(position, buffer)
	if err != nil && errors.Is(err, store.ErrDamaged) {
		l.owner.env.Fail(err)
	}
	return record, next, err
}

// FindRecord returns the position of the first record of the entry that contains position, or of the next entry if that is a marker.
func (l *Log) FindRecord(position store.Position) store.Position {
	return l.owner.log.SkipMarkers(l.owner.log.FindEntryStart(position))
}

// FindLoad is disk.File.FindLoad for Read(position).
func (l *Log) FindLoad(position store.Position) (load func()) {
	return l.pipeline.GetRecords().FindLoad(position)
}

// AwaitLoad is disk.File.AwaitLoad for Read(position).
func (l *Log) AwaitLoad(position store.Position) (isLoaded bool) {
	return l.pipeline.GetRecords().AwaitLoad(position)
}

// Trim declares the records before position before dead. It must be a record's position or End,
// and the records that replace the dead ones must be committed.
func (l *Log) Trim(_ clock.Instant, before store.Position) {
	l.pipeline.RequestTrim(before)
	l.owner.placer.HandleTrim()
}

// GetDueTrim returns a position before which all records should be compacted, however many are live, or 0.
func (l *Log) GetDueTrim() store.Position { return l.owner.placer.GetDueTrim() }

// HasFreeSpace reports whether new messages may be accepted: the local disk and a replica have space,
// and the uncommitted backlog is below its limit. Append works regardless.
func (l *Log) HasFreeSpace() bool { return l.pipeline.HasFreeSpace() }

// IsLeaving is false: only a group's log passes to another machine.
func (l *Log) IsLeaving() bool { return false }

// GetCompactionBudget returns how many bytes may be appended in order to trim the records that precede before.
func (l *Log) GetCompactionBudget(before store.Position) int64 {
	return l.pipeline.GetBudget().GetCompactionBudget(l.Start(), before)
}

// ReserveCompactionSpace has HasFreeSpace leave byteCount bytes for copies, in place of any earlier reservation.
func (l *Log) ReserveCompactionSpace(byteCount int64) {
	l.pipeline.GetBudget().ReserveCompactionSpace(byteCount)
}

// ReserveDueSpace keeps disk space allocated for the notices and acknowledgements that the log's records
// will cause, in place of any earlier reservation.
func (l *Log) ReserveDueSpace(noticeBytes, ackBytes int64) {
	l.pipeline.GetBudget().ReserveDueSpace(noticeBytes, ackBytes)
}

// GetSpareBytes returns how many bytes the local disk can take and still leave space for the due notices and for starts.
func (l *Log) GetSpareBytes() int64 { return l.pipeline.GetBudget().GetSpareBytes() }

// HasAckSpace reports whether the local disk, and whether a replica, has space for a client's acknowledgement.
func (l *Log) HasAckSpace() (onDisk, onReplica bool) { return l.pipeline.GetBudget().HasAckSpace() }

// IsPrimaryFull reports whether the primary has space only for notices, acknowledgements and starts.
func (l *Log) IsPrimaryFull() bool { return l.pipeline.GetBudget().IsPrimaryFull() }

// IsAllocating reports whether copies must wait for a segment. Only its creation proves that the disk has space.
func (l *Log) IsAllocating() bool { return l.owner.log.IsAllocating() }

// GetCapacity returns the size to which the log could grow on the local disk and on a replica, as last measured.
func (l *Log) GetCapacity() int64 { return l.owner.placer.GetCapacity() }

// RequestCapacity says that GetCapacity has limited an account.
func (l *Log) RequestCapacity() { l.owner.placer.RequestCapacity() }
