package meshtest

// Invariant: a group's procedure finishes, or ends with its cause and a next step that works. Only a possible loss voids tokens, and each does.

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/problem"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

const dataLossCommand = "accept-data-loss"

// acceptDataLossAt repeats the command if its refusal says so. It ignores other refusals, because a machine may store no lost log, or not its best copy.
func acceptDataLossAt(machines ...*relaytest.Relay) {
	time.Sleep(5 * time.Second)
	for _, machine := range machines {
		relaytest.WaitUntil(fmt.Sprint(machine, " decides on ", dataLossCommand), func() bool {
			_, err := machine.RunCommand(dataLossCommand, "--yes")
			return err == nil || !strings.Contains(err.Error(), "repeat the command")
		})
		time.Sleep(time.Second)
	}
}

func expectErrorText(err error, expected string) {
	if err == nil || !strings.Contains(err.Error(), expected) {
		relaytest.Failf("the error is %v, expected one with %q", err, expected)
	}
}

func isShownAsReady(asked, machine *relaytest.Relay) (isReady bool, output string) {
	output, _ = asked.RunCommand("group", "status")
	return regexp.MustCompile(`(?m)^` + machine.String() + ` .*  ready$`).MatchString(output), output
}

// splitByVoters returns the machines that store the shard at index, and the others.
func splitByVoters(group *relaytest.Group, index int) (voters, others []*relaytest.Relay) {
	names := group.Machines[0].GetOwnGroupStatus().Shards[index].Voters
	for _, machine := range group.Machines {
		if slices.Contains(names, machine.String()) {
			voters = append(voters, machine)
		} else {
			others = append(others, machine)
		}
	}
	return voters, others
}

func TestRestoredMajorityWaitsForAnAcceptedLoss(t *testing.T) {
	type restore func(machine *relaytest.Relay, data relaytest.Backup)
	unpack := func(_ *relaytest.Relay, data relaytest.Backup) { data.Restore() }
	wipe := func(machine *relaytest.Relay, _ relaytest.Backup) { machine.Data.Wipe() }
	keep := func(*relaytest.Relay, relaytest.Backup) {}
	declare := func(machine *relaytest.Relay, data relaytest.Backup) {
		data.RestoreInPlace()
		relaytest.Must(machine.RunCommand("declare-restore"))
	}
	relaytest.RunTable(t, map[string][]restore{
		"three copies": {unpack, unpack, unpack}, "three declarations": {declare, declare, declare},
		"one copy and two empty disks": {wipe, unpack, wipe}, "two copies and an original": {unpack, declare, keep},
	}, func(t *testing.T, mesh *relaytest.Mesh, restores []restore) {
		group, member, outsider := startGroup(mesh)
		var backups []relaytest.Backup
		for _, machine := range group.Machines {
			backups = append(backups, machine.Data.BackUp())
		}
		member.AddToken()
		member.Revoke()
		for index, machine := range group.Machines {
			machine.LosePower()
			restores[index](machine, backups[index])
		}
		for _, machine := range group.Machines {
			machine.Start()
		}
		time.Sleep(10 * time.Second)
		if refusal := member.ExpectReadRefusal(client.CodeNotReady); strings.Contains(refusal.Message, dataLossCommand) {
			t.Errorf("an account gets %q, expected no advice for the operator", refusal.Message)
		}
		if !hasProblemText(member.Home, problem.NotReady, dataLossCommand) {
			t.Errorf("the problems are %q, expected one that names %s", member.Home.GetStatus().Problems, dataLossCommand)
		}
		acceptDataLossAt(group.Machines...)
		group.WaitForRedundancy()
		member.ExpectReadRefusal(client.CodeUnauthorized)
		member.Token = strings.Fields(relaytest.Must(member.Home.RunCommand("account", "token", "reissue", "--all")))[2]
		if member.Deliver(outsider, "second"); len(member.ListEvents(client.EventDataLoss)) != 1 {
			t.Errorf("the events are %+v, expected one data_loss", member.ListEvents())
		}
	})
}

// An earlier release has written no origin files, but the host's own log has identified its directory since its first start.
func TestLogsWithoutOriginsWaitOnlyIfTheyAreCopies(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"copies": true, "originals": false}, func(t *testing.T, mesh *relaytest.Mesh, areCopies bool) {
		group, member, outsider := startGroup(mesh)
		for _, machine := range group.Machines {
			relaytest.WaitUntil("the host's first start ends", func() bool { return strings.Contains(machine.ReadLog(), "the log is ready") })
		}
		for _, machine := range group.Machines {
			machine.LosePower()
			for _, path := range relaytest.Must(filepath.Glob(filepath.Join(machine.Data.Path, "group/*/*/*/origin"))) {
				relaytest.Check(os.Remove(path))
			}
			if areCopies {
				machine.Data.BackUp().Restore()
			}
		}
		for _, machine := range group.Machines {
			machine.Start()
		}
		if time.Sleep(10 * time.Second); areCopies {
			expectOutage(t, mesh, member, "restored disk")
		} else {
			member.Deliver(outsider, "second")
		}
	})
}

func TestMachinesAreRestoredOneAtATimeWithoutLoss(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, member, outsider := startGroup(mesh)
		for _, machine := range group.Machines {
			machine.LosePower()
			machine.Data.BackUp().Restore()
			relaytest.Must(machine.RunCommand("declare-restore"))
			machine.Start()
			group.WaitForRedundancy()
		}
		for _, machine := range group.Machines {
			machine.LosePower()
		}
		for _, machine := range group.Machines {
			machine.Start()
		}
		if member.Deliver(outsider, "second"); len(member.ListEvents(client.EventDataLoss)) != 0 {
			t.Errorf("the events are %+v, expected no data_loss", member.ListEvents())
		}
	})
}

func TestRebootedMachineAcceptsNoLossBesideALeader(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(2)
		group := mesh.StartGroupWithVoters(5, 1, 5)
		member := group.Machines[0].CreateAccount("member")
		mesh.PublishEpoch()
		_, followers := group.WaitForRedundancy()
		dead, rebooted := followers[2], followers[3]
		time.Sleep(time.Second)
		dead.Kill()
		rebooted.LosePower()
		rebooted.Start()
		time.Sleep(5 * time.Second)
		expectErrorText(relaytest.GetError(rebooted.RunCommand(dataLossCommand, "--yes")), "has a leader")
		relaytest.Must(rebooted.RunCommand("group", "remove", dead.String()))
		member.At(rebooted).Deliver(users[1], "first")
	})
}

func TestAcceptedLossPrefersTheCopyOfAMachineThatJoinedLater(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		group, members, outsider := startSpreadGroup(mesh, 3, 4)
		outdated := group.Machines[0]
		outdated.Stop()
		added := group.AddMachine()
		shards := added.GetOwnGroupStatus().Shards
		moved := members[slices.IndexFunc(shards, func(shard client.GroupShard) bool { return !slices.Contains(shard.Voters, outdated.String()) })].At(added)
		outsider.Deliver(moved, "confirmed")
		time.Sleep(time.Second)
		group.Machines[1].Kill()
		group.Machines[2].Kill()
		time.Sleep(3 * time.Second)
		outdated.Start()
		acceptDataLossAt(outdated, added)
		group.WaitForLeader()
		moved.ReissueToken()
		moved.ExpectBodies("confirmed")
	})
}

func TestRestartedMachineIsReadyOnlyWhenItsShardsServe(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, _, _ := startGroup(mesh)
		dead, rebooted := group.Machines[0], group.Machines[1]
		dead.Kill()
		rebooted.LosePower()
		rebooted.Start()
		time.Sleep(2 * time.Second)
		if isReady, output := isShownAsReady(rebooted, rebooted); isReady {
			t.Errorf("the status is %q, expected %s not to be ready", output, rebooted)
		}
		if !hasProblemText(rebooted, problem.GroupDegraded, dead.String()) {
			t.Errorf("the problems are %q, expected %s for %s", rebooted.GetStatus().Problems, problem.GroupDegraded, dead)
		}
		dead.Start()
		relaytest.WaitUntil("the machine is shown as ready", func() bool { isReady, _ := isShownAsReady(rebooted, rebooted); return isReady })
	})
}

func TestRemovedMachineJoinsAgain(t *testing.T) {
	type join struct{ isWiped, isReaddressed, isOtherGroup bool }
	relaytest.RunTable(t, map[string]join{
		"empty disk": {isWiped: true}, "new address": {isReaddressed: true}, "another group": {isOtherGroup: true},
	}, func(t *testing.T, mesh *relaytest.Mesh, current join) {
		group, members, outsider := startSpreadGroup(mesh, 4, 2)
		removed := group.Machines[3]
		removed.Kill()
		relaytest.Must(group.Machines[0].RunCommand("group", "remove", removed.String()))
		switch {
		case current.isWiped:
			removed.Data.Wipe()
		case current.isReaddressed:
			removed.ChangeAddress()
		default:
			group = mesh.StartShardedGroup(3, 2)
		}
		removed.Start()
		time.Sleep(2 * time.Second)
		expectOutage(t, mesh, members[0].At(removed), "removed")
		relaytest.Check(removed.TryJoin(group.CreateInvitation()))
		if removed.Restart(); !current.isOtherGroup {
			members[0].At(removed).Deliver(outsider, "first")
		}
		relaytest.WaitUntil("the machine is shown as ready", func() bool { isReady, _ := isShownAsReady(group.Machines[0], removed); return isReady })
	})
}

func TestKeysFromBeforeTheJoinAreRefused(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		mesh.Start(2)
		group, joined := mesh.StartGroup(1), mesh.AddRelay()
		joined.Start()
		keys := joined.Keys.BackUp()
		relaytest.Check(joined.TryJoin(group.CreateInvitation()))
		joined.Stop()
		keys.Restore()
		joined.Start()
		expectErrorText(joined.WaitForExit(), "lacks "+config.GroupFile)
	})
}

func TestJoinWithAWrongAddressEndsWithTheCauseAndCanBeRepeated(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"at once": false, "after its removal": true}, func(t *testing.T, mesh *relaytest.Mesh, isRemoved bool) {
		group, _, _ := startGroup(mesh)
		first, newcomer := group.Machines[0], mesh.AddRelay()
		newcomer.Start()
		wrongAddress := strings.Replace(newcomer.GetGroupAddress(), ":7402", ":7420", 1)
		_, err := newcomer.RunCommand("group", "join", group.CreateInvitation(), "--name", newcomer.String(), "--address", wrongAddress, "--listen", newcomer.GetGroupAddress())
		expectErrorText(err, "the right --address")
		if !hasProblemText(first, problem.GroupDegraded, newcomer.String()) {
			t.Errorf("the problems are %q, expected %s for %s", first.GetStatus().Problems, problem.GroupDegraded, newcomer)
		}
		expectErrorText(relaytest.GetError(first.RunCommand("group", "remove", group.Machines[1].String())), "group remove "+newcomer.String())
		if isRemoved {
			relaytest.Must(first.RunCommand("group", "remove", newcomer.String()))
		}
		relaytest.Check(newcomer.TryJoin(group.CreateInvitation()))
		if machines := first.GetOwnGroupStatus().Machines; len(machines) != 4 {
			t.Errorf("the machines are %+v, expected four", machines)
		}
	})
}

// correctAddress follows the guide for a running machine whose address has changed.
func correctAddress(moved *relaytest.Relay) {
	moved.Stop()
	directory := config.Directory(moved.Keys.Path)
	settings := relaytest.Must(directory.ReadGroup())
	settings.Self.Address, settings.Self.URL = moved.GetGroupAddress(), moved.GetURL()
	relaytest.Check(directory.WriteGroup(*settings))
	moved.Start()
}

func TestReaddressedMachineNamesItsAddress(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, member, outsider := startGroup(mesh)
		moved := group.Machines[2]
		formerAddress := moved.GetGroupAddress()
		moved.Stop()
		moved.ChangeAddress()
		moved.Start()
		time.Sleep(10 * time.Second)
		if !hasProblemText(moved, problem.NotReady, "do not connect to this one at "+formerAddress) || hasProblemText(moved, problem.NotReady, dataLossCommand) {
			t.Errorf("the problems are %q, expected one with the address and without %s", moved.GetStatus().Problems, dataLossCommand)
		}
		expectErrorText(relaytest.GetError(moved.RunCommand(dataLossCommand, "--yes")), "do not connect to this one")
		correctAddress(moved)
		group.WaitForRedundancy()
		member.At(moved).Deliver(outsider, "second")
	})
}

func TestGroupWithOnlyNewAddressesNamesTheStep(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, member, outsider := startGroup(mesh)
		for _, machine := range group.Machines {
			machine.Kill()
			machine.ChangeAddress()
			machine.Start()
		}
		for _, machine := range group.Machines {
			correctAddress(machine)
		}
		time.Sleep(10 * time.Second)
		first := group.Machines[0]
		if !hasProblemText(first, problem.NotReady, `"others" in `+config.GroupFile) {
			t.Errorf("the problems are %q, expected one that names the others' addresses", first.GetStatus().Problems)
		}
		first.Stop()
		directory := config.Directory(first.Keys.Path)
		settings := relaytest.Must(directory.ReadGroup())
		for index := range settings.Others {
			settings.Others[index].Address = group.Machines[index+1].GetGroupAddress()
		}
		relaytest.Check(directory.WriteGroup(*settings))
		first.Start()
		group.WaitForRedundancy()
		member.Deliver(outsider, "second")
	})
}

func TestRemovalDoesNotWaitForAnotherLostMachine(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, members, _ := startSpreadGroup(mesh, 5, 6)
		survivors, lost := group.Machines[:3], group.Machines[3:]
		for _, machine := range lost {
			machine.Kill()
		}
		acceptDataLossAt(survivors...)
		for _, machine := range lost {
			relaytest.Must(survivors[0].RunCommand("group", "remove", machine.String()))
			for _, member := range members {
				relaytest.Must(survivors[0].Admin.ListTokens(t.Context(), member.ID))
			}
		}
		group.WaitForRedundancy()
	})
}

func TestLostShardStopsNoOtherAndReturnsWithALateSurvivor(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, members, outsider := startSpreadGroup(mesh, 5, 5)
		lost, survivors := splitByVoters(group, 0)
		for _, machine := range lost {
			machine.Kill()
		}
		acceptDataLossAt(survivors...)
		added := group.AddMachine()
		var lostShards []int
		for index, shard := range added.GetOwnGroupStatus().Shards {
			if len(shard.Voters) == 0 {
				lostShards = append(lostShards, index)
			}
		}
		listed := relaytest.Must(added.RunCommand("account", "list"))
		expectErrorText(relaytest.GetError(added.RunCommand("account", "list", "--json")), "no machine that has a copy")
		expectErrorText(relaytest.GetError(added.RunCommand("account", "token", "reissue", "--all")), fmt.Sprint("shards ", lostShards, " are omitted"))
		for index, member := range members {
			if isLost := slices.Contains(lostShards, index); strings.Contains(listed, member.ID) == isLost {
				t.Errorf("the list is %q, expected it to have %s unless its shard is in %v", listed, member, lostShards)
			} else if !isLost && relaytest.Must(added.Admin.ListTokens(t.Context(), member.ID))[0].Void {
				t.Errorf("the token of %s is still void", member)
			}
		}
		if !slices.ContainsFunc(members, func(member *relaytest.Account) bool {
			return relaytest.GetRefusal(relaytest.GetError(member.At(added).ReadEvents(""))).Code == client.CodeUnauthorized
		}) {
			t.Errorf("no replaced token gets 401 while the shards %v are lost, expected those of the recovered shards to", lostShards)
		}

		lost[0].Start()
		acceptDataLossAt(lost[0])
		relaytest.WaitUntil("the late survivor has passed its shards on", func() bool {
			return added.GetOwnGroupStatus().Balanced && hasProblemText(lost[0], problem.NotReady, "was removed")
		})
		relaytest.Check(lost[0].TryJoin(relaytest.Must(added.Admin.CreateGroupInvitation(t.Context(), 0)).Invitation))
		member := members[0].At(added)
		member.ReissueToken()
		member.Deliver(outsider, "first")
	})
}

func TestErasedMachineDeniesNoOther(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		group, _, _ := startGroup(mesh)
		erased := group.Machines[0]
		erased.Kill()
		erased.Data.Wipe()
		mesh.Partition(erased)
		erased.Start()
		expectErrorText(relaytest.GetError(erased.RunCommand("group", "drain", group.Machines[1].String(), "--undo")), "has not copied the list of machines")
	})
}
