package bench

import (
	"context"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/client"
)

// roundTripSampleCount is the number of relays whose links measureRoundTrip asks for.
const roundTripSampleCount = 5

// activity is how busy a relay's process was between two calls of measureActivity, or since its start if that was later.
type activity struct {
	processorDelayRatio, shardUtilization float64 // see Breakdown

	// The readings of the latest call.
	startCount       int
	running, waiting time.Duration
	status           client.RelayStatus
}

// measureActivity is called at both ends of the trace, so that an idle drain does not count. It uses each relay's latest status.
func (m *monitor) measureActivity() {
	for _, process := range m.run.cluster.Processes {
		current := activity{startCount: process.StartCount(), status: *m.getStatus(process)}
		current.running, current.waiting = process.MeasureScheduling()
		m.update(func(*ShardSummary) {
			record := m.records[process]
			current.deriveRates(record.activity)
			record.activity = current
		})
	}
}

func (a *activity) deriveRates(previous activity) {
	if previous.startCount != a.startCount || previous.status.UptimeSeconds >= a.status.UptimeSeconds {
		previous = activity{}
	}
	a.processorDelayRatio = max(0, divide((a.waiting-previous.waiting).Seconds(), (a.running-previous.running).Seconds()))
	for _, shard := range a.status.Shards {
		busySeconds := shard.BusySeconds
		for _, former := range previous.status.Shards {
			if former.Index == shard.Index && former.BusySeconds <= busySeconds { // a group's count starts again with each term
				busySeconds -= former.BusySeconds
			}
		}
		a.shardUtilization = max(a.shardUtilization, divide(busySeconds, a.status.UptimeSeconds-previous.status.UptimeSeconds))
	}
}

// measureRoundTrip sets ShardSummary.RoundTrip and NearestRoundTrip. It precedes the trace, whose queues would add to the links' round trips.
func (m *monitor) measureRoundTrip(ctx context.Context) {
	roundTrip, processes := m.run.options.Cluster.Conditions.RoundTrip.Duration, m.run.listResponsiveRelays()
	nearestRoundTrip := roundTrip
	if roundTrip == 0 {
		ctx, cancel := context.WithTimeout(ctx, -m.run.getOffset()-baselineLead)
		defer cancel()
		var samples []float64
		for _, process := range processes[max(0, len(processes)-roundTripSampleCount):] { // the last have the fewest links
			peers, _ := process.Client.Admin(process.AdminToken).ListPeers(ctx) // a relay that does not answer adds no sample
			for _, peer := range peers {
				if peer.RoundTripMillis > 0 {
					samples = append(samples, peer.RoundTripMillis)
				}
			}
		}
		roundTrip = time.Duration(computeSpread(samples).Median * float64(time.Millisecond))
		if len(samples) > 0 {
			nearestRoundTrip = time.Duration(slices.Min(samples) * float64(time.Millisecond))
		}
	}
	m.update(func(s *ShardSummary) { s.RoundTrip, s.NearestRoundTrip = roundTrip, nearestRoundTrip })
}
