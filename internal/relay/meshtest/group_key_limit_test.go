package meshtest

// Invariant: a machine that has learned of its removal keeps none of the group's secrets.

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func readGroupSeed(machine *relaytest.Relay) config.SecretSeed {
	return relaytest.Must(config.Directory(machine.Keys.Path).ReadGroup()).Seed
}

func TestRemovedMachineErasesTheGroupsSecrets(t *testing.T) {
	relaytest.RunTable(t, map[string]func(removed *relaytest.Relay, remove func()){
		"it runs on": func(_ *relaytest.Relay, remove func()) {
			remove()
			time.Sleep(time.Minute + 2*time.Second)
		},
		"it is stopped": func(removed *relaytest.Relay, remove func()) {
			remove()
			removed.Stop()
		},
		"it returns": func(removed *relaytest.Relay, remove func()) {
			removed.LosePower()
			remove()
			removed.Start()
			time.Sleep(time.Minute + 2*time.Second)
		},
	}, func(t *testing.T, mesh *relaytest.Mesh, leave func(removed *relaytest.Relay, remove func())) {
		group, member, outsider := startGroup(mesh)
		remaining, removed := group.Machines[0], group.AddMachine()
		leave(removed, func() { relaytest.Must(remaining.RunCommand("group", "remove", removed.String())) })
		if readGroupSeed(removed) == readGroupSeed(remaining) || removed.GetAdminToken() == remaining.GetAdminToken() {
			t.Error("the removed machine has the group's key or admin token, expected neither")
		}
		if !removed.IsRunning() {
			removed.Start()
		}
		expectOutage(t, mesh, member.At(removed), "removed")
		relaytest.Check(removed.TryJoin(group.CreateInvitation()))
		member.At(removed).Deliver(outsider, "after the join")
	})
}

// This is an expected failure: a group's key never changes, and only the machine itself can erase its copy.
func TestRemovedMachineKeepsTheGroupsKey(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		mesh.Start(3)
		group := mesh.StartGroup(4)
		remaining, removed := group.Machines[0], group.Machines[3]
		group.WaitForRedundancy()
		removed.LosePower()
		relaytest.Must(remaining.RunCommand("group", "remove", removed.String()))
		if readGroupSeed(removed) != readGroupSeed(remaining) {
			t.Error("the removed machine lacks the group's current key; remove the known issue")
		}
	})
}
