package tentativemodel

import (
	"flag"
	"slices"
	"strings"
	"testing"
)

var isLarge = flag.Bool("large", false, "search the scope that takes minutes")

// search returns the number of states that it has visited, and the shortest trace to a violation, if there is one.
func search(r rules, scope budget) (stateCount int, violation string) {
	type arrival struct {
		name     string
		previous int
	}
	first := state{remaining: scope}
	states, arrivals, seen := []state{first}, []arrival{{}}, map[state]bool{first: true}
	for index := 0; index < len(states) && violation == ""; index++ {
		var next state
		addStep := func(name string, change func(next *state)) {
			next = states[index]
			if change(&next); next == states[index] || violation != "" {
				return
			}
			if violated := next.observe(r); violated != "" {
				trace := []string{name}
				for earlier := index; earlier > 0; earlier = arrivals[earlier].previous {
					trace = append(trace, arrivals[earlier].name)
				}
				slices.Reverse(trace)
				violation = violated + " after: " + strings.Join(trace, ", ")
			} else if !seen[next] {
				seen[next], states, arrivals = true, append(states, next), append(arrivals, arrival{name, index})
			}
		}
		states[index].listSenderSteps(r, addStep)
		states[index].listRecipientSteps(r, addStep)
	}
	return len(states), violation
}

var (
	allRules = rules{true, true, true, true, true, true, true, true, true, true, true}
	// The first has the longest sequences of faults, and the second a pair's order.
	scopes = []budget{
		{sends: 1, otherEvents: 1, senderCrashes: 1, recipientCrashes: 1, diskFailures: 1},
		{sends: 2, recipientCrashes: 1, diskFailures: 1},
	}
	largeScope = budget{sends: 2, otherEvents: 1, senderCrashes: 1, recipientCrashes: 1, diskFailures: 1}
)

func TestNoStateViolatesAnInvariant(t *testing.T) {
	searched := scopes
	if *isLarge {
		searched = []budget{largeScope}
	}
	for _, scope := range searched {
		stateCount, violation := search(allRules, scope)
		if t.Logf("%+v: %d states", scope, stateCount); violation != "" {
			t.Error(violation)
		}
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	for name, disableRule := range map[string]func(*rules){
		"forwardsAfterSync":    func(r *rules) { r.forwardsAfterSync = false },
		"confirmsByToken":      func(r *rules) { r.confirmsByToken = false },
		"showsAfterSync":       func(r *rules) { r.showsAfterSync = false },
		"answersAfterSync":     func(r *rules) { r.answersAfterSync = false },
		"skipsAfterCommit":     func(r *rules) { r.skipsAfterCommit = false },
		"discardsAfterCrash":   func(r *rules) { r.discardsAfterCrash = false },
		"confirmsAfterRestore": func(r *rules) { r.confirmsAfterRestore = false },
		"remembersRestore":     func(r *rules) { r.remembersRestore = false },
		"discardsBeforeChange": func(r *rules) { r.discardsBeforeChange = false },
		"discardsNewestFirst":  func(r *rules) { r.discardsNewestFirst = false },
		"defersPairChange":     func(r *rules) { r.defersPairChange = false },
	} {
		weakened := allRules
		disableRule(&weakened)
		if !slices.ContainsFunc(scopes, func(scope budget) bool {
			_, violation := search(weakened, scope)
			if violation != "" {
				t.Logf("without %s, %s", name, violation)
			}
			return violation != ""
		}) {
			t.Errorf("no invariant is violated without the rule %s, so the model does not exercise it", name)
		}
	}
}

// A restore cannot tell whether an unresolved message was shown, so it relies on the sender's disk.
func TestTwoFailedDisksCanShowAnUnsavedMessage(t *testing.T) {
	if _, violation := search(allRules, budget{sends: 1, diskFailures: 2}); !strings.HasPrefix(violation, "an unsaved message") {
		t.Errorf("violation is %q, expected an unsaved message, as docs/promises.md states", violation)
	}
}
