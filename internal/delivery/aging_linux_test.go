package delivery_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/delivery/deliverytest"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/hostmemory"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/lab/graphgen"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/replica/host"
)

var (
	agingDuration     = flag.Duration("aging-duration", 70*time.Minute, "virtual time of BenchmarkAgedShard")
	agingAccountCount = flag.Int("aging-accounts", 75_000, "accounts of that shard")
	agingRate         = flag.Float64("aging-rate", 5625, "its sends, and as many arrivals, a second")
	agingSeed         = flag.Uint64("aging-seed", 1, "seed of its graph and trace")
	agingLimits       = flag.String("aging-limits", "{}", "its delivery limits that differ from the defaults, in JSON")
	agingDirectory    = flag.String("aging-directory", "", "directory for its log, which is kept; a later run with the same flags continues there")
	agingHistoryDays  = flag.Uint("aging-history-days", 0, "the history_days of all its accounts")
	agingTimeLimit    = flag.Duration("aging-time-limit", 24*time.Hour, "real time after which the load stops early")
	agingHeapProfile  = flag.String("aging-heap-profile", "", "file for a heap profile at the end of its load")
)

const (
	agingStepInterval = 10 * time.Millisecond
	agingAckInterval  = 2 * time.Second
	agingReportCount  = 7
)

// agedShard is an Engine on an encrypted log in real files. Its accounts send to each other, so it needs no peer.
type agedShard struct {
	*delivery.Engine
	b           *testing.B
	log         *fileLog
	limits      delivery.Limits
	counters    *counter.Set
	active      *epoch.Epoch
	accounts    []identity.Account
	sessions    []message.Session
	cursors     []message.Cursor
	now         clock.Instant
	maxLogBytes int64 // 0 selects the default

	unread, unacknowledged []int // indexes of sessions
	isUnacknowledged       []bool
	page                   message.Page
	prefetched             []*message.Session
	body                   []byte
}

func (s *agedShard) check(err error) {
	if err != nil {
		s.b.Fatal(err)
	}
}

// start opens the log, replays it and promotes the Engine, and returns the duration of each.
func (s *agedShard) start(path string) (opening, replay, promotion time.Duration) {
	startedAt := time.Now()
	s.log, s.counters = openFileLog(s.b, path, cmp.Or(s.maxLogBytes, host.DefaultLimits().MaxLogBytes)), &counter.Set{}
	opening = time.Since(startedAt)
	s.Engine = delivery.New(delivery.Dependencies{
		Log: s.log, Random: rand.NewChaCha8([32]byte{}), Counters: s.counters, Limits: s.limits,
		Wall:    func(now clock.Instant) time.Time { return time.Unix(1_800_000_000, int64(now)) },
		Offload: func(work func(), done func(clock.Instant)) { work(); done(s.now) },
		Epochs:  deliverytest.QuietRelay{}, Admission: deliverytest.QuietRelay{},
	})
	s.ActivateEpoch(s.now, s.active)
	for index, hosted := range s.accounts {
		s.Accounts.AddAccount(s.now, hosted, []message.TokenHash{s.sessions[index].Token})
	}
	for isReplayed := false; !isReplayed; {
		var err error
		isReplayed, err = s.ReplayRecords(s.now, 4096)
		s.check(err)
	}
	replay = time.Since(startedAt) - opening
	s.check(s.Promote(s.now))
	promotion = time.Since(startedAt) - opening - replay
	for index, session := range s.sessions {
		s.check(s.Watch(session, &funcWatcher{func() { s.unread = append(s.unread, index) }}))
	}
	return opening, replay, promotion
}

// runStep commits, lets the Engine and the clients work, and advances the clock.
func (s *agedShard) runStep() {
	s.log.commit(s.now)
	for s.HandleLogProgress(s.now); s.Deadline() <= s.now; {
		s.Advance(s.now)
	}
	s.visitSessions(s.unread, func(index int) {
		s.page.Reset()
		var err error
		s.cursors[index], err = s.ReadEvents(s.sessions[index], s.cursors[index], 1<<20, &s.page)
		s.check(err)
		if !s.isUnacknowledged[index] {
			s.isUnacknowledged[index], s.unacknowledged = true, append(s.unacknowledged, index)
		}
	})
	s.unread, s.now = s.unread[:0], s.now.Add(agingStepInterval)
	if s.now.Sub(0)%agingAckInterval < agingStepInterval {
		s.visitSessions(s.unacknowledged, func(index int) {
			s.check(s.AcknowledgeLazily(s.now, s.sessions[index], s.cursors[index]))
			s.isUnacknowledged[index] = false
		})
		s.unacknowledged = s.unacknowledged[:0]
	}
}

// visitSessions prefetches as the API does.
func (s *agedShard) visitSessions(indexes []int, visit func(index int)) {
	for batch := range slices.Chunk(indexes, message.PrefetchCount) {
		s.prefetched = s.prefetched[:0]
		for _, index := range batch {
			s.prefetched = append(s.prefetched, &s.sessions[index])
		}
		s.PrefetchSessions(s.prefetched)
		for _, index := range batch {
			visit(index)
		}
	}
}

// submit sends the rows of trace from first to end, each with its number as the idempotency key.
func (s *agedShard) submit(trace []workload.Send, first, end int) {
	batch, snapshot := make([]message.SubmissionFrom, end-first), s.active.Snapshot
	for index, send := range trace[first:end] {
		batch[index] = message.SubmissionFrom{From: snapshot.Handle(graph.Index(send.Sender)), Submission: &message.Submission{
			To: snapshot.Handle(graph.Index(send.Recipient)), IdempotencyKey: strconv.Itoa(first + index), Content: message.Content{Body: s.body[:send.BodySize]},
		}}
	}
	s.PrefetchSubmissions(batch)
	for index, send := range trace[first:end] {
		s.Submit(s.now, s.sessions[send.Sender], batch[index].Submission, func(_ message.Saved, err error) { s.check(err) })
	}
}

// runTrace sends trace from row on, and returns the row at which it has stopped. It prints a line for each of agingReportCount parts.
func (s *agedShard) runTrace(trace []workload.Send, row int, baseHeap float64) int {
	fmt.Println("minutes  heap MiB  log MiB  replay MiB  appended bytes/message  CPU µs/message     pairs   history  restored pairs")
	partSize, stopAt := len(trace)/agingReportCount+1, time.Now().Add(*agingTimeLimit)
	for row < len(trace) && time.Now().Before(stopAt) {
		firstRow, firstEnd, firstTime, firstRestoredCount := row, s.log.End(), measureProcessTime(), s.counters.Values()["delivery_restored_pairs"]
		clear(s.log.bytesByKind)
		var maxReplayBytes int64
		for end := min(len(trace), (row/partSize+1)*partSize); row < end && time.Now().Before(stopAt); s.runStep() {
			first := row
			for row < end && time.Duration(trace[row].OffsetMS)*time.Millisecond <= s.now.Sub(0) {
				row++
			}
			s.submit(trace, first, row)
			maxReplayBytes = max(maxReplayBytes, s.Status().ReplayBytes)
		}
		status, count, processTime := s.Status(), float64(row-firstRow), measureProcessTime()-firstTime
		fmt.Printf("%7.0f %9.0f %8d %11d %23.0f %15.1f %9d %9d %14.1f%%\n",
			s.now.Sub(0).Minutes(), measureLiveHeap()-baseHeap, (s.log.End()-s.log.Start())>>20, maxReplayBytes>>20,
			float64(s.log.End()-firstEnd)/count, float64(processTime.Microseconds())/count, status.Pairs+status.ArchivedPairs, status.HistoryMessages,
			100*float64(s.counters.Values()["delivery_restored_pairs"]-firstRestoredCount)/count)
	}
	fmt.Print("bytes of each kind of record in the last part:")
	for _, kind := range slices.Sorted(maps.Keys(s.log.bytesByKind)) {
		fmt.Printf(" %d: %d MiB,", kind, s.log.bytesByKind[kind]>>20)
	}
	fmt.Println()
	return row
}

func measureLiveHeap() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc) / (1 << 20)
}

func measureProcessTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // fails only for invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// dropFromPageCache makes the next start read the device.
func dropFromPageCache(b *testing.B, path string) {
	names, _ := filepath.Glob(filepath.Join(path, "*")) // the pattern is valid
	for _, name := range names {
		file, err := os.Open(name)
		expectEqual(b, "error of Open", err, nil)
		expectEqual(b, "error of Fadvise", unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), nil)
		file.Close()
	}
}

// BenchmarkAgedShard runs one of the 8 shards of a relay with 600,000 accounts at its peak, in virtual time, and restarts
// it with a cold page cache. After that, it repeats a sample of the idempotency keys within the retention. The trace is that of
// "meshlab generate --conversation-share 0.8 --hot-share 0". There is no replica, overlay, sealing or API.
//
//	go test ./internal/delivery -run '^$' -bench AgedShard -benchtime 1x -timeout 1h
func BenchmarkAgedShard(b *testing.B) {
	follows, err := graphgen.Generate(graphgen.Config{AccountCount: *agingAccountCount, FollowsPerAccount: 30, Seed: *agingSeed})
	expectEqual(b, "error of Generate", err, nil)
	snapshot, err := follows.BuildSnapshot(true)
	expectEqual(b, "error of BuildSnapshot", err, nil)
	scenario := workload.NewScenario(*agingSeed, 1, workload.Phase{Rate: *agingRate, Duration: *agingDuration})
	scenario.ConversationShare, scenario.HotShare = 0.8, 0
	load, err := scenario.Generate(snapshot, workload.Shard{Count: 1})
	expectEqual(b, "error of Generate", err, nil)

	shard := &agedShard{
		b: b, active: epochtest.FromSnapshot(1, snapshot), now: 1, body: bytes.Repeat([]byte("x"), message.MaxBodySize), limits: delivery.DefaultLimits(),
		cursors: make([]message.Cursor, *agingAccountCount), isUnacknowledged: make([]bool, *agingAccountCount),
	}
	shard.check(json.Unmarshal([]byte(*agingLimits), &shard.limits))
	shard.check(shard.limits.Validate())
	for index := range graph.Index(*agingAccountCount) {
		hosted := epochtest.Account(shard.active, index)
		shard.accounts = append(shard.accounts, hosted)
		shard.sessions = append(shard.sessions, message.Session{Account: hosted.ID, Token: message.HashToken(snapshot.Handle(index))})
	}
	hostmemory.ReserveHugeHeap(*agingAccountCount)
	path, baseHeap := cmp.Or(*agingDirectory, b.TempDir()), measureLiveHeap()
	progressPath := filepath.Join(path, "progress")
	progress, _ := os.ReadFile(progressPath) // a new directory has none
	firstRow, _ := strconv.Atoi(string(progress))
	shard.now = shard.now.Add(time.Duration(load.Trace[max(0, firstRow-1)].OffsetMS) * time.Millisecond)
	shard.start(path)
	if *agingHistoryDays > 0 {
		shard.setHistoryDays(uint16(*agingHistoryDays))
	}
	trace := load.Trace[:shard.runTrace(load.Trace, firstRow, baseHeap)]
	shard.check(os.WriteFile(progressPath, []byte(strconv.Itoa(len(trace))), 0o600))
	shard.runStep()
	b.ReportMetric(measureLiveHeap()-baseHeap, "heap-MiB")
	if *agingHeapProfile != "" {
		file, err := os.Create(*agingHeapProfile)
		shard.check(err)
		shard.check(pprof.WriteHeapProfile(file))
		shard.check(file.Close())
	}

	for range 2 {
		shard.log.close(shard.now)
		shard.Engine, shard.log = nil, nil
		dropFromPageCache(b, path)
		measureLiveHeap()
		opening, replay, promotion := shard.start(path)
		fmt.Printf("restart: opening %.2f s, replay %.2f s, promotion %.2f s, %d MiB replayed, heap %.0f MiB\n",
			opening.Seconds(), replay.Seconds(), promotion.Seconds(), shard.Status().ReplayBytes>>20, measureLiveHeap()-baseHeap)
		b.ReportMetric((opening + replay + promotion).Seconds(), "restart-s")
	}

	const repetitionCount = 1000
	recentCount := min(len(trace), int(*agingRate*shard.limits.Retention.Seconds()*0.9))
	for range repetitionCount {
		row := len(trace) - 1 - rand.IntN(recentCount)
		shard.submit(trace, row, row+1)
		shard.runStep()
	}
	expectEqual(b, "repeated submissions", shard.counters.Values()["delivery_submissions_repeated"], repetitionCount)
	shard.log.close(shard.now)
}
