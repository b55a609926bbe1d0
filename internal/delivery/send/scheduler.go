package send

import (
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/admission"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/flow"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
)

const (
	initialDeferral  = 50 * time.Millisecond
	maxDeferralCount = 20 // keeps the doubled initialDeferral from overflowing
	// lagSampleInterval is the timer of a conversation that awaits a commit. expiryQueue measures its lag from timers.
	lagSampleInterval = time.Second
)

// scheduler owns the conversations, and decides which acts next. Package flow orders their requests, and
// package admission counts their messages.
type scheduler struct {
	*core.Environment
	registry
	flow      *flow.Controller
	admission *admission.Controller

	ready       deque.Deque[*conversation]
	timers      clock.TimerHeap[*conversation]
	expiries    expiryQueue
	uncommitted deque.Deque[uncommittedMessage]
}

func newScheduler(shared *core.Environment) *scheduler {
	limits := &shared.Limits
	s := &scheduler{
		Environment: shared,
		admission:   admission.New(admission.Limits{Pending: limits.PendingMessages, PerDestination: limits.PendingPerDestination, Active: limits.ActiveMessages}),
	}
	s.flow = flow.New(flow.Config{
		MaxWindowBytes: limits.WindowBytes, ProbeInterval: limits.ProbeInterval.Duration, MaxProbeInterval: limits.MaxProbeInterval.Duration,
		MessageLifetime: limits.GetLifetime(), Phase: shared.Phase, Random: shared.Random,
		GetCongestion: shared.Load.GetLinkCongestion, HandleReturn: s.advanceSettlements,
	})
	return s
}

// markReady has a later Advance serve a conversation.
func (s *scheduler) markReady(c *conversation) {
	if !c.isReady && !c.isClosed {
		c.isReady = true
		s.ready.PushBack(c)
	}
}

func (s *scheduler) getDeadline() clock.Instant {
	if s.ready.Len() > 0 {
		return 0
	}
	return min(s.timers.Deadline(), s.expiries.getDeadline(), s.flow.Deadline())
}

// scheduleConversation tells flow control whether c has a request to send, and sets its timers.
func (s *scheduler) scheduleConversation(now clock.Instant, c *conversation) {
	if c.findNextRequest(now, s.Limits.WindowBytes, s.Log.Committed()) != requestNone {
		s.flow.Enqueue(now, &c.flow)
	} else {
		s.flow.Dequeue(now, &c.flow)
	}
	deadline := c.getDeadline(now)
	if c.awaitsCommit(s.Log.Committed()) {
		deadline = min(deadline, now.Add(lagSampleInterval))
	}
	s.timers.SetTimer(&c.timer, c, deadline)
	s.expiries.scheduleExpiry(c)
}

// arrivalKind says how a message has reached its conversation.
type arrivalKind uint8

const (
	arrivalNew      arrivalKind = iota
	arrivalQueued               // in a burst that has waited for the log, so it is not urgent
	arrivalRestored             // from before a restart or move, so it is no sign of overload either
)

// enqueueMessage appends a pending message whose sequence is the conversation's highest.
func (s *scheduler) enqueueMessage(now clock.Instant, c *conversation, added *outgoing, arrival arrivalKind) {
	added.conversation = c
	if !added.IsOverdue() {
		isHomeSlow := c.destination.flow.LacksCredit() || s.flow.IsHomeSilent(now, &c.destination.flow)
		added.class = s.admission.Add(now, c.getQueues(), arrival == arrivalRestored || c.isStalled(), isHomeSlow)
	}
	c.floor.addOrigin(added)
	c.queue.PushBack(added)
	s.expiries.scheduleExpiry(c)
	if !added.isCommitted(s.Log.Committed()) {
		s.awaitCommit(now, c, added, arrival)
	}
	s.markReady(c)
}

func (s *scheduler) releaseMessage(now clock.Instant, c *conversation, arrival arrivalKind) {
	if arrival == arrivalNew {
		s.flow.RecordNewMessage(now, &c.flow, c.pending.CountWaiting())
		if c.destination.flow.NeedsReturnHint(now) && s.Shortcuts.FindPeer(c.destination.id) != link.NoPeer { // its home answers again
			s.applyReturnHint(now, c.destination.id)
		}
	}
	s.markReady(c)
}

// detachMessage undoes what enqueueMessage has done, except for the position in the queue.
func (s *scheduler) detachMessage(removed *outgoing) {
	c := removed.conversation
	if !removed.IsOverdue() {
		s.admission.Remove(c.getQueues(), removed.class)
	}
	c.floor.removeOrigin(removed)
	c.setState(removed, attemptNone)
	removed.conversation = nil
}

// markWaiting moves a stalled conversation's active messages, which are a suffix of its queue, to
// admission.ClassWaiting.
func (s *scheduler) markWaiting(c *conversation) {
	for index := c.queue.Len() - 1; c.pending.CountActive() > 0; index-- {
		if queued := c.queue.At(index); queued.IsPending() && !queued.IsOverdue() {
			s.admission.MarkWaiting(c.getQueues(), &queued.class)
		}
	}
}

// recordRequest starts the timeout of a request. One that the forward.Sender has rejected fails like one
// that the next relay rejects.
func (s *scheduler) recordRequest(now clock.Instant, c *conversation, grant flow.Grant, byteCount int64, result sendResult) flow.Ticket {
	if !c.destination.isOpen() {
		s.Counters.Probes.Increment()
	}
	ticket := s.flow.RecordSend(now, grant, byteCount)
	s.startRetryTimer(now, c)
	if result == sendRejected {
		s.applyFailureReport(now, c, flow.FailureNoRoute)
	}
	return ticket
}

// markResponsive records that the recipient has answered a request of c.
func (s *scheduler) markResponsive(now clock.Instant, c *conversation, ticket *flow.Ticket, answer flow.Answer) {
	if answer.Home = c.destination.home; c.channel.local != nil {
		answer.Home = s.Shortcuts.DescribeHome(false).Tag
	}
	s.flow.RecordAnswer(now, &c.flow, ticket, answer)
	c.loss.reportedFailure = 0
	c.destination.reason = record.ReasonNone
	c.settlement.dueAt = min(c.settlement.dueAt, now.Add(minCancelInterval))
	s.markReady(c)
}

func (s *scheduler) applyDeferral(now clock.Instant, c *conversation, reason record.Reason) {
	c.reason = reason
	if c.sentCount > 0 || c.pausedUntil <= now {
		c.rewindWindow()
		s.flow.ReleaseAll(now, &c.flow)
		s.deferConversation(now, c)
	}
}

// deferConversation pauses a conversation whose recipient or epoch is not ready.
func (s *scheduler) deferConversation(now clock.Instant, c *conversation) {
	maxPause := s.Limits.ProbeInterval.Duration
	if c.pending.Len() == 0 { // all of its messages are overdue
		maxPause = s.Limits.MaxProbeInterval.Duration
	}
	c.pausedUntil = now.Add(s.flow.AddJitter(min(initialDeferral<<c.deferralCount, maxPause)))
	c.deferralCount = min(c.deferralCount+1, maxDeferralCount)
	s.markWaiting(c)
}

func (s *scheduler) applyReturnHint(now clock.Instant, recipient identity.AccountID) {
	target := s.destinations.Get(recipient)
	if target == nil {
		return
	}
	if target.hintedAt = now; !target.isOpen() {
		target.path.recordReturnHint(now)
		s.flow.RecordReturnHint(now, &target.flow)
	}
}

// applyHomeReturn probes the destinations of the shard with tag, and repeats the requests that its former channel has taken.
func (s *scheduler) applyHomeReturn(now clock.Instant, tag identity.RelayTag, isNewChannel bool) {
	s.flow.RecordHomeReturn(now, tag, isNewChannel)
	for returned := range s.flow.ListHomeFlows(tag) {
		c := s.findByCorrelationID(returned.CorrelationID())
		s.applyReturnHint(now, c.destination.id)
		if isNewChannel && c.sentCount > 0 {
			c.retryAt = now
			s.markReady(c)
		}
	}
}
