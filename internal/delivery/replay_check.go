package delivery

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/store"
)

// unlimitedRetention keeps a replay from expiring history entries, whose ages depend on where it begins.
const unlimitedRetention = 100 * 365 * 24 * time.Hour

// CheckReplay returns an error unless a replay from the log's start, and one from each of its checkpoints, yields the durable state of
// e, as state.Compare defines that. For a leader that includes the uncommitted records, and for a follower those that it has applied.
// It takes as long as that many restarts, so it is for tests and the simulator.
func (e *Engine) CheckReplay(now clock.Instant) error {
	if !e.IsPromoted() && e.replayer.phase != replayFollowing {
		return nil
	}
	start, end := e.Log.Start(), e.Log.End()
	if !e.IsPromoted() {
		if end = min(e.Log.Committed(), end); e.replayer.next < end || e.replayer.trimmed != start {
			return nil // it has not caught up
		}
	}
	replayStarts := []store.Position{start}
	if err := e.compactor.visitCheckpointRecords(start, end, func(replayStart store.Position) {
		if replayStart > replayStarts[len(replayStarts)-1] {
			replayStarts = append(replayStarts, replayStart)
		}
	}); err != nil {
		return err
	}
	if !e.IsPromoted() { // an earlier replay has what the leader has dropped before the follower began
		replayStarts = replayStarts[len(replayStarts)-1:]
	}
	limits := e.Limits
	limits.Retention.Duration = unlimitedRetention
	for _, replayStart := range replayStarts {
		replayed := New(core.Dependencies{
			Log: e.Log, Epochs: e.Epochs.EpochStatus, Admission: e.admission,
			Random: rand.NewChaCha8([32]byte{}), Counters: &counter.Set{}, Wall: e.Wall, Logger: e.Logger, Limits: limits,
		})
		replayed.replayer.beginReplay(start, replayStart)
		_, err := replayed.replayer.replayRecords(now, end, math.MaxInt)
		if err == nil {
			err = state.Compare(e.State, replayed.State, e.ReadPage)
		}
		if err != nil {
			return fmt.Errorf("replay from position %d of the log [%d, %d): %w", replayStart, start, end, err)
		}
	}
	return nil
}
