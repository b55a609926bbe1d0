package group

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/store"
)

// startSteadyLoad has leader append 1 MB a second, and returns where it keeps the longest time to a commit.
func (w *world) startSteadyLoad(leader *machine) (slowestCommit *time.Duration) {
	const interval, recordSize, recordCount = 10 * time.Millisecond, 2500, 4
	type proposal struct {
		position   store.Position
		proposedAt clock.Instant
	}
	var pending []proposal
	var appendRecords func()
	slowestCommit = new(time.Duration)
	appendRecords = func() {
		for len(pending) > 0 && pending[0].position < leader.log.Committed() {
			*slowestCommit, pending = max(*slowestCommit, w.now.Sub(pending[0].proposedAt)), pending[1:]
		}
		leader.call(func() {
			for range recordCount {
				pending = append(pending, proposal{leader.getStore().writeKey(1, recordSize, true), w.now})
			}
		})
		w.schedule(interval, appendRecords)
	}
	appendRecords()
	return slowestCommit
}

// startLaggingFollower returns a group under load, whose first follower has just returned with 6 MB to copy.
func startLaggingFollower(t *testing.T, roundTrip time.Duration, uplinkRate int64) (w *world, leader *machine, followers []*machine, slowestCommit *time.Duration) {
	w = newWorld(t, 1)
	w.limits, w.roundTrip, w.uplinkRate = DefaultLimits(), roundTrip, uplinkRate
	w.limits.CacheBytes = 1 << 20 // so that most of the catch-up comes from the disk
	leader, followers = w.startGroup(3).waitForLeader(), w.listFollowers()
	followers[0].kill()
	slowestCommit = w.startSteadyLoad(leader)
	w.runFor(6 * time.Second)
	followers[0].start()
	return w, leader, followers, slowestCommit
}

func TestCatchUpYieldsToCommits(t *testing.T) {
	for name, test := range map[string]struct {
		roundTrip             time.Duration
		uplinkRate            int64
		maxCommit, maxCatchUp time.Duration
	}{
		"fast uplink":       {2 * time.Millisecond, 100e6, 70 * time.Millisecond, 300 * time.Millisecond},
		"slow uplink":       {2 * time.Millisecond, 4e6, 250 * time.Millisecond, 4 * time.Second}, // 1.2 s without the pacing
		"distant followers": {80 * time.Millisecond, 100e6, 150 * time.Millisecond, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			w, leader, followers, slowestCommit := startLaggingFollower(t, test.roundTrip, test.uplinkRate)
			returnedAt := w.now
			w.waitUntil("the end of the catch-up", func() bool { return leader.member.isCaughtUp(followers[0].id) })
			catchUp := w.now.Sub(returnedAt)
			w.runFor(2 * time.Second)
			t.Logf("the catch-up took %v, and the slowest commit %v", catchUp, *slowestCommit)
			if catchUp > test.maxCatchUp || *slowestCommit > test.maxCommit {
				t.Errorf("expected at most %v and %v", test.maxCatchUp, test.maxCommit)
			}
		})
	}
}

func TestCatchUpDoesNotYieldToCommitsThatWaitForIt(t *testing.T) {
	w, leader, followers, _ := startLaggingFollower(t, 80*time.Millisecond, 100e6)
	w.runFor(300 * time.Millisecond)
	followers[1].kill()
	if end := leader.log.End(); !w.runUntil(2*time.Second, func() bool { return leader.log.Committed() > end }) {
		w.failf("no record is committed within 2s, expected the lagging follower to get the whole uplink")
	}
}

func TestCatchUpEndsDespiteLostAndReorderedFrames(t *testing.T) {
	w, leader, followers, _ := startLaggingFollower(t, 2*time.Millisecond, 20e6)
	w.lossRate, w.replayRate, w.jitter = 0.05, 0.05, time.Millisecond
	w.waitUntil("the end of the catch-up", func() bool { return leader.member.isCaughtUp(followers[0].id) })
	w.waitForConvergence()
}

func TestCatchUpReadsTheDiskOnlyInOffloadedJobs(t *testing.T) {
	w, leader, followers, _ := startLaggingFollower(t, 2*time.Millisecond, 100e6)
	loaded := leader.member.storage.loaded
	w.waitUntil("the end of the catch-up", func() bool { return leader.member.isCaughtUp(followers[0].id) })
	if read := leader.member.storage.loaded; read != loaded {
		t.Errorf("the leader has read entry %d within a step, expected none", read.GetIndex())
	}
	w.waitForConvergence()
}

// The entries in flight to a follower wait in its downlink, in front of what its machine's other shards need.
func TestCatchUpKeepsNoQueueOnTheFollowersDownlink(t *testing.T) {
	const maxQueueingDelay = 200 * time.Millisecond
	w := newWorld(t, 1)
	w.limits = DefaultLimits()
	leader, follower := w.startGroup(3).waitForLeader(), w.listFollowers()[0]
	w.startSteadyLoad(leader)
	follower.downlinkRate = 0.5e6
	w.runFor(8 * time.Second)
	follower.downlinkRate = 1.25e6
	w.waitUntil("the end of the catch-up", func() bool {
		if delay := follower.downlink.idleAt.Sub(w.now); delay > maxQueueingDelay {
			w.failf("the follower's downlink queues for %v, expected at most %v", delay, maxQueueingDelay)
		}
		return leader.member.isCaughtUp(follower.id)
	})
	w.waitForConvergence()
}

func TestOneWriteCausesOneAcknowledgement(t *testing.T) {
	const syncTime, proposalCount = 50 * time.Millisecond, 100
	w, leader, followers := startIdleGroup(t)
	follower, responseCount := followers[0], 0
	follower.disk.Latency = syncTime
	send := follower.member.config.Send
	follower.member.config.Send = func(to MemberID, encoded []byte) {
		if sent, _ := decodeFrame(encoded); sent.message.GetType() == raftpb.MsgAppResp {
			responseCount++
		}
		send(to, encoded)
	}
	syncCount := follower.member.config.Syncs.Value
	for range proposalCount {
		leader.call(func() { leader.getStore().writeKey(1, 100, true) })
		w.runFor(time.Millisecond)
	}
	w.waitUntil("the last acknowledgement", func() bool { return leader.member.getMatchIndex(follower.id) == leader.member.storage.getLastIndex() })
	if syncCount = follower.member.config.Syncs.Value - syncCount; uint64(responseCount) > syncCount {
		t.Errorf("the follower has sent %d responses after %d writes, expected at most one for each", responseCount, syncCount)
	}
}

// Other traffic keeps a queue on the link, and the follower that was ahead still answers heartbeats.
func TestCatchUpDoesNotYieldWhileTheOtherFollowersDiskIsStalled(t *testing.T) {
	const timeout = 3 * time.Second
	w, leader, followers, _ := startLaggingFollower(t, 80*time.Millisecond, 100e6)
	leader.member.config.HasQueue = func(MemberID) bool { return true }
	w.runFor(300 * time.Millisecond)
	followers[1].disk.Latency = time.Hour
	w.runFor(100 * time.Millisecond)
	if end := leader.log.End(); !w.runUntil(timeout, func() bool { return leader.log.Committed() > end }) {
		w.failf("no record is committed within %v, expected the lagging follower to get the whole link", timeout)
	}
}

// The follower has committed entries whose acknowledgements were lost. It drops an append that starts before its commit index.
func TestCatchUpEndsAfterLostAcknowledgements(t *testing.T) {
	w := newWorld(t, 1)
	w.limits = DefaultLimits()
	leader, follower := w.startGroup(3).waitForLeader(), w.listFollowers()[0]
	w.startSteadyLoad(leader)
	w.runFor(time.Second)
	w.isolate(follower, true, false)
	w.runFor(15 * time.Millisecond)
	follower.kill()
	w.isolate(follower, false, false)
	w.runFor(2 * time.Second)
	follower.start()
	w.waitUntil("the end of the catch-up", func() bool { return leader.member.isCaughtUp(follower.id) })
}

// The logs of TestRandomFaults are too small for a follower to be paced.
func TestCatchUpEndsAfterRandomFaultsOfTheFollower(t *testing.T) {
	for seed := range max(1, *seedCount/10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			w.limits = DefaultLimits()
			w.limits.CacheBytes = 1 << 20
			leader, follower := w.startGroup(3).waitForLeader(), w.listFollowers()[0]
			leader.member.config.HasQueue = func(MemberID) bool { return w.random.IntN(4) == 0 }
			w.startSteadyLoad(leader)
			for round := range 12 {
				w.isolate(follower, w.random.IntN(3) == 0, w.random.IntN(3) == 0)
				w.lossRate, w.replayRate, w.jitter = w.random.Float64()/20, w.random.Float64()/20, w.drawDuration(time.Millisecond)
				w.runFor(w.drawDuration(50 * time.Millisecond))
				if round == 0 || w.random.IntN(4) == 0 {
					follower.kill()
					w.runFor(time.Second + w.drawDuration(time.Second))
					follower.start()
				}
			}
			w.isolate(follower, false, false)
			w.lossRate, w.replayRate, w.jitter = 0, 0, 0
			w.waitUntil("the end of the catch-up", func() bool { return leader.member.isCaughtUp(follower.id) })
		})
	}
}

// The uplink carries one copy of the offered load, but not two. Sends wait while the log is backlogged, as an engine's do.
func TestSaturatedUplinkLeavesNoFollowerBehind(t *testing.T) {
	const maxLagBytes = 4 << 20
	w := newWorld(t, 1)
	w.limits, w.uplinkRate = DefaultLimits(), 1.4e6
	leader, followers := w.startGroup(3).waitForLeader(), w.listFollowers()
	followers[0].kill()
	var appendRecords func()
	appendRecords = func() {
		leader.call(func() {
			for count := 0; count < 4 && leader.log.End()-leader.log.Committed() < 64<<10; count++ {
				leader.getStore().writeKey(1, 2500, true)
			}
		})
		w.schedule(10*time.Millisecond, appendRecords)
	}
	appendRecords()
	w.runFor(2 * time.Second)
	followers[0].start()
	lagging, member := followers[0].id, leader.member
	getLag := func() int64 { return member.countBytesBetween(member.getMatchIndex(lagging), member.storage.commit) }
	if w.runUntil(time.Minute, func() bool {
		return getLag() > maxLagBytes || member.isCaughtUp(lagging) && member.getMatchIndex(lagging) > 100
	}); !member.isCaughtUp(lagging) {
		t.Errorf("the follower lags by %d bytes, expected it to catch up under the load", getLag())
	}
}

// startOutrunFollower returns a leader whose sends wait for its log, as an engine's do, and whose links all have a queue.
func startOutrunFollower(t *testing.T, followerRate int64) (w *world, leader, follower *machine) {
	w = newWorld(t, 1)
	w.limits, w.roundTrip = DefaultLimits(), 80*time.Millisecond
	leader, follower = w.startGroup(3).waitForLeader(), w.listFollowers()[0]
	follower.downlinkRate = followerRate
	leader.member.config.HasQueue = func(MemberID) bool { return true }
	var appendRecords func()
	appendRecords = func() {
		leader.call(func() {
			for leader.log.End()-leader.log.Committed() < 64<<10 {
				leader.getStore().writeKey(1, 2500, true)
			}
		})
		w.schedule(5*time.Millisecond, appendRecords)
	}
	appendRecords()
	return w, leader, follower
}

// This is an expected failure: the commits need only the faster follower, and holding them would let a slow one throttle its group.
// The limit of the follower's downlink stands for the smaller share that TCP gives its connection.
func TestUnevenSharesOfTheUplinkLeaveAFollowerBehind(t *testing.T) {
	const maxLagBytes = 5 << 20
	w, leader, follower := startOutrunFollower(t, 450e3)
	member := leader.member
	getLag := func() int64 {
		return member.countBytesBetween(member.getMatchIndex(follower.id), member.storage.commit)
	}
	if !w.runUntil(40*time.Second, func() bool { return getLag() > maxLagBytes }) {
		t.Errorf("the follower lags by %d bytes, expected over %d; remove the known issue", getLag(), maxLagBytes)
	}
}

func TestSlowFollowerSlowsNoCommitsBesideOtherTraffic(t *testing.T) {
	countCommittedBytes := func(followerRate int64) store.Position {
		w, leader, _ := startOutrunFollower(t, followerRate)
		w.runFor(20 * time.Second)
		return leader.log.Committed()
	}
	if full, actual := countCommittedBytes(0), countCommittedBytes(100e3); actual < full*95/100 {
		t.Errorf("%d bytes are committed, expected about %d", actual, full)
	}
}
