package relay

import (
	"net/netip"
	"testing"
	"time"
)

const testBatchInterval = 7 * time.Millisecond

// runBatcher feeds a batcher one second of messages. Each brings a datagram from the next of peerCount
// peers, the completion of a disk write, and exchangesPerMessage exchanges with clients.
func runBatcher(state *batcher, messagesPerSecond, peerCount int, exchangesPerMessage float64) {
	now, exchangeCount := state.windowStart, float64(state.exchangeCount)
	state.countExchanges = func() int64 { return int64(exchangeCount) }
	for index := range messagesPerSecond {
		now, exchangeCount = now.Add(time.Second/time.Duration(messagesPerSecond)), exchangeCount+exchangesPerMessage
		state.recordDatagram(netip.AddrPortFrom(netip.IPv6Loopback(), uint16(index%peerCount)), true)
		for range 2 {
			state.recordCompletion()
			state.recordStep()
		}
		state.updateMode(now)
	}
}

func TestBatchingFollowsTheInputRate(t *testing.T) {
	for _, interval := range []time.Duration{0, 5 * time.Millisecond} {
		state := &batcher{fullInterval: interval}
		for _, inputsPerSecond := range []int{100, 5000, 700, 500, 5000, 50} {
			runBatcher(state, inputsPerSecond/2, 2, 0)
			if expected := interval > 0 && inputsPerSecond > 600; state.active != expected {
				t.Errorf("interval %v, %d inputs a second: active = %t, expected %t", interval, inputsPerSecond, state.active, expected)
			}
		}
	}
}

func TestLateBatchesContinueWhileEachHasEnoughInputs(t *testing.T) {
	const batchPeriod = 100 * time.Millisecond // of a process that waits for a CPU
	for inputsPerBatch, expected := range map[int]bool{minInputsPerBatch: true, minInputsPerBatch - 1: false} {
		state := &batcher{fullInterval: testBatchInterval}
		runBatcher(state, 5000, 2, 0)
		now := state.updatedAt
		for range 3 * batchesPerWindow {
			now = now.Add(batchPeriod)
			for range inputsPerBatch {
				state.recordStep()
			}
			state.updateMode(now)
		}
		if state.active != expected {
			t.Errorf("%d inputs every %v: active = %t, expected %t", inputsPerBatch, batchPeriod, state.active, expected)
		}
	}
}

func TestOnePeerStartsNoBatching(t *testing.T) {
	state := &batcher{fullInterval: testBatchInterval}
	runBatcher(state, 2000, 1, 0)
	if state.active {
		t.Error("the input of one peer is batched")
	}
}

func TestIntervalFallsWithTheShareOfClientExchangesAndRecovers(t *testing.T) {
	state, previous := &batcher{fullInterval: testBatchInterval}, testBatchInterval
	for _, exchangesPerMessage := range []float64{0.01, 0.1, 0.5, 2} {
		runBatcher(state, 5000, 2, exchangesPerMessage)
		if !state.active || state.interval >= previous {
			t.Errorf("%v exchanges a message: active = %t with interval %v, expected batches shorter than %v", exchangesPerMessage, state.active, state.interval, previous)
		}
		previous = state.interval
	}
	runBatcher(state, 500, 2, 2)
	if state.active {
		t.Errorf("500 messages a second from phones wait for batches of %v", state.interval)
	}
	runBatcher(state, 5000, 2, 0)
	if state.interval < testBatchInterval*99/100 {
		t.Errorf("interval is %v after the exchanges have ended, expected %v", state.interval, testBatchInterval)
	}
}
