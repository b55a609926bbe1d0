package grouplink

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"mosaiccommons.example/hypermesh/internal/group"
)

func TestTimeoutsFollowTheRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var n Network
		answerPings := func(count int, roundTrip time.Duration) {
			sent := ping{time.Now(), n.backoff.getRemaining(time.Now())}
			time.Sleep(roundTrip)
			for range count {
				n.backoff.recordAnswer(time.Now(), sent)
			}
		}
		expectFactor := func(after string, expected float64) {
			if factor := n.ScaleTimeout(time.Second).Seconds(); math.Abs(factor/expected-1) > 0.1 {
				t.Errorf("after %s the factor is %.2f, expected %.2f", after, factor, expected)
			}
		}
		answerPings(1, calmRoundTrip)
		answerPings(1, outageRoundTrip)
		expectFactor("a prompt answer and an outage", 1)
		for _, expected := range []float64{math.Sqrt2, 2, 4, 10, 10} {
			answerPings(6, 10*calmRoundTrip)
			expectFactor("a slow answer on each link", expected)
		}
		answerPings(1, outageRoundTrip/2)
		expectFactor("a very slow answer", 16)
		time.Sleep(backoffHalfLife)
		expectFactor("a half-life", 8)
		time.Sleep(time.Hour)
		expectFactor("an hour", 1)
	})
}

func TestOneSlowMachineAtMostDoublesTheTimeouts(t *testing.T) {
	const slow = maxDoublingCount * backoffHalfLife
	type pair struct {
		ping     []byte
		isLinked bool
	}
	for name, test := range map[string]struct {
		pairs    []pair
		expected float64
	}{
		"one is slow":                    {[]pair{{encodePing(slow, slow), true}, {encodePing(slow, 0), true}}, 2},
		"the slow one has lost its link": {[]pair{{encodePing(slow, slow), false}, {encodePing(slow, 0), true}}, 2},
		"the fast one is dead":           {[]pair{{encodePing(slow, slow), true}, {encodePing(0, 0), false}}, 16},
		"another is less slow":           {[]pair{{encodePing(slow, slow), true}, {encodePing(slow, 0), true}, {encodePing(slow, slow/2), true}}, 8},
		"all are slow":                   {[]pair{{encodePing(slow, slow), true}, {encodePing(slow, slow), true}}, 16},
		"an earlier release":             {[]pair{{encodePing(slow, slow), true}, {encodePing(slow, 0)[:4], true}}, 16},
	} {
		synctest.Test(t, func(t *testing.T) {
			n := Network{peers: map[group.MemberID]*peer{}}
			for index, current := range test.pairs {
				other := newPeer(&n, Machine{})
				if n.peers[group.MemberID(index)] = other; current.isLinked {
					other.link.Store(new(Link))
				}
				other.recordPing(time.Now(), current.ping)
			}
			if factor := n.ScaleTimeout(time.Second).Seconds(); factor != test.expected {
				t.Errorf("%s: the factor is %v, expected %v", name, factor, test.expected)
			}
		})
	}
}
