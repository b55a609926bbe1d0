package model

import (
	"flag"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"testing"

	"mosaiccommons.example/hypermesh/internal/replica/protocol"
)

var isLarge = flag.Bool("large", false, "search the scopes that take minutes and gigabytes")

const noPeer = -1

// scope bounds a search. The first namedCount peers are named at the beginning, and the first two are members.
type scope struct {
	peerCount, namedCount, readQuorum int
	budget                            budget
	absenceTolerance                  uint8 // at the beginning; if it is 1, a change can toggle it
}

func (s scope) buildInitialState() state {
	const firstTerm = runsPerGeneration
	records, named := log{firstTerm}, peerSet(1<<s.namedCount-1)
	m := membership{version: version{firstTerm, 1}, quorumTerm: firstTerm, named: named, members: named & 0b11, established: named, ancestry: records}
	m.absenceTolerance = s.absenceTolerance
	for index := range s.namedCount {
		m.secrets[index] = 1
	}
	initial := state{disk: disk{membership: m, log: records}, process: process{isRunning: true, streaming: 1}, committed: records, budget: s.budget}
	for index := range s.peerCount {
		if initial.peers[index].secret = 1; named.has(index) {
			initial.peers[index].stored = m
		}
	}
	initial.peers[m.primary].log = records
	return initial
}

type step struct {
	event string
	peer  int
	next  state
}

// search is depth first, and remembers states as 64-bit hashes.
type search struct {
	rules
	seed    maphash.Seed
	visited map[uint64]struct{}
	pending []step
}

// findCounterexample returns the steps from current to a run that lacks a committed record, or nil.
func (s *search) findCounterexample(current step) []step {
	if current.next.violatesInvariant() {
		return []step{current}
	}
	firstIndex := len(s.pending)
	s.expandState(&current.next)
	for index := firstIndex; index < len(s.pending); index++ {
		if steps := s.findCounterexample(s.pending[index]); steps != nil {
			return slices.Insert(steps, 0, current)
		}
	}
	s.pending = s.pending[:firstIndex]
	return nil
}

func (s *search) addSuccessor(next *state, event string, peer int) {
	if next.budget.starts == 0 && !next.violatesInvariant() {
		return // only a start can violate it
	}
	hash := maphash.Comparable(s.seed, *next)
	if _, isVisited := s.visited[hash]; !isVisited {
		s.visited[hash] = struct{}{}
		s.pending = append(s.pending, step{event, peer, *next})
	}
}

// searchScope returns the text of a counterexample, or "".
func searchScope(t *testing.T, bounds scope, weakened mutation) string {
	s := &search{seed: maphash.MakeSeed(), visited: map[uint64]struct{}{}}
	s.rules = rules{bounds.peerCount, bounds.readQuorum, bounds.absenceTolerance > 0, weakened, evidenceBuffers{extents: map[log]*protocol.Extent{}}, nil, s.addSuccessor}
	var text strings.Builder
	for _, found := range s.findCounterexample(step{"begin", noPeer, bounds.buildInitialState()}) {
		fmt.Fprintf(&text, "\n%s, peer %d: disk %v, process %v", found.event, found.peer, found.next.disk, found.next.process)
	}
	t.Logf("%d states", len(s.visited))
	return text.String()
}

// newScope returns a scope of three peers with a read quorum of two.
func newScope(namedCount int, events budget) scope { return scope{3, namedCount, 2, events, 0} }

// newTolerantScope is newScope with three named peers, of which a start tolerates one absent.
func newTolerantScope(events budget) scope { return scope{3, 3, 2, events, 1} }

func TestNoRunLacksACommittedRecord(t *testing.T) {
	scopes := []scope{
		newScope(3, budget{starts: 1, changes: 1, fences: 2, appends: 1, images: 1}),
		newScope(2, budget{starts: 1, changes: 2, appends: 1, images: 1}),
		newScope(3, budget{starts: 2, fences: 1, appends: 1, images: 1}),
		newScope(3, budget{starts: 3, images: 1}),
		{2, 2, 2, budget{starts: 3, images: 2}, 0},
		newTolerantScope(budget{starts: 1, changes: 2, appends: 1, images: 1}),
		newTolerantScope(budget{starts: 1, changes: 1, fences: 2, appends: 1, images: 1}),
		newTolerantScope(budget{starts: 2, changes: 1, images: 1}),
		newTolerantScope(budget{starts: 3, images: 1}),
	}
	if *isLarge {
		scopes = []scope{
			newScope(3, budget{starts: 1, changes: 2, fences: 2, appends: 1, images: 1}),
			newScope(3, budget{starts: 2, changes: 1, fences: 1, appends: 1, images: 1}),
			newScope(3, budget{starts: 3, fences: 1, images: 2}),
			{4, 4, 3, budget{starts: 1, changes: 1, fences: 2, appends: 1, images: 1}, 0},
			{4, 4, 2, budget{starts: 2, fences: 2, images: 1}, 0},
			newTolerantScope(budget{starts: 1, changes: 3, fences: 1, appends: 1, images: 1}),
			newTolerantScope(budget{starts: 2, changes: 1, fences: 1, appends: 1, images: 1}),
			newTolerantScope(budget{starts: 3, changes: 1, images: 2}),
			{4, 4, 2, budget{starts: 1, changes: 2, fences: 1, appends: 1, images: 1}, 1},
			{4, 3, 2, budget{starts: 1, changes: 3, appends: 1, images: 1}, 1},
		}
	}
	for _, bounds := range scopes {
		t.Run(fmt.Sprintf("%+v", bounds), func(t *testing.T) {
			t.Parallel()
			if counterexample := searchScope(t, bounds, noMutation); counterexample != "" {
				t.Error(counterexample)
			}
		})
	}
}

func TestEachWeakenedRuleLosesARecord(t *testing.T) {
	scopes := map[mutation]scope{
		countsAnySecret:       newScope(3, budget{starts: 1, fences: 1, appends: 1, images: 1}),
		ignoresStatedLog:      newScope(3, budget{starts: 1, fences: 1, appends: 1, images: 1}),
		skipsSecretQuorum:     newScope(3, budget{starts: 1, changes: 1, fences: 1, appends: 1, images: 1}),
		skipsReadQuorum:       newScope(3, budget{starts: 1, changes: 1, fences: 2, appends: 1, images: 1}),
		forgetsDeparted:       newScope(3, budget{starts: 1, changes: 2, fences: 1, appends: 1, images: 1}),
		trustsNewcomers:       newScope(2, budget{starts: 1, changes: 2, appends: 1, images: 1}),
		ignoresStatedVersion:  newScope(3, budget{starts: 2, fences: 1, images: 1}),
		skipsWriteQuorum:      newScope(3, budget{starts: 2, fences: 1, images: 1}),
		ranksByVersionOnly:    newScope(3, budget{starts: 3, images: 1}),
		prefersHigherLocalLog: {2, 2, 2, budget{starts: 3, images: 2}, 0},
		commitsWithoutFormer:  newTolerantScope(budget{starts: 1, changes: 1, appends: 1, images: 1}),
		confirmsWithOne:       newTolerantScope(budget{starts: 1, changes: 1, appends: 1, images: 1}),
		lowersToleranceAtOnce: newTolerantScope(budget{starts: 1, changes: 2, appends: 1, images: 1}),
		toleratesPrimary:      newTolerantScope(budget{starts: 1, appends: 1, images: 1}),
		toleratesOneMore:      {4, 4, 2, budget{starts: 1, changes: 1, appends: 1, images: 1}, 1},
		toleratesWithoutVotes: {3, 3, 3, budget{starts: 3, images: 1}, 1},
	}
	if *isLarge {
		scopes[ignoresForeignTerms] = newTolerantScope(budget{starts: 3, changes: 1, images: 2})
		scopes[ignoresLateStatement] = newTolerantScope(budget{starts: 1, changes: 3, fences: 1, appends: 1, images: 1})
	}
	for weakened, bounds := range scopes {
		t.Run(string(weakened), func(t *testing.T) {
			t.Parallel()
			if searchScope(t, bounds, weakened) == "" {
				t.Error("the search found no counterexample")
			}
		})
	}
}
