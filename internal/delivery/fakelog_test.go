package delivery_test

import (
	"cmp"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/store"
)

const fakeRecordOverhead = 40

// fakeLog is a delivery.Log that can lose what is not committed, and can stall.
type fakeLog struct {
	relay                             *testRelay
	positions                         []store.Position
	records                           []lateRecord
	start, end, committed             store.Position
	generation, dataLossGeneration    uint64
	voidGeneration, restoreGeneration uint64
	isFull, isReplicaStalled          bool
	isDiskStalled, isLeaving          bool
	capacity                          int64                   // 0 is unlimited
	compactionBudget                  int64                   // of each pass; 0 is unlimited
	loaded                            map[store.Position]bool // nil keeps every record in memory
	pageErr                           error                   // of every page of the archive
	readCount, coldReadCount          int
	flushAt                           clock.Instant
}

func (l *fakeLog) Start() store.Position     { return l.start }
func (l *fakeLog) End() store.Position       { return l.end }
func (l *fakeLog) Committed() store.Position { return l.committed }
func (l *fakeLog) Generation() uint64        { return l.generation }

func (l *fakeLog) VoidGeneration() uint64       { return l.voidGeneration }
func (l *fakeLog) DataLossGeneration() uint64   { return l.dataLossGeneration }
func (l *fakeLog) HasFreeSpace() bool           { return !l.isFull && int64(l.end-l.start) < l.GetCapacity() }
func (l *fakeLog) GetCapacity() int64           { return cmp.Or(l.capacity, 1<<40) }
func (l *fakeLog) GetDueTrim() store.Position   { return 0 }
func (l *fakeLog) RequestCapacity()             {}
func (l *fakeLog) ReserveDueSpace(_, _ int64)   {}
func (l *fakeLog) HasAckSpace() (_, _ bool)     { return true, true }
func (l *fakeLog) IsLeaving() bool              { return l.isLeaving }
func (l *fakeLog) IsPrimaryFull() bool          { return false }
func (l *fakeLog) GetSpareBytes() int64         { return 1 << 40 }
func (l *fakeLog) ReserveCompactionSpace(int64) {}
func (l *fakeLog) IsAllocating() bool           { return false }

func (l *fakeLog) GetCompactionBudget(store.Position) int64 {
	return cmp.Or(l.compactionBudget, 1<<40)
}

func (l *fakeLog) AppendSimilar(_ clock.Instant, data []byte, urgent bool, _ store.Position) store.Position {
	position := l.end
	l.positions, l.records = append(l.positions, position), append(l.records, lateRecord{l.generation, position, slices.Clone(data)})
	l.end += store.Position(len(data) + fakeRecordOverhead)
	if urgent {
		l.scheduleFlush(time.Millisecond)
	} else {
		l.scheduleFlush(time.Second)
	}
	return position
}

func (l *fakeLog) ScheduleCommit(deadline clock.Instant) {
	l.scheduleFlush(deadline.Sub(l.relay.world.now))
}

func (l *fakeLog) scheduleFlush(delay time.Duration) {
	w := l.relay.world
	if l.flushAt > w.now && l.flushAt <= w.now.Add(delay) {
		return
	}
	l.flushAt = w.now.Add(delay)
	l.relay.schedule(delay, func() {
		if l.isDiskStalled {
			return
		}
		end := l.end
		l.relay.schedule(w.replicaDelay, func() {
			if !l.isReplicaStalled {
				l.committed = max(l.committed, end)
				l.relay.followLog()
				l.relay.engine.HandleLogProgress(w.now)
			}
		})
	})
}

func (l *fakeLog) resumeReplica() {
	l.isReplicaStalled = false
	l.scheduleFlush(time.Millisecond)
}

// FindLoad treats a record as on the disk once coldSize bytes follow it, until it is loaded.
func (l *fakeLog) FindLoad(position store.Position) func() {
	if !l.isCold(position) {
		return nil
	}
	return func() { l.loaded[position] = true }
}

func (l *fakeLog) FindRecord(position store.Position) store.Position {
	if index, _ := slices.BinarySearch(l.positions, position); index < len(l.positions) {
		return l.positions[index]
	}
	return l.end
}

func (l *fakeLog) AwaitLoad(store.Position) bool { return true }

func (l *fakeLog) isCold(position store.Position) bool {
	const coldSize = 2 << 10
	return l.loaded != nil && position+coldSize < l.end && !l.loaded[position]
}

func (l *fakeLog) Read(position store.Position, buffer []byte) ([]byte, store.Position, error) {
	index, found := slices.BinarySearch(l.positions, position)
	if !found {
		l.relay.world.t.Fatalf("Read(%d): no record there; the log spans [%d, %d)", position, l.start, l.end)
	}
	if l.readCount++; l.isCold(position) {
		l.coldReadCount++
	}
	data := l.records[index].data
	if l.pageErr != nil && record.PeekKind(data) == record.KindPage {
		return nil, 0, l.pageErr
	}
	return append(buffer[:0], data...), position + store.Position(len(data)+fakeRecordOverhead), nil
}

func (l *fakeLog) Trim(_ clock.Instant, before store.Position) {
	index, found := slices.BinarySearch(l.positions, before)
	if !found && before != l.end || before > l.committed {
		l.relay.world.t.Fatalf("Trim(%d): not a committed record boundary in [%d, %d]", before, l.start, l.committed)
	}
	l.relay.followLog() // a follower trims only what it has applied
	l.start, l.positions, l.records = before, l.positions[index:], l.records[index:]
}

// truncate drops the records from position on, and returns them.
func (l *fakeLog) truncate(position store.Position) []lateRecord {
	index, _ := slices.BinarySearch(l.positions, position)
	lost := slices.Clone(l.records[index:])
	if len(lost) > 0 {
		l.end = l.positions[index]
	}
	l.positions, l.records = l.positions[:index], l.records[:index]
	l.committed, l.flushAt = l.end, 0
	return lost
}

func (l *fakeLog) IsBacklogged(clock.Instant) bool { return l.end-l.committed > 128<<10 }
