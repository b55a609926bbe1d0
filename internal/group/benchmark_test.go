package group

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/store"
)

// BenchmarkFailover reports virtual time, from a fault of the leader to the next leader's first committed record.
// Each iteration has another seed: use -benchtime 500x.
func BenchmarkFailover(b *testing.B) {
	faults := []struct {
		name   string
		inject func(*world, *machine)
	}{
		{"crash", func(_ *world, leader *machine) { leader.kill() }},
		{"cannot-receive", func(w *world, leader *machine) { w.isolate(leader, false, true) }},
		{"stalled-disk", func(_ *world, leader *machine) { leader.disk.Latency = time.Hour }},
		{"drain", func(_ *world, leader *machine) { leader.call(func() { leader.member.SetDraining(true) }) }},
	}
	for _, timing := range [][2]time.Duration{{2 * time.Millisecond, 2 * time.Millisecond}, {80 * time.Millisecond, 25 * time.Millisecond}} {
		for _, fault := range faults {
			b.Run(fmt.Sprintf("rtt=%v,sync=%v/%s", timing[0], timing[1], fault.name), func(b *testing.B) {
				var durations []time.Duration
				for b.Loop() {
					w := newWorld(b, uint64(len(durations)))
					w.roundTrip, w.syncTime, w.jitter, w.limits = timing[0], timing[1], timing[0]/20, DefaultLimits()
					w.startGroup(3).startLoad(20 * time.Millisecond)
					w.runFor(time.Second + w.drawDuration(time.Second))
					leader, start := w.waitForLeader(), w.now
					fault.inject(w, leader)
					w.waitUntil("another leader", func() bool { return w.findLeader() != nil && w.findLeader() != leader })
					w.commitRecords(1, 100)
					durations = append(durations, w.now.Sub(start))
				}
				slices.Sort(durations)
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(durations[len(durations)/2].Seconds()*1000, "median-ms")
				b.ReportMetric(slices.Max(durations).Seconds()*1000, "max-ms")
			})
		}
	}
}

// recordReader reads each committed record once.
type recordReader struct {
	log    *Log
	next   store.Position
	buffer []byte
}

func (r *recordReader) advance() clock.Instant {
	for r.log.Err() == nil && r.next < r.log.Committed() {
		var err error
		if r.buffer, r.next, err = r.log.Read(r.next, r.buffer); err != nil {
			panic(err)
		}
	}
	return clock.Never
}

// BenchmarkCommit reports the CPU time of all three members for one record of 300 bytes: append, encryption, frames,
// the simulated disks and network, and one read at each member.
func BenchmarkCommit(b *testing.B) {
	for _, batchSize := range []int{1, 16, 256} {
		b.Run(fmt.Sprint("records=", batchSize), func(b *testing.B) {
			w := newWorld(b, 1)
			w.limits = DefaultLimits()
			w.newApplication = func(_ *machine, log *Log) application { return &recordReader{log: log, next: log.Start()} }
			leader, record := w.startGroup(3).waitForLeader(), make([]byte, 300)
			b.ReportAllocs()
			for count := 1; b.Loop(); count++ {
				leader.log.Append(w.now, record, true)
				if count%batchSize == 0 {
					leader.call(func() {})
					w.runFor(time.Millisecond)
				}
				if count%(1<<16) == 0 {
					leader.log.Trim(w.now, leader.log.Committed())
					for _, follower := range w.listFollowers() {
						next := follower.log.Committed()
						follower.openLog()
						follower.application.(*recordReader).next = max(next, follower.log.Start())
					}
				}
			}
			if w.runFor(time.Second); leader.log.Committed() != leader.log.End() {
				b.Fatalf("Committed is %d, expected End, %d", leader.log.Committed(), leader.log.End())
			}
		})
	}
}
