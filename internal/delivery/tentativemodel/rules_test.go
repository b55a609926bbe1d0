package tentativemodel

import "slices"

const (
	// The limits of a state.
	maxSends, maxRecords = 3, 8
	// sequencesPerIncarnation exceeds maxSends.
	sequencesPerIncarnation = 4
)

// rules has one field for each rule of the protocol, so that a test can show that the rule is needed.
type rules struct {
	forwardsAfterSync    bool // a tentative attempt leaves only once the send is on its sender's disk
	confirmsByToken      bool // a confirmation names one copy, and no range of sequence numbers
	showsAfterSync       bool // the record of a confirmation is on the recipient's disk before the message is shown
	answersAfterSync     bool // and before its receipt leaves
	skipsAfterCommit     bool // later events pass a discarded message only once the discard is committed
	discardsAfterCrash   bool // a start with all that it had synced discards the unresolved messages
	confirmsAfterRestore bool // any other start confirms them
	remembersRestore     bool // and so do later starts
	discardsBeforeChange bool // no other record changes a pair that has an unresolved message
	discardsNewestFirst  bool // so that no prefix of the log has a message without its predecessor
	defersPairChange     bool // the watermark moves with the confirmation, not with the tentative record
}

// budget bounds a search.
type budget struct{ sends, otherEvents, senderCrashes, recipientCrashes, diskFailures uint8 }

type sendStage uint8

const (
	stageAppended sendStage = iota
	stageSynced
	stageCommitted
	stageLost
)

// send is a message at its sender. Its index is its ID and its token. A packet stays in the network for good.
type send struct {
	stage              sendStage
	sequence, previous uint8
	isOnReplica        bool
	hasToken           bool // a crash loses it
	// The packets that have left. An ordinary attempt can leave whenever the stage is stageCommitted.
	isForwarded, isConfirmed bool
}

type recordKind uint8

const (
	kindMessage recordKind = iota + 1
	kindTentative
	kindOtherEvent
	kindConfirmation
	kindDiscard
)

// logRecord is a record of the recipient. subject is the index of a send, or for a resolution that of the tentative record.
type logRecord struct {
	kind    recordKind
	subject uint8
}

// event is a visible record. Its index in the log is its stamp.
type event struct {
	index  uint8
	record logRecord
}

type state struct {
	remaining budget

	sends                   [maxSends]send
	sendCount, lastSequence uint8

	log                        [maxRecords]logRecord
	length, synced, replicated uint8
	restoredEnd                uint8 // the unresolved records before it may have been shown

	// What clients and the sender have observed.
	shown      [maxRecords]event
	shownCount uint8
	hasReceipt [maxSends]bool
	isBarred   bool
}

type stepAdder func(name string, change func(next *state))

func (s state) listSenderSteps(r rules, addStep stepAdder) {
	if s.remaining.sends > 0 {
		addStep("send", func(next *state) {
			added := send{sequence: s.lastSequence + 1, hasToken: true}
			for _, earlier := range s.sends[:s.sendCount] {
				if earlier.stage != stageLost {
					added.previous = earlier.sequence
				}
			}
			next.sends[s.sendCount], next.lastSequence = added, added.sequence
			next.sendCount++
			next.remaining.sends--
		})
	}
	for index, own := range s.sends[:s.sendCount] {
		changePrefix := func(name string, change func(*send)) {
			addStep(name, func(next *state) {
				for earlier := range next.sends[:index+1] {
					if next.sends[earlier].stage < stageCommitted {
						change(&next.sends[earlier])
					}
				}
			})
		}
		changePrefix("sender syncs", func(changed *send) { changed.stage = stageSynced })
		changePrefix("sender's replica syncs", func(changed *send) { changed.isOnReplica = true })
		if own.stage == stageSynced && own.isOnReplica {
			changePrefix("sender commits", func(changed *send) {
				changed.stage, changed.isConfirmed = stageCommitted, changed.hasToken && changed.isForwarded
			})
		}
		if own.hasToken && (own.stage == stageSynced || own.stage == stageAppended && !r.forwardsAfterSync) {
			addStep("forward", func(next *state) { next.sends[index].isForwarded = true })
		}
	}
	s.listSenderFaults(addStep)
}

func (s state) listSenderFaults(addStep stepAdder) {
	restart := func(next *state, isKept func(send) bool) {
		for index, own := range s.sends[:s.sendCount] {
			if next.sends[index].hasToken = false; own.stage < stageCommitted && !isKept(own) {
				next.sends[index].stage = stageLost
			} else if own.stage < stageCommitted {
				next.sends[index].stage = stageSynced
			}
		}
		next.lastSequence = (s.lastSequence/sequencesPerIncarnation + 1) * sequencesPerIncarnation
	}
	if s.remaining.senderCrashes > 0 {
		addStep("sender crashes", func(next *state) {
			restart(next, func(own send) bool { return own.stage == stageSynced })
			next.remaining.senderCrashes--
		})
	}
	if s.remaining.diskFailures == 0 {
		return
	}
	addStep("sender loses its disk", func(next *state) {
		restart(next, func(own send) bool { return own.isOnReplica })
		next.remaining.diskFailures--
	})
	// A replica that has a later record makes the restored process exit, which is the step above.
	if last := int(s.sendCount) - 1; last >= 0 && s.sends[last].hasToken && !s.sends[last].isOnReplica {
		addStep("sender is restored with its memory", func(next *state) {
			next.sends[last].stage, next.sends[last].hasToken, next.lastSequence = stageLost, false, s.sends[last].sequence-1
			next.remaining.diskFailures--
		})
	}
}

// findResolution returns the kind and index of the record that resolves the tentative one at index, or 0.
func (s *state) findResolution(index uint8) (recordKind, uint8) {
	for later := index; later < s.length; later++ {
		if resolution := s.log[later]; resolution.kind >= kindConfirmation && resolution.subject == index {
			return resolution.kind, later
		}
	}
	return 0, 0
}

// listRecords returns the indexes of the ordinary messages, or of the tentative ones with that resolution.
func (s *state) listRecords(kind, resolution recordKind) (indexes []uint8) {
	for index := range s.length {
		if found, _ := s.findResolution(index); s.log[index].kind == kind && found == resolution {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (s *state) listUnresolved() []uint8 { return s.listRecords(kindTentative, 0) }

func (s *state) listAccepted() []uint8 {
	return append(s.listRecords(kindMessage, 0), s.listRecords(kindTentative, kindConfirmation)...)
}

func (s *state) findHighestSequence(indexes []uint8) (highest uint8) {
	for _, index := range indexes {
		highest = max(highest, s.sends[s.log[index].subject].sequence)
	}
	return highest
}

func (s *state) getWatermark(r rules) uint8 {
	if r.defersPairChange {
		return s.findHighestSequence(s.listAccepted())
	}
	return s.findHighestSequence(append(s.listAccepted(), s.listRecords(kindTentative, kindDiscard)...))
}

func (s *state) isAccepted(id int) bool {
	return slices.ContainsFunc(s.listAccepted(), func(index uint8) bool { return int(s.log[index].subject) == id })
}

func (s *state) appendRecord(kind recordKind, subject uint8) {
	s.log[s.length] = logRecord{kind, subject}
	s.length++
}

func (s *state) discardUnresolved(r rules) {
	unresolved := s.listUnresolved()
	if r.discardsNewestFirst {
		slices.Reverse(unresolved)
	}
	for _, index := range unresolved {
		s.appendRecord(kindDiscard, index)
	}
}

func (s state) listRecipientSteps(r rules, addStep stepAdder) {
	unresolved, watermark := s.listUnresolved(), s.getWatermark(r)
	freeCount := maxRecords - int(s.length) - len(unresolved)
	for id, own := range s.sends[:s.sendCount] {
		if last := max(watermark, s.findHighestSequence(unresolved)); own.isForwarded && own.previous <= last && last < own.sequence && freeCount >= 2 {
			addStep("log a tentative message", func(next *state) { next.appendRecord(kindTentative, uint8(id)) })
		}
		// This includes a tentative attempt that was held in memory until its confirmation.
		if own.stage == stageCommitted && !s.isAccepted(id) && own.previous <= watermark && freeCount >= 1 {
			addStep("receive an attempt", func(next *state) {
				if next.isBarred = own.sequence <= watermark; r.discardsBeforeChange {
					next.discardUnresolved(r)
				}
				next.appendRecord(kindMessage, uint8(id))
			})
		}
		if own.isConfirmed && len(unresolved) > 0 {
			oldest := s.log[unresolved[0]].subject
			if int(oldest) == id || !r.confirmsByToken && s.sends[oldest].sequence <= own.sequence {
				addStep("receive a confirmation", func(next *state) { next.appendRecord(kindConfirmation, unresolved[0]) })
			}
		}
	}
	addStep("time out", func(next *state) { next.discardUnresolved(r) })
	if s.remaining.otherEvents > 0 && freeCount >= 1 {
		addStep("append another event", func(next *state) { next.appendRecord(kindOtherEvent, 0); next.remaining.otherEvents-- })
	}
	addStep("recipient syncs", func(next *state) { next.synced = min(s.synced+1, s.length) })
	addStep("recipient's replica syncs", func(next *state) { next.replicated = min(s.replicated+1, s.length) })
	s.listRecipientFaults(r, addStep)
}

func (s state) listRecipientFaults(r rules, addStep stepAdder) {
	restart := func(next *state, length uint8) {
		clear(next.log[length:])
		next.length, next.synced, next.replicated = length, length, length
		for _, index := range next.listUnresolved() {
			if isRestored := index < next.restoredEnd; isRestored && r.confirmsAfterRestore || !isRestored && !r.discardsAfterCrash {
				next.appendRecord(kindConfirmation, index)
			}
		}
		next.discardUnresolved(r)
		if !r.remembersRestore {
			next.restoredEnd = 0
		}
	}
	if s.remaining.recipientCrashes > 0 {
		addStep("recipient crashes", func(next *state) {
			restart(next, max(s.synced, s.replicated))
			next.remaining.recipientCrashes--
		})
	}
	if s.remaining.diskFailures > 0 {
		addStep("recipient loses its disk", func(next *state) {
			next.restoredEnd = s.replicated
			restart(next, s.replicated)
			next.remaining.diskFailures--
		})
	}
}

// listVisible returns what a client reads from the start of the mailbox.
func (s *state) listVisible(r rules) (visible []event) {
	committed := min(s.synced, s.replicated)
	for index := range committed {
		switch resolution, resolvedAt := s.findResolution(index); {
		case s.log[index].kind >= kindConfirmation:
		case resolution == kindDiscard && (resolvedAt < committed || !r.skipsAfterCommit):
		case s.log[index].kind != kindTentative, resolution == kindConfirmation && (resolvedAt < s.synced || !r.showsAfterSync):
			visible = append(visible, event{index, s.log[index]})
		default:
			return visible
		}
	}
	return visible
}

// observe lets clients read and receipts leave as early as they can. It returns the invariant that is violated, if any.
func (s *state) observe(r rules) (violation string) {
	visible, shown := s.listVisible(r), s.shown[:s.shownCount]
	isSettled := min(s.synced, s.replicated) == s.length && len(s.listUnresolved()) == 0
	if count := min(len(visible), len(shown)); !slices.Equal(visible[:count], shown[:count]) || isSettled && count < len(shown) {
		return "the mailbox has changed what it had shown"
	}
	s.shownCount = max(s.shownCount, uint8(copy(s.shown[:], visible)))
	var lastSequence uint8
	for _, seen := range s.shown[:s.shownCount] {
		switch own := s.sends[seen.record.subject]; {
		case seen.record.kind == kindOtherEvent:
		case own.stage == stageLost:
			return "an unsaved message is shown"
		case own.sequence <= lastSequence:
			return "a message is repeated or reordered"
		default:
			lastSequence = own.sequence
		}
	}
	for _, index := range s.listAccepted() {
		if _, resolvedAt := s.findResolution(index); index < min(s.synced, s.replicated) && (resolvedAt < s.synced || !r.answersAfterSync) {
			s.hasReceipt[s.log[index].subject] = true
		}
	}
	for id, hasReceipt := range s.hasReceipt {
		if hasReceipt && !s.isAccepted(id) {
			return "a message with a receipt is lost"
		}
	}
	if s.isBarred {
		return "a saved message is barred"
	}
	return ""
}
