package store

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

const (
	// The pause after a small write is pauseFactor times the part of the mean latency that exceeds
	// unpacedLatency, up to maxPause. The write and its pause take at most maxSyncPeriod.
	unpacedLatency = 10 * time.Millisecond
	pauseFactor    = 8
	maxPause       = 75 * time.Millisecond
	maxSyncPeriod  = 130 * time.Millisecond

	latencySampleCount = 4
)

// pacer spaces small writes while they wait for the disk or for a CPU. When many logs saturate a
// machine, each gets the same number of syncs whether it waits in those queues or here; but a record
// that arrives while the write waits here still joins it (journal/commit-pacing.md).
type pacer struct {
	startedAt   clock.Instant // of the write in progress; zero unless there is a small one
	latency     time.Duration // of small writes; a moving average
	lastSample  time.Duration
	nextWriteAt clock.Instant
}

func (p *pacer) beginWrite(now clock.Instant, size int) {
	if size <= smallWriteSize {
		p.startedAt = now
	}
}

// completeWrite caps each sample by the previous one, so that one stall causes no pause.
func (p *pacer) completeWrite(now clock.Instant) {
	if p.startedAt == 0 {
		return
	}
	sample := now.Sub(p.startedAt)
	p.latency += (min(sample, 2*p.lastSample+unpacedLatency) - p.latency) / latencySampleCount
	p.startedAt, p.lastSample = 0, sample
	p.nextWriteAt = now.Add(min(p.getPause(), maxSyncPeriod-sample))
}

func (p *pacer) getPause() time.Duration {
	return min(pauseFactor*(p.latency-unpacedLatency), maxPause)
}

// SyncPause returns the usual pause between small writes, which is 0 unless the machine is saturated.
func (l *Log) SyncPause() time.Duration { return max(l.writer.pacer.getPause(), 0) }

// NextSyncTime returns the earliest time at which ScheduleSync is advisable. It is in the past
// unless the machine is saturated, and Never until the paced write in progress completes.
func (l *Log) NextSyncTime() clock.Instant {
	switch p := &l.writer.pacer; {
	case p.latency <= unpacedLatency || l.end-l.writer.issued > smallWriteSize:
		return 0
	case p.startedAt != 0:
		return clock.Never
	default:
		return p.nextWriteAt
	}
}

// SyncLatency returns the mean duration of recent small writes.
func (l *Log) SyncLatency() time.Duration { return l.writer.pacer.latency }
