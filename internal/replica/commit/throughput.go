package commit

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/store"
)

const (
	// BacklogDelay is the wait that a full backlog adds to a commit. By Little's law that backlog is
	// what the log commits in the same time.
	BacklogDelay = 500 * time.Millisecond
	// MinBacklogSize applies while the throughput is unknown. The slowest supported uplink, of
	// 5 Mbit/s, carries it to two replicas within half of BacklogDelay; the messages that it holds then follow.
	MinBacklogSize = 64 << 10
	// minLagSize is the backlog from which a replica can count as slow. Senders are held back only above it.
	minLagSize = 64 << 10
)

// throughputMeter counts bytes in consecutive windows of BacklogDelay.
type throughputMeter struct {
	windowEnd         clock.Instant
	current, previous store.Position
}

func (m *throughputMeter) addBytes(now clock.Instant, count store.Position) {
	*m = m.rotateWindows(now)
	m.current += count
}

// getBacklogLimit returns the greater count of the last two windows, and at least MinBacklogSize.
func (m *throughputMeter) getBacklogLimit(now clock.Instant) store.Position {
	rotated := m.rotateWindows(now)
	return max(rotated.current, rotated.previous, MinBacklogSize)
}

// getRate returns the bytes a second of the last whole window.
func (m *throughputMeter) getRate(now clock.Instant) float64 {
	return float64(m.rotateWindows(now).previous) / BacklogDelay.Seconds()
}

func (m *throughputMeter) rotateWindows(now clock.Instant) throughputMeter {
	switch {
	case now < m.windowEnd:
		return *m
	case now < m.windowEnd.Add(BacklogDelay):
		return throughputMeter{windowEnd: m.windowEnd.Add(BacklogDelay), previous: m.current}
	}
	return throughputMeter{windowEnd: now.Add(BacklogDelay)}
}
