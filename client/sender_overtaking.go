package client

import (
	"cmp"
	"container/list"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"
)

// A handle is bare if its message expects no ID for it. An epoch can give a bare handle to an account for which a later message has
// been saved under its former handle. So a message is overtaken once a later one of its sender has been written, and then needs
// the IDs of a lookup for any further attempt. It fails if a later message has used another handle for one of them.

// absentID is no account's. With it as its expected ID a message is refused, with CodeConflict if the relay has its key.
const absentID = "ffffffffffffffffffffffffffffffff"

type historyIndex struct {
	histories     map[string]*sendHistory // by the sender's name
	heldHistories map[*sendHistory]bool   // those with a message that was held since the last sweep
	checks        chan checkResult
	checkSlots    chan struct{} // one element for each check that makes requests
}

func newHistoryIndex() historyIndex {
	return historyIndex{map[string]*sendHistory{}, map[*sendHistory]bool{}, make(chan checkResult), make(chan struct{}, maxConcurrentLookups)}
}

// sendHistory exists while an account has pending messages with a bare handle.
type sendHistory struct {
	bareMessages    list.List // of *PendingMessage, in the order of their sequences; a failed one stays until it is settled, unless it is the oldest
	firstKeys       []pair
	hasOtherKeys    bool   // than firstKeys; the relay itself keeps the order of one spelling
	writtenSequence uint64 // the highest
	// handleUses has the highest sequence that may have been saved under each handle, by the recipient's ID, or by "" if that will stay unknown.
	handleUses map[string]map[string]uint64
	failedKeys map[pair]bool // the first keys of failed messages, after which no pin can be expected
	pruneCount int           // the size of handleUses at which its outdated entries are dropped
}

// overtakingState belongs to a message with a bare handle.
type overtakingState struct {
	element   *list.Element // in bareMessages
	isRunning bool          // its check
	checkAt   time.Time
	delays    backoff

	unsavedLine uint64   // a check has shown that its lines up to this number were not saved
	foundIDs    []string // by the index of the recipient
	foundAt     uint64   // the highest sequence at that time; no later message can reach these accounts under a former handle
}

type checkResult struct {
	pending     *PendingMessage
	ids         []string // nil unless every lookup has succeeded
	isListed    bool     // each handle has an account, so none is the former handle of a renamed one
	unsavedLine uint64
	saved       Saved
	err         error
}

func (p *PendingMessage) isBare(index int) bool {
	return p.request.getExpectedID(index) == "" && !isAccountID(p.keys[index].to)
}

func (p *PendingMessage) hasBareHandle() bool {
	for index := range p.keys {
		if p.isBare(index) {
			return true
		}
	}
	return false
}

// hasLostResult reports whether p has a bare handle, and may have been saved for any account.
func (p *PendingMessage) hasLostResult() bool {
	return p.overtaking != nil && p.failure.CallDelivery == DeliveryUnknown && p.overtaking.unsavedLine < p.lineNumber
}

// addToHistory must be called in the order of the sequences.
func (l *sendLoop) addToHistory(pending *PendingMessage) {
	history, isBare := l.histories[pending.keys[0].from], pending.hasBareHandle()
	if history == nil && isBare {
		history = &sendHistory{firstKeys: pending.keys, failedKeys: map[pair]bool{}}
		l.histories[pending.keys[0].from] = history
	}
	if history != nil {
		history.hasOtherKeys = history.hasOtherKeys || !slices.Equal(pending.keys, history.firstKeys)
	}
	if isBare {
		pending.overtaking = &overtakingState{element: history.bareMessages.PushBack(pending)}
	}
}

// updateHistory follows each line of pending, its release, and its completion.
func (l *sendLoop) updateHistory(pending *PendingMessage) {
	history := l.histories[pending.keys[0].from]
	if history == nil {
		return
	}
	history.recordHandles(pending, &pending.saved)
	if pending.overtaking != nil && pending.isComplete && pending.saved.ID == "" {
		if len(history.failedKeys) >= maxPendingMessages {
			clear(history.failedKeys)
		}
		history.failedKeys[pending.keys[0]] = true
	}
	isSettled := pending.saved.ID != "" || !pending.hasLostResult() || showsUnsavedKey(pending.failure.Cause)
	if pending.overtaking != nil && (pending.isComplete && isSettled || !pending.hasBareHandle()) {
		history.removeMessage(pending)
	}
	for history.bareMessages.Len() > 0 && history.getOldest().isComplete {
		history.removeMessage(history.getOldest())
	}
	if history.bareMessages.Len() == 0 {
		delete(l.histories, pending.keys[0].from)
	}
}

func (h *sendHistory) removeMessage(pending *PendingMessage) {
	h.bareMessages.Remove(pending.overtaking.element)
	pending.overtaking = nil
}

func (h *sendHistory) getOldest() *PendingMessage {
	return h.bareMessages.Front().Value.(*PendingMessage)
}

// recordHandles takes the confirmation of pending, which may be zero.
func (h *sendHistory) recordHandles(pending *PendingMessage, saved *Saved) {
	if pending.lineNumber == 0 && saved.ID == "" || pending.sequence <= h.getOldest().sequence {
		return
	}
	h.writtenSequence = max(h.writtenSequence, pending.sequence)
	if len(h.handleUses) >= h.pruneCount {
		kept := map[string]map[string]uint64{}
		for id, sequences := range h.handleUses {
			for _, sequence := range sequences {
				if sequence > h.getOldest().sequence {
					kept[id] = sequences
				}
			}
		}
		h.handleUses, h.pruneCount = kept, 2*len(kept)+1
	}
	for index, key := range pending.keys {
		id := cmp.Or(normalizeName(pending.request.getExpectedID(index)), saved.findRecipientID(key.to))
		if isAccountID(key.to) && pending.listedKeys != nil {
			id, key = key.to, pending.listedKeys[index]
		}
		if id == "" && saved.ID == "" || isAccountID(key.to) {
			continue
		} else if h.handleUses[id] == nil {
			h.handleUses[id] = map[string]uint64{}
		}
		h.handleUses[id][key.to] = max(h.handleUses[id][key.to], pending.sequence)
	}
}

// hasLaterUse reports whether a message after sequence has named id by another name than handle.
func (h *sendHistory) hasLaterUse(id, handle string, sequence uint64) bool {
	for used, latest := range h.handleUses[id] {
		if used != handle && latest > sequence {
			return true
		}
	}
	return false
}

// holdIfOvertaken precedes each attempt that has waited in its queue, and reports whether pending must wait for releaseMessages.
func (l *sendLoop) holdIfOvertaken(pending *PendingMessage) bool {
	if pending.overtaking == nil {
		return false
	}
	history := l.histories[pending.keys[0].from]
	l.applyPins(pending)
	isHeld := history.needsCheck(pending)
	if isHeld {
		l.heldHistories[history] = true
	}
	return isHeld
}

func (h *sendHistory) needsCheck(pending *PendingMessage) bool {
	return pending.lookupRefusal != nil || h.hasOtherKeys && h.writtenSequence > pending.sequence && pending.hasBareHandle()
}

// releaseMessages ends the wait of each held message once it has its IDs, and the recipients of the later lines are known.
func (l *sendLoop) releaseMessages(ctx context.Context, history *sendHistory) {
	leaders := l.findLeaders(history)
	var doubtful *PendingMessage // the next one that may have been saved for any account
	for element := history.bareMessages.Back(); element != nil; {
		pending := element.Value.(*PendingMessage)
		element = element.Prev() // a release removes only pending and later ones
		state, isUnanswered, isLost := pending.overtaking, l.isUnanswered(pending), pending.hasLostResult()
		switch leader := leaders[pending]; {
		case leader != nil:
			isLost = isLost && (l.isUnanswered(leader) || leader.hasLostResult())
		case isUnanswered || state.isRunning:
		case !isLost && state.foundIDs != nil && (doubtful == nil || doubtful.sequence > state.foundAt):
			l.releaseMessage(history, pending)
		case (isLost || state.foundIDs == nil && history.needsCheck(pending)) && !time.Now().Before(state.checkAt):
			l.startCheck(ctx, pending)
		}
		if isUnanswered || isLost {
			doubtful = pending
		}
	}
}

func (l *sendLoop) isUnanswered(pending *PendingMessage) bool {
	return pending.lineNumber > l.lineCount-uint64(l.unanswered.Len())
}

// findLeaders applies the pins, and maps messages to the oldest one with equal keys. That one's check covers them: they cannot
// have been saved before it, and its confirmation pins their recipients.
func (l *sendLoop) findLeaders(history *sendHistory) map[*PendingMessage]*PendingMessage {
	var messages []*PendingMessage
	for element := history.bareMessages.Front(); element != nil; element = element.Next() {
		messages = append(messages, element.Value.(*PendingMessage))
	}
	leaders, oldest := map[*PendingMessage]*PendingMessage{}, map[pair]*PendingMessage{}
	for _, pending := range messages {
		if pending.isComplete {
			continue
		}
		l.applyPins(pending)
		switch key := pending.keys[0]; {
		case !pending.hasBareHandle():
			l.updateHistory(pending)
		case oldest[key] != nil && slices.Equal(oldest[key].keys, pending.keys) && !history.failedKeys[key]:
			leaders[pending] = oldest[key]
		default:
			oldest[key] = pending
		}
	}
	return leaders
}

func (l *sendLoop) releaseMessage(history *sendHistory, pending *PendingMessage) {
	if l.failIfUnlisted(pending) {
		return
	}
	ids := pending.overtaking.foundIDs
	for index, key := range pending.keys {
		if pending.isBare(index) && (history.hasLaterUse(ids[index], key.to, pending.sequence) || history.hasLaterUse("", key.to, pending.sequence)) {
			pending.failure.recordMessageAttempt(&Error{
				Code: CodeRecipientChanged, Status: http.StatusConflict,
				Message: fmt.Sprintf("a later message may have reached the account of %.80q under a former handle", key.to),
			})
			l.completeMessage(pending)
			return
		}
	}
	pending.request.setExpectedIDs(ids)
	l.updateHistory(pending)
}

// startCheck requires that pending has no unanswered line.
func (l *sendLoop) startCheck(ctx context.Context, pending *PendingMessage) {
	pending.overtaking.isRunning = true
	account, message := l.opener.client.Account(pending.request.From, l.getToken(pending)), pending.request.Message
	mayBeSaved, lineNumber, expiresAt := pending.failure.Delivery == DeliveryUnknown, pending.lineNumber, pending.expiresAt
	go func() {
		if offerValue(ctx, nil, l.checkSlots, struct{}{}) != nil {
			return
		}
		attempt, cancel := context.WithDeadline(account.client.guardConnections(ctx, expiresAt), expiresAt.monotonic)
		result := checkResult{pending: pending}
		result.ids, result.err = account.client.lookUpRecipients(attempt, pending.keys, &message)
		isAnnounced := false // a later epoch changes a handle, so the relay refuses it before it compares IDs
		if hasCode(result.err, CodeNotReady) && account.client.hasCurrentEpoch(attempt) {
			result.ids, result.err = account.client.lookUpRecipients(attempt, pending.keys, &message) // it may only just have caught up
			isAnnounced = hasCode(result.err, CodeNotReady)
		}
		result.isListed = result.err == nil || isAnnounced
		if mayBeSaved || isPermanent(result.err) { // after the lookups, so that a delayed line of a former epoch shows
			saved, err := account.repeatIfSaved(attempt, message, len(pending.keys))
			if !hasCode(err, CodeRecipientChanged) && (!isAnnounced || !hasCode(err, CodeNotReady)) {
				result.ids, result.saved, result.err = nil, saved, err
			} else if result.unsavedLine = lineNumber; isPermanent(result.err) {
				result.err = nil // the handle has just been listed
			}
		}
		cancel()
		<-l.checkSlots
		_ = offerValue(ctx, nil, l.checks, result) // it fails only once the Sender has stopped
	}()
}

// lookUpRecipients returns the ID of each recipient of message, whose pairs are keys.
func (c *Client) lookUpRecipients(ctx context.Context, keys []pair, message *Message) ([]string, error) {
	ids := make([]string, len(keys))
	for index, key := range keys {
		if ids[index] = message.getExpectedID(index); ids[index] == "" && isAccountID(key.to) {
			ids[index] = key.to
		} else if ids[index] == "" {
			address, err := c.GetAddress(ctx, key.to)
			if err != nil {
				return nil, err
			}
			ids[index] = address.ID
		}
	}
	return ids, nil
}

// repeatIfSaved never saves message. It fails with CodeRecipientChanged if the relay lacks its key, and could save it.
func (a *Account) repeatIfSaved(ctx context.Context, message Message, recipientCount int) (Saved, error) {
	message.AcceptBy = nil // a passed one would hide the answer
	unsavable := message
	unsavable.setExpectedIDs(slices.Repeat([]string{absentID}, recipientCount))
	if saved, err := a.SendOnce(ctx, unsavable); !hasCode(err, CodeConflict) {
		return saved, err
	}
	return a.SendOnce(ctx, message)
}

func (l *sendLoop) handleCheck(result checkResult) {
	pending, state := result.pending, result.pending.overtaking
	switch {
	case state == nil: // it is settled, or has been written with a pin
	case pending.isComplete:
		l.settleFailedMessage(result)
	case result.saved.ID != "":
		pending.saved = result.saved
		l.completeMessage(pending)
	case isPermanent(result.err):
		pending.failure.recordMessageAttempt(result.err)
		l.completeMessage(pending)
	default:
		state.isRunning, state.unsavedLine, state.foundIDs, state.foundAt = false, result.unsavedLine, result.ids, l.enqueuedCount
		state.checkAt, pending.failure.Cause = time.Now().Add(state.delays.computeDelay(result.err)), cmp.Or(result.err, pending.failure.Cause)
	}
}

// settleFailedMessage is handleCheck for a message that has failed with a lost result.
func (l *sendLoop) settleFailedMessage(result checkResult) {
	pending, history := result.pending, l.histories[result.pending.keys[0].from]
	switch state := pending.overtaking; {
	case result.saved.ID != "":
		history.recordHandles(pending, &result.saved)
	case result.unsavedLine >= pending.lineNumber || showsUnsavedKey(result.err):
	case !isPermanent(result.err):
		state.isRunning, state.checkAt = false, time.Now().Add(state.delays.computeDelay(result.err))
		return
	case !result.isListed: // the relay no longer answers its token
		history.recordHandles(pending, &Saved{ID: absentID})
	}
	history.removeMessage(pending)
}
