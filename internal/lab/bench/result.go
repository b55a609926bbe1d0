package bench

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/lab/history"
)

// The relay counters that figures are derived from.
const (
	counterRevisits         = "forward_revisits"
	counterTransits         = "forward_transits.delivery"
	counterAttempts         = "forward_originated.delivery"
	counterConfirmations    = "delivery_confirmations_sent" // of earlier releases; they are routed like attempts
	counterGreedyArrivals   = "forward_arrivals.greedy"
	counterRecoveryArrivals = "forward_arrivals.recovery"
	counterFirstAttempts    = "delivery_first_attempts_delivered"
	counterReceipts         = "delivery_messages_delivered"
	counterDatagrams        = "link_datagrams_sent"
	counterBytes            = "link_bytes_sent"
	counterOwnSyncs         = "replica_syncs.own"
	counterReplicaSyncs     = "replica_syncs.held"
)

// Result is the checker's report with the cost of the run. Costs cover the measured interval, from
// the start of the trace to the last outcome.
type Result struct {
	// DeliveredPerCPUSecond counts the CPU time of the relays and their embedding processes. It is
	// nil where the operating system does not report that.
	DeliveredPerCPUSecond *float64 `json:"delivered_per_cpu_second"`
	*history.Report

	Relays         int     `json:"relays"`
	Shards         int     `json:"shards"`
	ResumedShards  int     `json:"resumed_shards"`
	StartupSeconds float64 `json:"startup_seconds"` // from starting the processes until all were ready
	RestartSeconds Spread  `json:"restart_seconds"`
	// FailoverSeconds has, for each fault of a group, the time until a send that was scheduled after it was saved.
	FailoverSeconds []float64 `json:"failover_seconds"`
	MeasuredSeconds float64   `json:"measured_seconds"`

	RelayCPUSeconds      float64 `json:"relay_cpu_seconds"`
	RelaySystemSeconds   float64 `json:"relay_system_seconds"` // the kernel's part of that
	EmbeddingCPUSeconds  float64 `json:"embedding_cpu_seconds"`
	CPUMicrosPerMessage  float64 `json:"cpu_us_per_message"` // without embedding
	BenchCPUSeconds      float64 `json:"bench_cpu_seconds"`
	OtherCores           float64 `json:"other_cores"`         // kernel threads and other programs
	MaxDispatchLagMillis float64 `json:"max_dispatch_lag_ms"` // how late the bench itself was

	// Per relay.
	Cores        Spread `json:"relay_cores"`
	PrivateMiB   Spread `json:"private_mib"`
	DiskMiB      Spread `json:"disk_mib"`
	Peers        Spread `json:"peers"`
	RouteEntries Spread `json:"route_entries"`

	// Per delivered message, background work included.
	PacketsPerMessage  float64 `json:"packets_per_message"`
	BytesPerMessage    float64 `json:"bytes_per_message"`
	SyncsPerMessage    float64 `json:"syncs_per_message"`
	AttemptsPerMessage float64 `json:"attempts_per_message"`

	BusiestTransitShare float64   `json:"busiest_transit_share"` // of delivered messages, through one relay
	Breakdown           Breakdown `json:"breakdown"`
	Routing
	RoutingTimeline []RoutingPoint `json:"routing_timeline"`
	Periods         []PeriodResult `json:"periods,omitempty"`

	EpochChanges []EpochChange       `json:"epoch_changes,omitempty"` // of the isolated relay
	Digests      map[uint64][]string `json:"digests"`                 // by epoch; more than one is a broken promise
	HeldSeconds  map[uint64]float64  `json:"epoch_held_s"`            // by epoch: when the last shard was first seen to hold it
	FinalEpochs  map[uint64]int      `json:"final_epochs"`            // relays by their active epoch at the end
	StreamErrors map[string]int      `json:"stream_errors"`
	ProblemCount int                 `json:"relay_problems"` // relays that crashed or were not ready in time
	Problems     []string            `json:"relay_problem_examples,omitempty"`
	Counters     map[string]uint64   `json:"counters"`
	Faults       []FaultSummary      `json:"faults"`
	Resources    []ResourceSample    `json:"resources"`
	Machine      []MachineSample     `json:"machine"`
}

// Spread summarises a set of values.
type Spread struct {
	Mean   float64 `json:"mean"`
	Median float64 `json:"median"`
	Max    float64 `json:"max"`
}

func computeSpread(values []float64) Spread {
	if len(values) == 0 {
		return Spread{}
	}
	slices.Sort(values)
	spread := Spread{Median: values[len(values)/2], Max: values[len(values)-1]}
	for _, value := range values {
		spread.Mean += value
	}
	spread.Mean /= float64(len(values))
	return spread
}

// divide returns 0 for a denominator of 0.
func divide[N, D int | uint64 | float64](numerator N, denominator D) float64 {
	if denominator == 0 {
		return 0
	}
	return float64(numerator) / float64(denominator)
}

// Merge combines the summaries of all the shards of one run.
func Merge(summaries []*ShardSummary) (*Result, error) {
	for _, summary := range summaries {
		if !summary.Start.Equal(summaries[0].Start) {
			return nil, fmt.Errorf("the summaries are from different runs, which started at %v and %v", summaries[0].Start, summary.Start)
		}
	}
	report, err := history.Merge(listHistories(summaries))
	if err != nil {
		return nil, err
	}
	result := &Result{
		Report: report, Shards: len(summaries), Digests: map[uint64][]string{}, FinalEpochs: map[uint64]int{}, HeldSeconds: map[uint64]float64{},
		StreamErrors: map[string]int{}, Counters: map[string]uint64{}, Faults: []FaultSummary{}, FailoverSeconds: []float64{}, Resources: mergeResources(summaries),
	}
	var restartSeconds []float64
	for _, summary := range summaries {
		result.addShard(summary)
		restartSeconds = append(restartSeconds, summary.RestartSeconds...)
	}
	result.RestartSeconds = computeSpread(restartSeconds)
	result.RoutingTimeline = mergeRouting(summaries)
	result.addRelays(summaries)
	result.deriveRatios()
	result.addBreakdown(summaries)
	return result, nil
}

func listHistories(summaries []*ShardSummary) (histories []*history.Summary) {
	for _, summary := range summaries {
		histories = append(histories, summary.History)
	}
	return histories
}

func (r *Result) addShard(summary *ShardSummary) {
	if summary.IsResumed {
		r.ResumedShards++
	}
	r.StartupSeconds = max(r.StartupSeconds, summary.StartupTime.Seconds())
	r.MeasuredSeconds = max(r.MeasuredSeconds, summary.MeasuredTime.Seconds())
	r.MaxDispatchLagMillis = max(r.MaxDispatchLagMillis, float64(summary.MaxDispatchLag)/float64(time.Millisecond))
	r.BenchCPUSeconds += summary.BenchCPU.Seconds()
	r.EpochChanges = append(r.EpochChanges, summary.EpochChanges...)
	r.Machine = append(r.Machine, summary.Machine...)
	r.FailoverSeconds = append(r.FailoverSeconds, summary.FailoverSeconds...)
	r.Faults = append(r.Faults, summary.Faults...)
	r.ProblemCount += summary.ProblemCount
	r.Problems = append(r.Problems, summary.Problems[:min(len(summary.Problems), maxProblems-len(r.Problems))]...)
	history.AddCounts(r.Counters, summary.Counters)
	history.AddCounts(r.StreamErrors, summary.StreamErrors)
	for epoch, digests := range summary.Digests {
		r.HeldSeconds[epoch] = max(r.HeldSeconds[epoch], summary.HeldSeconds[epoch])
		for _, digest := range digests {
			addDigest(r.Digests, epoch, digest)
		}
	}
}

func (r *Result) addRelays(summaries []*ShardSummary) {
	var cores, private, disk, peers, entries []float64
	for _, summary := range summaries {
		for _, relay := range summary.Relays {
			r.Relays++
			r.FinalEpochs[relay.Epoch]++
			r.RelayCPUSeconds += relay.RelayCPU.Seconds()
			r.RelaySystemSeconds += relay.SystemCPU.Seconds()
			r.EmbeddingCPUSeconds += relay.EmbeddingCPU.Seconds()
			r.BusiestTransitShare = max(r.BusiestTransitShare, divide(relay.Transits, r.Delivered))
			cores = append(cores, divide(relay.RelayCPU.Seconds(), summary.MeasuredTime.Seconds()))
			private, disk = append(private, convertToMiB(relay.PrivateBytes)), append(disk, convertToMiB(relay.DiskBytes))
			peers, entries = append(peers, float64(relay.Peers)), append(entries, float64(relay.RouteEntries))
		}
	}
	r.Cores, r.PrivateMiB, r.DiskMiB = computeSpread(cores), computeSpread(private), computeSpread(disk)
	r.Peers, r.RouteEntries = computeSpread(peers), computeSpread(entries)
}

func (r *Result) deriveRatios() {
	if isMeasured := r.PrivateMiB.Max > 0 && r.RelayCPUSeconds > 0; isMeasured {
		r.DeliveredPerCPUSecond = new(divide(r.Delivered, r.RelayCPUSeconds+r.EmbeddingCPUSeconds))
	}
	maps.DeleteFunc(r.Counters, func(_ string, value uint64) bool { return value == 0 })
	counters := r.Counters
	r.CPUMicrosPerMessage = divide(r.RelayCPUSeconds*1e6, r.Delivered)
	r.PacketsPerMessage, r.BytesPerMessage = divide(counters[counterDatagrams], r.Delivered), divide(counters[counterBytes], r.Delivered)
	r.SyncsPerMessage = divide(counters[counterOwnSyncs]+counters[counterReplicaSyncs], r.Delivered)
	r.AttemptsPerMessage = divide(counters[counterAttempts]-counters[counterConfirmations], r.Delivered)
	r.OtherCores = r.computeOtherCores()
	r.Routing = deriveRouting(counters)
}

func mergeResources(summaries []*ShardSummary) []ResourceSample {
	bySecond := map[int]ResourceSample{}
	for _, summary := range summaries {
		for _, sample := range summary.Resources {
			total := bySecond[sample.Second]
			bySecond[sample.Second] = ResourceSample{
				Second: sample.Second, RelayCores: total.RelayCores + sample.RelayCores, PrivateMiB: total.PrivateMiB + sample.PrivateMiB,
				MaxPrivateMiB: max(total.MaxPrivateMiB, sample.MaxPrivateMiB), DiskMiB: total.DiskMiB + sample.DiskMiB, Pending: total.Pending + sample.Pending,
			}
		}
	}
	return slices.SortedFunc(maps.Values(bySecond), func(a, b ResourceSample) int { return cmp.Compare(a.Second, b.Second) })
}

// Err returns why the run failed, or nil.
func (r *Result) Err() error {
	problems := []error{r.Report.Err()}
	for epoch, digests := range r.Digests {
		if len(digests) > 1 {
			problems = append(problems, fmt.Errorf("broken promise: epoch %d has %d different address digests", epoch, len(digests)))
		}
	}
	if len(r.Problems) > 0 {
		problems = append(problems, fmt.Errorf("%d relay problems, the first of which is: %s", r.ProblemCount, r.Problems[0]))
	}
	return errors.Join(problems...)
}

// WriteText writes the main figures for a terminal.
func (r *Result) WriteText(output io.Writer) {
	r.Report.WriteText(output)
	if r.DeliveredPerCPUSecond != nil {
		fmt.Fprintf(output, "cpu         %.0f delivered per CPU-second, %.1f µs a message; relays %.1f s (kernel %.1f s), embedding %.1f s, bench %.1f s, in %.1f s\n",
			*r.DeliveredPerCPUSecond, r.CPUMicrosPerMessage, r.RelayCPUSeconds, r.RelaySystemSeconds, r.EmbeddingCPUSeconds, r.BenchCPUSeconds, r.MeasuredSeconds)
	}
	fmt.Fprintf(output, "per message %.2f packets, %.0f bytes, %.3f syncs, %.3f attempts\n", r.PacketsPerMessage, r.BytesPerMessage, r.SyncsPerMessage, r.AttemptsPerMessage)
	fmt.Fprintf(output, "routing     %.3f%% greedy, %.3f%% first attempt, %.2f%% through the busiest relay\n", 100*r.GreedySuccess, 100*r.FirstAttemptSuccess, 100*r.BusiestTransitShare)
	fmt.Fprintf(output, "relays      %d, ready in %.1f s; median and maximum: %.1f and %.1f MiB private, %.1f and %.1f MiB disk, %.0f and %.0f peers, %.0f and %.0f route entries\n",
		r.Relays, r.StartupSeconds, r.PrivateMiB.Median, r.PrivateMiB.Max, r.DiskMiB.Median, r.DiskMiB.Max, r.Peers.Median, r.Peers.Max, r.RouteEntries.Median, r.RouteEntries.Max)
	r.writeMachineText(output)
	if r.RestartSeconds.Max > 0 {
		fmt.Fprintf(output, "restarts    ready in a median of %.2f s, at most %.2f s\n", r.RestartSeconds.Median, r.RestartSeconds.Max)
	}
	if len(r.FailoverSeconds) > 0 {
		fmt.Fprintf(output, "failovers   sends were saved again after %.2f s\n", r.FailoverSeconds)
	}
	for _, epoch := range slices.Sorted(maps.Keys(r.Digests)) {
		fmt.Fprintf(output, "epoch %-5d digests %.12q, held by %.0f s, active on %d relays at the end\n", epoch, r.Digests[epoch], r.HeldSeconds[epoch], r.FinalEpochs[epoch])
	}
	for _, period := range r.Periods {
		fmt.Fprintf(output, "period      %v\n", period)
	}
	for _, change := range r.EpochChanges {
		change.writeText(output)
	}
	fmt.Fprintln(output)
	r.WriteBreakdown(output)
}
