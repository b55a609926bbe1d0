package client

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// ReasonRelayUnreachable is the reason of a failed event that a Follower raises itself. When the
// relay returns, its own delivered or failed event for the message follows. The event has RetryUntil if the
// message has AutoRetry. Even without it, the relay may still deliver the message.
const ReasonRelayUnreachable = "relay_unreachable"

// DefaultAutoRetryPeriod is how long after its deadline a relay tries a message with AutoRetry, unless its operator
// has changed that. It gives the RetryUntil of a failure with ReasonRelayUnreachable.
const DefaultAutoRetryPeriod = 7 * 24 * time.Hour

const (
	defaultLifetime    = 270 * time.Second // from a send to its deadline
	statusProbeTimeout = 5 * time.Second
	maxRecentOutcomes  = 1 << 16 // each takes two
	// A deadline may refer to a clock that has since been corrected. So a status is requested after maxOutcomeWait
	// at the latest, and again every pendingProbeInterval while it is pending.
	maxOutcomeWait       = 5*time.Minute - 2*statusProbeTimeout
	pendingProbeInterval = 20 * time.Second
	// missingNoticeTimeout replaces silenceTimeout once a status shows that a failed event is due. It exceeds a
	// stream's keepalive interval, and leaves time to reconnect within 5 minutes of the send.
	missingNoticeTimeout = 17 * time.Second
	// noticeTimeout is how long after its deadline a message waits for an event or a status. It exceeds
	// missingNoticeTimeout, and ends within 5 minutes of the send.
	noticeTimeout = 25 * time.Second
)

type trackedMessage struct {
	pair
	messageID, recipientID string    // the latter only for one of Message.Recipients
	relayDeadline          time.Time // as in Saved
	// These are on the local clock. noticeAt is zero until deadline is seen to have passed, so a pause of this process
	// leaves the relay all of noticeTimeout.
	deadline, probeAt, noticeAt time.Time
	hasAutoRetry                bool
	failure                     *MessageStatus // nil unless its status has shown one
}

// buildNotice returns the failed event that stands in for the relay's.
func (m *trackedMessage) buildNotice() Event {
	notice := Event{
		Type: EventFailed, Account: m.from, ID: m.messageID, To: m.to, ToID: m.recipientID,
		Reason: ReasonRelayUnreachable, Delivery: DeliveryUnknown, Deadline: m.relayDeadline,
	}
	if m.failure != nil {
		notice.Reason, notice.Delivery, notice.RetryUntil = m.failure.Reason, m.failure.Delivery, m.failure.RetryUntil
	} else if m.hasAutoRetry {
		notice.RetryUntil = notice.Deadline.Add(DefaultAutoRetryPeriod)
	}
	return notice
}

// deadlineTracker holds the saved messages whose outcome a Follower has not seen, by ID. A message with
// Recipients has one entry for each, under formatDeliveryKey.
type deadlineTracker struct {
	mutex   sync.Mutex
	pending map[string]trackedMessage
	// An outcome can arrive before the send's own result does. These two generations hold the
	// latest outcomes, each with the Deadline of its event.
	recentOutcomes, olderOutcomes map[string]time.Time
	// resolvedAt is when a status last made a notice unnecessary, by account. Outcomes can be missing in any number on a healthy shard,
	// as after repeated idempotency keys. So no delivery of an account counts as unreachable while such statuses keep arriving for it.
	resolvedAt map[string]time.Time
}

func newDeadlineTracker() *deadlineTracker {
	return &deadlineTracker{pending: map[string]trackedMessage{}, recentOutcomes: map[string]time.Time{}, resolvedAt: map[string]time.Time{}}
}

// precedesSend reports whether an outcome with outcomeDeadline is about a send before the one with
// sendDeadline, which is a retry or reuses an expired idempotency key. The events of earlier versions have no deadline.
func precedesSend(outcomeDeadline, sendDeadline time.Time) bool {
	return !outcomeDeadline.IsZero() && outcomeDeadline.Before(sendDeadline)
}

// ConvertDeadline returns saved.Deadline on the local clock, but at most 290 s from now. If the relay
// is unreachable then, that is the message's failure notice.
func (a *Account) ConvertDeadline(saved Saved) time.Time {
	return time.Now().Add(min(a.client.getRemainingTime(saved), maxOutcomeWait))
}

func (c *Client) getRemainingTime(saved Saved) time.Duration {
	return time.Until(saved.Deadline) - time.Duration(c.clockOffset.Load())
}

// submittedSend is what a failure notice needs from a request.
type submittedSend struct {
	sender       Credential
	recipient    string
	hasAutoRetry bool
	startedAt    time.Time // zero unless it is a line of a stream
}

// estimateRemainingTime is getRemainingTime for the confirmation of send. That of a line has no relay time, and the calendar of
// its shard's leader may be behind that of the latest response. So a line lasts at least as long as any earlier message.
func (c *Client) estimateRemainingTime(send submittedSend, saved Saved) time.Duration {
	remaining := c.getRemainingTime(saved)
	if lifetime := int64(min(remaining, defaultLifetime)); lifetime > c.maxLifetime.Load() {
		c.maxLifetime.Store(lifetime)
	}
	if send.startedAt.IsZero() {
		return remaining
	}
	return max(remaining, time.Duration(c.maxLifetime.Load())-time.Since(send.startedAt))
}

// trackMessage tells the sender's Followers about a saved message. Account.saveMessage calls it for every
// single request, and sendConnection for every line.
func (c *Client) trackMessage(send submittedSend, saved Saved) {
	for key := range c.followers.Range {
		follower, account := key.(*Follower), send.sender.Account
		if _, isFollowed := follower.tokens[account]; !isFollowed {
			account = follower.accountsByToken[send.sender.Token]
		}
		if account == "" {
			continue
		}
		now, remaining := time.Now(), c.estimateRemainingTime(send, saved)
		tracked := trackedMessage{
			pair: pair{account, cmp.Or(send.recipient, saved.To)}, messageID: saved.ID, hasAutoRetry: send.hasAutoRetry || saved.AutoRetry,
			relayDeadline: saved.Deadline, deadline: now.Add(remaining), probeAt: now.Add(min(remaining, maxOutcomeWait)),
		}
		if len(saved.Recipients) == 0 {
			follower.deadlines.addMessage(saved.ID, tracked)
		}
		for index := range min(len(saved.Recipients), len(saved.RecipientIDs)) {
			tracked.to, tracked.recipientID = saved.Recipients[index], saved.RecipientIDs[index]
			follower.deadlines.addMessage(formatDeliveryKey(saved.ID, tracked.recipientID), tracked)
		}
	}
}

// formatDeliveryKey returns messageID if recipientID is empty.
func formatDeliveryKey(messageID, recipientID string) string { return messageID + recipientID }

// recordOutcome takes a delivered or failed event, which does not say whether its message has other recipients.
func (t *deadlineTracker) recordOutcome(event *Event) {
	t.resolveMessage(event.ID, event.Deadline)
	t.resolveMessage(formatDeliveryKey(event.ID, event.ToID), event.Deadline)
}

// forgetUndatedOutcome precedes a retry, for which an outcome without a deadline would otherwise count too.
func (c *Client) forgetUndatedOutcome(id string) {
	for key := range c.followers.Range {
		t := key.(*Follower).deadlines
		t.mutex.Lock()
		for _, outcomes := range []map[string]time.Time{t.recentOutcomes, t.olderOutcomes} {
			if outcomes[id].IsZero() {
				delete(outcomes, id)
			}
		}
		t.mutex.Unlock()
	}
}

// addMessage tracks a message, unless that send already has an outcome.
func (t *deadlineTracker) addMessage(id string, tracked trackedMessage) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	outcomeDeadline, hasOutcome := t.recentOutcomes[id]
	if !hasOutcome {
		outcomeDeadline, hasOutcome = t.olderOutcomes[id]
	}
	if !hasOutcome || precedesSend(outcomeDeadline, tracked.relayDeadline) {
		t.pending[id] = tracked
	}
}

// resolveMessage records that a message has an outcome with outcomeDeadline, and reports whether that ends its wait.
func (t *deadlineTracker) resolveMessage(id string, outcomeDeadline time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	tracked, wasPending := t.pending[id]
	if wasPending && precedesSend(outcomeDeadline, tracked.relayDeadline) {
		return false
	}
	delete(t.pending, id)
	if len(t.recentOutcomes) >= maxRecentOutcomes {
		t.recentOutcomes, t.olderOutcomes = map[string]time.Time{}, t.recentOutcomes
	}
	t.recentOutcomes[strings.Clone(id)] = outcomeDeadline
	return wasPending
}

// recordStatus takes a pending or failed status of a message, if that is tracked.
func (t *deadlineTracker) recordStatus(id string, status MessageStatus) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	tracked, isPending := t.pending[id]
	if !isPending {
		return
	}
	if now := time.Now(); status.State == StatePending {
		tracked.probeAt, tracked.noticeAt, tracked.failure = now.Add(pendingProbeInterval), time.Time{}, nil
	} else {
		tracked.probeAt, tracked.deadline, tracked.failure = now.Add(missingNoticeTimeout), now, &status
	}
	t.pending[id] = tracked
}

// resolveByStatus is resolveMessage for a status that shows no failure to report.
func (t *deadlineTracker) resolveByStatus(id string, tracked *trackedMessage) {
	t.resolveMessage(id, tracked.relayDeadline)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.resolvedAt[tracked.from] = time.Now()
}

// listDueProbes returns the keys of the messages whose status is to be requested, by account.
func (t *deadlineTracker) listDueProbes(now time.Time) map[string][]string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	keys := map[string][]string{}
	for key, tracked := range t.pending {
		if now.After(tracked.probeAt) {
			keys[tracked.from] = append(keys[tracked.from], key)
		}
	}
	return keys
}

// listDueNotices returns the keys of the messages whose noticeTimeout has ended, and starts that of those whose deadline has passed.
func (t *deadlineTracker) listDueNotices(now time.Time) (keys []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for key, tracked := range t.pending {
		isResolving := now.Sub(t.resolvedAt[tracked.from]) < statusProbeTimeout
		if !tracked.noticeAt.IsZero() && !now.Before(tracked.noticeAt) && (tracked.failure != nil || !isResolving) {
			keys = append(keys, key)
		} else if tracked.noticeAt.IsZero() && now.After(tracked.deadline) {
			tracked.noticeAt = now.Add(noticeTimeout)
			t.pending[key] = tracked
		}
	}
	return keys
}

func (t *deadlineTracker) findMessage(key string) (tracked trackedMessage, isPending bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	tracked, isPending = t.pending[key]
	return tracked, isPending
}

// watchDeadlines raises the notices that neither a stream nor a status has made unnecessary. It waits for no request that
// fails or shows a failure, so they are in time however slowly the relay answers, and however often a group's leader changes.
func (f *Follower) watchDeadlines() {
	for ticks := time.Tick(maintenanceInterval); ; {
		select {
		case <-f.running.Done():
			return
		case <-ticks:
		}
		for _, key := range f.deadlines.listDueNotices(time.Now()) {
			if tracked, isPending := f.deadlines.findMessage(key); isPending && !tracked.noticeAt.IsZero() {
				f.raiseNotice(key, &tracked)
			}
		}
	}
}

func (f *Follower) raiseNotice(key string, tracked *trackedMessage) {
	if f.deadlines.resolveMessage(key, tracked.relayDeadline) {
		_ = offerValue(f.running, nil, f.events, tracked.buildNotice()) // it fails only once the Follower has stopped
	}
}

// probeOverdue requests the status of each message whose deadline has passed, and raises its notice at once if the relay is
// unreachable. A relay that answers has the real outcome in the event stream, which is reopened if it stays silent.
func (f *Follower) probeOverdue() {
	var accounts errgroup.Group
	accounts.SetLimit(maxConcurrentLookups)
	for _, keys := range f.deadlines.listDueProbes(time.Now()) {
		accounts.Go(func() error {
			f.probeAccount(keys)
			return nil
		})
	}
	_ = accounts.Wait()
}

// probeAccount is probeOverdue for the keys of one account, whose shard can fail by itself.
func (f *Follower) probeAccount(keys []string) {
	slices.Sort(keys) // so those of one message are adjacent
	isReachable := true
	var whole MessageStatus // the latest result, which has all recipients
	for _, key := range keys {
		tracked, isPending := f.deadlines.findMessage(key)
		if !isPending || !time.Now().After(tracked.probeAt) || f.running.Err() != nil {
			continue
		} else if !isReachable {
			f.raiseNotice(key, &tracked)
			continue
		}
		var err error
		if whole.ID != tracked.messageID {
			whole, err = f.requestStatus(&tracked)
		}
		status := whole
		if tracked.recipientID != "" {
			status = whole.selectRecipient(tracked.recipientID)
		}
		switch {
		case err == nil && status.State != StateDelivered:
			if f.deadlines.recordStatus(key, status); status.State == StateFailed {
				f.abortSilentStreams()
			}
		case err == nil || hasCode(err, CodeNotFound):
			f.deadlines.resolveByStatus(key, &tracked)
		default:
			isReachable = isPermanent(err) // which may concern only this message
			f.raiseNotice(key, &tracked)
		}
	}
}

func (f *Follower) requestStatus(tracked *trackedMessage) (MessageStatus, error) {
	ctx, cancel := context.WithTimeout(f.running, statusProbeTimeout)
	defer cancel()
	name, _ := f.getCurrentName(tracked.from)
	return f.opener.client.Account(name, f.tokens[tracked.from]).GetMessageStatus(ctx, tracked.messageID)
}

func (f *Follower) abortSilentStreams() {
	for connection := range f.connections.Range {
		connection.(*duplex).abortIfSilent(max(missingNoticeTimeout, f.opener.client.minTimeout))
	}
}
