package grouplink

import (
	"math"
	"testing"
	"testing/synctest"
	"time"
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
