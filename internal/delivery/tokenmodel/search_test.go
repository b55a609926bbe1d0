package tokenmodel

import (
	"slices"
	"strings"
	"testing"
)

type step[State any] struct {
	name string
	next State
}

// search returns the number of states that it has visited, and the shortest trace to a violation, if there is one.
func search[State comparable](first State, listSteps func(State) []step[State], isViolation func(State) bool) (stateCount int, violation string) {
	type arrival struct {
		name     string
		previous int
	}
	states, arrivals, seen := []State{first}, []arrival{{}}, map[State]bool{first: true}
	for index := 0; index < len(states); index++ {
		if isViolation(states[index]) {
			var trace []string
			for ; index > 0; index = arrivals[index].previous {
				trace = append(trace, arrivals[index].name)
			}
			slices.Reverse(trace)
			return len(states), strings.Join(trace, ", ")
		}
		for _, taken := range listSteps(states[index]) {
			if !seen[taken.next] {
				seen[taken.next], states, arrivals = true, append(states, taken.next), append(arrivals, arrival{taken.name, index})
			}
		}
	}
	return len(states), ""
}

// checkRules requires that there is no violation with allRules, and one after each of disablers.
func checkRules[Rules any](t *testing.T, searchWith func(Rules) (int, string), allRules Rules, disablers map[string]func(*Rules)) {
	stateCount, violation := searchWith(allRules)
	if t.Logf("%d states", stateCount); violation != "" {
		t.Errorf("the invariant is violated after: %s", violation)
	}
	for name, disableRule := range disablers {
		weakened := allRules
		disableRule(&weakened)
		if _, violation := searchWith(weakened); violation == "" {
			t.Errorf("without the rule %q the invariant holds, so the model does not exercise it", name)
		} else {
			t.Logf("without the rule %q: %s", name, violation)
		}
	}
}
