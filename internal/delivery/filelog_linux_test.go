package delivery_test

import (
	"testing"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/replica/commit"
	"mosaiccommons.example/hypermesh/internal/replica/host"
	"mosaiccommons.example/hypermesh/internal/replica/sealedlog"
	"mosaiccommons.example/hypermesh/internal/store"
)

// fileLog is a delivery.Log with a relay's files, bundles and encryption, but without a replica. Its commits do not wait
// for the disk, unless that is maxUnsyncedBytes behind.
type fileLog struct {
	ringLog     // for the SpaceBudget
	b           *testing.B
	directory   *disk.OS
	file        *sealedlog.Log
	records     *commit.Records
	completions chan func(clock.Instant)
	generation  uint64
	capacity    int64
	trim        store.Position
	bytesByKind map[record.Kind]int // that were appended
}

const maxUnsyncedBytes = 4 << 20

func openFileLog(b *testing.B, path string, capacity int64) *fileLog {
	l, limits := &fileLog{b: b, capacity: capacity, bytesByKind: map[record.Kind]int{}, completions: make(chan func(clock.Instant), 16)}, host.DefaultLimits()
	var err error
	l.directory, err = disk.OpenOS(path, func(completion func(clock.Instant)) {
		done := make(chan struct{})
		l.completions <- func(now clock.Instant) { completion(now); close(done) }
		<-done
	})
	expectEqual(b, "error of OpenOS", err, nil)
	l.file, err = sealedlog.Open(sealedlog.OwnLogName, store.Options{
		Directory: l.directory, Syncs: &counter.Counter{}, MaxBytes: capacity,
		MinSegmentBytes: limits.MinSegmentBytes, MaxSegmentBytes: limits.MaxSegmentBytes, MinRecentBytes: limits.MinSegmentBytes,
		Offload: func(func(), func(clock.Instant)) {}, // which suspends the verification in the background
	})
	expectEqual(b, "error of Open", err, nil)
	l.records = commit.NewRecords(l.file, sealedlog.NewKeyring(identity.NewPrivateKey(identity.Seed{1})), sealedlog.Header{Term: 1})
	l.generation, l.committed = 1+uint64(l.file.End()>>20), l.file.End()
	return l
}

func (l *fileLog) Start() store.Position { return max(l.file.Start(), l.trim) }
func (l *fileLog) End() store.Position   { return l.records.GetEnd() }
func (l *fileLog) Generation() uint64    { return l.generation }
func (l *fileLog) GetCapacity() int64    { return l.capacity }
func (l *fileLog) HasFreeSpace() bool    { return true }

func (l *fileLog) FindLoad(position store.Position) func() { return l.records.FindLoad(position) }
func (l *fileLog) AwaitLoad(position store.Position) bool  { return l.records.AwaitLoad(position) }

func (l *fileLog) FindRecord(position store.Position) store.Position {
	return l.file.FindEntryStart(position)
}

func (l *fileLog) Read(position store.Position, buffer []byte) ([]byte, store.Position, error) {
	return l.records.ReadRecord(position, buffer)
}

func (l *fileLog) AppendSimilar(now clock.Instant, data []byte, _ bool, similar store.Position) store.Position {
	l.bytesByKind[record.PeekKind(data)] += len(data)
	return l.records.AppendRecord(now, data, similar, l.committed)
}

func (l *fileLog) Trim(_ clock.Instant, before store.Position) {
	l.trim = l.file.FindEntryStart(before)
}

func (l *fileLog) commit(now clock.Instant) {
	l.records.SealBundle(now, l.committed)
	l.committed = l.file.End()
	if l.trim > l.file.Start() && l.trim <= l.file.Synced() {
		l.file.Trim(l.trim)
	}
	if l.file.End()-l.file.Synced() > maxUnsyncedBytes/4 {
		l.writeUntil(now, func() bool { return len(l.completions) == 0 && l.file.End()-l.file.Synced() < maxUnsyncedBytes })
	}
}

func (l *fileLog) writeUntil(now clock.Instant, isDone func() bool) {
	for l.file.ScheduleSync(now); ; (<-l.completions)(now) {
		for l.file.Deadline() <= now {
			l.file.Advance(now)
		}
		if expectEqual(l.b, "error of the log", l.file.Err(), nil); isDone() {
			return
		}
	}
}

func (l *fileLog) close(now clock.Instant) {
	l.commit(now)
	l.writeUntil(now, func() bool { return l.file.Synced() == l.file.End() && l.file.IsIdle() })
	l.file.Close()
	l.directory.Close()
}
