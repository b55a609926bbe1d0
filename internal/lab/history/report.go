package history

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
)

// Report is the verdict on a run. Sent = Saved + Refused, and Saved = Delivered + Failed + Lost.
type Report struct {
	Sent        int `json:"sent"`        // rows of the trace
	Saved       int `json:"saved"`       // confirmed by a reply or an event
	Refused     int `json:"refused"`     // the rest, including sends to a relay that was down
	Unconfirmed int `json:"unconfirmed"` // the part of Refused that got no definite reply
	Delivered   int `json:"delivered"`   // seen by the recipient's client
	Failed      int `json:"failed"`      // not seen, and reported to the sender as failed
	Unsettled   int `json:"unsettled"`   // failure notices whose outcome was still unknown at the end
	Violations
	RefusalCauses map[string]int `json:"refusal_causes"`
	MissingShards []int          `json:"missing_shards,omitempty"` // the counts leave out messages from or to them

	Latency
	ShardP99     []Milliseconds `json:"shard_p99_ms"` // by the recipient's shard, without the missing ones
	SaveP50      Milliseconds   `json:"save_p50_ms"`  // from the scheduled send to the reply
	SaveP99      Milliseconds   `json:"save_p99_ms"`
	BesideHotP99 Milliseconds   `json:"beside_hot_p99_ms"` // for the other accounts of the busiest recipient's relay

	MeanHops           float64        `json:"mean_hops"`
	StrangerMeanHops   float64        `json:"stranger_mean_hops"`
	Hops               Counts         `json:"hop_histogram"`
	StrangerHops       Counts         `json:"stranger_hop_histogram"`
	DeliveredByEpoch   map[uint32]int `json:"delivered_by_epoch"`
	DeliveredPerSecond float64        `json:"delivered_per_second"` // from the start of the trace to the last delivery
	LastDeliverySecond float64        `json:"last_delivery_s"`

	Continuations Continuations `json:"continuations"`
	Backlog       Backlog       `json:"backlog"`
	Lists         Lists         `json:"lists,omitzero"`

	PhaseReport
	Timeline []TimelinePoint `json:"timeline"`
}

// Continuations describes the eligible messages between two relays whose accounts had exchanged
// another in the 5 minutes before.
type Continuations struct {
	Count       int          `json:"count"`
	OneHopShare float64      `json:"one_hop_share"`
	P50         Milliseconds `json:"p50_ms"`
	P99         Milliseconds `json:"p99_ms"`
}

func mergeContinuations(summaries []*Summary) Continuations {
	var latency Histogram
	hops := make(Counts, 2)
	for _, summary := range summaries {
		latency.merge(&summary.ContinuationLatency)
		hops.merge(summary.ContinuationHops)
	}
	count := latency.Total()
	return Continuations{count, float64(hops[1]) / float64(max(count, 1)), latency.Quantile(500), latency.Quantile(990)}
}

// Backlog describes the delivered messages that waited through a fault of one of their two relays,
// or a partition between them. Times run from the end of that fault.
type Backlog struct {
	Count int          `json:"count"`
	P99   Milliseconds `json:"p99_ms"`
	Max   Milliseconds `json:"max_ms"`
}

func mergeBacklog(summaries []*Summary) Backlog {
	var delays Histogram
	for _, summary := range summaries {
		delays.merge(&summary.BacklogDelay)
	}
	return Backlog{delays.Total(), delays.Quantile(990), delays.Quantile(1000)}
}

// Lists describes the messages to several recipients. Times run to the last eligible one, in a sharded run of each shard.
type Lists struct {
	Count int          `json:"count"`
	P50   Milliseconds `json:"last_recipient_p50_ms"`
	P99   Milliseconds `json:"last_recipient_p99_ms"`
}

func mergeLists(summaries []*Summary) Lists {
	var latency Histogram
	for _, summary := range summaries {
		latency.merge(&summary.LastRecipientLatency)
	}
	if latency.Total() == 0 {
		return Lists{}
	}
	return Lists{latency.Total(), latency.Quantile(500), latency.Quantile(990)}
}

// Merge joins the summaries of the shards of a run, given in any order.
func Merge(summaries []*Summary) (*Report, error) {
	summaries = slices.SortedFunc(slices.Values(summaries), func(a, b *Summary) int { return cmp.Compare(a.Shard.Index, b.Shard.Index) })
	missing, err := findMissingShards(summaries)
	if err != nil {
		return nil, err
	}
	report := &Report{MissingShards: missing, RefusalCauses: map[string]int{}, DeliveredByEpoch: map[uint32]int{}, Hops: Counts{}, StrangerHops: Counts{}}
	for _, summary := range summaries {
		report.merge(&summary.Violations)
		report.Hops.merge(summary.Hops)
		report.StrangerHops.merge(summary.StrangerHops)
		AddCounts(report.RefusalCauses, summary.RefusalCauses)
		AddCounts(report.DeliveredByEpoch, summary.Epochs)
		report.LastDeliverySecond = max(report.LastDeliverySecond, summary.LastReceive.Seconds())
	}
	for _, source := range summaries {
		for _, destination := range summaries {
			if err := report.joinFlow(source, destination); err != nil {
				return nil, err
			}
		}
	}
	report.MeanHops, report.StrangerMeanHops = report.Hops.Mean(), report.StrangerHops.Mean()
	report.DeliveredPerSecond = float64(report.Delivered) / max(report.LastDeliverySecond, time.Millisecond.Seconds())
	report.addLatency(summaries)
	report.PhaseReport = mergePhases(summaries)
	report.Continuations, report.Backlog, report.Lists = mergeContinuations(summaries), mergeBacklog(summaries), mergeLists(summaries)
	return report, nil
}

// AddCounts adds each count in part to total.
func AddCounts[K comparable, V int | uint64](total, part map[K]V) {
	for key, count := range part {
		total[key] += count
	}
}

// findMissingShards also verifies that the sorted summaries are of distinct shards of one run.
func findMissingShards(summaries []*Summary) (missing []int, err error) {
	if len(summaries) == 0 {
		return nil, errors.New("no summary to merge")
	}
	count := max(summaries[0].Shard.Count, 1)
	isPresent := map[int]bool{}
	for _, summary := range summaries {
		index := summary.Shard.Index
		switch {
		case max(summary.Shard.Count, 1) != count || len(summary.Outgoing) != count || len(summary.Incoming) != count || index < 0 || index >= count:
			return nil, fmt.Errorf("the summary of shard %d is not from a run of %d shards", index, count)
		case isPresent[index]:
			return nil, fmt.Errorf("shard %d has two summaries", index)
		}
		isPresent[index] = true
	}
	for index := range count {
		if !isPresent[index] {
			missing = append(missing, index)
		}
	}
	return missing, nil
}

// Err returns an error if a promise was broken or could not be checked.
func (r *Report) Err() error {
	if len(r.MissingShards) > 0 {
		return errors.Join(fmt.Errorf("shards %v have no summary, so their messages are not accounted for", r.MissingShards), r.Violations.Err())
	}
	return r.Violations.Err()
}

// flowMessage names one message of a flow. It is formatted only for a violation's example.
type flowMessage struct {
	source, destination *Summary
	offset              int
}

func (m *flowMessage) String() string {
	if m.source.describe != nil {
		return m.source.describe(m.offset)
	}
	return fmt.Sprintf("message %d of those from shard %d to shard %d", m.offset, m.source.Shard.Index, m.destination.Shard.Index)
}

// joinFlow compares what the senders of one shard were told with what the recipients of another saw.
func (r *Report) joinFlow(source, destination *Summary) error {
	sent, received := source.Outgoing[destination.Shard.Index], destination.Incoming[source.Shard.Index]
	if len(sent.States) != len(received.States) {
		return fmt.Errorf("shard %d lists %d messages for shard %d, which expects %d: they replayed different traces",
			source.Shard.Index, len(sent.States), destination.Shard.Index, len(received.States))
	}
	current := &flowMessage{source: source, destination: destination}
	isSameSet := true
	for ; current.offset < len(sent.States); current.offset++ {
		state, isReceived := sent.States[current.offset], received.States[current.offset] == stateReceived
		isSameSet = isSameSet && isReceived == (state == stateDelivered)
		r.Sent++
		if state == stateFailed {
			r.Unsettled++
		}
		if isReceived {
			r.countReceived(state, current)
		} else {
			r.countAbsent(state, current)
		}
	}
	r.Saved = r.Sent - r.Refused
	if source != destination && isSameSet && sent.Checksum != received.Checksum {
		r.add(&r.Corrupted, "a message from shard %d to shard %d changed its ID or epoch", source.Shard.Index, destination.Shard.Index)
	}
	return nil
}

func (r *Report) countReceived(senderState byte, name fmt.Stringer) {
	r.Delivered++
	switch senderState {
	case stateRefused:
		r.add(&r.RefusedDelivered, "%s was refused but delivered", name)
	case stateFailedNo:
		r.add(&r.FalseNo, "%s was delivered despite a notice with delivery \"no\"", name)
	case stateSaved:
		r.add(&r.MissingNotices, "%s was delivered, but its sender got no notice", name)
	}
}

func (r *Report) countAbsent(senderState byte, name fmt.Stringer) {
	switch senderState {
	case stateUnconfirmed:
		r.Unconfirmed++
		r.Refused++
	case stateRefused:
		r.Refused++
	case stateFailed, stateFailedNo:
		r.Failed++
	case stateDelivered:
		r.Lost++
		r.add(&r.FalseDelivered, "%s was reported as delivered but never received", name)
	default:
		r.add(&r.Lost, "%s was saved, then neither received nor reported as failed", name)
	}
}

// WriteText writes the main figures for a terminal.
func (r *Report) WriteText(output io.Writer) {
	fmt.Fprintf(output, "messages    %d sent, %d saved, %d refused, %d delivered, %d failed\n", r.Sent, r.Saved, r.Refused, r.Delivered, r.Failed)
	for _, cause := range slices.Sorted(maps.Keys(r.RefusalCauses)) {
		fmt.Fprintf(output, "send errors %d %q\n", r.RefusalCauses[cause], cause)
	}
	fmt.Fprintf(output, "promises    %d lost, %d duplicates, %d reordered, %d loops\n", r.Lost, r.Duplicates, r.Reordered, r.Loops)
	fmt.Fprintf(output, "latency     p50 %v, p99 %v, p99.9 %v over %d eligible messages; worst %d s window p99 %v from %d s\n",
		r.P50, r.P99, r.P999, r.Eligible, windowSeconds, r.WorstWindowP99, r.WorstWindowStart)
	fmt.Fprintf(output, "all sends   %.2f%% within 1 s, %.2f%% within 15 s\n", 100*r.Within1sShare, 100*r.Within15sShare)
	fmt.Fprintf(output, "save        p50 %v, p99 %v\n", r.SaveP50, r.SaveP99)
	fmt.Fprintf(output, "hops        mean %.2f %v; strangers %.2f %v\n", r.MeanHops, r.Hops, r.StrangerMeanHops, r.StrangerHops)
	if c := r.Continuations; c.Count > 0 {
		fmt.Fprintf(output, "continued   %d messages, %.1f%% in one hop, p50 %v, p99 %v\n", c.Count, 100*c.OneHopShare, c.P50, c.P99)
	}
	if l := r.Lists; l.Count > 0 {
		fmt.Fprintf(output, "lists       %d messages to several recipients; to the last one, p50 %v, p99 %v\n", l.Count, l.P50, l.P99)
	}
	if b := r.Backlog; b.Count > 0 {
		fmt.Fprintf(output, "backlog     %d messages waited through a fault; after its end, p99 %v, the last %v\n", b.Count, b.P99, b.Max)
	}
	fmt.Fprintf(output, "throughput  %.0f delivered/s\n", r.DeliveredPerSecond)
}
