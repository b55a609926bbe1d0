package relay

import (
	"testing"
	"time"
)

func TestBatchingFollowsTheInputRate(t *testing.T) {
	for _, interval := range []time.Duration{0, 5 * time.Millisecond} {
		state, now := batcher{interval: interval}, startInstant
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
