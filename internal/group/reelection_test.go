package group

import (
	"errors"
	"testing"
	"time"
)

func TestLogOutlastsReelectionOfItsMember(t *testing.T) {
	for name, injectFault := range map[string]func(w *world, followers []*machine){
		"a follower's disk is emptied": func(_ *world, followers []*machine) {
			followers[0].losePower()
			followers[0].disk.Erase()
			followers[0].start()
		},
		"one follower is down, and the other stalls": func(w *world, followers []*machine) {
			followers[0].kill()
			followers[1].isPaused = true
			w.schedule(leaderTimeout+reelectionTimeout/2, followers[1].resume)
			w.schedule(2*time.Second, followers[0].start)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1).startGroup(3)
			w.commitRecords(keyCount, 100)
			w.runFor(time.Second)
			leader := w.waitForLeader()
			log, term := leader.log, leader.member.storage.term
			injectFault(w, w.listFollowers())
			w.waitUntil("the end of the term", func() bool { return !leader.member.state.isLeading() })
			var barrier BarrierID
			leader.call(func() { barrier = log.StartBarrier() })
			position := leader.getStore().writeKey(1, 100, true)
			if !log.HasFreeSpace() || log.HasPassed(barrier) {
				t.Errorf("between the terms HasFreeSpace is %v and HasPassed %v, expected true and false", log.HasFreeSpace(), log.HasPassed(barrier))
			}
			w.waitUntil("the record's commit and the barrier", func() bool { return log.Committed() > position && log.HasPassed(barrier) })
			w.waitForConvergence()
			if w.checkError(log.Err()); leader.member.storage.term == term {
				t.Errorf("the term is still %d, expected an election", term)
			}
		})
	}
}

func TestLogEndsOnceItsMemberHearsAnotherLeader(t *testing.T) {
	w := newWorld(t, 1).startGroup(3)
	w.runFor(time.Second)
	deposed := w.waitForLeader()
	log := deposed.log
	w.isolate(deposed, true, true)
	deposed.call(func() { deposed.getStore().writeKey(1, 100, true) })
	w.waitUntil("another leader", func() bool { return w.findLeader() != nil && w.findLeader() != deposed })
	w.commitRecords(1, 10)
	w.checkError(log.Err())
	committed := log.Committed()
	clear(w.isCut)
	w.runFor(heartbeatInterval + w.roundTrip)
	if !errors.Is(log.Err(), ErrDeposed) || log.Committed() != committed {
		t.Errorf("the log has the error %v and Committed %d, expected %v and %d", log.Err(), log.Committed(), ErrDeposed, committed)
	}
	w.waitForConvergence()
}

func TestDrainingLeaderChoosesAnotherSuccessorIfTheFirstDeclines(t *testing.T) {
	w := newWorld(t, 1).startGroup(3)
	leader, followers := w.waitForLeader(), w.listFollowers()
	w.runFor(time.Second)
	followers[0].member.SetDraining(true) // the leader has not heard of that yet
	leader.call(func() {
		w.checkError(leader.member.TransferLeadership(w.now, followers[0].id))
		leader.member.SetDraining(true)
	})
	if !w.runUntil(2*heartbeatInterval, func() bool { return w.findLeader() == followers[1] }) {
		w.failf("member %d does not lead after %v", followers[1].id, 2*heartbeatInterval)
	}
}

// Voters whose reports differ can each prefer themselves, and then have the same campaign delay.
func TestSplitVoteIsNotRepeated(t *testing.T) {
	for seed := range uint64(10) {
		w := newWorld(t, seed)
		w.roundTrip = 10 * time.Millisecond
		leader, followers := w.startGroup(3).waitForLeader(), w.listFollowers()
		for _, m := range followers {
			m.member.PreferSuccessor(m.id)
		}
		w.runFor(time.Second)
		leader.kill()
		if !w.runUntil(5*time.Second, func() bool { return w.findLeader() != nil }) {
			t.Errorf("seed %d: there is no leader in term %d, expected one within 5s", seed, followers[0].member.storage.term)
		}
	}
}
