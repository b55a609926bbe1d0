package send

import (
	"cmp"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/flow"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/link"
)

const (
	// maxFastAttempts limits the attempts of one message that evidence of loss can trigger.
	maxFastAttempts = 4
	// minScanInterval keeps a long window from being scanned for each message in it.
	minScanInterval = 10 * time.Millisecond
	// maxScanInterval has a long timeout computed again, since it must not outlast the congestion that caused it.
	maxScanInterval = time.Second
)

// lossEvidence is what the recipient's answers and other relays' reports say about the attempts in flight.
type lossEvidence struct {
	highestDelivered, highestHeld, peerWatermark protocol.Sequence
	deliveredSentAt                              clock.Instant // of the latest attempt that was delivered
	progressAt                                   clock.Instant // when the oldest message was last resolved

	// A report is untrusted, so it only moves the timeout, and any authenticated answer cancels it.
	reportedFailure flow.Failure
}

// isMissing reports whether other answers show that sent, or its receipt, was lost: a later attempt
// or a later message was delivered, or a later message is held behind a gap that includes it.
func (l *lossEvidence) isMissing(sent *outgoing) bool {
	isInFlight := sent.state == attemptInFlight
	switch {
	case sent.state == attemptLost:
		return false
	case isInFlight && sent.sentAt < l.deliveredSentAt:
		return true
	case sent.attempts >= maxFastAttempts:
		return false
	}
	return sent.Sequence().Less(l.highestDelivered) || isInFlight && sent.Sequence().Less(l.highestHeld) && l.peerWatermark.Less(sent.Sequence())
}

// findOldestRequest returns the request whose timeout runs: the attempt of the oldest message, or else
// a cancel request. subject is nil if there is neither.
func (c *conversation) findOldestRequest() (subject *outgoing, sentAt clock.Instant) {
	switch {
	case c.sentCount > 0 && c.queue.Front().state != attemptLost:
		return c.queue.Front(), c.queue.Front().sentAt
	case c.sentCount == 0 && c.settlement.isInFlight && len(c.unsettled) > 0:
		return c.unsettled[0], c.settlement.sentAt
	}
	return nil, 0
}

// applyFailureReport brings the timeout forward.
func (s *scheduler) applyFailureReport(now clock.Instant, c *conversation, failure flow.Failure) {
	c.reason = record.ReasonNoRoute
	if subject, _ := c.findOldestRequest(); subject != nil {
		c.loss.reportedFailure = failure
		c.retryAt = min(c.retryAt, now.Add(s.flow.RecordReport(now, &c.flow)))
		s.markReady(c)
	} else {
		s.flow.RecordLateReport(now, &c.destination.flow)
	}
}

func (s *scheduler) applyQueueReport(now clock.Instant, c *conversation, report flow.QueueReport) {
	if subject, _ := c.findOldestRequest(); subject != nil {
		s.flow.RecordQueueReport(now, &c.flow, subject.getCharge(), report)
	}
}

// detectLosses runs at c.retryAt, and sets it again. As in QUIC (RFC 9002), a timeout repeats only the
// oldest request, whose answer then shows which others are missing.
func (s *scheduler) detectLosses(now clock.Instant, c *conversation) {
	c.retryAt = clock.Never
	subject, sentAt := c.findOldestRequest()
	tookShortcut := subject != nil && subject.variation == shortcutPath
	isOnLink := tookShortcut && s.Shortcuts.FindPeer(c.destination.id) == subject.home
	timeoutAt := max(s.flow.GetTimeoutTime(now, &c.flow, sentAt, isOnLink), c.loss.progressAt.Add(s.flow.GetTimeout(now, &c.flow)))
	switch {
	case subject == nil: // no timeout runs, so later requests must not keep the oldest out of the windows
		s.flow.ReleaseAll(now, &c.flow)
	case tookShortcut && c.sentCount > 0 && c.flow.HasChannelEnded(sentAt):
		s.restartOnNewChannel(now, c)
		return
	case c.loss.reportedFailure != 0 || timeoutAt <= now:
		s.failRequest(now, c, subject, sentAt)
		return
	default:
		c.retryAt = min(timeoutAt, now.Add(maxScanInterval))
	}
	reorderingDelay := s.flow.GetRoundTrip(&c.flow) * 5 / 4
	for index := range c.sentCount {
		sent := c.queue.At(index)
		if !sent.IsPending() || !c.loss.isMissing(sent) {
			continue
		}
		if lostAt := sent.sentAt.Add(reorderingDelay); lostAt > now {
			c.retryAt = min(c.retryAt, max(lostAt, now.Add(minScanInterval)))
			continue
		}
		c.destination.path.recordLoss(sent.variation)
		c.markLost(index)
		s.flow.Release(now, &c.flow, &sent.ticket)
	}
}

// failRequest handles the timeout or reported failure of c's oldest request.
func (s *scheduler) failRequest(now clock.Instant, c *conversation, subject *outgoing, sentAt clock.Instant) {
	target := c.destination
	wasOpen, isHomeSilent := target.isOpen(), s.flow.IsHomeSilent(now, &target.flow)
	target.path.recordTimeout(subject.variation)
	target.reason = cmp.Or(c.reason, target.reason)
	if c.loss.reportedFailure != 0 && target.hintedAt > sentAt { // a report of absence promises a hint, which may have been this one
		c.loss.reportedFailure = flow.FailureNoRoute
	}
	s.flow.RecordFailure(now, &c.flow, sentAt, cmp.Or(c.loss.reportedFailure, flow.FailureTimeout))
	c.loss.reportedFailure = 0
	c.settlement.isInFlight = false
	if c.flow.IsStalled() || isHomeSilent {
		s.markWaiting(c)
	}
	switch {
	case !target.isOpen():
		c.rewindWindow()
	case subject.IsPending():
		if subject.state == attemptHeld { // the recipient has lost its early buffer
			c.forgetHeld()
		}
		c.markLost(0)
	}
	if wasOpen && !target.isOpen() {
		s.startOutage(target)
	}
}

// joinHomeOutage starts an outage of target if its home is down and has no link that answers, and reports whether it did.
func (s *scheduler) joinHomeOutage(now clock.Instant, target *destination) bool {
	if !target.flow.MayShareOutage() || s.Shortcuts.FindPeer(target.id) != link.NoPeer {
		return false
	}
	s.flow.JoinOutage(now, &target.flow)
	s.startOutage(target)
	return true
}

// startOutage follows the start of an outage in flow control.
func (s *scheduler) startOutage(target *destination) {
	target.path.startOutage()
	for stalled := range target.flow.ListFlows() {
		s.markWaiting(s.findByCorrelationID(stalled.CorrelationID()))
	}
}

// restartOnNewChannel has c start over, because its requests have ended with their channel. That is no fault of
// the shortcut, so a first attempt's repetition may take it again.
func (s *scheduler) restartOnNewChannel(now clock.Instant, c *conversation) {
	for index := range c.sentCount {
		if sent := c.queue.At(index); sent.variation == shortcutPath && sent.attempts == 1 {
			sent.variation = shortestPath
		}
	}
	c.rewindWindow()
	s.flow.ReleaseAll(now, &c.flow)
}

// restartRetryTimer keeps the timeout running while c has a request in flight.
func (s *scheduler) restartRetryTimer(now clock.Instant, c *conversation) {
	switch {
	case c.sentCount == 0 && !c.settlement.isInFlight:
		c.retryAt = clock.Never
		s.flow.ReleaseAll(now, &c.flow)
	case c.retryAt == clock.Never:
		s.startRetryTimer(now, c)
	}
}

func (s *scheduler) startRetryTimer(now clock.Instant, c *conversation) {
	c.retryAt = min(c.retryAt, now.Add(min(s.flow.GetTimeout(now, &c.flow), maxScanInterval)))
}
