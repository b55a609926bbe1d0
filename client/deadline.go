package client

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"
)

// ReasonRelayUnreachable is the reason of a failed event that a Follower raises itself. When the
// relay returns, its own delivered or failed event for the message follows.
const ReasonRelayUnreachable = "relay_unreachable"

const (
	statusProbeTimeout = 5 * time.Second
	maxRecentOutcomes  = 1 << 15
)

type trackedMessage struct {
	pair
	deadline time.Time // on the local clock
}

// deadlineTracker holds the saved messages whose outcome a Follower has not seen, by ID.
type deadlineTracker struct {
	mutex   sync.Mutex
	pending map[string]trackedMessage
	// An outcome can arrive before the send's own result does. These two generations hold the
	// latest outcomes.
	recentOutcomes, olderOutcomes map[string]bool
}

func newDeadlineTracker() *deadlineTracker {
	return &deadlineTracker{pending: map[string]trackedMessage{}, recentOutcomes: map[string]bool{}}
}

// trackMessage tells the sender's Followers about a saved message.
func (c *Client) trackMessage(from, to string, saved Saved) {
	tracked := trackedMessage{pair{from, to}, time.Now().Add(time.Until(saved.Deadline) - time.Duration(c.clockOffset.Load()))}
	c.updateTrackers(from, func(t *deadlineTracker) {
		if !t.recentOutcomes[saved.ID] && !t.olderOutcomes[saved.ID] {
			t.pending[saved.ID] = tracked
		}
	})
}

// forgetOutcome prepares for the retry of a failed message, which will have a second outcome.
func (c *Client) forgetOutcome(from, id string) {
	c.updateTrackers(from, func(t *deadlineTracker) {
		delete(t.recentOutcomes, id)
		delete(t.olderOutcomes, id)
	})
}

func (c *Client) updateTrackers(account string, update func(*deadlineTracker)) {
	for key := range c.followers.Range {
		follower := key.(*Follower)
		if _, isFollowed := follower.tokens[account]; isFollowed {
			follower.deadlines.mutex.Lock()
			update(follower.deadlines)
			follower.deadlines.mutex.Unlock()
		}
	}
}

// resolveMessage records that a message has an outcome, and reports whether it was pending.
func (t *deadlineTracker) resolveMessage(id string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, wasPending := t.pending[id]
	delete(t.pending, id)
	if len(t.recentOutcomes) >= maxRecentOutcomes {
		t.recentOutcomes, t.olderOutcomes = map[string]bool{}, t.recentOutcomes
	}
	t.recentOutcomes[strings.Clone(id)] = true
	return wasPending
}

// listOverdue returns a failure notice for each pending message whose deadline has passed.
func (t *deadlineTracker) listOverdue(now time.Time) (notices []Event) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for id, tracked := range t.pending {
		if now.After(tracked.deadline) {
			notices = append(notices, Event{
				Type: EventFailed, Account: tracked.from, ID: id, To: tracked.to, Reason: ReasonRelayUnreachable, Delivery: DeliveryUnknown,
			})
		}
	}
	return notices
}

// reportOverdue raises the failures that the relay cannot. A relay that answers a status request
// has the real outcome in the event stream.
func (f *Follower) reportOverdue() {
	isReachable := true
	for _, notice := range f.deadlines.listOverdue(time.Now()) {
		if isReachable {
			ctx, cancel := context.WithTimeout(f.running, statusProbeTimeout)
			_, err := f.opener.client.Account(notice.Account, f.tokens[notice.Account]).GetMessageStatus(ctx, notice.ID)
			cancel()
			refusal, _ := errors.AsType[*Error](err)
			isReachable = err == nil || refusal != nil && refusal.Code == CodeNotFound
		}
		if f.deadlines.resolveMessage(notice.ID) && !isReachable && offerValue(f.running, nil, f.events, notice) != nil {
			return
		}
	}
}
