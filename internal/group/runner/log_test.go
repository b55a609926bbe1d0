package runner

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/group"
	"mosaiccommons.example/hypermesh/internal/store"
)

// hangingDirectory blocks all reads from the time that isHung is set until resumed is closed.
type hangingDirectory struct {
	disk.Directory
	isHung           atomic.Bool
	waiting, resumed chan struct{}
}

type hangingFile struct {
	disk.File
	directory *hangingDirectory
}

func (d *hangingDirectory) Create(name string, size int64, done func(clock.Instant, disk.File, error)) {
	d.Directory.Create(name, size, func(now clock.Instant, file disk.File, err error) { done(now, hangingFile{file, d}, err) })
}

func (d *hangingDirectory) waitForDisk() {
	if d.isHung.Load() {
		d.waiting <- struct{}{}
		<-d.resumed
	}
}

func (f hangingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.directory.waitForDisk()
	return f.File.ReadAt(buffer, offset)
}

func (f hangingFile) FindLoad(int64, int) func() { return f.directory.waitForDisk }

func (f hangingFile) AwaitLoad(int64, int) bool {
	f.directory.waitForDisk()
	return true
}

type testTimer struct{ timer *time.Timer }

func (t testTimer) Reset(delay time.Duration) { t.timer.Reset(delay) }
func (t testTimer) Close()                    { t.timer.Stop() }

// startSoleVoter returns a leading Log whose record at position is only on the disk.
func startSoleVoter(t *testing.T, directory *hangingDirectory) (r *Runner, log *Log, position store.Position) {
	limits, startedAt := group.DefaultLimits(), time.Now()
	limits.CacheBytes = 0
	r, err := Open(Config{
		Member: group.Config{
			ID: 1, Name: "log", Send: func(group.MemberID, []byte) {}, Random: rand.NewChaCha8([32]byte{}),
			Logger: slog.New(slog.DiscardHandler), Syncs: new(counter.Counter), Limits: limits,
		},
		Path: t.TempDir(), OpenDirectory: func(path string, post disk.Post) (disk.Directory, func(), error) {
			opened, err := disk.OpenOS(path, post)
			directory.Directory = opened
			return directory, opened.Close, err
		},
		ReadClock: func() clock.Instant { return clock.Instant(time.Since(startedAt) + time.Second) },
		NewTimer: func(expire func() bool) (Timer, error) {
			return testTimer{time.AfterFunc(time.Hour, func() { expire() })}, nil
		},
		HandleLeaderChange: func() {}, HandleFailure: func(err error) { t.Error(err) },
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(r.Close)
	if r.RunStep(func(now clock.Instant, member *group.Member) { err = member.CreateGroup(now) }); err != nil {
		t.Fatal(err)
	}
	log = r.OpenLog()
	waitUntil := func(condition func() bool) {
		for log.Advance(0); !condition(); log.Advance(0) {
			<-log.Changes()
		}
	}
	waitUntil(log.IsLeading)
	position = log.End()
	for range 100 { // which also replaces the store's copy in memory
		log.Append(0, make([]byte, 4000), true)
		waitUntil(func() bool { return log.Committed() == log.End() })
	}
	return r, log, position
}

func TestMemberRunsWhileAReadWaitsForTheDisk(t *testing.T) {
	for name, read := range map[string]func(*Log, store.Position){
		"Read":      func(log *Log, position store.Position) { _, _, _ = log.Read(position, nil) },
		"AwaitLoad": func(log *Log, position store.Position) { log.AwaitLoad(position) },
	} {
		t.Run(name, func(t *testing.T) {
			directory := &hangingDirectory{waiting: make(chan struct{}, 16), resumed: make(chan struct{})}
			r, log, position := startSoleVoter(t, directory)
			directory.isHung.Store(true)
			returned, answered := make(chan struct{}), make(chan struct{})
			go func() { read(log, position); close(returned) }()
			select {
			case <-directory.waiting:
			case <-returned:
				t.Fatal("the call has not used the disk")
			}
			go func() { r.GetStatus(); close(answered) }()
			select {
			case <-answered:
			case <-time.After(30 * time.Second):
				t.Error("GetStatus waits for the read")
			}
			close(directory.resumed)
			<-returned
		})
	}
}

func TestEndOfTheLogEndsAReadThatWaitsForTheDisk(t *testing.T) {
	directory := &hangingDirectory{waiting: make(chan struct{}, 16), resumed: make(chan struct{})}
	r, log, position := startSoleVoter(t, directory)
	defer close(directory.resumed)
	directory.isHung.Store(true)
	go func() {
		<-directory.waiting
		r.OpenLog()
	}()
	if _, _, err := log.Read(position, nil); err == nil {
		t.Error("Read has returned no error")
	}
}

// appendCommitted returns the position of the first of count records, which have their number in each byte.
func appendCommitted(log *Log, count, size int) (first store.Position) {
	first = log.End()
	for number := range count {
		log.Append(0, bytes.Repeat([]byte{byte(number)}, size), true)
	}
	for log.Advance(0); log.Committed() < log.End(); log.Advance(0) {
		<-log.Changes()
	}
	return first
}

func TestReadReturnsEachRecordUntilTheLogEnds(t *testing.T) {
	const count, size = 50, 300
	r, log, _ := startSoleVoter(t, new(hangingDirectory))
	position, last := appendCommitted(log, count, size), store.Position(0)
	for number := range count {
		record, next, err := log.Read(position, nil)
		if err != nil || !bytes.Equal(record, bytes.Repeat([]byte{byte(number)}, size)) {
			t.Fatalf("record %d is %v with the error %v, expected %d such bytes", number, record, err, size)
		}
		last, position = position, next
	}
	r.OpenLog()
	log.Advance(0)
	if _, _, err := log.Read(last, nil); err == nil {
		t.Error("Read has returned no error after the end of the Log")
	}
}
