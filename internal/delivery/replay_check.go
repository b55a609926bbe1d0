package delivery

import (
	"math"
	"math/rand/v2"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
)

// CheckReplay returns an error unless a replay of the log from its latest checkpoint, committed or not, yields the durable state of e, as
// state.Compare defines that. It takes as long as a restart, so it is for tests and the simulator.
func (e *Engine) CheckReplay(now clock.Instant) error {
	if !e.IsPromoted() {
		return nil
	}
	replayed := New(core.Dependencies{
		Log: e.Log, Epochs: e.Epochs.EpochStatus, Admission: e.admission,
		Random: rand.NewChaCha8([32]byte{}), Counters: &counter.Set{}, Wall: e.Wall, Logger: e.Logger, Limits: e.Limits,
	})
	if _, err := replayed.replayer.replayRecords(now, e.Log.End(), math.MaxInt); err != nil {
		return err
	}
	return state.Compare(e.State, replayed.State, e.ReadPage)
}
