package model

import (
	"fmt"
	"testing"
)

// This file models what precedes the other files' initial state: a keys directory that is copied, restored, started and killed
// before its first membership. No copy is detected, and no replica ever makes contact, which is the worst case.
// A start from a directory that names a primary catches up; the other files check that.

// firstStartRule is the rule of package relay, or a weakened one.
type firstStartRule string

const (
	productRule         firstStartRule = "the rule of the product"
	trustsStoredKey     firstStartRule = "a stored key without a primary counts as new"
	confirmsLocally     firstStartRule = "an account is confirmed before the first replica"
	savesKeyAtStart     firstStartRule = "the key is saved before the first peer"
	savesKeyWithPrimary firstStartRule = "the key is saved only with the first primary"
)

const directoryCount, maxKeyCount = 3, 3

type keyNumber uint8 // 0 is no key

type keysDirectory struct {
	key          keyNumber
	namesPrimary bool
}

// firstRun is the only process. Two with one key are outside the fault model.
type firstRun struct {
	key                        keyNumber // 0 while no process runs
	directory                  uint8
	hasPeer, mayCommit, hasLog bool
}

type firstStartState struct {
	directories [directoryCount]keysDirectory
	run         firstRun
	keyCount    keyNumber
	// These are by key.
	hasCommitted, hasHadPeer [maxKeyCount + 1]bool
	violation                string
}

// listSuccessors returns the next states by event.
func (s firstStartState) listSuccessors(rule firstStartRule) map[string]firstStartState {
	successors := map[string]firstStartState{}
	add := func(event string, change func(next *firstStartState)) {
		next := s
		change(&next)
		successors[event] = next
	}
	for source, directory := range s.directories {
		for target := range s.directories {
			if s.run.key == 0 || int(s.run.directory) != target {
				add(fmt.Sprintf("copy %d to %d", source, target), func(next *firstStartState) { next.directories[target] = directory })
			}
		}
		if s.run.key == 0 && (directory.key != 0 || s.keyCount < maxKeyCount) {
			add(fmt.Sprint("start ", source), func(next *firstStartState) { next.startRun(uint8(source), rule) })
		}
	}
	if s.run.key == 0 {
		return successors
	}
	add("kill", func(next *firstStartState) {
		if s.run.hasPeer && s.directories[s.run.directory].key != s.run.key {
			next.violation = "a peer may have named a key that a kill has lost"
		}
		next.run = firstRun{}
	})
	add("link", func(next *firstStartState) { // Config.SaveNewKey
		next.run.hasPeer, next.hasHadPeer[s.run.key] = true, true
		if rule != savesKeyWithPrimary {
			next.directories[s.run.directory].key = s.run.key
		}
	})
	if !s.run.mayCommit && !s.hasCommitted[s.run.key] { // a false confirmation is outside the fault model
		add("confirm-first-start", func(next *firstStartState) { next.run.mayCommit = true })
	}
	if s.run.mayCommit && s.run.hasPeer {
		add("name a primary", func(next *firstStartState) { next.directories[s.run.directory] = keysDirectory{s.run.key, true} })
	}
	if isReplicated := s.directories[s.run.directory].namesPrimary; s.run.mayCommit && (isReplicated || rule == confirmsLocally) {
		add("create an account", func(next *firstStartState) {
			switch {
			case !isReplicated:
				next.violation = "a confirmed key is on one disk"
			case s.hasCommitted[s.run.key] && !s.run.hasLog:
				next.violation = "a run serves an empty log"
			}
			next.hasCommitted[s.run.key], next.run.hasLog = true, true
		})
	}
	return successors
}

// startRun stands for openKey of package relay, and owner.assessDirectories.
func (s *firstStartState) startRun(index uint8, rule firstStartRule) {
	directory := &s.directories[index]
	s.run = firstRun{key: directory.key, directory: index, hasLog: directory.namesPrimary, mayCommit: directory.namesPrimary || rule == trustsStoredKey}
	if directory.key == 0 {
		s.keyCount++
		s.run.key, s.run.mayCommit = s.keyCount, true
		if rule == savesKeyAtStart {
			directory.key = s.run.key
		}
	}
	if !s.run.mayCommit && !s.hasHadPeer[s.run.key] {
		s.violation = "a relay that has never had a peer waits for its operator"
	}
}

// findFirstStartViolation searches breadth first, and returns a violation with the events that lead to it.
func findFirstStartViolation(rule firstStartRule) (violation, events string, stateCount int) {
	paths := map[firstStartState]string{{}: ""}
	for queue := []firstStartState{{}}; len(queue) > 0; queue = queue[1:] {
		if queue[0].violation != "" {
			return queue[0].violation, paths[queue[0]], len(paths)
		}
		for event, next := range queue[0].listSuccessors(rule) {
			if _, isVisited := paths[next]; !isVisited {
				paths[next], queue = paths[queue[0]]+event+"; ", append(queue, next)
			}
		}
	}
	return "", "", len(paths)
}

func TestCopyBeforeTheFirstMembership(t *testing.T) {
	for rule, expected := range map[firstStartRule]string{
		productRule:         "",
		trustsStoredKey:     "a run serves an empty log",
		confirmsLocally:     "a confirmed key is on one disk",
		savesKeyAtStart:     "a relay that has never had a peer waits for its operator",
		savesKeyWithPrimary: "a peer may have named a key that a kill has lost",
	} {
		t.Run(string(rule), func(t *testing.T) {
			violation, events, stateCount := findFirstStartViolation(rule)
			if t.Logf("%d states; %s", stateCount, events); violation != expected {
				t.Errorf("the violation is %q, expected %q", violation, expected)
			}
		})
	}
}
