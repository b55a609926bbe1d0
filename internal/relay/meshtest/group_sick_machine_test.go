package meshtest

// Invariant: a machine of a group with a failing disk, a stalled client or outdated addresses is never worse than a dead one.

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/dial"
	"mosaiccommons.example/hypermesh/internal/group/grouplink"
	"mosaiccommons.example/hypermesh/internal/problem"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func hasProblemText(machine *relaytest.Relay, code problem.Code, text string) bool {
	return slices.ContainsFunc(machine.GetStatus().ProblemDetails, func(listed client.Problem) bool {
		return listed.Code == string(code) && strings.Contains(listed.Message, text)
	})
}

func TestGroupServesThroughAFailingDisk(t *testing.T) {
	type fault struct {
		begin, end func(*relaytest.Disk)
		code       problem.Code
		cause      string
		timeout    time.Duration
	}
	free := func(d *relaytest.Disk) { d.SetFreeBytes(1 << 40) }
	relaytest.RunTable(t, map[string]fault{
		"full":           {(*relaytest.Disk).KeepFull, free, problem.GroupDiskFull, " is full", 2500 * time.Millisecond},
		"stalled writes": {(*relaytest.Disk).StallWrites, (*relaytest.Disk).Resume, problem.GroupDiskStalled, " does not complete", 5 * time.Second},
	}, func(t *testing.T, mesh *relaytest.Mesh, current fault) {
		group, members, _ := startSpreadGroup(mesh, 3, 3)
		sick, healthy := group.Machines[0], group.Machines[1]
		current.begin(sick.Data)
		for endsAt := time.Now().Add(15 * time.Second); time.Now().Before(endsAt); time.Sleep(500 * time.Millisecond) { // balancing starts after 10 s
			startedAt := time.Now()
			for _, member := range members {
				member.At(sick).Send(members[0], "during")
			}
			if elapsed := time.Since(startedAt); elapsed > current.timeout {
				t.Errorf("the sends took %v, expected at most %v", elapsed, current.timeout)
			}
		}
		for index, shard := range healthy.GetOwnGroupStatus().Shards {
			if shard.Leader == sick.String() || shard.SpareVoters != 0 {
				t.Errorf("shard %d has leader %s and %d spare voters, expected another leader and 0", index, shard.Leader, shard.SpareVoters)
			}
		}
		if text := sick.String() + current.cause; !hasProblemText(sick, current.code, text) || !hasProblemText(healthy, problem.GroupDegraded, text) || healthy.HasProblem(current.code) {
			t.Errorf("the problems are %q and %q, expected %q in both", sick.GetStatus().Problems, healthy.GetStatus().Problems, text)
		}
		current.end(sick.Data)
		waitForLeaderCounts(healthy, group.Machines, 1, 1, 1)
		deliverInRing(members, sick, "after")
		if sick.HasProblem(current.code) || healthy.HasProblem(problem.GroupDegraded) {
			t.Errorf("the problems are %q and %q after the fault, expected none", sick.GetStatus().Problems, healthy.GetStatus().Problems)
		}
	})
}

// blockedStream blocks its user until the context ends, after the bytes of prefix if it is read.
type blockedStream struct {
	ctx    context.Context
	prefix []byte
}

func (s *blockedStream) Read(buffer []byte) (int, error) {
	if len(s.prefix) == 0 {
		<-s.ctx.Done()
		return 0, io.ErrUnexpectedEOF
	}
	count := copy(buffer, s.prefix)
	s.prefix = s.prefix[count:]
	return count, nil
}

func TestStalledImportDelaysNoHandover(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(3)
		group := mesh.StartGroup(3)
		member := group.Machines[0].CreateAccount("member")
		mesh.PublishEpoch()
		leader, followers := group.WaitForRedundancy()
		relaytest.FillMailbox(users[1], users[0], 50)
		export := users[0].Export(leader)
		ctx, stop := context.WithCancel(t.Context())
		var importing sync.WaitGroup
		defer importing.Wait()
		defer stop()
		importing.Go(func() { _, _ = leader.Admin.ImportAccount(ctx, &blockedStream{ctx, export[:len(export)-100]}) })
		time.Sleep(time.Second)
		sendDuring(t, mesh, member.At(followers[0]), users[1], func() { relaytest.Must(leader.RunCommand("group", "drain")) })
		relaytest.Must(leader.RunCommand("group", "drain", "--undo"))
		time.Sleep(time.Second)
		if listed := followers[0].GetOwnGroupStatus().Shards[0].Followers; slices.ContainsFunc(listed, func(follower client.GroupFollower) bool { return !follower.CanLead }) {
			t.Errorf("the followers are %+v, expected that the former leader has ended its term and can lead", listed)
		}
	})
}

func TestOtherMachinesStayReadyDuringAChangeOfLeader(t *testing.T) {
	relaytest.RunTable(t, map[string]func(*relaytest.Relay){
		"drain": func(r *relaytest.Relay) { relaytest.Must(r.RunCommand("group", "drain")) },
		"stop":  (*relaytest.Relay).Stop,
		"kill":  (*relaytest.Relay).Kill,
	}, func(t *testing.T, mesh *relaytest.Mesh, leave func(*relaytest.Relay)) {
		group, members, _ := startSpreadGroup(mesh, 3, 3)
		deliverInRing(members, group.Machines[1], "before")
		time.Sleep(5 * time.Second)
		var checking sync.WaitGroup
		defer checking.Wait()
		for _, machine := range group.Machines[1:] {
			relaytest.Go(t, &checking, func() {
				for endsAt := time.Now().Add(7 * time.Second); time.Now().Before(endsAt); time.Sleep(2 * time.Millisecond) {
					relaytest.Check(machine.Client.CheckReady(t.Context()))
				}
			})
		}
		leave(group.Machines[0])
	})
}

func TestCutOffMachineSoonFailsItsReadinessCheck(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, _, _ := startSpreadGroup(mesh, 3, 3)
		group.Machines[0].WaitUntilReady()
		mesh.Partition(group.Machines[0])
		if time.Sleep(1500 * time.Millisecond); group.Machines[0].IsReady() {
			t.Error("the machine is ready 1.5s after it was cut off")
		}
	})
}

func TestProcessRestartsBesideADeadMachineAfterItsMarksWereDeleted(t *testing.T) {
	relaytest.RunTable(t, map[string]func(*relaytest.Relay){
		"stop at once": (*relaytest.Relay).Stop,
		"kill later":   func(r *relaytest.Relay) { time.Sleep(6 * time.Second); r.Kill() },
	}, func(_ *testing.T, mesh *relaytest.Mesh, endProcess func(*relaytest.Relay)) {
		group, members, _ := startSpreadGroup(mesh, 3, 3)
		restarted := group.Machines[1]
		group.Machines[2].Kill()
		deliverInRing(members, restarted, "before")
		for _, entry := range relaytest.Must(os.ReadDir(restarted.Memory.Path)) {
			relaytest.Check(os.RemoveAll(restarted.Memory.Path + "/" + entry.Name()))
		}
		endProcess(restarted)
		restarted.Start()
		group.WaitForLeader()
		deliverInRing(members, restarted, "after")
	})
}

func TestMachinesThatMissedEachOthersJoinsLink(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, _, _ := startSpreadGroup(mesh, 3, 4)
		first, second, third := group.Machines[0], group.Machines[1], group.Machines[2]
		second.Stop()
		fourth := group.AddMachine()
		fourth.Stop()
		second.Start()
		time.Sleep(4 * time.Second)
		first.Stop() // so that the second leads the roster, and admits the fifth
		third.Stop()
		first.Start()
		third.Start()
		time.Sleep(5 * time.Second)
		fifth := mesh.AddRelay()
		fifth.Start()
		relaytest.Must(fifth.Admin.JoinGroup(t.Context(), client.GroupJoin{
			Invitation: group.CreateInvitation(), GroupMachineSettings: client.GroupMachineSettings{Name: fifth.String(), Address: fifth.GetGroupAddress()},
		}))
		time.Sleep(3 * time.Second)
		fourth.Start()
		relaytest.WaitUntil("the fourth machine reaches all five", func() bool {
			machines := fourth.GetOwnGroupStatus().Machines
			return len(machines) == 5 && !slices.ContainsFunc(machines, func(machine client.GroupMachine) bool { return !machine.Reachable })
		})
	})
}

func countSegmentBytes(machine *relaytest.Relay) (byteCount int64) {
	for _, path := range relaytest.Must(filepath.Glob(machine.Data.Path + "/group/*/0/*/*.segment")) {
		byteCount += relaytest.Must(os.Stat(path)).Size()
	}
	return byteCount
}

func TestFollowersKeepTheReserveForNoticesAndAcknowledgements(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(3)
		group := mesh.StartGroup(3, "replica.min_segment_bytes=65536", "replica.max_segment_bytes=65536")
		sender, reader := group.Machines[0].CreateAccount("sender"), group.Machines[0].CreateAccount("reader")
		mesh.PublishEpoch()
		leader, followers := group.WaitForRedundancy()
		users[0].Deliver(reader, "unread")
		relays[1].Stop()
		for range 40 {
			sender.SendAll(slices.Repeat([]client.Message{{To: users[1].Handle, Body: "pending"}}, 50)...)
		}
		time.Sleep(10 * time.Second)
		for _, follower := range followers {
			if actual, expected := countSegmentBytes(follower), countSegmentBytes(leader)-2*65536; actual < expected {
				t.Errorf("%s has allocated %d bytes, expected at least %d, as the leader has with its reserve", follower, actual, expected)
			}
			follower.Data.KeepFull()
		}
		time.Sleep(time.Second)
		relaytest.Check(relaytest.AcknowledgeOneEvent(t, reader.At(leader)))
		time.Sleep(5 * time.Minute)
		if failedCount := len(sender.ListEvents(client.EventFailed)); failedCount != 2000 {
			t.Errorf("the sender has %d notices, expected 2000", failedCount)
		}
	})
}

func TestFailingDiskBlocksNoRemovalOfAnotherMachine(t *testing.T) {
	relaytest.RunTable(t, map[string]func(*relaytest.Disk){
		"full": (*relaytest.Disk).KeepFull, "stalled writes": (*relaytest.Disk).StallWrites,
	}, func(_ *testing.T, mesh *relaytest.Mesh, beginFault func(*relaytest.Disk)) {
		group, members, outsider := startSpreadGroup(mesh, 5, 4)
		operator, sick, removed := group.Machines[0], group.Machines[1], group.Machines[2]
		beginFault(sick.Data)
		defer sick.Data.Resume()
		for _, member := range members {
			member.At(operator).Deliver(outsider, "during")
		}
		relaytest.Must(operator.RunCommand("group", "remove", removed.String()))
		relaytest.Must(operator.RunCommand("group", "rebalance"))
	})
}

func TestAdmissionOfAFailedLeaderBlocksNoJoin(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, _, _ := startGroup(mesh)
		invitation := group.CreateInvitation()
		var fields struct{ Network string }
		relaytest.Check(json.Unmarshal(relaytest.Must(base64.RawURLEncoding.DecodeString(strings.TrimPrefix(invitation, grouplink.InvitationPrefix))), &fields))
		ctx := dial.NewContext(t.Context(), mesh.AddDevice().Dial)
		relaytest.Must(grouplink.Join(ctx, invitation, fields.Network, grouplink.Machine{Name: "lost", Address: "198.18.99.1:7402", RelayID: "lost", RecordVersion: uint8(record.LatestVersion)})) // as if the response were lost
		group.Machines[0].Kill()                                                                                                                                                                   // the creator leads the roster
		group.AddMachine()
		if machines := group.Machines[1].GetOwnGroupStatus().Machines; len(machines) != 4 {
			t.Errorf("the machines are %+v, expected four", machines)
		}
	})
}

func TestHungDiskBesideADeadMachineIsAnOutage(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, members, outsider := startSpreadGroup(mesh, 3, 1)
		leader, followers := group.WaitForRedundancy()
		member := members[0].At(leader)
		followers[0].Data.StallWrites()
		defer followers[0].Data.Resume()
		member.Deliver(outsider, "before")
		followers[1].Kill()
		time.Sleep(15 * time.Second)
		refusal := relaytest.ExpectRefusal(member.TrySend(outsider.Handle, "during"), client.CodeNotReady)
		if shard := leader.GetOwnGroupStatus().Shards[0]; leader.IsReady() || shard.Serving || !strings.Contains(refusal.Message, followers[0].String()) {
			t.Errorf("the leader is ready: %t, with the shard %+v and the refusal %q, expected an outage that names %s", leader.IsReady(), shard, refusal.Message, followers[0])
		}
		followers[0].Data.Resume()
		member.Deliver(outsider, "after")
	})
}
