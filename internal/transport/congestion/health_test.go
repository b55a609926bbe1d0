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

func TestProbeBudgetGrowsOnlyBeyondTypicalLinkCount(t *testing.T) {
	for linkCount, factor := range map[int]int{typicalLinkCount: 1, typicalLinkCount + 4*linksPerBudget: 5} {
		var m Monitor
		m.SetLinkCount(linkCount)
		now := clock.Instant(time.Minute)
		burst, rate := countAdmittedProbes(&m, now, now, false), countAdmittedProbes(&m, now.Add(time.Second), now, false)
		if burst != factor*probeBurst || rate != factor*probesPerSecond {
			t.Errorf("%d links got %d probes at once and %d a second later, expected %d and %d", linkCount, burst, rate, factor*probeBurst, factor*probesPerSecond)
		}
	}
}
