package core

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/store"
)

// Log is the relay's replicated log, which is the Engine's only store.
type Log interface {
	Reader
	Appender
	SpaceBudget
}

// Reader is the records of a Log, and what is known about earlier runs.
type Reader interface {
	// Read appends the record at position to buffer[:0].
	Read(position store.Position, buffer []byte) (record []byte, next store.Position, err error)
	// FindLoad returns nil if Read(position) would not wait for the disk, and otherwise a function that
	// waits in its place, on any goroutine.
	FindLoad(position store.Position) (load func())
	// AwaitLoad waits briefly for the disk. It reports whether Read(position) then would not, as it does on a stalled one.
	AwaitLoad(position store.Position) (isLoaded bool)
	// FindRecord returns the position of a record that is at or shortly before position, or the first after it. That is from Start to End.
	FindRecord(position store.Position) store.Position
	// Start returns the position of the first record.
	Start() store.Position
	// End returns a position that follows every record's, and does not follow the next one's.
	End() store.Position
	// Committed returns the position below which records are on the local disk and on a replica.
	Committed() store.Position
	// Generation is 1 on the relay's first start, and rises on every other.
	Generation() uint64
	// DataLossGeneration is the latest generation in which a loss of committed records was accepted
	// or discovered, or 0.
	DataLossGeneration() uint64
	// VoidGeneration is the latest generation that had evidence of missing records, or 0. It voids all earlier tokens.
	VoidGeneration() uint64
}

// Appender changes a Log. A Standby calls none of its methods.
type Appender interface {
	// AppendSimilar copies record to the end of the log and returns its position. An urgent record is committed at once;
	// any other shares a later commit. It may take less space if it resembles the record at similar, unless that is store.MaxPosition.
	AppendSimilar(now clock.Instant, record []byte, urgent bool, similar store.Position) store.Position
	// ScheduleCommit starts to commit the records appended so far at deadline, or earlier.
	ScheduleCommit(deadline clock.Instant)
	// IsBacklogged reports whether a record appended now would wait long behind uncommitted ones.
	IsBacklogged(now clock.Instant) bool
	// Trim discards the records that precede before.
	Trim(now clock.Instant, before store.Position)
}

// SpaceBudget divides the space of a Log, on the disk and on the replicas, among new messages, the records that those
// will cause, and compaction.
type SpaceBudget interface {
	// HasFreeSpace reports whether new messages may be appended. AppendSimilar works regardless.
	HasFreeSpace() bool
	// IsLeaving reports whether HasFreeSpace is false because another machine takes the log over, or may have.
	IsLeaving() bool
	// GetCompactionBudget returns how many bytes may be appended in order to trim the records that precede before.
	// More might never be committed.
	GetCompactionBudget(before store.Position) int64
	// ReserveCompactionSpace has HasFreeSpace leave byteCount bytes for copies, in place of any earlier reservation.
	ReserveCompactionSpace(byteCount int64)
	// ReserveDueSpace keeps disk space for future notices and acknowledgements, in place of any earlier reservation.
	ReserveDueSpace(noticeBytes, ackBytes int64)
	// GetSpareBytes returns how many bytes the disk can take and still leave space for those notices and for starts.
	GetSpareBytes() int64
	// HasAckSpace reports whether the disk, and whether a replica, has space for a client's acknowledgement.
	HasAckSpace() (onDisk, onReplica bool)
	// IsPrimaryFull reports whether the primary replica has space only for notices, acknowledgements and starts.
	IsPrimaryFull() bool
	// IsAllocating reports whether copies must wait until the log has obtained more of the disk, or its leader has changed.
	IsAllocating() bool
	// GetDueTrim returns a position before which all records should be compacted, however many are live, or 0.
	GetDueTrim() store.Position
	// GetCapacity returns the size in bytes to which the log can grow.
	GetCapacity() int64
	// RequestCapacity says that GetCapacity has limited an account.
	RequestCapacity()
}
