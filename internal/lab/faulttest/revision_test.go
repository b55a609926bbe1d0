package faulttest

import (
	"testing"

	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

// The history's check fails if two relays report different digests for an epoch.
func TestRevisionsReachRelaysThatMissedEpochsOrLostTheirCache(t *testing.T) {
	t.Parallel()
	Scenario{ChangeSettings: UsePrivateCaches}.RunScript(t, func(m *Mesh) {
		const absent, wiped = 3, 4
		sender, recipient := m.GetProbe(5), m.GetProbe(absent)
		snapshot := m.BuildSnapshot(nil)
		publishRevision := func(change func(*graph.Builder)) {
			m.follows = m.follows.ChangeAccounts(0.1, m.epochNumber)
			builder := m.newGraphBuilder(nil)
			builder.Previous = snapshot
			change(builder)
			snapshot = m.publishGraph(0, builder)
		}

		angles := m.sampleAngles()
		m.InjectFault(workload.Kill, absent)
		publishRevision(func(builder *graph.Builder) {
			builder.AddFollow(builder.AddAccount(graph.Account{Handle: "brief", Stake: 1}), 0)
		})
		m.WaitForEpoch(m.ListRelaysExcept(absent))
		movedCount := 0
		for index, angle := range m.sampleAngles() {
			if angle != angles[index] {
				movedCount++
			}
		}
		if movedCount == 0 || movedCount > len(angles)/4 {
			t.Errorf("%d of %d accounts moved, expected some and at most a quarter", movedCount, len(angles))
		}

		pending := sender.SendMessage(recipient)
		publishRevision(func(*graph.Builder) {}) // removes the new account
		m.InjectFault(workload.Wipe, wiped)
		publishRevision(func(*graph.Builder) {})
		m.WaitForEpoch(m.ListRelaysExcept(absent, wiped))
		m.RestartRelays(absent, wiped)
		m.WaitForEpoch(m.ListRelaysExcept())
		pending.WaitForDelivery()
		m.RequireProgress(SelectAll)
		if snapshot.RevisionCount() != 3 {
			t.Errorf("the last epoch has %d revisions, expected 3", snapshot.RevisionCount())
		}
	})
}
