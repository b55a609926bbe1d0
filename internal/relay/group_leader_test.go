package relay

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/group"
	"mosaiccommons.example/hypermesh/internal/group/runner"
	"mosaiccommons.example/hypermesh/internal/overlay"
)

// newTermWithoutNode returns a term that has no member either.
func newTermWithoutNode(t *testing.T) *term {
	created := &term{
		Relay:   &Relay{process: &process{logger: slog.New(slog.DiscardHandler)}, running: t.Context(), primary: &shard{}},
		machine: &groupMachine{}, owner: &groupShard{},
	}
	created.health.Store(&termHealth{})
	created.owner.peers.Store(&overlay.PeerList{})
	return created
}

func startSoleVoter(t *testing.T) *groupMember {
	source := newOSClock()
	opened, err := runner.Open(runner.Config{
		Member: group.Config{
			ID: 1, Name: "log", Send: func(group.MemberID, []byte) {}, Random: rand.NewChaCha8([32]byte{}),
			Logger: slog.New(slog.DiscardHandler), Syncs: new(counter.Counter), Limits: group.DefaultLimits(),
		},
		Path: t.TempDir(), OpenDirectory: disk.OpenSystemDirectory, ReadClock: newSystemClock(source).readClock,
		NewTimer:           func(expire func() bool) (runner.Timer, error) { return source.NewTimer(expire) },
		HandleLeaderChange: func() {}, HandleFailure: func(err error) { t.Error(err) },
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(opened.Close)
	opened.RunStep(func(now clock.Instant, member *group.Member) { err = member.CreateGroup(now) })
	if err != nil {
		t.Fatal(err)
	}
	return &groupMember{Runner: opened, id: 1, lifetime: t.Context()}
}

// It runs in real time, because virtual time stands still while a mutex is awaited.
func TestHandoverDrainsTheMemberOfAStalledNode(t *testing.T) {
	t.Parallel()
	stalled := newTermWithoutNode(t)
	stalled.member = startSoleVoter(t)
	awaitCanLead := func(expected bool) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
			if status := stalled.member.GetStatus(); status.CanLead == expected && !status.IsDiskStalled {
				return
			} else if time.Now().After(deadline) {
				t.Fatalf("the member's status is %+v, expected CanLead to be %t", status, expected)
			}
		}
	}
	awaitCanLead(true)
	stalled.primary.mutex.Lock() // for ever, so handOver never returns
	go stalled.handOver(2)
	awaitCanLead(false)
}

func TestStopEndsTheWaitForRoutes(t *testing.T) {
	for name, test := range map[string]struct{ sentAfter, stoppedAfter, expected time.Duration }{
		"they leave":        {2 * time.Second, time.Hour, 2 * time.Second},
		"they do not leave": {time.Hour, time.Hour, sharingTimeout},
		"the machine stops": {time.Hour, time.Second, time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			leading, startedAt := newTermWithoutNode(t), time.Now()
			defer time.AfterFunc(test.stoppedAfter, func() { leading.machine.setDraining(true) }).Stop()
			leading.awaitSharing(func(int) bool { return time.Since(startedAt) < test.sentAfter }, sharingTimeout)
			if elapsed := time.Since(startedAt); elapsed < test.expected || elapsed > test.expected+termPollInterval {
				t.Errorf("%s: the wait took %v, expected %v", name, elapsed, test.expected)
			}
		})
	}
}
