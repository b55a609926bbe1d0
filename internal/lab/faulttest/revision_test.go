package faulttest

import (
	"testing"

	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

// The history's check fails if two relays report different digests for an epoch.
func TestRevisionsReachRelaysThatMissedEpochsOrLostTheirCache(t *testing.T) {
	t.Parallel()
	scenario{changeSettings: usePrivateCaches}.runScript(t, func(m *mesh) {
		const absent, wiped = 3, 4
		sender, recipient := m.getProbe(5), m.getProbe(absent)
		snapshot := m.buildSnapshot(nil)
		publishRevision := func(change func(*graph.Builder)) {
			m.follows = m.follows.ChangeAccounts(0.1, m.epochNumber)
			builder := m.newGraphBuilder(nil)
			builder.Previous = snapshot
			change(builder)
			snapshot = m.publishGraph(0, builder)
		}

		angles := m.sampleAngles()
		m.injectFault(workload.Kill, absent)
		publishRevision(func(builder *graph.Builder) {
			builder.AddFollow(builder.AddAccount(graph.Account{Handle: "brief", Stake: 1}), 0)
		})
		m.waitForEpoch(m.listRelaysExcept(absent))
		movedCount := 0
		for index, angle := range m.sampleAngles() {
			if angle != angles[index] {
				movedCount++
			}
		}
		if movedCount == 0 || movedCount > len(angles)/4 {
			t.Errorf("%d of %d accounts moved, expected some and at most a quarter", movedCount, len(angles))
		}

		pending := sender.sendMessage(recipient)
		publishRevision(func(*graph.Builder) {}) // removes the new account
		m.injectFault(workload.Wipe, wiped)
		publishRevision(func(*graph.Builder) {})
		m.waitForEpoch(m.listRelaysExcept(absent, wiped))
		m.restartRelays(absent, wiped)
		m.waitForEpoch(m.listRelaysExcept())
		pending.waitForDelivery()
		m.requireProgress(selectAll)
		if snapshot.RevisionCount() != 3 {
			t.Errorf("the last epoch has %d revisions, expected 3", snapshot.RevisionCount())
		}
	})
}
