package relay

import (
	"net/netip"
	"sync/atomic"
	"testing"
	"time"
)

func TestBatchingFollowsTheInputRate(t *testing.T) {
	for _, interval := range []time.Duration{0, 5 * time.Millisecond} {
		state, now := batcher{fullInterval: interval, connectionCount: new(atomic.Int32)}, startInstant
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

func TestBatchingIgnoresOnePeerAndShortensForManyConnections(t *testing.T) {
	for _, testCase := range []struct {
		peerCount, connectionCount, datagramsPerSecond int
		expectsBatching                                bool
	}{{1, 0, 2000, false}, {2, 0, 1000, true}, {2, 8000, 1000, false}, {2, 8000, 5000, true}} {
		state, now := batcher{fullInterval: 7 * time.Millisecond, connectionCount: new(atomic.Int32)}, startInstant
		state.connectionCount.Store(int32(testCase.connectionCount))
		for index := range testCase.datagramsPerSecond {
			now = now.Add(time.Second / time.Duration(testCase.datagramsPerSecond))
			state.recordDatagram(netip.AddrPortFrom(netip.IPv6Loopback(), uint16(index%testCase.peerCount)), true)
			state.recordStep()
			state.recordStep() // the completion of a disk write
			state.updateMode(now)
		}
		if state.active != testCase.expectsBatching {
			t.Errorf("%+v: active = %t", testCase, state.active)
		}
	}
}
