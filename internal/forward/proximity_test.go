package forward

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
)

func TestNearPeerIsPreferredOnlyIfItIsAlmostAsCloseToTheTarget(t *testing.T) {
	const closestIndex = 5 // two angular steps from the target
	for _, test := range []struct{ nearIndex, expectedIndex int }{{4, 4}, {2, closestIndex}} {
		mesh := newTestMesh(t, DefaultLimits(),
			[2]int{0, closestIndex}, [2]int{0, test.nearIndex}, [2]int{closestIndex, 7}, [2]int{test.nearIndex, 7})
		mesh.PathConditions = func(from, to *simnet.Host) simnet.Conditions {
			if from.Index == test.nearIndex || to.Index == test.nearIndex {
				return simnet.Conditions{Latency: time.Millisecond}
			}
			return mesh.Conditions
		}
		for range 20 { // round-trip samples
			mesh.sendRequest(0, Request{Target: graph.Index(test.nearIndex)})
		}
		mesh.sendRequest(0, Request{Target: 7})
		assertEqual(t, "hops", mesh.relays[7].arrivalHops, 2)
		if count := mesh.getCount(test.expectedIndex, "forward_transits.delivery"); count != 1 {
			t.Errorf("with relay %d near, relay %d had %d transits, expected 1", test.nearIndex, test.expectedIndex, count)
		}
	}
}
