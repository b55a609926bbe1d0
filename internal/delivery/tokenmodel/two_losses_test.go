package tokenmodel

import (
	"fmt"
	"testing"
)

// hiddenCreationCount is the number of losses. The tail of each deletes the revived account, creates it again, and has one message.
const hiddenCreationCount = 3

type withholdingRules struct {
	withholdsRecovered bool // record.Replacement.WithholdsRecovered
	withholdsLate      bool // salvage.Summary.PrecedesRecreation
	keepsRecovered     bool // hosting.Salvager.withholdEvent, in place of a deletion
}

// withholdingState has one bit for each creation in each of its sets.
type withholdingState struct{ replacedBy, returned, merged, inMailbox, withheld messageSet }

// mergeCopy takes a copy of the tail of one loss, which has the recreation, and the message if hasMessage.
func (s withholdingState) mergeCopy(r withholdingRules, creation messageSet, hasMessage bool) withholdingState {
	if earlier := s.inMailbox & (creation - 1); s.replacedBy&creation == 0 && r.withholdsRecovered {
		if s.inMailbox &^= earlier; r.keepsRecovered {
			s.withheld |= earlier
		}
	}
	if s.replacedBy |= creation; !hasMessage {
		return s
	}
	s.returned |= creation
	switch hasLaterCreation := s.replacedBy >= 2*creation; {
	case s.merged&creation != 0:
	case hasLaterCreation && r.withholdsLate:
		s.withheld |= creation
	default:
		s.merged, s.inMailbox = s.merged|creation, s.inMailbox|creation
	}
	return s
}

func (s withholdingState) listSteps(r withholdingRules) (steps []step[withholdingState]) {
	for index := range hiddenCreationCount {
		steps = append(steps,
			step[withholdingState]{fmt.Sprintf("merge the start of tail %d", index), s.mergeCopy(r, 1<<index, false)},
			step[withholdingState]{fmt.Sprintf("merge tail %d", index), s.mergeCopy(r, 1<<index, true)})
	}
	return steps
}

// isViolation reports whether the mailbox has a message of any but the latest known creation, or a message is nowhere.
func (s withholdingState) isViolation() bool {
	lowestInMailbox := s.inMailbox & -s.inMailbox
	return lowestInMailbox != 0 && s.replacedBy >= 2*lowestInMailbox || s.returned != s.inMailbox|s.withheld
}

func TestHiddenCreationsShareNoMailboxAndLoseNoMessage(t *testing.T) {
	checkRules(t, func(r withholdingRules) (int, string) {
		return search(withholdingState{}, func(s withholdingState) []step[withholdingState] { return s.listSteps(r) }, withholdingState.isViolation)
	}, withholdingRules{true, true, true}, map[string]func(*withholdingRules){
		"recovered messages": func(r *withholdingRules) { r.withholdsRecovered = false },
		"late messages":      func(r *withholdingRules) { r.withholdsLate = false },
		"no deletion":        func(r *withholdingRules) { r.keepsRecovered = false },
	})
}
