package history

// windowSeconds is the length of the sliding window of Latency.WorstWindowP99.
const windowSeconds = 10

// Latency runs from the scheduled send to the recipient's client, over the Eligible messages: those
// whose home relays were up and connected.
type Latency struct {
	Eligible          int          `json:"eligible"`
	InfiniteLatencies int          `json:"infinite_latencies"`
	P50               Milliseconds `json:"p50_ms"`
	P99               Milliseconds `json:"p99_ms"`
	P999              Milliseconds `json:"p999_ms"`
	Max               Milliseconds `json:"max_ms"`
	WorstWindowP99    Milliseconds `json:"worst_window_p99_ms"`
	WorstWindowStart  int          `json:"worst_window_start_s"`
	// These are shares of all scheduled sends, eligible or not.
	Within1sShare  float64 `json:"within_1s_share"`
	Within15sShare float64 `json:"within_15s_share"`
}

// TimelinePoint describes the messages that were scheduled in one second of the trace.
type TimelinePoint struct {
	Second    int          `json:"second"`
	Sent      int          `json:"sent"`
	Delivered int          `json:"delivered"`
	Eligible  int          `json:"eligible"`
	P50       Milliseconds `json:"p50_ms"`
	P99       Milliseconds `json:"p99_ms"`
}

func sumLatency(seconds []Second, start, end int) *Histogram {
	total := &Histogram{}
	for index := start; index < min(end, len(seconds)); index++ {
		total.merge(&seconds[index].Latency)
	}
	return total
}

// MeasureLatency describes the eligible messages that were scheduled from second start up to, but excluding, second end.
func MeasureLatency(summaries []*Summary, start, end int) Latency {
	return describeLatency(mergeSeconds(summaries), start, end)
}

func describeLatency(seconds []Second, start, end int) Latency {
	end = min(end, len(seconds))
	whole := sumLatency(seconds, start, end)
	latency := Latency{
		Eligible: whole.Total(), InfiniteLatencies: whole.Infinite,
		P50: whole.Quantile(500), P99: whole.Quantile(990), P999: whole.Quantile(999), Max: whole.Quantile(1000),
	}
	for first := start; first <= max(end-windowSeconds, start); first++ {
		if p99 := sumLatency(seconds, first, min(first+windowSeconds, end)).Quantile(990); p99 > latency.WorstWindowP99 {
			latency.WorstWindowP99, latency.WorstWindowStart = p99, first
		}
	}
	var all Second
	for _, second := range seconds[min(start, end):end] {
		all.Sent, all.Within1s, all.Within15s = all.Sent+second.Sent, all.Within1s+second.Within1s, all.Within15s+second.Within15s
	}
	latency.Within1sShare, latency.Within15sShare = float64(all.Within1s)/float64(max(1, all.Sent)), float64(all.Within15s)/float64(max(1, all.Sent))
	return latency
}

func mergeSeconds(summaries []*Summary) (merged []Second) {
	for _, summary := range summaries {
		for index := range summary.Seconds {
			if index == len(merged) {
				merged = append(merged, Second{})
			}
			total, part := &merged[index], &summary.Seconds[index]
			total.Sent += part.Sent
			total.Received += part.Received
			total.Within1s += part.Within1s
			total.Within15s += part.Within15s
			total.Latency.merge(&part.Latency)
		}
	}
	return merged
}

func (r *Report) addLatency(summaries []*Summary) {
	merged := &Summary{Seconds: mergeSeconds(summaries)}
	for _, summary := range summaries {
		merged.SaveLatency.merge(&summary.SaveLatency)
		if summary.HotMessages > merged.HotMessages {
			merged.HotMessages, merged.BesideHot = summary.HotMessages, summary.BesideHot
		}
		r.ShardP99 = append(r.ShardP99, sumLatency(summary.Seconds, 0, len(summary.Seconds)).Quantile(990))
	}
	r.Latency = describeLatency(merged.Seconds, 0, len(merged.Seconds))
	r.SaveP50, r.SaveP99, r.BesideHotP99 = merged.SaveLatency.Quantile(500), merged.SaveLatency.Quantile(990), merged.BesideHot.Quantile(990)
	r.Timeline = make([]TimelinePoint, len(merged.Seconds))
	for index, second := range merged.Seconds {
		r.Timeline[index] = TimelinePoint{
			Second: index, Sent: second.Sent, Delivered: second.Received, Eligible: second.Latency.Total(),
			P50: second.Latency.Quantile(500), P99: second.Latency.Quantile(990),
		}
	}
}
