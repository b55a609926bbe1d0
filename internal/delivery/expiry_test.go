package delivery_test

import (
	"fmt"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/message"
)

// stallRelays lets no relay run for duration.
func (w *world) stallRelays(duration time.Duration) {
	w.now = w.now.Add(duration)
	for index := range w.tasks {
		w.tasks[index].at = max(w.tasks[index].at, w.now)
	}
}

func TestStarvedRelayGivesANoticeInItsFirstStepAfterTheExpiry(t *testing.T) {
	for _, turn := range []time.Duration{4 * time.Second, 16 * time.Second, 33 * time.Second} {
		t.Run(turn.String(), func(t *testing.T) {
			w, sender, recipient := newPair(t, nil)
			recipient.home.crash()
			sender.home.log.isReplicaStalled = true
			start := w.now
			for sender.send(recipient, "a"); len(sender.readNewEvents()) == 0; w.runFor(0) {
				w.stallRelays(turn)
			}
			expectEqual(t, "event", sender.events[0].Type, message.EventFailed)
			expectBetween(t, "time of the notice", w.now.Sub(start), w.limits.GetLifetime(), min(5*time.Minute, w.limits.GetLifetime()+turn))
		})
	}
}

func TestPauseOrPastStarvationShortensNoLifetime(t *testing.T) {
	for _, c := range []struct {
		earlierStallCount int
		pause             time.Duration
	}{{0, 200 * time.Second}, {10, 0}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			w, sender, recipient := newPair(t, nil)
			recipient.home.crash()
			sender.send(recipient, "earlier")
			for range c.earlierStallCount {
				w.runFor(0)
				w.stallRelays(20 * time.Second)
			}
			w.runFor(20 * time.Minute)
			saved := sender.send(recipient, "a")
			w.runFor(time.Minute)
			w.stallRelays(c.pause)
			w.runFor(204*time.Second - c.pause)
			expectEqual(t, "state after 264 s", sender.getStatus(saved.ID).State, message.StatePending)
		})
	}
}

func TestRepeatedPausesShortenNoLifetime(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	recipient.home.crash()
	saved := sender.send(recipient, "a")
	for range 10 {
		w.runFor(3 * time.Second)
		w.stallRelays(2 * time.Second)
	}
	w.runFor(214 * time.Second)
	expectEqual(t, "state after 264 s", sender.getStatus(saved.ID).State, message.StatePending)
}
