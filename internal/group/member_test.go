package group

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/store"
)

func (w *world) expectOutage(m *machine, cause OutageCause, awaited ...MemberID) {
	w.t.Helper()
	slices.Sort(awaited)
	if outage := m.member.GetStatus(w.now).Outage; outage == nil || outage.Cause != cause || !slices.Equal(outage.AwaitedVoters, awaited) {
		w.failf("member %d reports the outage %#v, expected %#v", m.id, outage, Outage{Cause: cause, AwaitedVoters: awaited})
	}
}

func (w *world) expectNoLeader(duration time.Duration) {
	w.t.Helper()
	if w.runUntil(duration, func() bool { return w.findLeader() != nil }) {
		w.failf("member %d leads, expected no leader", w.findLeader().id)
	}
}

func (w *world) expectErrorText(err error, expected string) {
	w.t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		w.failf("the error is %v, expected one that contains %q", err, expected)
	}
}

func TestRolledBackFollowerWaitsForTheOnlyOtherCopy(t *testing.T) {
	w := newWorld(t, 1).startGroup(3)
	leader, followers := w.waitForLeader(), w.listFollowers()
	image := followers[0].disk.TakeBackup()
	w.isolate(followers[1], true, true)
	w.commitRecords(keyCount, 10)
	leader.kill()
	followers[0].kill()
	followers[0].disk.RestoreImageWithoutReboot(image) // the mark survives, and must reveal this
	followers[0].start()
	clear(w.isCut)

	w.expectNoLeader(10 * time.Second)
	w.expectOutage(followers[0], CauseAwaitingReports, leader.id)
	w.expectOutage(followers[1], CauseNoMajority, leader.id, followers[0].id)
	leader.start()
	w.waitForConvergence()
}

func TestFloorHoldsWhenItsReporterDies(t *testing.T) {
	w := newWorld(t, 1).startGroup(3)
	leader, followers := w.waitForLeader(), w.listFollowers()
	w.isCut[[2]MemberID{leader.id, followers[1].id}] = true
	w.commitRecords(keyCount, 10)
	followers[0].losePower()
	followers[0].disk.Erase()
	followers[0].start()
	w.waitUntil("the end of the reports", func() bool { return followers[0].member.GetState() == StateFollower })
	leader.kill()

	w.expectNoLeader(10 * time.Second)
	w.expectOutage(followers[0], CauseBehindFloor, leader.id)
	clear(w.isCut)
	leader.start()
	w.waitForConvergence()
}

func TestRestartNeedsOnlyMajorityButRebootNeedsAll(t *testing.T) {
	w := newWorld(t, 1).startGroup(3)
	w.commitRecords(keyCount, 10)
	dead, followers := w.waitForLeader(), w.listFollowers()
	dead.losePower()
	for _, m := range followers {
		m.kill()
		m.start()
		w.commitRecords(1, 10)
	}
	followers[0].losePower()
	followers[0].start()
	w.runFor(time.Second)
	w.expectNoLeader(5 * time.Second)
	w.expectOutage(followers[0], CauseAwaitingReports, dead.id)
	dead.start()
	w.waitForConvergence()
}

func TestImageOfSoleVoterStartsNoSecondGroup(t *testing.T) {
	w := newWorld(t, 1).startGroup(1)
	first := w.machines[0]
	image := first.disk.TakeBackup()
	w.addMachine()
	w.addMachine()
	w.changeVoters(func(leader *Member) error { return leader.SetVoters(w.now, []MemberID{1, 2, 3}) })
	w.waitForVoters(1, 2, 3)
	w.commitRecords(keyCount, 10)
	w.isolate(first, true, true)
	first.losePower()
	first.disk.RestoreImage(image)
	first.start()
	w.runFor(5 * time.Second)
	// Not even the report of a member that knows no later configuration ends the wait.
	first.receiveFrame(9, frame{report: &report{answer: first.member.rejoin.query, newest: first.member.storage.newest}})
	w.expectOutage(first, CauseSoleVoter)
	clear(w.isCut)
	w.waitForConvergence()
}

func TestRebootedSoleVoterContinuesByForce(t *testing.T) {
	w := newWorld(t, 1).startGroup(1)
	w.commitRecords(keyCount, 10)
	m := w.machines[0]
	m.losePower()
	m.start()
	w.expectNoLeader(RecoveryDelay)
	m.call(func() {
		_, err := m.member.ForceRecovery(w.now)
		w.checkError(err)
		w.history.era = m.log.DataLossGeneration()
	})
	w.waitForConvergence()
}

func TestDeadVoterIsReplacedFromTrimmedLog(t *testing.T) {
	w := newWorld(t, 1).startGroup(3)
	leader, followers := w.waitForLeader(), w.listFollowers()
	dead, image := followers[0], followers[1].disk.TakeBackup()
	dead.losePower()
	w.commitRecords(100, 3000)
	leader.call(leader.getStore().compactLog)
	w.commitRecords(100, 3000)
	w.runFor(time.Second)
	if status := leader.member.GetStatus(w.now); status.Start < 300_000 || !status.HasLostRedundancy || status.SpareVoters != 0 ||
		status.Followers[0].IsResponsive || status.Followers[0].LagBytes < 300_000 || status.Followers[1].LagBytes != 0 {
		w.failf("the status is %+v, expected a trimmed log and one lagging, unresponsive voter", status)
	}

	added := w.addMachine()
	w.expectOutage(added, CauseNotAdded)
	w.changeVoters(func(leader *Member) error { return leader.ReplaceVoter(w.now, dead.id, added.id) })
	w.waitForVoters(leader.id, followers[1].id, added.id)
	w.waitForConvergence()
	if status := leader.member.GetStatus(w.now); status.HasLostRedundancy || status.SpareVoters != 1 || leader.log.Generation() != 1 {
		w.failf("the status is %+v, expected full redundancy under the first leader", status)
	}

	// An image from before the replacement names the dead voter, and must not wait for it.
	followers[1].losePower()
	followers[1].disk.RestoreImage(image)
	followers[1].start()
	w.waitForConvergence()

	term := w.waitForLeader().log.Generation()
	dead.start()
	w.runFor(3 * time.Second)
	w.expectOutage(dead, CauseRemoved)
	if !errors.Is(dead.log.Err(), ErrRemoved) || w.waitForLeader().log.Generation() != term {
		w.failf("the removed voter's log has the error %v, expected %v and no election", dead.log.Err(), ErrRemoved)
	}
}

func TestLeaderHandsOverBeforeItsRemoval(t *testing.T) {
	w := newWorld(t, 1).startGroup(3)
	w.startLoad(10 * time.Millisecond)
	target := []MemberID{w.addMachine().id, w.addMachine().id, w.addMachine().id}
	w.changeVoters(func(leader *Member) error { return leader.SetVoters(w.now, target) })
	w.waitForVoters(target...)
	w.waitForConvergence()
	if count := len(w.history.generations); count != 2 {
		w.failf("the group has had %d leaders, expected 2", count)
	}
}

func TestInvalidChangesOfVotersAreRefused(t *testing.T) {
	w := newWorld(t, 1).startGroup(4)
	w.changeVoters(func(leader *Member) error { return leader.RemoveVoter(w.now, 4) })
	leader := w.waitForLeader().member
	if err := leader.AddVoter(w.now, 5); !errors.Is(err, ErrChangeInProgress) {
		t.Errorf("a second change has the error %v, expected %v", err, ErrChangeInProgress)
	}
	w.waitForVoters(1, 2, 3)
	w.runFor(time.Second)
	w.expectErrorText(leader.AddVoter(w.now, 4), "expected an unused one from 5")
	w.expectErrorText(leader.AddVoter(w.now, 0), "expected an unused one from 5")
	w.expectErrorText(leader.AddVoter(w.now, 2), "already among")
	w.expectErrorText(leader.ReplaceVoter(w.now, 4, 5), "not among")
	w.expectErrorText(leader.SetVoters(w.now, []MemberID{1}), "expected 2 to 7")
	w.expectErrorText(leader.SetVoters(w.now, []MemberID{1, 2, 3, 5, 6, 7, 8, 9}), "expected 2 to 7")
	w.expectErrorText(leader.TransferLeadership(w.now, 4), "can lead at present, [2 3]")
	w.expectErrorText(leader.CreateGroup(w.now), "belongs to no group")
	w.expectErrorText(w.getMachine(2).member.AddVoter(w.now, 5), ErrNotLeader.Error())

	// A learner that never starts delays nothing, and can be withdrawn.
	w.changeVoters(func(leader *Member) error { return leader.AddVoter(w.now, 9) })
	w.runFor(time.Second)
	w.commitRecords(1, 0)
	w.changeVoters(func(leader *Member) error { return leader.RemoveVoter(w.now, 9) })
	w.waitForVoters(1, 2, 3)
}

func TestDrainCommitsEveryEarlierRecord(t *testing.T) {
	w := newWorld(t, 1).startGroup(3)
	leader, followers := w.waitForLeader(), w.listFollowers()
	followers[0].call(func() { followers[0].member.SetDraining(true) })
	w.runFor(time.Second)
	log := leader.log
	leader.call(func() {
		leader.getStore().writeKey(1, 100, false)
		leader.member.SetDraining(true)
	})
	if log.HasFreeSpace() {
		t.Error("HasFreeSpace is true during the transfer")
	}
	w.waitUntil("another leader", func() bool { return w.findLeader() == followers[1] })
	if !errors.Is(log.Err(), ErrDeposed) || log.Committed() != log.End() {
		t.Errorf("the old log has the error %v, Committed %d and End %d, expected %v with all committed", log.Err(), log.Committed(), log.End(), ErrDeposed)
	}
}

func TestFailedTransferResumesCommits(t *testing.T) {
	w := newWorld(t, 1).startGroup(3)
	leader, successor := w.waitForLeader(), w.listFollowers()[0]
	w.runFor(time.Second)
	successor.kill()
	log := leader.log
	leader.call(func() {
		w.checkError(leader.member.TransferLeadership(w.now, successor.id))
		leader.getStore().writeKey(1, 100, true)
	})
	w.waitUntil("the commit of the held record", func() bool { return log.Committed() == log.End() })
}

func TestLeaderWithStalledDiskCommitsAndHandsOver(t *testing.T) {
	w := newWorld(t, 1).startGroup(3)
	leader := w.waitForLeader()
	leader.disk.Latency = time.Hour
	w.commitRecords(1, 10)
	w.waitUntil("another leader", func() bool { return w.findLeader() != nil && w.findLeader() != leader })
	if !leader.member.GetStatus(w.now).IsDiskStalled {
		t.Error("IsDiskStalled is false")
	}
	w.commitRecords(1, 10)
}

func TestFollowerThatCannotHearLeaderDeposesNobody(t *testing.T) {
	w := newWorld(t, 1).startGroup(3)
	leader, follower := w.waitForLeader(), w.listFollowers()[0]
	log := leader.log
	w.isCut[[2]MemberID{leader.id, follower.id}] = true
	w.runFor(10 * time.Second)
	clear(w.isCut)
	w.waitForConvergence()
	w.checkError(log.Err())
}

func TestCutOffLeaderPassesNoBarrier(t *testing.T) {
	for name, hasProposal := range map[string]bool{"heartbeats": false, "proposal": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1).startGroup(3)
			leader := w.waitForLeader()
			log := leader.log
			startBarrier := func() (barrier BarrierID) {
				leader.call(func() {
					if barrier = log.StartBarrier(); hasProposal {
						leader.getStore().writeKey(0, 100, true)
					}
				})
				return barrier
			}
			barrier := startBarrier()
			if log.HasPassed(barrier) {
				t.Error("the barrier has passed before any round trip")
			}
			w.waitUntil("that the barrier passes", func() bool { return log.HasPassed(barrier) })
			w.isolate(leader, true, true)
			barrier = startBarrier()
			if w.runUntil(5*time.Second, func() bool { return log.HasPassed(barrier) }) || !errors.Is(log.Err(), ErrDeposed) {
				t.Errorf("the barrier has passed, or the log's error is %v, expected %v", log.Err(), ErrDeposed)
			}
		})
	}
}

func TestReaderRetainsTrimmedRecordsUntilItIsReopened(t *testing.T) {
	w := newWorld(t, 1).startGroup(3)
	leader, follower := w.waitForLeader(), w.listFollowers()[0]
	w.commitRecords(300, 3000)
	leader.call(leader.getStore().compactLog)
	w.waitForConvergence()
	log, usedBytes := follower.log, follower.disk.UsedBytes()
	if _, _, err := log.Read(log.Start(), nil); err != nil || log.Start() != 1 || log.GetCommittedTrim() < 900_001 {
		t.Fatalf("the follower's log starts at %d, is trimmed at %d and reads with the error %v, expected all records", log.Start(), log.GetCommittedTrim(), err)
	}
	follower.call(follower.openLog)
	w.runFor(time.Second)
	if follower.log.Start() != leader.log.Start() || follower.disk.UsedBytes() > usedBytes-500_000 || !errors.Is(log.Err(), ErrReplaced) {
		t.Errorf("the new log starts at %d and the disk has %d of %d bytes, expected the leader's trim at %d", follower.log.Start(), follower.disk.UsedBytes(), usedBytes, leader.log.Start())
	}
	if _, _, err := follower.log.Read(1, nil); !errors.Is(err, store.ErrOutOfRange) {
		t.Errorf("a read of a trimmed record has the error %v, expected %v", err, store.ErrOutOfRange)
	}
	w.waitForConvergence()
}

func TestSecondLogOfLeaderHasNewGeneration(t *testing.T) {
	w := newWorld(t, 1).startGroup(3)
	leader := w.waitForLeader()
	leader.call(leader.openLog)
	w.waitForConvergence() // the application checks that no generation repeats
	if generation := w.waitForLeader().log.Generation(); generation != 2 {
		t.Errorf("the generation is %d, expected 2", generation)
	}
}

func TestFollowerReceivesAtMostItsWindow(t *testing.T) {
	w := newWorld(t, 1).startGroup(3)
	follower := w.listFollowers()[0]
	w.runFor(time.Second)
	follower.disk.Latency = time.Hour
	w.commitRecords(1000, 1000)
	w.runFor(time.Second)
	file := follower.member.storage.file
	if unsynced := int64(file.End() - file.Synced()); unsynced == 0 || unsynced > w.limits.MaxInflightBytes+MaxFrameSize {
		t.Errorf("the follower has %d unsynced bytes, expected 1 to MaxInflightBytes (%d) and a frame", unsynced, w.limits.MaxInflightBytes)
	}
}

func TestCommitsOverlapEachOtherAndTheLeadersSync(t *testing.T) {
	w := newWorld(t, 1)
	w.roundTrip, w.syncTime = 80*time.Millisecond, 10*time.Millisecond
	leader := w.startGroup(3).waitForLeader()
	w.commitRecords(1, 0)
	w.runFor(time.Second)
	leader.disk.Latency = 300 * time.Millisecond
	for range 10 {
		leader.call(func() { leader.getStore().writeKey(0, 10, true) })
		w.runFor(20 * time.Millisecond)
	}
	// The last record has had one round trip and one follower's sync of at most 15 ms.
	if w.runFor(75 * time.Millisecond); leader.log.Committed() != leader.log.End() {
		t.Errorf("Committed is %d, expected End, %d", leader.log.Committed(), leader.log.End())
	}
}

func TestFullDisksOfMajorityRefuseMessagesUntilTrim(t *testing.T) {
	w := newWorld(t, 1).startGroup(3)
	leader, followers := w.waitForLeader(), w.listFollowers()
	for _, m := range followers {
		m.disk.Capacity = 1 << 20
	}
	for w.runFor(2 * time.Second); leader.log.HasFreeSpace(); w.runFor(100 * time.Millisecond) {
		w.commitRecords(keyCount, 500)
	}
	if size := leader.log.End(); size < 500_000 || leader.log.GetCompactionBudget(size) < keyCount*600 {
		t.Fatalf("HasFreeSpace is false at %d bytes with %d for copies, expected a later refusal that leaves room for them", size, leader.log.GetCompactionBudget(size))
	}
	leader.call(leader.getStore().compactLog)
	w.waitForConvergence()
	for _, m := range followers {
		m.call(m.openLog)
	}
	w.waitUntil("room for messages", leader.log.HasFreeSpace)
}

func TestLeaderWithoutMajorityReportsNoFullDisk(t *testing.T) {
	w := newWorld(t, 1).startGroup(3)
	leader, followers := w.waitForLeader(), w.listFollowers()
	w.runFor(2 * time.Second)
	log := leader.log
	for _, m := range followers {
		m.kill()
	}
	for range 200 {
		if w.runFor(10 * time.Millisecond); log.GetSpareBytes() <= 0 {
			t.Fatalf("GetSpareBytes is %d while IsLeading is %t, expected the figure from before the outage", log.GetSpareBytes(), log.IsLeading())
		}
	}
	if log.HasFreeSpace() {
		t.Error("HasFreeSpace is true after the end of the term")
	}
}

func TestDiskErrorStopsOnlyItsMember(t *testing.T) {
	w := newWorld(t, 1).startGroup(3)
	leader, cause := w.waitForLeader(), errors.New("injected")
	log := leader.log
	leader.disk.WriteError = cause
	leader.call(func() { leader.getStore().writeKey(0, 0, true) })
	w.waitUntil("another leader", func() bool { return w.findLeader() != nil && w.findLeader() != leader })
	if !errors.Is(leader.member.Err(), cause) || !errors.Is(log.Err(), cause) {
		t.Errorf("the errors are %v and %v, expected %v", leader.member.Err(), log.Err(), cause)
	}
	w.expectOutage(leader, CauseStopped)
}

func TestDamagedEntryIsNeverReplicated(t *testing.T) {
	w := newWorld(t, 1).startGroup(3)
	leader, lagging := w.waitForLeader(), w.listFollowers()[0]
	lagging.kill()
	w.commitRecords(100, 3000)
	w.runFor(time.Minute) // the store releases its own copy
	names, _ := leader.disk.List()
	leader.disk.FlipBit(names[slices.IndexFunc(names, func(name string) bool { return !strings.Contains(name, "manifest") })], 8*20_000)
	lagging.start()
	w.waitUntil("that the leader stops", func() bool { return errors.Is(leader.member.Err(), store.ErrDamaged) })
	leader.kill()
	leader.start()
	w.waitForConvergence()
}

func TestOpenRefusesForeignLog(t *testing.T) {
	w := newWorld(t, 1).startGroup(3)
	m := w.machines[0]
	m.member.Close()
	m.kill()
	config := m.buildConfig()
	config.Key[0] = 1
	if _, err := Open(w.now, config); !errors.Is(err, ErrWrongKey) {
		t.Errorf("Open with another key has the error %v, expected %v", err, ErrWrongKey)
	}
	config = m.buildConfig()
	config.ID = 2
	_, err := Open(w.now, config)
	w.expectErrorText(err, "belongs to member 1, expected 2")
	config.ID = 0
	_, err = Open(w.now, config)
	w.expectErrorText(err, "member ID is 0")
	m.start()
	w.waitForConvergence()
}

func TestForcedRecoveryBarsAbsentVotersAndReportsLoss(t *testing.T) {
	w := newWorld(t, 1).startGroup(5)
	leader, followers := w.waitForLeader(), w.listFollowers()
	best, behind := followers[0], followers[1]
	_, err := best.member.ForceRecovery(w.now)
	w.expectErrorText(err, "has had a leader")
	w.isolate(behind, true, true)
	w.commitRecords(keyCount, 10)
	w.runFor(time.Second)
	keptEnd := leader.log.End()
	w.isolate(best, true, true)
	w.commitRecords(keyCount, 10)
	absent := []*machine{leader, followers[2], followers[3]}
	for _, m := range absent {
		m.kill()
	}
	clear(w.isCut)
	w.expectNoLeader(RecoveryDelay + time.Second)
	w.expectOutage(best, CauseNoMajority, 1, 4, 5)

	_, err = behind.member.ForceRecovery(w.now)
	w.expectErrorText(err, "member 2 has a more advanced log")
	best.call(func() {
		recovery, err := best.member.ForceRecovery(w.now)
		if err != nil || recovery.KeptEnd != keptEnd || !slices.Equal(recovery.BarredMembers, []MemberID{1, 4, 5}) || recovery.LacksCompactedRecords {
			w.failf("the recovery is %+v with the error %v, expected KeptEnd %d and three barred members", recovery, err, keptEnd)
		}
		w.history.acceptLoss(recovery, best.log.DataLossGeneration())
	})
	w.waitForVoters(best.id, behind.id)
	log := w.waitForLeader().log
	if log.DataLossGeneration() != log.Generation() || log.Generation() < recoveryTermGap || log.VoidGeneration() != log.Generation() {
		t.Errorf("Generation is %d and DataLossGeneration %d, expected one loss in the first generation after a gap", log.Generation(), log.DataLossGeneration())
	}

	for _, m := range absent { // a majority of the old group, with valid marks
		m.start()
	}
	w.runFor(5 * time.Second)
	for _, m := range absent {
		w.expectOutage(m, CauseRemoved)
	}
	w.waitForConvergence()
}

func TestForcedRecoveryReportsIncompleteCopy(t *testing.T) {
	w := newWorld(t, 1).startGroup(3)
	leader, followers := w.waitForLeader(), w.listFollowers()
	survivor := followers[0]
	survivor.kill()
	w.commitRecords(keyCount, 20_000)
	leader.call(leader.getStore().compactLog)
	w.runFor(time.Second)
	survivor.start()
	w.waitUntil("the snapshot", func() bool { return survivor.member.GetStatus(w.now).Start > 1 })
	leader.kill()
	followers[1].kill()
	w.runFor(RecoveryDelay + time.Second)
	if recovery, err := survivor.member.ForceRecovery(w.now); err != nil || !recovery.LacksCompactedRecords {
		t.Errorf("the recovery is %+v with the error %v, expected LacksCompactedRecords", recovery, err)
	}
}

// The successor's higher term can reach the old leader in a response, before its vote request does.
func TestDrainUnderLoadTakesOneElection(t *testing.T) {
	for seed := range uint64(40) {
		w := newWorld(t, seed).startGroup(3)
		w.jitter = time.Millisecond
		w.startLoad(2 * time.Millisecond)
		w.runFor(200 * time.Millisecond)
		leader := w.waitForLeader()
		leader.call(func() { leader.member.SetDraining(true) })
		w.runFor(200 * time.Millisecond)
		if next := w.findLeader(); next == nil || next == leader || next.log.Generation() != 2 {
			w.failf("seed %d: expected another leader in generation 2", seed)
		}
	}
}
