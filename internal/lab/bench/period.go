package bench

import (
	"fmt"
	"strings"
	"time"

	"mosaiccommons.example/hypermesh/internal/lab/history"
)

// Period is a part of a run, in seconds from the start of the trace. It excludes End.
type Period struct {
	Start int `json:"start_s"`
	End   int `json:"end_s"`
}

// ParsePeriod parses text such as "20s-5m20s". Both ends must be times at which counters are sampled.
func ParsePeriod(text string) (Period, error) {
	startText, endText, _ := strings.Cut(text, "-")
	start, startErr := time.ParseDuration(startText)
	end, endErr := time.ParseDuration(endText)
	if startErr != nil || endErr != nil || start >= end || start%routingInterval != 0 || end%routingInterval != 0 {
		return Period{}, fmt.Errorf("period is %q, expected START-END in ascending multiples of %v, such as 20s-5m", text, routingInterval)
	}
	return Period{int(start / time.Second), int(end / time.Second)}, nil
}

// PeriodResult holds the figures of one Period. Latency covers the messages that were scheduled in
// it, and the other figures the work that the relays did in it.
type PeriodResult struct {
	Period
	history.Latency
	Routing
	PacketsPerSecond    float64 `json:"packets_per_second"`
	RelayCores          float64 `json:"relay_cores"`
	CPUMicrosPerMessage float64 `json:"cpu_us_per_message"`
}

// AddPeriod appends to r.Periods. r must be the result of merging summaries.
func (r *Result) AddPeriod(summaries []*ShardSummary, period Period) {
	counters, seconds := map[string]uint64{}, period.End-period.Start
	for _, point := range r.RoutingTimeline {
		if period.containsSample(point.Second) {
			history.AddCounts(counters, point.Counters)
		}
	}
	var cores []float64
	for _, sample := range r.Resources {
		if period.containsSample(sample.Second) {
			cores = append(cores, sample.RelayCores)
		}
	}
	meanCores := computeSpread(cores).Mean
	r.Periods = append(r.Periods, PeriodResult{
		Period: period, Latency: history.MeasureLatency(listHistories(summaries), period.Start, period.End),
		Routing: deriveRouting(counters), PacketsPerSecond: divide(counters[counterDatagrams], seconds),
		RelayCores: meanCores, CPUMicrosPerMessage: divide(meanCores*float64(seconds)*1e6, counters[counterReceipts]),
	})
}

// containsSample reports whether the interval that ends at second is inside the period.
func (p Period) containsSample(second int) bool { return p.Start < second && second <= p.End }

func (p PeriodResult) String() string {
	return fmt.Sprintf("%d to %d s: p50 %v, p99 %v, worst window %v; %.2f%% greedy; %.0f packets/s, %.1f cores, %.0f µs a message",
		p.Start, p.End, p.P50, p.P99, p.WorstWindowP99, 100*p.GreedySuccess, p.PacketsPerSecond, p.RelayCores, p.CPUMicrosPerMessage)
}
