package store

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

const (
	minPacingDelay = 5 * time.Millisecond // a shorter one is not worth a timer's wake-up
	maxPacingDelay = 100 * time.Millisecond
)

// pacer spaces small writes while the disk has a queue. When many logs saturate one disk, each gets
// the same number of syncs whether it waits in that queue or here; but a record that arrives while
// the write waits here still joins it (journal/durable-writes.md).
type pacer struct {
	startedAt           clock.Instant // of the write in progress; zero unless that is small
	minLatency, latency time.Duration // of small writes; the latter is smoothed
	nextWriteAt         clock.Instant
}

func (p *pacer) beginWrite(now clock.Instant, size int) {
	if p.startedAt = 0; size <= smallWriteSize {
		p.startedAt = now
	}
}

func (p *pacer) completeWrite(now clock.Instant) {
	if p.startedAt == 0 {
		return
	}
	sample := now.Sub(p.startedAt)
	if p.minLatency == 0 || sample < p.minLatency {
		p.minLatency = sample
	}
	p.latency += (sample - p.latency) / 8
	if queueDelay := min(sample, p.latency) - 2*p.minLatency; queueDelay >= minPacingDelay {
		p.nextWriteAt = now.Add(min(queueDelay, maxPacingDelay))
	}
}
