package group

import (
	"testing"
	"time"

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
