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

func TestLogIsLeavingFromItsTransferOn(t *testing.T) {
	w := newWorld(t, 1).startGroup(3)
	leader := w.waitForLeader()
	w.runFor(time.Second)
	log := leader.log
	wasLeaving := log.IsLeaving()
	leader.call(func() { leader.member.SetDraining(true) })
	isLeavingInTransfer := log.IsLeaving()
	if w.waitUntil("the end of the log", func() bool { return log.Err() != nil }); wasLeaving || !isLeavingInTransfer || !log.IsLeaving() {
		t.Errorf("IsLeaving is %t before, %t during and %t after a transfer, expected false, true and true", wasLeaving, isLeavingInTransfer, log.IsLeaving())
	}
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

func TestFormerLeaderThatCannotLeadIsNotElectedAgain(t *testing.T) {
	for seed := range uint64(10) {
		w := newWorld(t, seed).startGroup(3)
		former := w.waitForLeader()
		w.runFor(time.Second)
		term := former.member.storage.term
		former.call(func() {
			former.member.stepDown(w.now)
			former.member.SetDraining(true)
		})
		w.runUntil(leaderTimeout, func() bool { return w.findLeader() != nil })
		if leader := w.findLeader(); leader == nil || leader == former || leader.member.storage.term != term+1 {
			t.Errorf("seed %d: the former leader is %v in term %d, expected another leader in term %d", seed, former.member.state, former.member.storage.term, term+1)
		}
	}
}

func TestFormerLeaderThatCannotLeadIsElectedIfItAloneHasTheCommits(t *testing.T) {
	w := newWorld(t, 1).startGroup(3)
	former, followers := w.waitForLeader(), w.listFollowers()
	w.runFor(time.Second)
	w.isolate(followers[0], false, true)
	w.commitRecords(1, 100)
	followers[1].kill()
	clear(w.isCut)
	former.call(func() {
		former.member.stepDown(w.now)
		former.member.SetDraining(true)
	})
	if !w.runUntil(leaderTimeout, func() bool { return former.member.state.isLeading() }) {
		w.failf("the only member with all commits is %v after %v, expected it to lead", former.member.state, leaderTimeout)
	}
}
