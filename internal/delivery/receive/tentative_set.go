package receive

import (
	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/flatmap"
	"mosaiccommons.example/hypermesh/internal/store"
)

// loggingPause bounds the share of time in which any number of senders can hide one mailbox's events.
const loggingPause = 25 * protocol.ConfirmationTimeout

// earlyNonceCount exceeds the requests that wait for their keys in a shard whose senders follow its credit.
const earlyNonceCount = 4096

type tentativeStage uint8

const (
	stageHeld     tentativeStage = iota
	stageLogged                  // it hides the mailbox from its stamp on, until stageEnded
	stageResolved                // by a record that is not durable enough yet
	stageDurable                 // an earlier one still hides the mailbox
	stageEnded
)

type tentative struct {
	from       Source           // only recipient and sender are set after a restart
	attempt    protocol.Message // Content is set only in stageHeld
	stage      tentativeStage
	isRevealed bool // its nonce has arrived before that of its predecessor
	isAccepted bool
	isLate     bool // it is the held copy of one that has timed out
	expiresAt  clock.Instant

	stamp                   protocol.Sequence
	syncedEnd, committedEnd store.Position // it is durable once the log reaches both
	previous, next          *tentative     // the pair's other unresolved ones
	nextInMailbox           *tentative
	hiddenReceipts          []queuedAnswer // of committed messages that it hides
}

func (t *tentative) getPairKey() dedup.Key {
	return dedup.Key{Sender: t.from.sender, Recipient: t.from.recipient.Index()}
}

// tentativeSet indexes the tentative messages until they end.
type tentativeSet struct {
	byNonce   map[protocol.Nonce]*tentative // the unresolved ones
	byExpiry  deque.Deque[*tentative]       // the front is unresolved
	heldBytes int64
	// earlyNonces are the confirmations that have overtaken a request which waits for its key.
	earlyNonces flatmap.Generations[protocol.Nonce, struct{}]

	latestOfPair map[dedup.Key]*tentative // of the logged, unresolved ones
	byMailbox    map[*state.Account]mailboxQueue
	resolved     []*tentative // in stageResolved

	pausedMailboxes map[*state.Account]bool // that have had a timeout in the loggingPause before pauseEndsAt
	pauseEndsAt     clock.Instant
}

// mailboxQueue is a mailbox's logged messages in order of stamp, from the first that has not ended.
type mailboxQueue struct{ first, last *tentative }

func newTentativeSet() tentativeSet {
	return tentativeSet{
		byNonce: map[protocol.Nonce]*tentative{}, latestOfPair: map[dedup.Key]*tentative{},
		byMailbox: map[*state.Account]mailboxQueue{}, pausedMailboxes: map[*state.Account]bool{},
	}
}

func (s *tentativeSet) awaitNonce(now clock.Instant, added *tentative) {
	added.expiresAt, s.byNonce[added.attempt.Nonce] = now.Add(protocol.ConfirmationTimeout), added
	s.byExpiry.SetBaseCap(min(s.byExpiry.Cap(), retainedAnswerCount))
	s.byExpiry.PushBack(added)
}

func (s *tentativeSet) addLogged(added *tentative) {
	key, queue := added.getPairKey(), s.byMailbox[added.from.recipient]
	if added.stage, added.previous = stageLogged, s.latestOfPair[key]; added.previous != nil {
		added.previous.next = added
	}
	if queue.first == nil {
		queue.first = added
	} else {
		queue.last.nextInMailbox = added
	}
	queue.last = added
	s.latestOfPair[key], s.byMailbox[added.from.recipient] = added, queue
}

// setResolved moves an unresolved message to stageResolved, or a held one to stageEnded.
func (s *tentativeSet) setResolved(changed *tentative) {
	if changed.stage == stageHeld {
		changed.stage, s.heldBytes = stageEnded, s.heldBytes-state.ComputeCharge(len(changed.attempt.Content))
	} else {
		changed.stage, s.resolved = stageResolved, append(s.resolved, changed)
	}
	delete(s.byNonce, changed.attempt.Nonce)
	for s.byExpiry.Len() > 0 && s.byExpiry.Front().stage >= stageResolved {
		s.byExpiry.PopFront()
	}
}

func (s *tentativeSet) pauseLogging(now clock.Instant, recipient *state.Account) {
	if now >= s.pauseEndsAt {
		clear(s.pausedMailboxes)
		s.pauseEndsAt = now.Add(loggingPause)
	}
	s.pausedMailboxes[recipient] = true
}
