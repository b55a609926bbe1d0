package group

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// The schedules that need these rules are too rare for the random simulation, so each test delivers their decisive frame itself.

func (m *machine) receiveFrame(from MemberID, f frame) {
	m.call(func() { m.world.checkError(m.member.Receive(m.world.now, from, appendFrame(nil, f))) })
}

// requestVote reports whether voter votes for candidate, whose log is ahead of all others, in term.
func requestVote(voter *machine, candidate MemberID, term uint64) bool {
	voter.receiveFrame(candidate, frame{message: &raftpb.Message{Type: raftpb.MsgVote.Enum(), Term: &term, LogTerm: &term, Index: new(uint64(1000))}})
	return voter.member.storage.vote == candidate
}

func TestRejoinedVoterCastsNoVoteInReportedTerm(t *testing.T) {
	w := newWorld(t, 1).startGroup(3)
	leader, followers := w.waitForLeader(), w.listFollowers()
	wiped, term := followers[0], leader.member.storage.term
	wiped.losePower()
	wiped.disk.Erase()
	wiped.start()
	w.waitUntil("the end of the reports", func() bool { return wiped.member.GetState() == StateFollower })
	if requestVote(wiped, followers[1].id, term) || !requestVote(wiped, followers[1].id, term+1) {
		t.Errorf("the voter has voted for %d in term %d, expected its first vote in term %d", wiped.member.storage.vote, wiped.member.storage.term, term+1)
	}
}

func TestRemovedCandidateGetsNoVote(t *testing.T) {
	w := newWorld(t, 1).startGroup(4)
	w.changeVoters(func(leader *Member) error { return leader.RemoveVoter(w.now, 4) })
	w.waitForVoters(1, 2, 3)
	w.runFor(time.Second)
	if voter := w.listFollowers()[0]; requestVote(voter, 4, voter.member.storage.term+1) {
		t.Error("a removed candidate has received a vote")
	}
}

func TestRejoinAwaitsPendingVotersAndCurrentReports(t *testing.T) {
	w := newWorld(t, 1).startGroup(3)
	m := w.listFollowers()[0]
	w.runFor(time.Second)
	w.isolate(m, true, true)
	w.runFor(time.Second)
	m.losePower()
	m.start()
	answer := func(from MemberID, newest Configuration, pendingVoters ...MemberID) {
		m.receiveFrame(from, frame{report: &report{answer: m.member.rejoin.query, newest: newest, pendingVoters: pendingVoters}})
	}
	newest := m.member.storage.newest
	answer(1, newest, 1, 2, 3, 4)
	answer(3, Configuration{}) // sent before member 3 had stored the newest configuration
	w.expectOutage(m, CauseAwaitingReports, 3, 4)
	answer(3, newest)
	w.expectOutage(m, CauseAwaitingReports, 4)
	answer(4, newest)
	if state := m.member.GetState(); state != StateFollower {
		t.Errorf("the state is %v, expected %v", state, StateFollower)
	}
}

func TestVoteRequestFollowsTheSyncOfItsTerm(t *testing.T) {
	w := newWorld(t, 1).startGroup(3)
	w.runFor(time.Second)
	leader, followers := w.waitForLeader(), w.listFollowers()
	term := leader.member.storage.term
	followers[0].disk.Latency = time.Hour
	followers[0].receiveFrame(leader.id, frame{message: &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), Term: &term}})
	w.isCut[[2]MemberID{leader.id, followers[0].id}] = true
	w.runFor(time.Second)
	if candidateTerm, otherTerm := followers[0].member.storage.term, followers[1].member.storage.term; candidateTerm != term+1 || otherTerm != term {
		t.Errorf("the terms are %d and %d, expected that only the candidate is in term %d", candidateTerm, otherTerm, term+1)
	}
}

func TestImageFromEarlierEraIsDiscarded(t *testing.T) {
	w := newWorld(t, 1).startGroup(3)
	leader, followers := w.waitForLeader(), w.listFollowers()
	survivor, restored := followers[0], followers[1]
	w.runFor(time.Second)
	w.isolate(survivor, true, true)
	for range 20 {
		w.commitRecords(1, 10)
	}
	image := restored.disk.TakeBackup()
	leader.kill()
	restored.losePower()
	restored.disk.Erase()
	restored.start()
	clear(w.isCut)
	w.runFor(RecoveryDelay + time.Second)
	survivor.call(func() {
		recovery, err := survivor.member.ForceRecovery(w.now)
		w.checkError(err)
		w.history.acceptLoss(recovery, survivor.log.DataLossGeneration())
	})
	w.waitForVoters(survivor.id, restored.id)
	w.commitRecords(keyCount, 20)

	restored.losePower()
	restored.disk.RestoreImage(image) // its committed entries are not the new era's
	restored.start()
	w.waitForConvergence()
}

// Only the learner stores the last entry. It is a pending voter, so the rejoining voters must ask it, but it cannot be elected.
func TestLearnersLogSetsNoFloor(t *testing.T) {
	w := newWorld(t, 1).startGroup(3)
	leader, followers, learner := w.waitForLeader(), w.listFollowers(), w.addMachine()
	w.changeVoters(func(leader *Member) error { return leader.AddVoter(w.now, learner.id) })
	w.waitUntil("the joint configuration", func() bool { return leader.member.storage.getLastConfiguration().isJoint() })
	w.isolate(leader, false, true) // it is stored, but never committed
	w.runFor(20 * time.Millisecond)
	for _, m := range append(followers, leader) {
		m.disk.Latency = time.Hour
	}
	leader.call(func() { leader.getStore().writeKey(0, 10, true) })
	w.runFor(20 * time.Millisecond)
	clear(w.isCut)
	for _, m := range append(followers, leader) {
		backup := m.disk.TakeBackup() // without the write in progress
		m.losePower()
		m.disk.RestoreImage(backup)
		m.disk.Latency = w.syncTime
		w.schedule(m.disk.Latency*100, m.start)
	}
	w.waitForVoters(1, 2, 3, learner.id)
}

func TestRejoinAwaitsNoRemovedVoterOfAConflictingConfiguration(t *testing.T) {
	w := newWorld(t, 1).startGroup(4)
	w.changeVoters(func(leader *Member) error { return leader.RemoveVoter(w.now, 4) })
	w.waitForVoters(1, 2, 3)
	w.runFor(time.Second)
	m := w.getMachine(2)
	w.isolate(m, true, true)
	w.runFor(time.Second)
	m.losePower()
	m.start()
	for _, from := range []MemberID{1, 3} { // as if their logs still had a deposed leader's configuration
		m.receiveFrame(from, frame{report: &report{answer: m.member.rejoin.query, newest: m.member.storage.newest, pendingVoters: []MemberID{1, 2, 3, 4}}})
	}
	if state := m.member.GetState(); state != StateFollower {
		t.Errorf("the member is %v, expected a follower", state)
	}
}

// The world checks every commit and barrier meanwhile.
func TestRunningMembersRejoinInAnyState(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(t, seed).startGroup(3 + 2*int(seed%2))
		for range 30 {
			if leader := w.findLeader(); leader != nil {
				leader.call(func() { leader.getStore().writeKey(1, 100, true) })
			}
			w.runFor(w.drawDuration(5 * time.Millisecond))
			rejoining := w.machines[w.random.IntN(len(w.machines))]
			rejoining.call(rejoining.member.Rejoin)
			w.runFor(w.drawDuration(time.Second))
		}
		w.commitRecords(1, 100)
		w.waitForConvergence()
	}
}
