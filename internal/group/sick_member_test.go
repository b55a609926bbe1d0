package group

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// setFreeBytes resizes the disk so that byteCount bytes are free now.
func (m *machine) setFreeBytes(byteCount int64) { m.disk.Capacity = m.disk.UsedBytes() + byteCount }

// startIdleGroup returns three voters that have written nothing for 2 s.
func startIdleGroup(t *testing.T) (w *world, leader *machine, followers []*machine) {
	w = newWorld(t, 1).startGroup(3)
	w.commitRecords(10, 100)
	w.runFor(2 * time.Second)
	return w, w.waitForLeader(), w.listFollowers()
}

func (w *world) expectLeaderOtherThan(former *machine, timeout time.Duration) {
	w.t.Helper()
	if !w.runUntil(timeout, func() bool {
		leader := w.findLeader()
		return leader != nil && leader != former && leader.log.HasFreeSpace()
	}) {
		w.failf("no member other than %d takes messages after %v", former.id, timeout)
	}
}

func TestFullLeaderHandsOverAndIsNoSuccessor(t *testing.T) {
	w, full, _ := startIdleGroup(t)
	full.setFreeBytes(0)
	w.expectLeaderOtherThan(full, time.Second)
	w.runFor(time.Second)
	if status := full.member.GetStatus(w.now); !status.IsDiskFull || status.CanLead {
		t.Errorf("IsDiskFull is %t and CanLead %t, expected true and false", status.IsDiskFull, status.CanLead)
	}
	leader := w.findLeader()
	if err := leader.member.TransferLeadership(w.now, full.id); err == nil {
		t.Error("TransferLeadership accepts the full member")
	}
	leader.kill()
	if w.waitForLeader() == full {
		t.Error("the full member has won the election")
	}
	leader.start()
	full.setFreeBytes(1 << 30)
	w.waitUntil("that the member can lead again", func() bool { return full.member.GetStatus(w.now).CanLead })
}

func TestEquallyFullMembersKeepTheirLeaderAndCanDrain(t *testing.T) {
	w, _, _ := startIdleGroup(t)
	for _, m := range w.machines {
		m.setFreeBytes(int64(m.id) << 10)
	}
	w.runFor(time.Second) // the members measure at different times
	leader := w.waitForLeader()
	log := leader.log
	if w.runFor(5 * time.Second); log.HasFreeSpace() || log.Err() != nil {
		t.Fatalf("HasFreeSpace is %t and Err %v, expected false and nil", log.HasFreeSpace(), log.Err())
	}
	leader.call(func() { leader.member.SetDraining(true) })
	w.waitUntil("another leader", func() bool { return w.findLeader() != nil && w.findLeader() != leader })
}

func TestIdleGroupNoticesFreedSpace(t *testing.T) {
	w, leader, _ := startIdleGroup(t)
	for _, m := range w.machines {
		m.setFreeBytes(w.limits.MinFreeBytes + 1) // the store itself polls only below MinFreeBytes
	}
	leader.call(func() { leader.log.ReserveCompactionSpace(w.limits.MaxSegmentBytes * 2) })
	w.commitRecords(1, 0)
	if w.runFor(2 * time.Second); leader.log.HasFreeSpace() {
		t.Fatal("HasFreeSpace is true on full disks")
	}
	for _, m := range w.machines {
		m.setFreeBytes(1 << 30)
	}
	if !w.runUntil(time.Second, func() bool { return w.findLeader() != nil && w.findLeader().log.HasFreeSpace() }) {
		t.Error("HasFreeSpace is false 1s after the disks were freed")
	}
}

// fillFollower returns a follower whose disk has filled up, and whose leader is about to send it a snapshot.
func fillFollower(t *testing.T) (w *world, full *machine) {
	w, leader, followers := startIdleGroup(t)
	full = followers[0]
	full.setFreeBytes(256 << 10)
	for range 20 {
		w.commitRecords(100, 500)
	}
	w.commitRecords(keyCount, 0)
	if file := full.member.storage.file; file.GetWritableBytes(0) >= 0 {
		t.Fatalf("the follower can write %d more bytes, expected records that its disk cannot take", file.GetWritableBytes(0))
	}
	leader.call(leader.getStore().compactLog)
	return w, full
}

func TestFullFollowerCatchesUpAfterTrim(t *testing.T) {
	w, full := fillFollower(t)
	w.waitForConvergence()
	w.waitUntil("that the follower has stored all entries", func() bool {
		leader := w.findLeader().member
		return leader.getMatchIndex(full.id) == leader.storage.getLastIndex()
	})
}

func TestCrashWhileFullFollowerFreesItsSegmentsKeepsItsTerm(t *testing.T) {
	w, full := fillFollower(t)
	s := full.member.storage
	w.waitUntil("a file without segments", func() bool { return s.file.AllocatedBytes() == 0 && s.file.IsManifestSaved() })
	full.kill()
	if full.start(); full.member.storage.term != s.term || full.member.state != StateFollower {
		t.Errorf("the member is %v in term %d, expected a follower in term %d", full.member.state, full.member.storage.term, s.term)
	}
	w.waitForConvergence()
	full.kill()
	full.start()
	w.waitForConvergence()
}

func TestLeaderWhoseReadHangsHandsOver(t *testing.T) {
	w, leader, _ := startIdleGroup(t)
	leader.call(leader.member.BeginLoad)
	w.expectLeaderOtherThan(leader, 1500*time.Millisecond)
	leader.call(leader.member.EndLoad)
	w.waitUntil("that the member can lead again", func() bool { return leader.member.GetStatus(w.now).CanLead })
}

func TestStalledDiskHoldsBoundedFrames(t *testing.T) {
	for name, isLeader := range map[string]bool{"leader without a successor": true, "follower": false} {
		t.Run(name, func(t *testing.T) {
			w, stalled, followers := startIdleGroup(t)
			for _, m := range followers {
				m.call(func() { m.member.SetDraining(true) })
			}
			if !isLeader {
				stalled = followers[0]
			}
			stalled.disk.Latency = 24 * time.Hour
			for range 2 * maxHeldFrames {
				if leader := w.findLeader(); leader != nil && (isLeader || leader.log.End() < 10_000) {
					leader.call(func() { leader.getStore().writeKey(0, 0, true) })
				}
				w.runFor(heartbeatInterval)
				if count := stalled.member.held.Len(); count > maxHeldFrames+10 {
					t.Fatalf("the member holds %d frames, expected about %d at most", count, maxHeldFrames)
				}
			}
			w.commitRecords(1, 0)
		})
	}
}

func TestTransferAfterRejoinsIsNoLossOfTheMajority(t *testing.T) {
	w, leader, followers := startIdleGroup(t)
	w.startLoad(5 * time.Millisecond) // a member that hears its leader before its next tick sends no further report
	for _, m := range followers {
		m.losePower()
		m.start()
		w.waitForConvergence()
	}
	leader.call(func() { leader.member.SetDraining(true) })
	w.waitUntil("another leader", func() bool {
		status := leader.member.GetStatus(w.now)
		if status.Outage != nil && status.Outage.Cause != CauseElection {
			w.failf("the outage is %q, expected an election", status.Outage)
		}
		return status.Leader != 0 && status.Leader != leader.id
	})
}

func TestFollowerWithFailingDiskIsNoSpareVoter(t *testing.T) {
	for name, breakDisk := range map[string]func(*machine){
		"full":    func(m *machine) { m.setFreeBytes(0) },
		"stalled": func(m *machine) { m.disk.Latency = time.Hour },
	} {
		t.Run(name, func(t *testing.T) {
			w, leader, followers := startIdleGroup(t)
			breakDisk(followers[0])
			w.commitRecords(1, 0)
			w.runFor(2 * time.Second)
			if status := leader.member.GetStatus(w.now); status.SpareVoters != 0 || !status.HasLostRedundancy {
				t.Errorf("SpareVoters is %d and HasLostRedundancy %t, expected 0 and true", status.SpareVoters, status.HasLostRedundancy)
			}
		})
	}
}

func TestLeaderDoesNotRepeatAnAppendThatFollowsLostEntries(t *testing.T) {
	w, leader, followers := startIdleGroup(t)
	follower, appendCount := followers[0], 0
	w.isCut[[2]MemberID{leader.id, follower.id}] = true
	w.commitRecords(1, 0)
	leader.member.config.Send = func(to MemberID, frame []byte) {
		if to == follower.id && messageTypes[frame[1]] == raftpb.MsgApp {
			appendCount++
		}
	}
	s, matchIndex := leader.member.storage, leader.member.getMatchIndex(follower.id)
	for _, rejectedIndex := range []uint64{matchIndex + 1, matchIndex, matchIndex, matchIndex} { // the first starts a probe
		rejection := &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), Term: new(s.term), Index: &rejectedIndex, Reject: new(true)}
		w.checkError(leader.member.Receive(w.now, follower.id, appendFrame(nil, frame{message: rejection})))
	}
	if appendCount != 1 {
		t.Errorf("the leader has sent %d appends, expected only the first probe", appendCount)
	}
}
