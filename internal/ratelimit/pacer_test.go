package ratelimit

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

func takeAll(pacer *Pacer, overdraft int) (count int) {
	for pacer.Take(overdraft) {
		count++
	}
	return count
}

func TestPacerWindowGrowsWithSuccessesAndShrinksWithCongestion(t *testing.T) {
	var pacer Pacer
	now, window := clock.Instant(time.Second), 0
	runRoundTrips := func(count int, congestion Congestion) {
		for range count {
			now = now.Add(250 * time.Millisecond)
			pacer.Update(now, congestion)
			for range window {
				pacer.Refund()
				pacer.RecordSuccess()
			}
			window = takeAll(&pacer, 0)
		}
	}
	if runRoundTrips(12, 0); window < 500 || window > 1500 {
		t.Errorf("window = %d after 12 round trips, expected 500 to 1500", window)
	}
	if runRoundTrips(24, 2); window > 3 {
		t.Errorf("window = %d after 24 congested round trips, expected at most 3", window)
	}
}

func TestPacerRateWithoutAnswersFallsWithCongestion(t *testing.T) {
	for congestion, expected := range map[Congestion]time.Duration{0: 125 * time.Millisecond, 1: 500 * time.Millisecond, 10: 5 * time.Second} {
		now := clock.Instant(time.Second)
		pacer := new(Pacer).Update(now, congestion)
		takeAll(pacer, 0)
		if wait := pacer.ReadyAt().Sub(now).Round(time.Millisecond); wait != expected {
			t.Errorf("congestion %v: wait = %v, expected %v", congestion, wait, expected)
		}
		if count := takeAll(pacer.Update(pacer.ReadyAt(), congestion), 4); count != 5 {
			t.Errorf("congestion %v: %d requests with an overdraft of 4, expected 5", congestion, count)
		}
	}
}

func TestPacerAllowsABurstOnlyWithoutCongestion(t *testing.T) {
	for congestion, expected := range map[Congestion]int{0: 100, 1: pacerBurst} {
		pacer := new(Pacer).Update(clock.Instant(time.Second), congestion)
		pacer.AllowBurst(100)
		pacer.AllowBurst(100)
		if count := takeAll(pacer, 0); count != expected {
			t.Errorf("congestion %v: %d requests after two bursts of 100, expected %d", congestion, count, expected)
		}
	}
}
