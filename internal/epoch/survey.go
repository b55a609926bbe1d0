package epoch

import (
	"cmp"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
)

const (
	// surveySize is the number of peers whose inventories a survey keeps. Two of them may be wrong.
	surveySize = 5
	// answerTimeout excludes a reply that waited in a socket while this relay was paused.
	answerTimeout = 10 * time.Second
)

// survey holds the latest inventories that peers sent in reply. It tells a relay which epochs the
// network really uses, whatever its own calendar clock says and whether or not a published
// snapshot has spread.
type survey struct {
	requestedAt     map[link.Peer]clock.Instant // of each peer's oldest unanswered request
	answers         []surveyAnswer              // oldest first, one for each peer
	answeredAt      clock.Instant               // of the latest answer; zero before the first
	firstAnsweredAt clock.Instant
	adoptedNumber   uint64 // of the newest epoch that most peers had reached at the latest answer
	activeNumber    uint64 // the same, but an activation counts before its adoption
}

type surveyAnswer struct {
	peer       link.Peer
	receivedAt clock.Instant
	inventory
}

// getAdoptedNumber returns the highest number that the peer has adopted, or 0.
func (a surveyAnswer) getAdoptedNumber() (number uint64) {
	for _, entry := range a.entries {
		if entry.adoptionAge != 0 {
			number = max(number, entry.number)
		}
	}
	return number
}

// getActiveNumber returns the highest number that the peer has activated or adopted, or 0.
func (a surveyAnswer) getActiveNumber() uint64 { return max(a.getAdoptedNumber(), a.activeNumber) }

// countActivations returns how many surveyed peers use the epoch with that number or a later one.
func (s *survey) countActivations(number uint64) (count int) {
	for _, answer := range s.answers {
		if answer.getActiveNumber() >= number {
			count++
		}
	}
	return count
}

func (s *survey) addRequest(now clock.Instant, peer link.Peer) {
	if _, isPending := s.requestedAt[peer]; !isPending {
		s.requestedAt[peer] = now
	}
}

// completeRequest reports whether a reply from peer was requested and is timely.
func (s *survey) completeRequest(now clock.Instant, peer link.Peer) bool {
	requestedAt, isPending := s.requestedAt[peer]
	delete(s.requestedAt, peer)
	return isPending && now.Sub(requestedAt) <= answerTimeout
}

// addAnswer records a peer's inventory, and forgets those received before staleBefore.
func (s *survey) addAnswer(answer surveyAnswer, staleBefore clock.Instant) {
	s.answers = slices.DeleteFunc(s.answers, func(old surveyAnswer) bool {
		return old.peer == answer.peer || old.receivedAt < staleBefore
	})
	if len(s.answers) == surveySize {
		s.answers = slices.Delete(s.answers, 0, 1)
	}
	s.answers, s.answeredAt = append(s.answers, answer), answer.receivedAt
	s.firstAnsweredAt = cmp.Or(s.firstAnsweredAt, answer.receivedAt)
	s.adoptedNumber = s.findMedianNumber(surveyAnswer.getAdoptedNumber)
	s.activeNumber = s.findMedianNumber(surveyAnswer.getActiveNumber)
}

// findMedianNumber returns the highest number that getNumber reaches for most answers.
func (s *survey) findMedianNumber(getNumber func(surveyAnswer) uint64) uint64 {
	numbers := make([]uint64, len(s.answers))
	for index, answer := range s.answers {
		numbers[index] = getNumber(answer)
	}
	slices.Sort(numbers)
	return numbers[(len(numbers)-1)/2]
}

func (s *survey) removePeer(peer link.Peer) {
	delete(s.requestedAt, peer)
	s.answers = slices.DeleteFunc(s.answers, func(answer surveyAnswer) bool { return answer.peer == peer })
}

func isHeld(entries []inventoryEntry, number uint64) bool {
	return slices.ContainsFunc(entries, func(entry inventoryEntry) bool { return entry.number == number && entry.stage == stageHeld })
}

// isHeldByHalf reports whether at least half of the surveyed peers hold the epoch with that number.
func (s *survey) isHeldByHalf(number uint64) bool {
	holderCount := 0
	for _, answer := range s.answers {
		if isHeld(answer.entries, number) {
			holderCount++
		}
	}
	return 2*holderCount >= len(s.answers)
}

// hasAdopter reports whether the epoch with that number is the latest that some surveyed peer has adopted.
func (s *survey) hasAdopter(number uint64) bool {
	return slices.ContainsFunc(s.answers, func(answer surveyAnswer) bool { return answer.getAdoptedNumber() == number })
}

// isAdoptedByMost reports whether most surveyed peers have adopted an epoch that satisfies isMatch.
func (s *survey) isAdoptedByMost(isMatch func(inventoryEntry) bool) bool {
	adopterCount := 0
	for _, answer := range s.answers {
		if slices.ContainsFunc(answer.entries, func(entry inventoryEntry) bool { return entry.adoptionAge != 0 && isMatch(entry) }) {
			adopterCount++
		}
	}
	return 2*adopterCount > len(s.answers)
}

// findAdoption returns since when a majority of the surveyed peers have used the epoch with that
// number or a later one, or clock.Never. The survey must have an answer.
func (s *survey) findAdoption(number uint64) clock.Instant {
	instants := make([]clock.Instant, len(s.answers))
	for index, answer := range s.answers {
		instants[index] = clock.Never
		for _, entry := range answer.entries {
			if entry.number >= number {
				instants[index] = min(instants[index], entry.adoptionAge.convertToInstant(answer.receivedAt))
			}
		}
	}
	slices.Sort(instants)
	return instants[len(instants)/2]
}

// MayBeDropped reports whether a surveyed peer has used a later epoch than number for at least Limits.Retention.
func (m *Manager) MayBeDropped(now clock.Instant, number uint64) bool {
	return slices.ContainsFunc(m.survey.answers, func(answer surveyAnswer) bool {
		return slices.ContainsFunc(answer.entries, func(entry inventoryEntry) bool {
			return entry.number > number && entry.adoptionAge.convertToInstant(answer.receivedAt) <= now.Add(-m.config.Limits.Retention.Duration)
		})
	})
}
