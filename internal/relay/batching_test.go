package relay

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

func TestBatchingFollowsTheInputRate(t *testing.T) {
	for _, interval := range []time.Duration{0, 5 * time.Millisecond} {
		state, now := batcher{limits: ProcessLimits{BatchInterval: clock.Duration{Duration: interval}}}, startInstant
		for _, inputsPerSecond := range []int{100, 5000, 700, 500, 5000, 50} {
			for range inputsPerSecond {
				now = now.Add(time.Second / time.Duration(inputsPerSecond))
				state.inputCount++
				state.updateMode(now)
			}
			if expected := interval > 0 && inputsPerSecond > 600; state.active != expected {
				t.Errorf("interval %v, %d inputs a second: active = %t, expected %t", interval, inputsPerSecond, state.active, expected)
			}
		}
	}
}

func TestBatchIntervalFollowsTimerLateness(t *testing.T) {
	limits, err := ParseLimits(nil)
	if err != nil {
		t.Fatal(err)
	}
	state, now := batcher{limits: limits.Process}, startInstant
	for _, step := range []struct {
		sampleCount        int
		lateness, expected time.Duration
	}{
		{300, 100 * time.Microsecond, defaultBatchInterval},
		{1, time.Minute, defaultBatchInterval},
		{300, time.Millisecond, 12 * time.Millisecond},
		{300, time.Second, defaultMaxBatchInterval},
		{300, 0, defaultBatchInterval},
	} {
		for range step.sampleCount {
			state.expiry, now = now, now.Add(step.lateness)
			state.recordLateness(now)
			state.recordLateness(now.Add(time.Second)) // a later input of the same batch is no sample
		}
		if actual := state.getInterval().Round(time.Millisecond); actual != step.expected {
			t.Errorf("after %d samples of %v: interval = %v, expected %v", step.sampleCount, step.lateness, actual, step.expected)
		}
	}
	if state.commitPause = 70 * time.Millisecond; state.getInterval() != 10*time.Millisecond {
		t.Errorf("commit pause %v: interval = %v, expected 10ms", state.commitPause, state.getInterval())
	}
}

func TestHotRecipientEndsBatchingUnlessTheRelayWaitsForACPU(t *testing.T) {
	for lateness, expected := range map[time.Duration]bool{0: false, minHotLateness: true} {
		state := batcher{
			limits:   ProcessLimits{BatchInterval: clock.Duration{Duration: defaultBatchInterval}},
			lateness: lateness, windowStart: startInstant, active: true, hasHotRecipient: true,
		}
		if state.updateMode(startInstant); state.active != expected {
			t.Errorf("lateness %v: active = %t, expected %t", lateness, state.active, expected)
		}
	}
}

func TestRelayThatWaitsForACPUKeepsBatchingAtALowerRate(t *testing.T) {
	limits := ProcessLimits{BatchInterval: clock.Duration{Duration: 5 * time.Millisecond}, MaxBatchInterval: clock.Duration{Duration: 10 * time.Millisecond}}
	state, now := batcher{limits: limits, lateness: time.Millisecond}, startInstant
	for _, step := range []struct {
		inputsPerSecond int
		expected        bool
	}{{100, false}, {400, true}, {100, true}, {50, false}} {
		for range step.inputsPerSecond {
			now = now.Add(time.Second / time.Duration(step.inputsPerSecond))
			state.inputCount++
			state.updateMode(now)
		}
		if state.active != step.expected {
			t.Errorf("%d inputs a second: active = %t, expected %t", step.inputsPerSecond, state.active, step.expected)
		}
	}
}
