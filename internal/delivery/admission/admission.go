// Package admission decides whether a relay takes one more message from a client.
//
// Beside the limits on memory it has one rule: a sender that already has a message in a standing queue
// adds no other. A queue is standing if it holds over three seconds of work and has not been short for
// a second. By Little's law the seconds of work are its length divided by the relay's deliveries a second.
// A burst is admitted, however long, because a queue that drains is no overload (RFC 8289). Congested
// links or a slow log drain no burst, so the queue is then standing at once.
//
// Three seconds leave space for a stall to end. While refusals go on, it has not, and new pairs yield:
// see isTooLong. journal/overload-admission.md and journal/start-of-an-overload.md have what each part of the rule gains.
//
// Messages for stalled recipients are in no such queue. They wait, and only memory limits them.
package admission

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
)

const (
	burstDuration = time.Second
	// maxBurstCommitWait ends a burst before the links show congestion, which takes them a second.
	maxBurstCommitWait = 200 * time.Millisecond
	maxShortSojourn    = 500 * time.Millisecond
	resumeDuration     = 5 * time.Second
	maxQueueSeconds    = 3
	// maxCreditWait bounds the queue for one overloaded home, which the quick receipts of others would hide. It leaves
	// time for the backlog that new messages wait behind after an outage.
	maxCreditWait = 10 * time.Second
	// maxProjectedWait bounds that queue while it grows too fast for maxCreditWait. It is a third of a message's default lifetime.
	maxProjectedWait  = 90 * time.Second
	maxNewPairSeconds = 1
	// maxReceiptGap exceeds the longest pause between the probes of a busy recipient.
	maxReceiptGap = 30 * time.Second
	// Deliveries understate what a relay can do when it has been idle or cut off. So one second of work
	// is at least minWorkCount messages, plus one for every accountsPerMessage hosted accounts.
	minWorkCount       = 64
	accountsPerMessage = 8
	// A pair with fewer active messages is a conversation, and no cause of its recipient's queue.
	minPairCount = 8
)

// Cause says why a message is refused.
type Cause uint8

// The causes. Those up to CauseActiveFull are limits on memory, and the others are standing queues.
const (
	CauseNone            Cause = iota
	CauseDestinationFull       // Limits.PerDestination
	CauseWaitingFull           // the part of Limits.Pending that stalled recipients may use
	CausePendingFull           // Limits.Pending
	CauseActiveFull            // Limits.Active
	CauseSlowDestination       // the recipient's messages, or those for its home
	CauseOverload              // the messages for all other recipients
	CauseCongestion            // the relay's links
	CauseCount
)

// Limits bounds the number of pending messages.
type Limits struct {
	Pending, PerDestination int
	Active                  int // two seconds of work are added to it
}

// Class says how a pending message is counted.
type Class uint8

const (
	// ClassShared is in the relay's queue.
	ClassShared Class = iota
	// ClassIsolated found a long queue at its destination. It stays out of the relay's, so that a few slow
	// recipients are refused alone.
	ClassIsolated
	// ClassSlowHome found its home without credit, or silent. It is part of the queue for other such messages only.
	ClassSlowHome
	// ClassWaiting has or had a stalled recipient.
	ClassWaiting
	// ClassFollowing is behind its pair's messages of ClassWaiting, so its delay shows the outage and no overload.
	// It counts as waiting, but does not pass that on: a pair that sends faster than it delivers is refused in the end.
	ClassFollowing
	classCount
)

// IsWaiting reports whether a message of that class is part of a backlog.
func (c Class) IsWaiting() bool { return c == ClassWaiting || c == ClassFollowing }

// Queue counts the pending messages of a pair, a sender, a destination or the relay. The zero value is empty.
type Queue struct {
	counts           [classCount]int32
	leastLateSeconds int32         // of a pair's sojourns, since the latest that was not late; or 0
	shortAt          clock.Instant // when a message last found it short
	behindAt         clock.Instant // of a pair's latest receipt, if that has shown an overload; or 0
	expiredAt        clock.Instant // see RecordPairExpiry; or 0
}

// Len returns the number of pending messages.
func (q *Queue) Len() int { return q.CountActive() + q.CountWaiting() }

// CountActive returns the number of messages that are not waiting.
func (q *Queue) CountActive() int {
	return int(q.counts[ClassShared] + q.counts[ClassIsolated] + q.counts[ClassSlowHome])
}

// CountWaiting returns the number of messages of ClassWaiting and ClassFollowing.
func (q *Queue) CountWaiting() int { return int(q.counts[ClassWaiting] + q.counts[ClassFollowing]) }

// isDelayed reports whether the sender with the queue q has more than a few messages that are quickly on their way.
func (q *Queue) isDelayed(now clock.Instant) bool {
	return q.CountActive() >= minPairCount || q.CountActive() > 0 && now.Sub(q.shortAt) >= maxShortSojourn
}

// RecordPairSojourn records the time from saving the oldest message of the pair with the queue q to its receipt. An outage gives no
// receipts, and those of a backlog that shrinks come ever sooner. So only an overloaded recipient's are late and getting later.
func (q *Queue) RecordPairSojourn(now clock.Instant, sojourn time.Duration) {
	seconds := int32(sojourn / time.Second)
	switch q.behindAt = 0; {
	case sojourn <= maxCreditWait:
		q.leastLateSeconds, q.expiredAt = 0, 0
	case q.leastLateSeconds == 0 || seconds < q.leastLateSeconds:
		q.leastLateSeconds = seconds
	case sojourn-time.Duration(q.leastLateSeconds)*time.Second > maxCreditWait:
		q.behindAt = now
	}
}

// RecordPairExpiry records that a message of the pair with the queue q has failed at its deadline, although its home takes
// messages. That shows an overload too, because the lifetime keeps the receipts from getting later.
func (q *Queue) RecordPairExpiry(now clock.Instant) { q.expiredAt = now }

// isBehind reports whether the pair with the queue q has a recent sign of overload: its latest receipt, or an expiry.
func (q *Queue) isBehind(now clock.Instant) bool {
	shownAt := max(q.behindAt, q.expiredAt)
	return shownAt != 0 && now.Sub(shownAt) < maxReceiptGap
}

// Queues holds the queues that one message is in, beside the relay's.
type Queues struct{ Sender, Destination, Pair *Queue }

// Request describes a message that a client sends, and the relay's load at that moment.
type Request struct {
	Queues
	LacksCredit bool // the recipient's home is overloaded, and the message would wait for its credit
	IsStalled   bool // the recipient does not take the pair's messages at present
	// NeedsAgreement reports whether the relay lacks the pair's key. It is called only in overload.
	NeedsAgreement func() bool
	Congestion     ratelimit.Congestion
	CommitWait     time.Duration // see load.Meter.GetCommitWait
	CreditWait     time.Duration // of the recipient, or of the other destinations of its home
	ProjectedWait  time.Duration // for credit, of a message that joins those
}

// addsToHomeQueue reports whether the sender already has a part in the queue for credit. Destinations take turns in it,
// so a quiet conversation passes the messages of hot recipients, however many those are.
func (r *Request) addsToHomeQueue() bool {
	return r.Pair.CountActive() >= minPairCount || r.Sender.CountActive() > 0 && r.CreditWait > maxQueueSeconds*time.Second
}

// Controller is the admission control of one relay.
type Controller struct {
	limits          Limits
	total           Queue
	accountCount    int
	throughput      throughputMeter
	slowShortAt     clock.Instant // is total.shortAt for countSlowHomeQueue
	resumedUntil    clock.Instant // see RecordResume
	overloadedUntil clock.Instant // one burstDuration after the latest CauseOverload
}

// New returns a Controller without pending messages.
func New(limits Limits) *Controller { return &Controller{limits: limits} }

// Total returns the queue of all pending messages.
func (c *Controller) Total() *Queue { return &c.total }

// SetAccountCount sets the number of hosted accounts.
func (c *Controller) SetAccountCount(accountCount int) { c.accountCount = accountCount }

// RecordDelivery counts a delivered message towards the throughput.
func (c *Controller) RecordDelivery(now clock.Instant) { c.throughput.addDelivery(now) }

// RecordSojourn records the time from saving a message to another relay's receipt. A standing queue delays
// every message, so a quick one shows that the others wait for their recipients, as when a partition begins.
func (c *Controller) RecordSojourn(now clock.Instant, sojourn time.Duration) {
	if sojourn < maxShortSojourn {
		c.total.shortAt = now
	}
}

// RecordResume records that the relay runs again after a pause. It then gets the sends of that pause at
// once and has to replace its links first, so this burst lasts longer than others.
func (c *Controller) RecordResume(now clock.Instant) { c.resumedUntil = now.Add(resumeDuration) }

// IsResuming reports whether the burst after a pause may still last.
func (c *Controller) IsResuming(now clock.Instant) bool { return now < c.resumedUntil }

// RecordRefusal records a result of Check.
func (c *Controller) RecordRefusal(now clock.Instant, cause Cause) {
	if cause == CauseOverload {
		c.overloadedUntil = now.Add(burstDuration)
	}
}

// getWorkCount returns the number of messages in one second of work.
func (c *Controller) getWorkCount() int {
	return max(minWorkCount+c.accountCount/accountsPerMessage, c.throughput.getRate())
}

// countSlowHomeQueue returns the length of the queue that a message without credit joins.
func (c *Controller) countSlowHomeQueue() int {
	return int(c.total.counts[ClassShared] + c.total.counts[ClassSlowHome])
}

func (c *Controller) hasLongQueue(destination *Queue) bool {
	return destination.CountActive() >= c.getWorkCount()/2
}

// Check returns why the message of request must be refused, or CauseNone.
func (c *Controller) Check(now clock.Instant, request *Request) Cause {
	sender, destination, pair, total := request.Sender, request.Destination, request.Pair, &c.total
	mustWait := request.IsStalled || pair.counts[ClassWaiting] > 0
	switch {
	case ExceedsShare(pair.Len(), destination.Len(), c.limits.PerDestination):
		return CauseDestinationFull
	case request.Congestion.IsSevere():
		return CauseCongestion
	// A sender's share of a limit is larger than a destination's, so that one destination cannot fill it.
	case mustWait && ExceedsShare(max(sender.Len()/3, destination.Len()), total.Len(), c.limits.Pending/4*3):
		return CauseWaitingFull
	case request.CreditWait > maxCreditWait, request.ProjectedWait > maxProjectedWait, pair.isBehind(now) && pair.Len() >= minPairCount:
		return CauseSlowDestination
	case mustWait:
		return CauseNone
	case total.Len() >= c.limits.Pending:
		return CausePendingFull
	case ExceedsShare(max(sender.CountActive()/3, destination.CountActive()), total.CountActive(), c.limits.Active+2*c.throughput.getRate()):
		return CauseActiveFull
	case pair.CountActive() >= minPairCount && c.hasLongQueue(destination) && c.isStanding(now, total.CountActive(), destination.shortAt, request):
		return CauseSlowDestination
	case request.LacksCredit && request.addsToHomeQueue() && c.isStanding(now, c.countSlowHomeQueue(), c.slowShortAt, request):
		return CauseSlowDestination
	case sender.isDelayed(now) && c.isStanding(now, int(total.counts[ClassShared]), total.shortAt, request):
		return CauseOverload
	}
	return CauseNone
}

func (c *Controller) isStanding(now clock.Instant, length int, shortAt clock.Instant, request *Request) bool {
	isBurst := now.Sub(shortAt) <= burstDuration && !request.Congestion.IsPresent() && request.CommitWait < maxBurstCommitWait
	return !isBurst && !c.IsResuming(now) && c.isTooLong(now, length, request)
}

// isTooLong compares length with the limit. In lasting overload, a message that needs a key agreement has a lower
// one. With its hops it costs over twice as much as another, so the same refusals then cost less goodput.
func (c *Controller) isTooLong(now clock.Instant, length int, request *Request) bool {
	seconds := length / c.getWorkCount()
	return seconds >= maxQueueSeconds || seconds >= maxNewPairSeconds && now < c.overloadedUntil && request.NeedsAgreement()
}

// Add counts a pending message, and returns its class for Remove.
func (c *Controller) Add(now clock.Instant, queues Queues, isStalled, isHomeSlow bool) Class {
	if int(c.total.counts[ClassShared]) < c.getWorkCount() {
		c.total.shortAt = now
	}
	if c.countSlowHomeQueue() < c.getWorkCount() {
		c.slowShortAt = now
	}
	if queues.Sender.CountActive() == 0 {
		queues.Sender.shortAt = now
	}
	if queues.Pair.Len() == 0 {
		queues.Pair.RecordPairSojourn(now, 0)
	}
	class := ClassShared
	switch {
	case isStalled:
		class = ClassWaiting
	case queues.Pair.counts[ClassWaiting] > 0:
		class = ClassFollowing
	case c.hasLongQueue(queues.Destination) || queues.Destination.CountWaiting() > 0:
		class = ClassIsolated
	default:
		if queues.Destination.shortAt = now; isHomeSlow {
			class = ClassSlowHome
		}
	}
	c.addCount(queues, class, 1)
	return class
}

// Remove stops counting a message.
func (c *Controller) Remove(queues Queues, class Class) { c.addCount(queues, class, -1) }

// MarkWaiting moves a message to ClassWaiting.
func (c *Controller) MarkWaiting(queues Queues, class *Class) {
	c.addCount(queues, *class, -1)
	*class = ClassWaiting
	c.addCount(queues, *class, 1)
}

func (c *Controller) addCount(queues Queues, class Class, change int32) {
	for _, queue := range [...]*Queue{&c.total, queues.Sender, queues.Destination, queues.Pair} {
		queue.counts[class] += change
	}
}

// ExceedsShare implements the dynamic threshold that makes every shared limit fair: one user may
// hold no more than what remains free. A single user therefore gets half of the limit, and a
// user that holds little is admitted until the limit is really exhausted.
func ExceedsShare[T int | int64](own, total, limit T) bool { return own >= limit-total }
