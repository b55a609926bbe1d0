package load

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
	"mosaiccommons.example/hypermesh/internal/store"
)

type testShard struct {
	*Meter
	now            clock.Instant
	end            store.Position
	agreementDelay time.Duration
	linkCongestion ratelimit.Congestion
}

func newTestShard() *testShard {
	s := &testShard{now: clock.Instant(time.Hour)}
	s.Meter = NewMeter(func() time.Duration { return s.agreementDelay }, func(clock.Instant) ratelimit.Congestion { return s.linkCongestion })
	return s
}

// commitRecord reports whether the shard had spare capacity just before the commit.
func (s *testShard) commitRecord(latency time.Duration) (hadSpareCapacity bool) {
	s.end++
	s.RecordAppend(s.now, s.end)
	s.now = s.now.Add(latency)
	defer s.RecordCommit(s.now, s.end)
	return s.HasSpareCapacity(s.now)
}

func TestOnlyTheWaitAboveTheFastestRecentCommitIsCongestion(t *testing.T) {
	s := newTestShard()
	s.commitRecord(300 * time.Millisecond)
	for _, step := range []struct {
		latency, duration time.Duration
		expected          bool
	}{
		{390 * time.Millisecond, time.Second, true},
		{400 * time.Millisecond, baselineWindow, false},
		{400 * time.Millisecond, 2 * baselineWindow, true}, // as after a failover to a farther replica
	} {
		var actual bool
		for end := s.now.Add(step.duration); s.now < end; {
			actual = s.commitRecord(step.latency)
		}
		if actual != step.expected {
			t.Errorf("after commits of %v for %v, HasSpareCapacity is %v, expected %v", step.latency, step.duration, actual, step.expected)
		}
	}
}

func TestLinksCountForSpareCapacityButAreNoLocalCongestion(t *testing.T) {
	s := newTestShard()
	if s.linkCongestion = 1; s.HasSpareCapacity(s.now) || s.GetLocalCongestion(s.now) != 0 {
		t.Errorf("with congested links, HasSpareCapacity is %v and the local congestion %v, expected false and 0", s.HasSpareCapacity(s.now), s.GetLocalCongestion(s.now))
	}
	if s.linkCongestion, s.agreementDelay = 0, ratelimit.CongestedDelay; s.HasSpareCapacity(s.now) {
		t.Error("with queued key agreements, HasSpareCapacity is true, expected false")
	}
}
