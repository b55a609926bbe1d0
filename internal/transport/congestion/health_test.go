package congestion

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

func countAdmittedProbes(m *Monitor, now, waitingSince clock.Instant, isSilent bool) (count int) {
	for range 100 {
		if m.AdmitProbe(now, waitingSince, isSilent) {
			count++
		}
	}
	return count
}

func TestProbesAreBudgetedUntilALaterPacketIsAcknowledged(t *testing.T) {
	var m Monitor
	waitingSince := clock.Instant(time.Second)
	now := waitingSince.Add(time.Second)
	m.RecordDelivery(waitingSince - 1)
	silentCount, otherCount := countAdmittedProbes(&m, now, waitingSince, true), countAdmittedProbes(&m, now, waitingSince, false)
	if silentCount != probeBurst/2 || otherCount != probeBurst/2 || m.GetLevel(now) != stallLevel {
		t.Errorf("%d probes of silent links, then %d of others, at level %v; expected %d each at level %v", silentCount, otherCount, m.GetLevel(now), probeBurst/2, stallLevel)
	}
	m.RecordDelivery(waitingSince)
	if count := countAdmittedProbes(&m, now, waitingSince, true); count != 100 || m.GetLevel(now) != 0 {
		t.Errorf("%d probes at level %v after the acknowledgement, expected 100 at level 0", count, m.GetLevel(now))
	}
}
