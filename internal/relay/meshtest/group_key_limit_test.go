package meshtest

import (
	"testing"

	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// This is an expected failure: a group's key never changes, and its TLS certificate is derived from it.
func TestRemovedMachineKeepsTheGroupsKey(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		mesh.Start(3)
		group := mesh.StartGroup(4)
		remaining, removed := group.Machines[0], group.Machines[3]
		group.WaitForRedundancy()
		relaytest.Must(remaining.RunCommand("group", "remove", removed.String()))
		group.WaitForRedundancy()
		current, kept := relaytest.Must(config.Directory(remaining.Keys.Path).ReadGroup()), relaytest.Must(config.Directory(removed.Keys.Path).ReadGroup())
		if kept == nil || kept.Seed != current.Seed {
			t.Error("the removed machine lacks the group's current key; remove the known issue")
		}
	})
}
