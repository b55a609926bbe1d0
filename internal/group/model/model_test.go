package model

import (
	"flag"
	"testing"
)

var usesLargeBounds = flag.Bool("large", false, "also search the larger bounds, which take minutes and several GiB")

const everyMember = ^memberSet(0)

var (
	threeVoters = []configuration{{voters: newSet(0, 1, 2)}}
	fiveVoters  = []configuration{{voters: newSet(0, 1, 2, 3, 4)}}
	// Member 3 is a learner that replaces member 2.
	replacement = listTransition(newSet(0, 1, 2), newSet(0, 1, 3))
	addition    = listTransition(newSet(0, 1), newSet(0, 1, 2))
	growth      = listTransition(newSet(0, 1, 2), newSet(0, 1, 2, 3, 4))
	shrinkage   = listTransition(newSet(0, 1, 2, 3, 4), newSet(0, 1, 2))
	migration   = listTransition(newSet(0, 1, 2), newSet(0, 3, 4))
	creation    = listTransition(newSet(0), newSet(0, 1, 2))
	split       = listTransition(newSet(0), newSet(1, 2))
)

func listTransition(from, to memberSet) []configuration {
	return []configuration{{voters: from}, {voters: to, outgoing: from}, {voters: to}}
}

var defaultScenarios = map[string]scenario{
	"three,leader":    {memberCount: 3, configurations: threeVoters, faulty: 0, candidates: everyMember, maxTerm: 2, maxDataEntries: 1, delaysRequest: true, repeatsRounds: true, checksCommits: true},
	"three,follower":  {memberCount: 3, configurations: threeVoters, faulty: 1, candidates: everyMember, maxTerm: 2, maxDataEntries: 1, delaysRequest: true, repeatsRounds: true, checksCommits: true},
	"five":            {memberCount: 5, configurations: fiveVoters, faulty: 1, candidates: newSet(2, 3), maxTerm: 2},
	"five,data":       {memberCount: 5, configurations: fiveVoters, faulty: 1, candidates: newSet(2), maxTerm: 2, maxDataEntries: 1},
	"replace,leader":  {memberCount: 4, configurations: replacement, faulty: 0, candidates: newSet(2, 3), maxTerm: 2},
	"replace,voter":   {memberCount: 4, configurations: replacement, faulty: 1, candidates: newSet(3), maxTerm: 2},
	"replace,removed": {memberCount: 4, configurations: replacement, faulty: 2, candidates: newSet(2), maxTerm: 2},
	"replace,learner": {memberCount: 4, configurations: replacement, faulty: 3, candidates: newSet(1), maxTerm: 2},
	"leave":           {memberCount: 4, configurations: replacement[1:], faulty: 1, candidates: newSet(2), maxTerm: 2, maxDataEntries: 1},
	"add,learner":     {memberCount: 3, configurations: addition, faulty: 2, candidates: newSet(1), maxTerm: 2, maxDataEntries: 1},
	"trim":            {memberCount: 3, configurations: threeVoters, faulty: 1, candidates: newSet(2), maxTerm: 2, maxDataEntries: 2, checksCommits: true, trims: true},
	"create":          {memberCount: 3, configurations: creation, faulty: 0, candidates: everyMember, maxTerm: 2},
	"replace,intact":  {memberCount: 4, configurations: replacement, keepsDisks: true, candidates: newSet(2), maxTerm: 2, maxDataEntries: 1},
	"migrate,intact":  {memberCount: 5, configurations: migration, keepsDisks: true, candidates: newSet(1), maxTerm: 2},
	"trim,split":      {memberCount: 3, configurations: split, faulty: 2, candidates: newSet(0), maxTerm: 2, checksCommits: true, trims: true},
}

var largeScenarios = map[string]scenario{
	"three,leader,2 entries":   {memberCount: 3, configurations: threeVoters, faulty: 0, candidates: everyMember, maxTerm: 2, maxDataEntries: 2, delaysRequest: true, repeatsRounds: true, checksCommits: true},
	"three,follower,2 entries": {memberCount: 3, configurations: threeVoters, faulty: 1, candidates: everyMember, maxTerm: 2, maxDataEntries: 2, delaysRequest: true, repeatsRounds: true, checksCommits: true},
	"three,3 terms":            {memberCount: 3, configurations: threeVoters, faulty: 1, candidates: everyMember, maxTerm: 3, maxDataEntries: 1, delaysRequest: true, repeatsRounds: true, checksCommits: true},
	"replace,leader,all":       {memberCount: 4, configurations: replacement, faulty: 0, candidates: everyMember, maxTerm: 2},
	"replace,voter,all":        {memberCount: 4, configurations: replacement, faulty: 1, candidates: everyMember, maxTerm: 2},
	"replace,removed,all":      {memberCount: 4, configurations: replacement, faulty: 2, candidates: everyMember, maxTerm: 2},
	"replace,learner,all":      {memberCount: 4, configurations: replacement, faulty: 3, candidates: everyMember, maxTerm: 2},
	"replace,voter,data":       {memberCount: 4, configurations: replacement, faulty: 1, candidates: newSet(2), maxTerm: 2, maxDataEntries: 1},
	"replace,learner,data":     {memberCount: 4, configurations: replacement, faulty: 3, candidates: newSet(1), maxTerm: 2, maxDataEntries: 1},
	"grow":                     {memberCount: 5, configurations: growth, faulty: 1, candidates: newSet(2), maxTerm: 2},
	"shrink":                   {memberCount: 5, configurations: shrinkage, faulty: 1, candidates: newSet(4), maxTerm: 2},
	"migrate":                  {memberCount: 5, configurations: migration, faulty: 0, candidates: newSet(1), maxTerm: 2},
	"trim,replace":             {memberCount: 4, configurations: replacement, keepsDisks: true, candidates: newSet(2), maxTerm: 2, checksCommits: true, trims: true},
	"trim,2 entries":           {memberCount: 3, configurations: threeVoters, faulty: 1, candidates: everyMember, maxTerm: 2, maxDataEntries: 2, checksCommits: true, trims: true},
}

func TestRulesHaveNoCounterexample(t *testing.T) { checkScenarios(t, defaultScenarios) }

func TestRulesHaveNoCounterexampleInLargeBounds(t *testing.T) {
	if !*usesLargeBounds {
		t.Skip("needs -large")
	}
	checkScenarios(t, largeScenarios)
}

func checkScenarios(t *testing.T, scenarios map[string]scenario) {
	for name, bounds := range scenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := bounds.searchStates()
			if result.violation != noViolation {
				t.Fatalf("%v:\n%s", result.violation, result.trace)
			}
			t.Logf("%d states", result.stateCount)
		})
	}
}

// Each mutation runs in bounds in which the unchanged rules have no counterexample.
func TestEachMutationHasCounterexample(t *testing.T) {
	for _, test := range []struct {
		name     string
		bounds   scenario
		mutation mutation
	}{
		{"plain Raft", defaultScenarios["three,follower"], skipsRejoin},
		{"one report of two", defaultScenarios["three,follower"], skipsOneReport},
		{"three reports of four", defaultScenarios["five"], skipsOneReport},
		{"no term adoption", defaultScenarios["three,follower"], ignoresTerm},
		{"no floor", defaultScenarios["three,follower"], ignoresFloor},
		{"no ReadIndex", defaultScenarios["three,follower"], skipsReadIndex},
		{"unchecked heartbeat", defaultScenarios["three,follower"], trustsHeartbeat},
		{"voters of the image", defaultScenarios["replace,voter"], ignoresNewest},
		{"no pending voters", defaultScenarios["replace,leader"], ignoresPending},
		{"reporter keeps its configuration", defaultScenarios["leave"], reporterKeepsOld},
		{"learner does not ask", defaultScenarios["add,learner"], learnerSkipsRejoin},
		{"sole voter does not ask", defaultScenarios["create"], soleVoterRejoins},
		{"campaign in a superseded configuration", defaultScenarios["create"], campaignsInOld},
		{"removed voter is heard", defaultScenarios["leave"], hearsRemoved},
		{"no joint quorum", defaultScenarios["migrate,intact"], skipsJointQuorum},
		{"commit index not stored", defaultScenarios["replace,intact"], forgetsImpliedCommit},
		{"trim before commit", defaultScenarios["trim"], trimsBeforeCommit},
		{"snapshot counts as complete", defaultScenarios["trim"], snapshotIsComplete},
		{"snapshot without configuration", largeScenarios["trim,replace"], snapshotOmitsMembership},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			test.bounds.mutation = test.mutation
			result := test.bounds.searchStates()
			if result.violation == noViolation {
				t.Fatalf("no violation in %d states, expected a counterexample", result.stateCount)
			}
			t.Logf("%v, after %d states:\n%s", result.violation, result.stateCount, result.trace)
		})
	}
}
