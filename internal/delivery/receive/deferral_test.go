package receive

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

func TestDeferrableRequestsKeepAShareOfACongestedShard(t *testing.T) {
	var gate deferralGate
	now := clock.Instant(time.Hour)
	countAdmitted := func(otherCount int, interval time.Duration, isCongested bool) (admittedCount int) {
		for range 80 {
			now = now.Add(interval)
			for range otherCount {
				if !gate.admitRequest(now, false, isCongested) {
					t.Fatal("a request without the mark was deferred")
				}
			}
			if gate.admitRequest(now, true, isCongested) {
				admittedCount++
			}
		}
		return admittedCount
	}
	actual := [...]int{countAdmitted(0, 0, false), countAdmitted(1, 0, true), countAdmitted(0, maxDeferrableInterval/4, true)}
	if expected := [...]int{80, 80 / requestsPerDeferrable, 20}; actual != expected {
		t.Errorf("without congestion, beside other requests and alone, %v of 80 were admitted, expected %v", actual, expected)
	}
}
