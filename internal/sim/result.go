package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/fixed"
	"mosaiccommons.example/hypermesh/internal/lab/history"
)

// Result is the outcome of a run. All times are virtual.
type Result struct {
	*history.Report
	Seed   uint64 `json:"seed"`
	Relays int    `json:"relays"`
	// Fingerprint covers every datagram and its arrival time. Equal plans give equal fingerprints.
	Fingerprint string `json:"fingerprint"`
	// FailedChecks describes the first violations that the Report does not count.
	FailedChecks []string `json:"failed_checks,omitempty"`

	ReadySeconds    float64 `json:"ready_s"`    // from the cold start until every relay was ready
	RecoverySeconds float64 `json:"recovery_s"` // from Plan.QuietAt until the last waiting message arrived
	Retried         int     `json:"retried"`

	// These describe a relay at the end of the warm-up. Rates cover the last quarter of it.
	Peers              Distribution `json:"peers"`
	RouteEntries       Distribution `json:"route_entries"`
	DatagramsPerSecond Distribution `json:"background_datagrams_per_second"`
	BytesPerSecond     Distribution `json:"background_bytes_per_second"`

	Counters map[string]uint64 `json:"counters"` // summed over all relays
}

// Distribution summarises one value of every relay.
type Distribution struct {
	Mean float64 `json:"mean"`
	Max  float64 `json:"max"`
}

func (d Distribution) String() string { return fmt.Sprintf("%.1f (max %.0f)", d.Mean, d.Max) }

func (d *Distribution) addSample(value float64, sampleCount int) {
	d.Mean, d.Max = d.Mean+value/float64(sampleCount), max(d.Max, value)
}

// Err describes the broken promises, or is nil.
func (r *Result) Err() error {
	if len(r.FailedChecks) == 0 {
		return r.Report.Err()
	}
	return errors.Join(r.Report.Err(), errors.New(strings.Join(r.FailedChecks, "\n")))
}

// WriteText prints the result for a terminal.
func (r *Result) WriteText(output io.Writer) {
	fmt.Fprintf(output, "simulated %d relays with seed %d (fingerprint %s); all ready after %.1f s\n", r.Relays, r.Seed, r.Fingerprint, r.ReadySeconds)
	fmt.Fprintf(output, "per relay: %v peers, %v route entries, %v background datagrams/s, %v bytes/s\n",
		r.Peers, r.RouteEntries, r.DatagramsPerSecond, r.BytesPerSecond)
	r.Report.WriteText(output)
}

func (w *world) measureWarmup(ctx context.Context) {
	isFinished := func() bool { return false }
	w.runUntil(ctx, w.plan.Warmup*3/4, isFinished)
	type traffic struct{ datagrams, bytes uint64 }
	readTraffic := func(r *relay) traffic {
		values := r.readCounters()
		return traffic{values["link_datagrams_sent"], values["link_bytes_sent"]}
	}
	start, count := w.network.Now(), len(w.relays)
	initial := make([]traffic, count)
	for index, r := range w.relays {
		initial[index] = readTraffic(r)
	}
	w.runUntil(ctx, max(w.plan.Warmup/4, pollInterval), isFinished)
	seconds := w.network.Now().Sub(start).Seconds()
	for index, r := range w.relays {
		if r.node == nil {
			continue
		}
		final := readTraffic(r)
		w.result.DatagramsPerSecond.addSample(float64(final.datagrams-initial[index].datagrams)/seconds, count)
		w.result.BytesPerSecond.addSample(float64(final.bytes-initial[index].bytes)/seconds, count)
		w.result.Peers.addSample(float64(r.node.Links.CountRemotePeers()), count)
		w.result.RouteEntries.addSample(float64(r.node.Overlay.Table(r.node.Epochs.Active()).Len()), count)
	}
}

func (w *world) buildResult() (*Result, error) {
	result := w.result
	result.Counters, result.Retried = map[string]uint64{}, len(w.checker.retried)
	var fingerprint uint64
	for _, r := range w.relays {
		history.AddCounts(result.Counters, r.pastCounts)
		history.AddCounts(result.Counters, r.readCounters())
		fingerprint = fixed.Hash(fingerprint ^ uint64(r.fingerprint))
	}
	result.Fingerprint = fmt.Sprintf("%016x", fingerprint)
	w.checker.checkCounters(result.Counters)
	w.checker.checkWriteAmplification(result.Counters["delivery_compacted_bytes"])
	result.FailedChecks = w.checker.violations
	var err error
	result.Report, err = w.recorder.Finish(w.getOffset(w.network.Now()), result.Counters["forward_revisits"])
	return &result, err
}

// newLogger returns a logger whose timestamps are offsets in the trace, or instants before it starts.
func (w *world) newLogger(getNow func() clock.Instant) *slog.Logger {
	if w.options.Log == nil {
		return slog.New(slog.DiscardHandler)
	}
	replaceTime := func(_ []string, attribute slog.Attr) slog.Attr {
		switch {
		case attribute.Key != slog.TimeKey:
			return attribute
		case w.traceStart == 0:
			return slog.String("startup", fmt.Sprintf("%.3f", time.Duration(getNow()).Seconds()))
		}
		return slog.String("offset", fmt.Sprintf("%.3f", w.getOffset(getNow()).Seconds()))
	}
	return slog.New(slog.NewTextHandler(w.options.Log, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: replaceTime}))
}
