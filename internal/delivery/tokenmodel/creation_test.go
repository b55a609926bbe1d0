package tokenmodel

import (
	"fmt"
	"slices"
	"testing"
)

// The budget of the search for mixed mailboxes.
const maxMessages, maxCreations, maxMoves, maxTailLength, maxQueueLength = 3, 3, 2, 4, 5

type creationRules struct {
	skipsDeleted         bool // salvage.Summary.WasDeletedAfter
	transfersReplacement bool // hosting.Salvager.mergeDeletions
	takesQueueFirst      bool // hosting.Salvager.mergeSummary, after a return
	// These are parts of hosting.Salvager.applyReplacement.
	voidsTokens, removesRecovered, keepsLaterMessages, appliesOnce bool
}

// messageSet has one bit for each message.
type messageSet uint8

// lateRecord is a message, or else the deletion of the account together with its next creation. It is zero if absent.
type lateRecord struct {
	message  messageSet
	creation uint8 // the number of earlier creations
}

// mailbox moves with its account. A message is in it since the backup, since the loss, or from the tail.
type mailbox struct {
	fromBackup, sinceLoss, recovered, merged messageSet
	replacedBy                               uint8 // one bit for each creation
	hasToken                                 bool
	tokenCreation                            uint8 // the latest that had replaced the mailbox at the reissue
}

type creationState struct {
	mailbox
	tail        [maxTailLength]lateRecord
	queue       [maxQueueLength]lateRecord // the pending transfers of the relay that had the loss
	ofCreation  [maxCreations]messageSet   // the messages from before the loss
	receivedNow messageSet                 // the messages since the loss
	returned    messageSet                 // those of the last creation that a copy has had

	hasBackup, hasLoss, isAway                      bool
	creation, messageCount, moveCount, latestMerged uint8
	knownCreation                                   uint8 // see record.MoveState.Deletion
}

func countRecords(records []lateRecord) int {
	if index := slices.Index(records, lateRecord{}); index >= 0 {
		return index
	}
	return len(records)
}

func (s *creationState) applyRecord(r creationRules, late lateRecord) {
	if late.message != 0 {
		s.recovered, s.merged = s.recovered|late.message&^s.merged, s.merged|late.message
		return
	}
	if r.appliesOnce && s.replacedBy&(1<<late.creation) != 0 {
		return
	}
	s.replacedBy, s.latestMerged, s.fromBackup = s.replacedBy|1<<late.creation, max(s.latestMerged, late.creation), 0
	s.hasToken = s.hasToken && !r.voidsTokens
	if r.removesRecovered {
		s.recovered = 0
	}
	if !r.keepsLaterMessages {
		s.sinceLoss = 0
	}
}

// takeQueue applies the first count pending transfers. They stay pending if the answer is lost.
func (s *creationState) takeQueue(r creationRules, count int, isAnswered bool) {
	for _, late := range s.queue[:count] {
		s.applyRecord(r, late)
	}
	if isAnswered {
		clear(s.queue[copy(s.queue[:], s.queue[count:]):])
	}
}

// mergeCopy takes the replacements of a copy of the tail, and then its messages.
func (s *creationState) mergeCopy(r creationRules, records []lateRecord) {
	if !s.isAway && r.takesQueueFirst {
		s.takeQueue(r, countRecords(s.queue[:]), true)
	}
	s.knownCreation = max(s.knownCreation, records[len(records)-1].creation)
	for _, isMessage := range []bool{false, true} {
		for _, late := range records {
			if s.returned |= late.message & s.ofCreation[s.creation]; (late.message != 0) != isMessage || isMessage && r.skipsDeleted && late.creation < s.knownCreation {
				continue
			}
			if !s.isAway {
				s.applyRecord(r, late)
			} else if (isMessage || r.transfersReplacement) && !slices.Contains(s.queue[:], late) {
				s.queue[countRecords(s.queue[:])] = late
			}
		}
	}
}

func (s creationState) listSteps(r creationRules) (steps []step[creationState]) {
	addStep := func(isEnabled bool, name string, change func(next *creationState)) {
		if next := s; isEnabled {
			change(&next)
			steps = append(steps, step[creationState]{name, next})
		}
	}
	tailLength, message := countRecords(s.tail[:]), messageSet(1)<<s.messageCount
	canReceive, canAppend := s.messageCount < maxMessages, s.hasBackup && !s.hasLoss && tailLength < maxTailLength
	addStep(canReceive && !s.hasBackup, "receive", func(next *creationState) {
		next.messageCount, next.fromBackup, next.ofCreation[0] = s.messageCount+1, s.fromBackup|message, s.ofCreation[0]|message
	})
	addStep(!s.hasBackup, "back up", func(next *creationState) { next.hasBackup = true })
	addStep(canReceive && canAppend, "receive", func(next *creationState) {
		next.messageCount, next.tail[tailLength] = s.messageCount+1, lateRecord{message, s.creation}
		next.ofCreation[s.creation] |= message
	})
	addStep(canAppend && s.creation+1 < maxCreations, "delete and create", func(next *creationState) {
		next.creation, next.tail[tailLength] = s.creation+1, lateRecord{0, s.creation + 1}
	})
	addStep(s.hasBackup && !s.hasLoss, "accept the loss", func(next *creationState) { next.hasLoss = true })
	if !s.hasLoss {
		return steps
	}
	addStep(canReceive, "receive", func(next *creationState) {
		next.messageCount, next.sinceLoss, next.receivedNow = s.messageCount+1, s.sinceLoss|message, s.receivedNow|message
	})
	addStep(true, "reissue", func(next *creationState) { next.hasToken, next.tokenCreation = true, s.latestMerged })
	addStep(s.moveCount < maxMoves, "move", func(next *creationState) { next.moveCount, next.isAway = s.moveCount+1, !s.isAway })
	for length := 1; length <= tailLength; length++ {
		addStep(true, fmt.Sprintf("merge %d records", length), func(next *creationState) { next.mergeCopy(r, s.tail[:length]) })
	}
	for count := 1; count <= countRecords(s.queue[:]); count++ {
		for _, isAnswered := range []bool{true, false} {
			addStep(isAnswered || s.isAway, fmt.Sprintf("transfer %d records", count), func(next *creationState) { next.takeQueue(r, count, isAnswered) })
		}
	}
	return steps
}

// isViolation reports whether a late message has met an earlier creation's message or token, or one is missing that
// nothing has deleted.
func (s creationState) isViolation() bool {
	var earlier messageSet
	for creation, messages := range s.ofCreation {
		if s.recovered&messages != 0 && ((s.fromBackup|s.recovered)&earlier != 0 || s.hasToken && int(s.tokenCreation) < creation) {
			return true
		}
		earlier |= messages
	}
	return s.sinceLoss != s.receivedNow || countRecords(s.queue[:]) == 0 && s.returned&^s.recovered != 0
}

func TestNoMessagePassesBetweenCreations(t *testing.T) {
	checkRules(t, func(r creationRules) (int, string) {
		return search(creationState{}, func(s creationState) []step[creationState] { return s.listSteps(r) }, creationState.isViolation)
	}, creationRules{true, true, true, true, true, true, true}, map[string]func(*creationRules){
		"deleted messages":   func(r *creationRules) { r.skipsDeleted = false },
		"transfer":           func(r *creationRules) { r.transfersReplacement = false },
		"queue first":        func(r *creationRules) { r.takesQueueFirst = false },
		"void tokens":        func(r *creationRules) { r.voidsTokens = false },
		"recovered messages": func(r *creationRules) { r.removesRecovered = false },
		"later messages":     func(r *creationRules) { r.keepsLaterMessages = false },
		"once":               func(r *creationRules) { r.appliesOnce = false },
	})
}
