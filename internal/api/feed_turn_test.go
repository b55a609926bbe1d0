package api

import (
	"math"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"mosaiccommons.example/hypermesh/internal/message"
)

// busyShard grants its mutex after wait, and has added eventsPerTurn events by then. Any account can read them.
type busyShard struct {
	diskShard
	wait                       time.Duration
	eventsPerTurn, unreadCount int
	watchers                   []message.Watcher
}

func (s *busyShard) Query(work func(message.Service)) {
	time.Sleep(s.wait)
	s.unreadCount += s.eventsPerTurn
	for _, watcher := range s.watchers {
		watcher.NotifyOfEvents()
	}
	work(s)
}

func (s *busyShard) Watch(_ message.Session, watcher message.Watcher) error {
	s.watchers = append(s.watchers, watcher)
	return nil
}

func (s *busyShard) ReadEvents(_ message.Session, after message.Cursor, limit int, page *message.Page) (message.Cursor, error) {
	count := min(limit, s.unreadCount)
	s.unreadCount -= count
	page.Events = append(page.Events, make([]message.Event, count)...)
	return after, nil
}

// readTurns returns the number of events in each of turnCount batches. The client takes writeTime for each.
func readTurns(load busyShard, accountCount, turnCount int, writeTime time.Duration) (eventCounts []int, unreadCount int) {
	shard := &busyShard{}
	events := newFeed(shard, nil, func() {})
	for index := range accountCount {
		events.subscribe(caller{handle: strconv.Itoa(index)}, "")
	}
	shard.wait, shard.eventsPerTurn = load.wait, load.eventsPerTurn
	var batch eventBatch
	for range turnCount {
		events.readBatch(&batch, math.MaxInt)
		eventCounts = append(eventCounts, len(batch.page.Events))
		time.Sleep(writeTime)
	}
	return eventCounts, shard.unreadCount
}

// Each send of a step adds three events if the shard hosts both accounts.
var saturatedLoad = busyShard{wait: 40 * time.Millisecond, eventsPerTurn: 3 * maxCallsPerStep}

func TestPromptClientKeepsUpWithASaturatedShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, accountCount := range []int{1, 8, 300, 2000} {
			if _, unreadCount := readTurns(saturatedLoad, accountCount, 20, 5*time.Millisecond); unreadCount > 0 {
				t.Errorf("with %d accounts, %d events are unread, expected 0", accountCount, unreadCount)
			}
		}
	})
}

// A failure notice would otherwise need more turns than its deadline leaves.
func TestFirstTurnAtAStarvedShardHasOneUnitForEachAccount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, accountCount := range []int{1, 8} {
			eventCounts, _ := readTurns(busyShard{wait: time.Second, eventsPerTurn: 1 << 20}, accountCount, 1, 0)
			if expected := accountCount * maxBatchSize; eventCounts[0] != expected {
				t.Errorf("with %d accounts, the batch has %d events, expected %d", accountCount, eventCounts[0], expected)
			}
		}
	})
}

func TestSlowClientOfOneAccountAndClientOfAnIdleShardGetSmallBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow, _ := readTurns(saturatedLoad, 1, 20, time.Second)
		idle, _ := readTurns(busyShard{eventsPerTurn: 1 << 20}, 300, 20, 0)
		for index, eventCount := range append(slow, idle[1:]...) {
			if eventCount != maxBatchSize {
				t.Errorf("batch %d has %d events, expected %d", index, eventCount, maxBatchSize)
			}
		}
	})
}

func TestSendsYieldOnlyToAPromptClientThatIsLeftBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for name, test := range map[string]struct {
			eventsPerTurn int
			writeTime     time.Duration
			expectsYield  bool
		}{
			"prompt client that keeps up": {maxBatchSize / 2, time.Millisecond, false},
			"prompt client behind":        {1 << 20, time.Millisecond, true},
			"slow client behind":          {1 << 20, 100 * time.Millisecond, false},
		} {
			shard, lag := &busyShard{wait: 40 * time.Millisecond, eventsPerTurn: test.eventsPerTurn}, new(readerLag)
			events := newFeed(shard, nil, func() {})
			events.turns.lag = lag
			events.subscribe(caller{}, "")
			for range 3 {
				time.Sleep(test.writeTime)
				events.readBatch(&eventBatch{}, math.MaxInt)
			}
			if isYielding := lag.getCallLimitLocked() < maxCallsPerStep; isYielding != test.expectsYield {
				t.Errorf("%s: sends yield is %v, expected %v", name, isYielding, test.expectsYield)
			}
			if time.Sleep(lagDuration); lag.getCallLimitLocked() != maxCallsPerStep {
				t.Errorf("%s: sends still yield after the client has stopped reading", name)
			}
		}
	})
}
