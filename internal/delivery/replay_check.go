package delivery

import (
	"math"
	"math/rand/v2"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
)

// CheckReplay returns an error unless a replay of the whole log, committed or not, yields the durable state of e, as
// state.Compare defines that. It takes as long as a restart, so it is for tests and the simulator.
func (e *Engine) CheckReplay(now clock.Instant) error {
	if !e.isPromoted() {
		return nil
	}
	replayed := New(Dependencies{
		Log: e.log, Epochs: e.epochs.EpochStatus, Admission: e.submitter.admission,
		Random: rand.NewChaCha8([32]byte{}), Counters: &counter.Set{}, Wall: e.wall, Logger: e.logger, Limits: e.limits,
	})
	if _, err := replayed.replayer.replayRecords(now, e.log.End(), math.MaxInt); err != nil {
		return err
	}
	return state.Compare(e.state, replayed.state)
}
