package client

import (
	"cmp"
	"context"
	"strings"
	"sync"
	"time"
)

// ReasonRelayUnreachable is the reason of a failed event that a Follower raises itself. When the
// relay returns, its own delivered or failed event for the message follows. The event has RetryUntil if the
// message has AutoRetry. Even without it, the relay may still deliver the message.
const ReasonRelayUnreachable = "relay_unreachable"

// DefaultAutoRetryPeriod is how long after its deadline a relay tries a message with AutoRetry, unless its operator
// has changed that. It gives the RetryUntil of a failure with ReasonRelayUnreachable.
const DefaultAutoRetryPeriod = 7 * 24 * time.Hour

const (
	statusProbeTimeout = 5 * time.Second
	maxRecentOutcomes  = 1 << 16 // each takes two
	// A deadline may refer to a clock that has since been corrected. So a status is requested after maxOutcomeWait
	// at the latest, and again every pendingProbeInterval while it is pending.
	maxOutcomeWait       = 5*time.Minute - 2*statusProbeTimeout
	pendingProbeInterval = 20 * time.Second
	// missingNoticeTimeout replaces silenceTimeout once a status shows that a failed event is due. It exceeds a
	// stream's keepalive interval, and leaves time to reconnect within 5 minutes of the send.
	missingNoticeTimeout = 17 * time.Second
)

type trackedMessage struct {
	pair
	messageID, recipientID string    // the latter only for one of Message.Recipients
	deadline               time.Time // on the local clock
	relayDeadline          time.Time // as in Saved
	hasAutoRetry           bool
	hasFailed              bool // according to its status
}

// deadlineTracker holds the saved messages whose outcome a Follower has not seen, by ID. A message with
// Recipients has one entry for each, under formatDeliveryKey.
type deadlineTracker struct {
	mutex   sync.Mutex
	pending map[string]trackedMessage
	// An outcome can arrive before the send's own result does. These two generations hold the
	// latest outcomes, each with the Deadline of its event.
	recentOutcomes, olderOutcomes map[string]time.Time
}

func newDeadlineTracker() *deadlineTracker {
	return &deadlineTracker{pending: map[string]trackedMessage{}, recentOutcomes: map[string]time.Time{}}
}

// precedesSend reports whether an outcome with outcomeDeadline is about a send before the one with
// sendDeadline, which is a retry or reuses an expired idempotency key. The events of earlier versions have no deadline.
func precedesSend(outcomeDeadline, sendDeadline time.Time) bool {
	return !outcomeDeadline.IsZero() && outcomeDeadline.Before(sendDeadline)
}

// ConvertDeadline returns saved.Deadline on the local clock, but at most 290 s from now. If the relay
// is unreachable then, that is the message's failure notice.
func (a *Account) ConvertDeadline(saved Saved) time.Time { return a.client.convertDeadline(saved) }

func (c *Client) convertDeadline(saved Saved) time.Time {
	return time.Now().Add(min(time.Until(saved.Deadline)-time.Duration(c.clockOffset.Load()), maxOutcomeWait))
}

// submittedSend is what a failure notice needs from a request.
type submittedSend struct {
	sender       Credential
	recipient    string
	hasAutoRetry bool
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
		tracked := trackedMessage{
			pair: pair{account, cmp.Or(send.recipient, saved.To)}, messageID: saved.ID,
			deadline: c.convertDeadline(saved), relayDeadline: saved.Deadline, hasAutoRetry: send.hasAutoRetry || saved.AutoRetry,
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

// postponeDeadline sets the local deadline of a message, if it is tracked.
func (t *deadlineTracker) postponeDeadline(id string, deadline time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if tracked, isPending := t.pending[id]; isPending {
		tracked.deadline = deadline
		t.pending[id] = tracked
	}
}

// awaitNotice gives the stream missingNoticeTimeout for the event of a failed message. It returns false if it has done so before.
func (t *deadlineTracker) awaitNotice(id string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	tracked, isPending := t.pending[id]
	if !isPending || tracked.hasFailed {
		return false
	}
	tracked.hasFailed, tracked.deadline = true, time.Now().Add(missingNoticeTimeout)
	t.pending[id] = tracked
	return true
}

// listOverdue returns a failure notice for each pending message whose deadline has passed.
func (t *deadlineTracker) listOverdue(now time.Time) (notices []Event) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, tracked := range t.pending {
		if now.After(tracked.deadline) {
			notice := Event{
				Type: EventFailed, Account: tracked.from, ID: tracked.messageID, To: tracked.to, ToID: tracked.recipientID,
				Reason: ReasonRelayUnreachable, Delivery: DeliveryUnknown, Deadline: tracked.relayDeadline,
			}
			if tracked.hasAutoRetry {
				notice.RetryUntil = notice.Deadline.Add(DefaultAutoRetryPeriod)
			}
			notices = append(notices, notice)
		}
	}
	return notices
}

// reportOverdue raises the failures that the relay cannot. A relay that answers a status request
// has the real outcome in the event stream, which is reopened if it stays silent.
func (f *Follower) reportOverdue() {
	isReachable := true
	for _, notice := range f.deadlines.listOverdue(time.Now()) {
		hasOutcome, key := false, formatDeliveryKey(notice.ID, notice.ToID)
		if isReachable {
			ctx, cancel := context.WithTimeout(f.running, statusProbeTimeout)
			name, _ := f.getCurrentName(notice.Account)
			status, err := f.opener.client.Account(name, f.tokens[notice.Account]).GetMessageStatus(ctx, notice.ID)
			cancel()
			if notice.ToID != "" {
				status = status.selectRecipient(notice.ToID)
			}
			if err == nil && status.State == StatePending {
				f.deadlines.postponeDeadline(key, time.Now().Add(pendingProbeInterval))
				continue
			}
			if err == nil && status.State == StateFailed {
				f.abortSilentStreams()
				if f.deadlines.awaitNotice(key) {
					continue
				}
			}
			hasOutcome = err == nil || hasCode(err, CodeNotFound)
			isReachable = hasOutcome || isPermanent(err) // a refusal of one account says nothing about the others
		}
		if f.deadlines.resolveMessage(key, notice.Deadline) && !hasOutcome && offerValue(f.running, nil, f.events, notice) != nil {
			return
		}
	}
}

func (f *Follower) abortSilentStreams() {
	for connection := range f.connections.Range {
		connection.(*duplex).abortIfSilent(max(missingNoticeTimeout, f.opener.client.minTimeout))
	}
}
