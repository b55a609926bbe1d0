package bench

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/lab/history"
)

const (
	routingInterval = 10 * time.Second
	// The status requests of one sample are statusRequestGap apart, as far as the limits on its duration
	// allow. They take over a CPU-second per 1,000 relays, and a burst of them would delay messages.
	statusRequestGap                     = 10 * time.Millisecond
	minSampleDuration, maxSampleDuration = 4 * time.Second, 9 * time.Second
)

// Routing is derived from the relays' counters in some period.
type Routing struct {
	GreedySuccess       float64 `json:"greedy_success"`        // of arrivals, without recovery mode
	FirstAttemptSuccess float64 `json:"first_attempt_success"` // of delivered messages
}

func deriveRouting(counters map[string]uint64) Routing {
	return Routing{
		GreedySuccess:       divide(counters[counterGreedyArrivals], counters[counterGreedyArrivals]+counters[counterRecoveryArrivals]),
		FirstAttemptSuccess: divide(counters[counterFirstAttempts], counters[counterReceipts]),
	}
}

// RoutingPoint describes the routingInterval that ends at Second.
type RoutingPoint struct {
	Second int `json:"second"`
	Routing
	PacketsPerSecond float64           `json:"packets_per_second"`
	Counters         map[string]uint64 `json:"counters"` // the increase of each that changed
}

// sumCounters returns each counter's total over all relays, earlier processes included. It spreads
// its requests over duration.
func (m *monitor) sumCounters(ctx context.Context, duration time.Duration) map[string]uint64 {
	totals := map[string]uint64{}
	processes := m.run.listResponsiveRelays()
	var requests sync.WaitGroup
	for index := range processes {
		requests.Go(func() {
			if clock.Sleep(ctx, duration*time.Duration(index)/time.Duration(len(processes))) {
				m.scrape(ctx, processes[index:index+1])
			}
		})
	}
	requests.Wait()
	m.update(func(*ShardSummary) {
		for _, record := range m.records {
			history.AddCounts(totals, record.totals)
		}
	})
	return totals
}

// sampleRouting records how the counters change in each routingInterval, until ctx ends.
func (m *monitor) sampleRouting(ctx context.Context) {
	previous := map[string]uint64{}
	for _, counters := range m.baseline.counters {
		history.AddCounts(previous, counters)
	}
	duration := min(max(time.Duration(len(m.run.cluster.Processes))*statusRequestGap, minSampleDuration), maxSampleDuration)
	for offset := max(m.baseline.offset, 0).Truncate(routingInterval) + routingInterval; m.run.sleepUntil(ctx, offset-duration/2); offset += routingInterval {
		current, changes := m.sumCounters(ctx, duration), map[string]uint64{}
		if ctx.Err() != nil {
			return // the sample is incomplete
		}
		for name, value := range current {
			if value > previous[name] {
				changes[name] = value - previous[name]
			}
		}
		m.update(func(s *ShardSummary) { s.CounterChanges[int(offset/time.Second)] = changes })
		previous = current
	}
}

func mergeRouting(summaries []*ShardSummary) []RoutingPoint {
	bySecond := map[int]map[string]uint64{}
	for _, summary := range summaries {
		for second, changes := range summary.CounterChanges {
			if bySecond[second] == nil {
				bySecond[second] = map[string]uint64{}
			}
			history.AddCounts(bySecond[second], changes)
		}
	}
	points := []RoutingPoint{}
	for _, second := range slices.Sorted(maps.Keys(bySecond)) {
		changes := bySecond[second]
		points = append(points, RoutingPoint{second, deriveRouting(changes), divide(changes[counterDatagrams], routingInterval.Seconds()), changes})
	}
	return points
}
