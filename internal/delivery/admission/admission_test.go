package admission

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
)

func newQueues() Queues { return Queues{new(Queue), new(Queue), new(Queue)} }

func TestEachLimitHasItsOwnCause(t *testing.T) {
	const start = clock.Instant(time.Hour)
	spacious := Limits{Pending: 1 << 20, PerDestination: 1 << 20, Active: 1 << 20}
	for name, test := range map[string]struct {
		limits            Limits
		isStalled         bool
		hasNewDestination bool // for each message
		congestion        ratelimit.Congestion
		expected          Cause
		expectedCount     int // of admitted messages, at 100 a second
	}{
		"destination":      {limits: Limits{1000, 40, 1000}, expected: CauseDestinationFull, expectedCount: 20},
		"waiting":          {limits: Limits{800, 1000, 1}, isStalled: true, expected: CauseWaitingFull, expectedCount: 300},
		"pending":          {limits: Limits{50, 1000, 1000}, expected: CausePendingFull, expectedCount: 50},
		"active":           {limits: Limits{1000, 1000, 40}, hasNewDestination: true, expected: CauseActiveFull, expectedCount: 30},
		"slow destination": {limits: spacious, expected: CauseSlowDestination, expectedCount: maxQueueSeconds * minWorkCount},
		"overload":         {limits: spacious, hasNewDestination: true, expected: CauseOverload, expectedCount: maxQueueSeconds * minWorkCount},
		"congestion":       {limits: spacious, congestion: 20, expected: CauseCongestion},
	} {
		c, queues, count, cause := New(test.limits), newQueues(), 0, CauseNone
		for now := start; count < 1000; now = now.Add(10 * time.Millisecond) {
			if test.hasNewDestination {
				queues.Destination, queues.Pair = new(Queue), new(Queue)
			}
			cause = c.Check(now, &Request{Queues: queues, IsStalled: test.isStalled, Congestion: test.congestion})
			if cause != CauseNone {
				break
			}
			c.Add(now, queues, test.isStalled, false)
			count++
		}
		if cause != test.expected || count != test.expectedCount {
			t.Errorf("%s: cause %d after %d messages, expected cause %d after %d", name, cause, count, test.expected, test.expectedCount)
		}
	}
}

func TestQuickReceiptShowsThatTheQueueIsNotStanding(t *testing.T) {
	c, now, sender := New(Limits{1 << 20, 1 << 20, 1 << 20}), clock.Instant(time.Hour), new(Queue)
	for range 1000 {
		c.Add(now, Queues{sender, new(Queue), new(Queue)}, false, false)
	}
	now = now.Add(2 * time.Second)
	for _, step := range []struct {
		sojourn  time.Duration
		expected Cause
	}{{2 * time.Second, CauseOverload}, {200 * time.Millisecond, CauseNone}} {
		c.RecordSojourn(now, step.sojourn)
		if cause := c.Check(now, &Request{Queues: Queues{sender, new(Queue), new(Queue)}}); cause != step.expected {
			t.Errorf("after a receipt in %v the cause is %d, expected %d", step.sojourn, cause, step.expected)
		}
	}
}

func TestStandingQueueRefusesNoSenderWhoseMessagesPassIt(t *testing.T) {
	c, now, queues := New(Limits{1 << 20, 1 << 20, 1 << 20}), clock.Instant(time.Hour), newQueues()
	for range 1000 {
		c.Add(now, newQueues(), false, false)
	}
	c.Add(now, queues, false, false)
	for age, expected := range map[time.Duration]Cause{100 * time.Millisecond: CauseNone, time.Second: CauseOverload} {
		if cause := c.Check(now.Add(age), &Request{Queues: queues, Congestion: 2}); cause != expected {
			t.Errorf("%v after the sender's message the cause is %d, expected %d", age, cause, expected)
		}
	}
}

func TestOnlyAPairWhoseReceiptsGetLaterIsRefused(t *testing.T) {
	for name, test := range map[string]struct {
		step, silence time.Duration // from one sojourn to the next; after the last
		expected      Cause
	}{
		"shrinking backlog": {-time.Second, 0, CauseNone},
		"growing backlog":   {time.Second, 0, CauseSlowDestination},
		"later outage":      {time.Second, maxReceiptGap, CauseNone},
	} {
		c, now, queues := New(Limits{1 << 20, 1 << 20, 1 << 20}), clock.Instant(time.Hour), newQueues()
		for range 100 {
			c.Add(now, queues, true, false)
		}
		for index := range time.Duration(30) {
			now = now.Add(time.Second)
			queues.Pair.RecordPairSojourn(now, 2*time.Minute+index*test.step)
		}
		if cause := c.Check(now.Add(test.silence), &Request{Queues: queues}); cause != test.expected {
			t.Errorf("%s: the cause is %d, expected %d", name, cause, test.expected)
		}
	}
}

func TestPairIsRefusedBehindABacklogThatExpires(t *testing.T) {
	c, now, queues := New(Limits{1 << 20, 1 << 20, 1 << 20}), clock.Instant(time.Hour), newQueues()
	for range 100 {
		c.Add(now, queues, true, false)
		now = now.Add(time.Second)
		queues.Pair.RecordPairExpiry(now)
		queues.Pair.RecordPairSojourn(now, 264*time.Second)
	}
	for silence, expected := range map[time.Duration]Cause{0: CauseSlowDestination, maxReceiptGap: CauseNone} {
		if cause := c.Check(now.Add(silence), &Request{Queues: queues}); cause != expected {
			t.Errorf("%v after an expiry the cause is %d, expected %d", silence, cause, expected)
		}
	}
}

func TestQueueForCreditRefusesThoseWhoWouldWaitInIt(t *testing.T) {
	c, now := New(Limits{1 << 20, 1 << 20, 1 << 20}), clock.Instant(time.Hour)
	for range 1000 {
		c.Add(now, newQueues(), false, true)
	}
	now = now.Add(2 * time.Second)
	for name, test := range map[string]struct {
		activeCount int // of the pair
		creditWait  time.Duration
		expected    Cause
	}{
		"quiet pair beside hot recipients": {1, time.Second, CauseNone},
		"hot pair":                         {minPairCount, time.Second, CauseSlowDestination},
		"second message in a long line":    {1, 4 * time.Second, CauseSlowDestination},
		"first message in a long line":     {0, 4 * time.Second, CauseNone},
		"first message in an endless line": {0, 11 * time.Second, CauseSlowDestination},
	} {
		queues := newQueues()
		for range test.activeCount {
			c.Add(now, queues, false, true)
		}
		if cause := c.Check(now, &Request{Queues: queues, LacksCredit: true, CreditWait: test.creditWait}); cause != test.expected {
			t.Errorf("%s: the cause is %d, expected %d", name, cause, test.expected)
		}
	}
}

func TestThroughputIsNotInflatedByBurstsOfReceipts(t *testing.T) {
	var meter throughputMeter
	for second := range 60 {
		for range 300 * max(0, second%3-1) {
			meter.addDelivery(clock.Instant(time.Duration(second) * time.Second))
		}
	}
	if rate := meter.getRate(); rate < 80 || rate > 120 {
		t.Errorf("rate is %d, expected about 100", rate)
	}
}

func TestOnlyMessagesBehindStalledOnesWait(t *testing.T) {
	c, now, queues := New(Limits{1 << 20, 1 << 20, 1 << 20}), clock.Instant(time.Hour), newQueues()
	addUntilRefused := func() (count int, cause Cause) {
		for ; count < 1000; count++ {
			if cause = c.Check(now, &Request{Queues: queues, Congestion: 2}); cause != CauseNone {
				break
			}
			c.Add(now, queues, false, false)
		}
		return count, cause
	}
	stalled := c.Add(now, queues, true, false)
	if count, cause := addUntilRefused(); cause != CauseNone {
		t.Errorf("behind a stalled message, the cause is %d after %d messages, expected none", cause, count)
	}
	c.Remove(queues, stalled)
	if count, cause := addUntilRefused(); cause != CauseSlowDestination || count != maxQueueSeconds*minWorkCount {
		t.Errorf("after its delivery, the cause is %d after %d messages, expected CauseSlowDestination after %d", cause, count, maxQueueSeconds*minWorkCount)
	}
}
