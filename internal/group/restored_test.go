package group

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// The remaining voter may lack commits that only the two emptied disks had.
func TestEmptiedMajorityContinuesOnlyByForce(t *testing.T) {
	w := newWorld(t, 1).startGroup(3)
	intact, emptied := w.waitForLeader(), w.listFollowers()
	for _, m := range emptied {
		m.losePower()
		m.disk.Erase()
	}
	for _, m := range emptied {
		m.start()
	}
	w.runFor(RecoveryDelay + 2*time.Second)
	for _, m := range w.machines {
		w.expectOutage(m, CauseRestored)
	}
	intact.call(func() {
		_, err := intact.member.ForceRecovery(w.now)
		w.checkError(err)
	})
	w.waitForVoters(1, 2, 3)
	w.waitUntil("no member is restored", func() bool { return !emptied[0].member.isRestored && !emptied[1].member.isRestored })
}

func TestRejoiningMemberForcesNoRecoveryBesideALeader(t *testing.T) {
	w := newWorld(t, 1).startGroup(5)
	w.runFor(time.Second)
	followers := w.listFollowers()
	rebooted := followers[1]
	followers[0].kill()
	rebooted.losePower()
	rebooted.start()
	w.runFor(2 * RecoveryDelay)
	rebooted.call(func() {
		if _, err := rebooted.member.ForceRecovery(w.now); err == nil {
			t.Error("the member has forced a recovery, expected a refusal")
		}
	})
}

func TestFollowerDiagnosesAnElectionAfterLosingItsLeader(t *testing.T) {
	w := newWorld(t, 1).startGroup(3)
	w.runFor(time.Second + 30*time.Millisecond)
	leader, followers := w.waitForLeader(), w.listFollowers()
	leader.kill()
	w.waitUntil("another leader", func() bool {
		for _, m := range followers {
			if outage := m.member.GetStatus(w.now).Outage; outage != nil && outage.Cause != CauseElection {
				t.Fatalf("member %d diagnoses %q, expected an election", m.id, outage)
			}
		}
		return w.findLeader() != nil
	})
}

// A new member has an empty log, and so is restored until it has copied that of the leader.
func TestNewGroupReportsNoRestoredDisks(t *testing.T) {
	w := newWorld(t, 1)
	isMisreported := func() bool {
		return slices.ContainsFunc(w.machines, func(m *machine) bool {
			outage := m.member.GetStatus(w.now).Outage
			return outage != nil && outage.Cause == CauseRestored
		})
	}
	first := w.addMachine()
	if w.checkError(first.member.CreateGroup(w.now)); isMisreported() {
		t.Error("the creator reports restored disks before its election")
	}
	first.call(func() {})
	target := []MemberID{first.id, w.addMachine().id, w.addMachine().id}
	w.changeVoters(func(leader *Member) error { return leader.SetVoters(w.now, target) })
	w.waitForVoters(target...)
	first.call(func() { first.member.SetDraining(true) })
	if w.runUntil(time.Second, isMisreported) {
		t.Error("a member reports restored disks during the first handover")
	}
}

func TestSurvivorNeverClaimsAReachableMajority(t *testing.T) {
	w := newWorld(t, 1).startGroup(3)
	leader, followers := w.waitForLeader(), w.listFollowers()
	w.runFor(2 * time.Second)
	leader.kill()
	followers[0].kill()
	survivor := followers[1]
	claimsMajority := func() bool {
		outage := survivor.member.GetStatus(w.now).Outage
		return outage != nil && strings.Contains(outage.Error(), "a majority is reachable")
	}
	if w.runUntil(5*time.Second, claimsMajority) {
		t.Error("the only survivor reports a reachable majority")
	}
	survivor.kill()
	if survivor.start(); w.runUntil(5*time.Second, claimsMajority) {
		t.Error("the only survivor reports a reachable majority after its restart")
	}
	w.expectOutage(survivor, CauseNoMajority, leader.id, followers[0].id)
}

func TestEndedLeaderIsNoPartOfAReachableMajority(t *testing.T) {
	w := newWorld(t, 1).startGroup(3)
	leader, followers := w.waitForLeader(), w.listFollowers()
	survivor := followers[1]
	survivor.member.config.ScaleTimeout = func(timeout time.Duration) time.Duration { return 16 * timeout }
	w.runFor(20 * time.Second)
	leader.kill()
	followers[0].kill()
	w.runFor(time.Second)
	survivor.call(func() { survivor.member.SuspectLeader(w.now) })
	w.runFor(5 * time.Second)
	w.expectOutage(survivor, CauseNoMajority, leader.id, followers[0].id)
}
