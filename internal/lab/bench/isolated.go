package bench

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/lab/history"
)

const (
	tableSampleInterval = 250 * time.Millisecond
	// relinkedPercent is the share of its final size at which a route table counts as complete.
	relinkedPercent = 99
)

// EpochChange is the cost of one epoch to the isolated relay; see Options.IsolatedRelayCPUs. Times
// run from the epoch's acceptance by the first relay.
type EpochChange struct {
	Epoch           uint64  `json:"epoch"`
	EmbeddedSeconds float64 `json:"embedded_seconds"`
	RelinkedSeconds float64 `json:"relinked_seconds"`
	// Before covers the trace up to the first publication, and During lasts for RelinkedSeconds.
	Before RelayLatency `json:"before"`
	During RelayLatency `json:"during"`
}

// RelayLatency describes the messages from or to one relay in an interval.
type RelayLatency struct {
	Messages int                  `json:"messages"`
	P50      history.Milliseconds `json:"p50_ms"`
	P99      history.Milliseconds `json:"p99_ms"`
	Max      history.Milliseconds `json:"max_ms"`
}

func (l RelayLatency) String() string {
	return fmt.Sprintf("p50 %v, p99 %v, maximum %v over %d messages", l.P50, l.P99, l.Max, l.Messages)
}

func (c EpochChange) writeText(output io.Writer) {
	fmt.Fprintf(output, "isolated    relay embedded epoch %d after %.1f s and relinked after %.1f s\n", c.Epoch, c.EmbeddedSeconds, c.RelinkedSeconds)
	fmt.Fprintf(output, "  before    %v\n  during    %v\n", c.Before, c.During)
}

// epochTimeline holds the observations from which each EpochChange is derived.
type epochTimeline struct {
	publishedAt []time.Duration          // by Epoch fault; owned by publishEpochs
	tableSizes  map[uint64][]tableSample // by epoch; owned by sampleIsolatedRelay
}

type tableSample struct {
	offset     time.Duration
	entryCount int
}

// getIsolatedRelay returns nil unless Options.IsolatedRelayCPUs is set.
func (r *run) getIsolatedRelay() *cluster.Process {
	if r.options.IsolatedRelayCPUs == "" {
		return nil
	}
	return r.cluster.Processes[len(r.cluster.Processes)-1]
}

// sampleIsolatedRelay records the size of each of that relay's route tables until ctx ends.
func (r *run) sampleIsolatedRelay(ctx context.Context) {
	relay, sizes := r.getIsolatedRelay(), map[uint64][]tableSample{}
	for relay != nil && clock.Sleep(ctx, tableSampleInterval) {
		status, _ := relay.QueryStatus(ctx) // a failed request lists no epoch
		for _, held := range status.HeldEpochs {
			sizes[held.Number] = append(sizes[held.Number], tableSample{r.getOffset(), held.RouteEntries})
		}
	}
	r.epochTimeline.tableSizes = sizes
}

// summarizeEpochChanges must be called after the run's workers have returned.
func (r *run) summarizeEpochChanges() (changes []EpochChange) {
	relay := r.getIsolatedRelay()
	if relay == nil {
		return nil
	}
	measureLatency := func(start, end time.Duration) RelayLatency {
		latency := r.recorder.MeasureRelayLatency(relay.Index, start, end)
		return RelayLatency{latency.Total(), latency.Quantile(500), latency.Quantile(990), latency.Quantile(1000)}
	}
	for index, publishedAt := range r.epochTimeline.publishedAt {
		number := uint64(firstPublishedEpoch + index)
		samples := r.epochTimeline.tableSizes[number]
		if len(samples) == 0 {
			r.monitor.addProblem(fmt.Errorf("isolated relay %d had not embedded epoch %d at the end of the run", relay.Index, number))
			continue
		}
		isComplete := func(sample tableSample) bool {
			return 100*sample.entryCount >= relinkedPercent*samples[len(samples)-1].entryCount
		}
		relinkedAt := samples[slices.IndexFunc(samples, isComplete)].offset
		changes = append(changes, EpochChange{
			Epoch: number, EmbeddedSeconds: (samples[0].offset - publishedAt).Seconds(), RelinkedSeconds: (relinkedAt - publishedAt).Seconds(),
			Before: measureLatency(0, r.listEpochFaults()[0].Offset), During: measureLatency(publishedAt, relinkedAt),
		})
	}
	return changes
}
