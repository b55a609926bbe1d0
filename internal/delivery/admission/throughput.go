package admission

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// throughputMeter averages the deliveries of the last several seconds. One second alone would overstate the
// throughput behind a long queue, from which receipts come in bursts.
type throughputMeter struct {
	second           int64
	current, average int
	riseCount        int // of average, up to averagedSeconds
}

const averagedSeconds = 8

func (m *throughputMeter) addDelivery(now clock.Instant) {
	second := int64(now) / int64(time.Second)
	// A longer gap than a queue explains is idle time or an outage, and says nothing about the capacity.
	for range min(second-m.second, maxQueueSeconds) {
		m.finishSecond()
	}
	m.second = second
	m.current++
}

func (m *throughputMeter) finishSecond() {
	weight := averagedSeconds
	if m.current > m.average { // the first samples are not averaged with the initial 0
		m.riseCount = min(m.riseCount+1, averagedSeconds)
		weight = m.riseCount
	}
	m.average += (m.current - m.average) / weight
	m.current = 0
}

// getRate returns deliveries a second. It follows a steep rise without waiting for the second to end.
func (m *throughputMeter) getRate() int { return max(m.average, m.current/maxQueueSeconds) }
