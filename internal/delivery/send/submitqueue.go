package send

import (
	"slices"
	"strings"
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/delivery/admission"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/history"
	"mosaiccommons.example/hypermesh/internal/delivery/load"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

const (
	// While the log is backlogged, a sender may append maxUncommittedBytes in the time of one commit. The
	// slowest uplink, 5 Mbit/s, copies that to two replicas in 0.2 s.
	// Many such senders would still fill it, so once a commit takes maxSubmissionWait each gets minUncommittedBytes.
	minUncommittedBytes, maxUncommittedBytes = 8 << 10, 64 << 10
	// maxSubmissionWait is how long a sender's queue may stand before it takes no more.
	maxSubmissionWait = 2 * time.Second
	// Enough senders would fill a backlogged log with one large message each, so those share maxLargeBytes of it. The slowest uplink
	// sends that to two replicas and the recipients in half of a commit timeout. One turn of maxLargeSenders takes as long.
	maxLargeBytes   = 1 << 20
	maxLargeSenders = maxLargeBytes / message.MaxBodySize
)

// submissionQueue is fair queueing in front of the log. The log commits in order, so one account's burst
// would delay every other account's sends and arrivals until all of it had reached a replica. So the
// submissions of a sender that has used its share of a backlogged log wait here, and such senders take turns.
type submissionQueue struct {
	senders    deque.Deque[*senderSubmissions]
	unanswered deque.Deque[*queuedSubmission] // in order of arrival; some have been answered
	byKey      map[history.Key]*queuedSubmission
	byteCount  int64
	poppedAt   clock.Instant
	// Senders that could not append have been skipped skippedCount times in a row since Log.Committed was skippedAt.
	skippedAt    store.Position
	skippedCount int

	largeAppends deque.Deque[largeAppend] // in log order; see countLargeBytes
	largeBytes   int
}

// largeAppend is a message of at least load.MinLargeBytes that may be uncommitted.
type largeAppend struct {
	position store.Position
	size     int
}

// senderSubmissions is one sender's part of a submissionQueue.
type senderSubmissions struct {
	first, last *queuedSubmission
	queuedBytes int64
	queuedCount int
	// appendedBytes were appended from position appendedFrom on.
	appendedFrom  store.Position
	appendedBytes int
}

type queuedSubmission struct {
	submission
	key      history.Key
	queuedAt clock.Instant
	done     func(message.Saved, error) // nil once it has been called, or passed on
	next     *queuedSubmission
}

func (s *senderSubmissions) recordAppend(position, committed store.Position, size int) {
	if s.appendedBytes == 0 || s.appendedFrom < committed {
		s.appendedFrom, s.appendedBytes = position, 0
	}
	s.appendedBytes += size
}

// hasShare reports whether the sender has not used its share of a backlogged log.
func (s *senderSubmissions) hasShare(now clock.Instant, shard *core.Environment) bool {
	return s.appendedBytes < minUncommittedBytes || s.appendedFrom < shard.Log.Committed() ||
		s.appendedBytes < maxUncommittedBytes && shard.Load.GetCommitWait(now) < maxSubmissionWait
}

// recordMessage follows the append of a message of size bytes, for any number of recipients.
func (q *submissionQueue) recordMessage(position, committed store.Position, size int) {
	if size >= load.MinLargeBytes {
		q.largeBytes = q.countLargeBytes(committed) + size
		q.largeAppends.PushBack(largeAppend{position, size})
	}
}

// countLargeBytes returns the size of the large messages that are not committed.
func (q *submissionQueue) countLargeBytes(committed store.Position) int {
	for q.largeAppends.Len() > 0 && q.largeAppends.Front().position < committed {
		q.largeBytes -= q.largeAppends.PopFront().size
	}
	return q.largeBytes
}

// canAppend reports whether the log has space, or a submission of s, of size bytes, is within its shares of it.
func (q *submissionQueue) canAppend(now clock.Instant, s *senderSubmissions, size int, shard *core.Environment) bool {
	fitsSize := size < load.MinLargeBytes || q.countLargeBytes(shard.Log.Committed()) < maxLargeBytes
	return fitsSize && s.hasShare(now, shard) || !shard.Log.IsBacklogged(now)
}

// mustWait reports whether the next submission of s, of size bytes, must be queued.
func (q *submissionQueue) mustWait(now clock.Instant, s *senderSubmissions, size int, shard *core.Environment) bool {
	return s.first != nil || !q.canAppend(now, s, size, shard)
}

// hasSpace reports whether the queue takes another submission of s, of size bytes. No queue is standing while the relay isResuming.
func (q *submissionQueue) hasSpace(now clock.Instant, s *senderSubmissions, size int, shard *core.Environment, isResuming bool) bool {
	isCrowded := size >= load.MinLargeBytes && q.senders.Len() >= maxLargeSenders && shard.Load.GetCommitWait(now) >= maxSubmissionWait
	isStanding := !isResuming && (isCrowded || s.first != nil && now.Sub(s.first.queuedAt) > maxSubmissionWait)
	return !isStanding && !admission.ExceedsShare(s.queuedBytes, q.byteCount, shard.Limits.QueuedSubmissionBytes)
}

// push takes ownership of added, and copies its content.
func (q *submissionQueue) push(s *senderSubmissions, added *queuedSubmission) {
	added.content, added.deliveries = slices.Clone(added.content), slices.Clone(added.deliveries)
	for index := range added.deliveries {
		added.deliveries[index].handle = strings.Clone(added.deliveries[index].handle)
	}
	if s.first == nil {
		s.first = added
		q.senders.PushBack(s)
		q.skippedCount++ // it cannot append either, and the first sender keeps its turn
	} else {
		s.last.next = added
	}
	s.last = added
	s.queuedBytes += added.getCharge()
	s.queuedCount += len(added.deliveries)
	q.byteCount += added.getCharge()
	q.unanswered.PushBack(added)
	if q.byKey == nil {
		q.byKey = map[history.Key]*queuedSubmission{}
	}
	q.byKey[added.key] = added
}

// pop removes the oldest submission of the sender whose turn it is. done is nil if it has timed out.
func (q *submissionQueue) pop(now clock.Instant) (removed submission, done func(message.Saved, error)) {
	s := q.senders.PopFront()
	q.skippedCount, q.poppedAt = 0, now
	first := s.first
	s.first = first.next
	if s.first != nil {
		q.senders.PushBack(s)
	} else {
		s.last = nil
	}
	s.queuedBytes -= first.getCharge()
	s.queuedCount -= len(first.deliveries)
	q.byteCount -= first.getCharge()
	delete(q.byKey, first.key)
	removed, done = first.submission, first.done
	*first = queuedSubmission{}
	for q.unanswered.Len() > 0 && q.unanswered.Front().done == nil {
		q.unanswered.PopFront()
	}
	if q.senders.Len() == 0 {
		q.byKey = nil
	}
	return removed, done
}

// skipSender ends the turn of a sender that cannot append.
func (q *submissionQueue) skipSender(committed store.Position) {
	if q.skippedAt != committed {
		q.skippedAt, q.skippedCount = committed, 0
	}
	q.skippedCount++
	q.senders.Rotate(1)
}

// hasTurn reports whether a sender waits that may be able to append.
func (q *submissionQueue) hasTurn(committed store.Position) bool {
	return q.senders.Len() > 0 && (q.skippedAt != committed || q.skippedCount < q.senders.Len())
}

// getTimeoutDeadline returns when the oldest unanswered submission has waited for timeout in a queue
// that does not move. While it moves, clients wait for their turn.
func (q *submissionQueue) getTimeoutDeadline(timeout time.Duration) clock.Instant {
	if q.unanswered.Len() == 0 {
		return clock.Never
	}
	return max(q.unanswered.Front().queuedAt, q.poppedAt).Add(timeout)
}

// expireWaits tells the clients that have waited for timeout that the outcome is unknown. Their submissions
// stay queued, as those in the log would, so that later ones cannot overtake them.
func (q *submissionQueue) expireWaits(now clock.Instant, timeout time.Duration, timeouts *counter.Counter) {
	for q.getTimeoutDeadline(timeout) <= now {
		if expired := q.unanswered.PopFront(); expired.done != nil {
			timeouts.Increment()
			expired.done(message.Saved{}, core.ErrCommitTimeout)
			expired.done = nil
		}
	}
}

// flushSubmissions saves the queued submissions of a sender that is about to leave, so that they move with it.
// A refusal instead would let later sends overtake them at the new home.
func (s *submitter) flushSubmissions(now clock.Instant, sender *core.Account) {
	own, queue := &getSenderState(sender).submissions, &s.submissions
	for own.first != nil && s.Epochs.Active != nil {
		queue.senders.Rotate(queue.senders.Index(func(other *senderSubmissions) bool { return other == own }))
		next, done := queue.pop(now)
		s.saveSubmission(now, &next, done)
	}
}

// estimateQueuedCharge returns what a sender will be charged for the submissions that wait for the log.
// Each becomes a sent event and a pending message.
func (s *senderSubmissions) estimateQueuedCharge() int64 {
	return 2 * (s.queuedBytes + int64(s.queuedCount)*state.OutcomeEventCharge)
}
