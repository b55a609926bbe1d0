package grouplink

import (
	"log/slog"
	"net"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/group"
	"mosaiccommons.example/hypermesh/internal/group/layout"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// startMachines returns machines 1 and 2, once the first is linked to the second.
func startMachines(t *testing.T, handleFrame func(from, to group.MemberID, shardIndex int, frame []byte)) (networks [2]*Network) {
	t.Helper()
	var machines [2]Machine
	var listeners [2]net.Listener
	for index := range machines {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		machines[index], listeners[index] = Machine{ID: layout.MachineID(index + 1), Address: listener.Addr().String()}, listener
	}
	linkChanges := make(chan struct{}, 100)
	for index := range networks {
		network, err := New(t.Context(), Config{
			Seed: identity.Seed{1}, Self: machines[index], Others: []Machine{machines[1-index]}, Listener: listeners[index], Logger: slog.New(slog.DiscardHandler),
			HandleFrame: handleFrame, HandleLinkChange: func() { linkChanges <- struct{}{} }, SaveMachines: func([]Machine) error { return nil },
			IsRemoved: func(group.MemberID) bool { return false }, HasLeft: func(group.MemberID) bool { return false }, GetConditions: func(string) (time.Duration, bool) { return 0, false },
			ReadUptime: func() clock.BootTime { return clock.BootTime{} }, SaveUptimes: func(map[layout.MachineID]UptimePair) {},
		})
		if err != nil {
			t.Fatal(err)
		}
		networks[index] = network
		network.Start()
		t.Cleanup(network.Close)
	}
	for networks[0].FindLink(2) == nil {
		<-linkChanges
	}
	return networks
}

func TestControlFramesOvertakeLogData(t *testing.T) {
	// These are the version and the kind of a frame; see docs/design/group-log.md.
	appendFrame, responseFrame := []byte{1, 1}, []byte{1, 2}
	responses := make(chan struct{}, 1)
	networks := startMachines(t, func(_, _ group.MemberID, _ int, frame []byte) {
		if frame[1] == responseFrame[1] {
			responses <- struct{}{}
		} else {
			<-t.Context().Done()
		}
	})
	networks[0].Send(1, 2, 0, appendFrame)
	networks[0].Send(1, 2, 0, responseFrame)
	select {
	case <-responses:
	case <-time.After(time.Minute):
		t.Fatal("the response waits behind an append that its receiver does not finish")
	}
}

func TestStalledBulkLaneStopsControlFramesAndASlowOneDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newLink(t.Context(), nil)
		expectControlFrame := func(description string, isExpected bool) {
			t.Helper()
			link.checkBulkLane(silenceTimeout)
			size := len(link.queues[LaneControl].frames)
			link.queueFrames(LaneControl, kindMemberFrame, 0, nil, []byte{1})
			if isQueued := len(link.queues[LaneControl].frames) > size; isQueued != isExpected {
				t.Errorf("%s: a control frame is queued: %t, expected %t", description, isQueued, isExpected)
			}
		}
		const pingCount = 10
		for range pingCount {
			link.queueFrames(LaneBulk, kindDocumentEnd, 0, nil, make([]byte, pingSpacing))
		}
		for range pingCount {
			time.Sleep(silenceTimeout / 2)
			expectControlFrame("slow", true)
			link.bulkProgress.recordAnswer()
		}
		time.Sleep(time.Minute)
		link.queueFrames(LaneBulk, kindMemberFrame, 0, nil, []byte{1})
		expectControlFrame("idle", true)
		time.Sleep(2 * silenceTimeout)
		expectControlFrame("stalled", false)
		link.bulkProgress.recordAnswer()
		expectControlFrame("resumed", true)
	})
}

func TestLinkHasAQueueWhileItsReceiverReadsNothing(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports a socket's queue")
	}
	resumed := make(chan struct{})
	networks := startMachines(t, func(group.MemberID, group.MemberID, int, []byte) {
		select {
		case <-resumed:
		case <-t.Context().Done():
		}
	})
	appendFrame := append([]byte{1, 1}, make([]byte, 40<<10)...)
	waitForQueue := func(isExpected bool, poll func()) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); networks[0].HasQueue(2) != isExpected; time.Sleep(time.Millisecond) {
			if poll(); time.Now().After(deadline) {
				t.Fatalf("HasQueue is %t, expected %t", !isExpected, isExpected)
			}
		}
	}
	waitForQueue(true, func() { networks[0].Send(1, 2, 0, appendFrame) })
	close(resumed)
	waitForQueue(false, func() { networks[0].Send(1, 2, 0, appendFrame[:2]) })
}
