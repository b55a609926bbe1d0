package group

import (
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
