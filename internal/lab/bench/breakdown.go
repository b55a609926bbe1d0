package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/lab/history"
)

const maxSlowRelays = 5

// A slow relay is explained by the first of these that it exceeds.
const (
	starvedDelayRatio = 0.5 // of the time in which its threads waited for a processor, to that in which they ran
	stolenShare       = 0.1 // of its machine's processors
	slowDiskFactor    = 3   // times the median machine's duration of a write
	busyUtilization   = 0.7 // of its busiest shard
)

// Breakdown shows where the time of a run went, beside the least that its network and disks allow. Report.Phases has the clients' view.
type Breakdown struct {
	Limit Limit `json:"limit"`
	// These cover the seconds until 90% of the relays had seen their last message.
	MedianMachine  MachineUse `json:"median_machine"` // by the use of its processors
	BusiestMachine MachineUse `json:"busiest_machine"`
	// ProcessorDelayRatio is, for each relay, the time in which its threads waited for a processor, divided by that in which they ran.
	ProcessorDelayRatio Spread      `json:"processor_delay_ratio"`
	ShardUtilization    Spread      `json:"shard_utilization"` // of each relay's busiest shard
	SlowRelays          []SlowRelay `json:"slow_relays"`
}

// Limit is the latency of a message that never waits for a processor or a queue: half a round trip for each hop, and a commit
// at each of its homes. A commit is a write and a round trip to the nearest peer, as a replica is.
type Limit struct {
	RoundTripMillis float64 `json:"round_trip_ms"` // the option, or else the median of some links before the trace
	CommitMillis    float64 `json:"commit_ms"`
	MedianHops      int     `json:"median_hops"`
	P99Hops         int     `json:"p99_hops"`
	P50Millis       float64 `json:"p50_ms"`
	P99Millis       float64 `json:"p99_ms"`
	// ProcessorSeconds is the time that the relays' measured CPU time would take if it were spread over all processors.
	ProcessorSeconds float64 `json:"processor_s"`
}

// MachineUse is the mean of one machine's samples.
type MachineUse struct {
	MachineSample
	cores float64
}

// SlowRelay is one whose accounts had more than their share of the slow messages.
type SlowRelay struct {
	Index int `json:"relay"`
	history.RelayTimes
	ProcessorDelayRatio float64 `json:"processor_delay_ratio"`
	ShardUtilization    float64 `json:"shard_utilization"`
	Cause               string  `json:"cause"`
}

func averageSamples(samples []MachineSample, endSecond float64) (use MachineUse) {
	samples = slices.DeleteFunc(slices.Clone(samples), func(sample MachineSample) bool { return float64(sample.Second) > endSecond })
	for _, sample := range samples {
		use.Shard = sample.Shard
		totals := use.listRates()
		for index, rate := range sample.listRates() {
			*totals[index] += *rate / float64(len(samples))
		}
	}
	use.cores = use.BusyCores + use.IdleCores + use.StealCores
	return use
}

func (r *Result) addBreakdown(summaries []*ShardSummary) {
	b, machines := &r.Breakdown, make([]MachineUse, len(summaries))
	var writeMillis, roundTrips, nearestRoundTrips, delayRatios, utilizations []float64
	coreCount := 0.0
	for index, summary := range summaries {
		machines[index] = averageSamples(summary.Machine, r.Phases[history.PhaseSeen].MostFinished)
		writeMillis, roundTrips = append(writeMillis, machines[index].DiskWriteMillis), append(roundTrips, float64(summary.RoundTrip)/float64(time.Millisecond))
		nearestRoundTrips = append(nearestRoundTrips, float64(summary.NearestRoundTrip)/float64(time.Millisecond))
		coreCount += machines[index].cores
		for _, relay := range summary.Relays {
			delayRatios, utilizations = append(delayRatios, relay.ProcessorDelayRatio), append(utilizations, relay.ShardUtilization)
		}
	}
	b.ProcessorDelayRatio, b.ShardUtilization = computeSpread(delayRatios), computeSpread(utilizations)
	medianWriteMillis := computeSpread(writeMillis).Median
	b.SlowRelays = findSlowRelays(summaries, machines, medianWriteMillis)
	slices.SortFunc(machines, func(a, b MachineUse) int {
		return cmp.Compare(divide(a.BusyCores, a.cores), divide(b.BusyCores, b.cores))
	})
	b.MedianMachine, b.BusiestMachine = machines[len(machines)/2], machines[len(machines)-1]

	l := &b.Limit
	l.RoundTripMillis, l.MedianHops, l.P99Hops = computeSpread(roundTrips).Median, r.Hops.Quantile(500), r.Hops.Quantile(990)
	l.CommitMillis, l.ProcessorSeconds = computeSpread(nearestRoundTrips).Median+medianWriteMillis, divide(r.RelayCPUSeconds+r.EmbeddingCPUSeconds, coreCount)
	l.P50Millis, l.P99Millis = l.computeMillis(l.MedianHops), l.computeMillis(l.P99Hops)
}

// countCommits returns 1 for a message within one log, whose two records share a commit.
func countCommits(hopCount int) int { return 1 + min(hopCount, 1) }

func (l *Limit) computeMillis(hopCount int) float64 {
	return float64(hopCount)*l.RoundTripMillis/2 + float64(countCommits(hopCount))*l.CommitMillis
}

// findSlowRelays ranks the relays by their slow messages beyond the run's share. machines has one element for each summary.
func findSlowRelays(summaries []*ShardSummary, machines []MachineUse, medianWriteMillis float64) (slowest []SlowRelay) {
	times, slowCount, messageCount := history.MergeRelayTimes(listHistories(summaries)), 0, 0
	for _, relay := range times {
		slowCount, messageCount = slowCount+relay.SlowFrom+relay.SlowTo, messageCount+relay.Messages
	}
	countExcess := func(index int32) float64 {
		return float64(times[index].SlowFrom+times[index].SlowTo) - float64(times[index].Messages)*divide(slowCount, messageCount)
	}
	ranked := slices.SortedFunc(maps.Keys(times), func(a, b int32) int { return cmp.Or(cmp.Compare(countExcess(b), countExcess(a)), cmp.Compare(a, b)) })
	for _, index := range ranked[:min(len(ranked), maxSlowRelays)] {
		if countExcess(index) <= 0 {
			break
		}
		slow, hasFault, isMachineSlow := SlowRelay{Index: int(index), RelayTimes: *times[index]}, false, false
		for position, summary := range summaries {
			for _, process := range summary.Relays { // a group has several, and the worst counts
				if machine := &machines[position]; process.Index == slow.Index {
					slow.ProcessorDelayRatio, slow.ShardUtilization = max(slow.ProcessorDelayRatio, process.ProcessorDelayRatio), max(slow.ShardUtilization, process.ShardUtilization)
					hasFault = hasFault || process.HasFault
					isMachineSlow = isMachineSlow || machine.StealCores > stolenShare*machine.cores || machine.DiskWriteMillis > slowDiskFactor*medianWriteMillis
				}
			}
		}
		switch {
		case hasFault:
			slow.Cause = "a fault"
		case isMachineSlow || slow.ProcessorDelayRatio > starvedDelayRatio:
			slow.Cause = "a slower machine"
		case slow.ShardUtilization > busyUtilization:
			slow.Cause = "more work"
		default:
			slow.Cause = "waiting for others"
		}
		slowest = append(slowest, slow)
	}
	return slowest
}

// WriteBreakdown writes Report.Phases and the Breakdown as Markdown tables.
func (r *Result) WriteBreakdown(output io.Writer) {
	b, l := &r.Breakdown, &r.Breakdown.Limit
	fmt.Fprint(output, "| Time | Measured | Limit | How the limit is counted |\n|---|---|---|---|\n")
	const formula = "%d × %.1f ms for the hops, and %d × %.1f ms for the commits"
	fmt.Fprintf(output, "| p50 | %v | %.1f ms | "+formula+" |\n", r.P50, l.P50Millis, l.MedianHops, l.RoundTripMillis/2, countCommits(l.MedianHops), l.CommitMillis)
	fmt.Fprintf(output, "| p99 | %v | %.1f ms | "+formula+" |\n", r.P99, l.P99Millis, l.P99Hops, l.RoundTripMillis/2, countCommits(l.P99Hops), l.CommitMillis)
	fmt.Fprintf(output, "| Last delivery | %.1f s | %d s | The trace's length. The relays' CPU time is %.1f s of all processors. |\n\n", r.LastDeliverySecond, len(r.Timeline), l.ProcessorSeconds)
	r.WriteTable(output)

	fmt.Fprint(output, "\n| Machine | Computing | In the kernel | Stolen | Idle | A task waits for a processor | for the disk | Disk busy | A write | Sent | Received | Dropped datagrams |\n",
		"|---|---|---|---|---|---|---|---|---|---|---|---|\n")
	for index, m := range []MachineUse{b.MedianMachine, b.BusiestMachine}[:min(r.Shards, 2)] {
		getPercent := func(cores float64) float64 { return 100 * divide(cores, m.cores) }
		fmt.Fprintf(output, "| %s (%d) | %.1f%% | %.1f%% | %.1f%% | %.1f%% | %.0f%% | %.0f%% | %.0f%% | %.1f ms | %.0f Mbit/s | %.0f Mbit/s | %.0f/s |\n", []string{"median", "busiest"}[index], m.Shard,
			getPercent(m.BusyCores-m.KernelCores), getPercent(m.KernelCores), getPercent(m.StealCores), getPercent(m.IdleCores),
			100*m.CPUPressure, 100*m.DiskPressure, 100*m.DiskUtilization, m.DiskWriteMillis, m.SentBytes/125_000, m.ReceivedBytes/125_000, m.DroppedDatagrams)
	}

	fmt.Fprint(output, "\n| Relay | Messages | Slow ones from it | to it | Busiest shard | Wait for a processor, per time running | Cause |\n|---|---|---|---|---|---|---|\n")
	fmt.Fprintf(output, "| median | | | | %.0f%% | %.2f | |\n", 100*b.ShardUtilization.Median, b.ProcessorDelayRatio.Median)
	for _, slow := range b.SlowRelays {
		fmt.Fprintf(output, "| %d | %d | %d | %d | %.0f%% | %.2f | %s |\n", slow.Index, slow.Messages, slow.SlowFrom, slow.SlowTo, 100*slow.ShardUtilization, slow.ProcessorDelayRatio, slow.Cause)
	}
	fmt.Fprintf(output, "\nThe slow messages took %.2f hops, and all messages %.2f.\n", r.SlowMeanHops, r.MeanHops)
}
