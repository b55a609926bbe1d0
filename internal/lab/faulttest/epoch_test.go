package faulttest

import (
	"math"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

// sampleAngles returns some accounts' angles in the active epoch of relay 0.
func (m *Mesh) sampleAngles() (angles []float64) {
	for _, handle := range m.Load.Handles[:100] {
		address, err := m.Cluster.Processes[0].Client.GetAddress(m.T.Context(), handle)
		RequireNoError(m.T, err)
		angles = append(angles, address.Angle)
	}
	return angles
}

// requireMovedShare checks the share of accounts that are over one degree from their earlier angles.
func (m *Mesh) requireMovedShare(earlier []float64, minShare float64) {
	m.T.Helper()
	share := 0.0
	for index, angle := range m.sampleAngles() {
		if math.Abs(math.Remainder(angle-earlier[index], 2*math.Pi)) > math.Pi/180 {
			share += 1 / float64(len(earlier))
		}
	}
	if m.T.Logf("epoch %d moved %.0f%% of the accounts by over one degree", m.epochNumber, 100*share); share < minShare {
		m.T.Errorf("expected a share of at least %v", minShare)
	}
}

func TestEpochChangesWithLateRelaysClockSkewAndPartition(t *testing.T) {
	t.Parallel()
	result := Scenario{ChangeSettings: UsePrivateCaches}.RunScript(t, func(m *Mesh) {
		const clockSkew = 10 * time.Minute
		lateness := SelectByForm(5*time.Second, 150*time.Second)
		late := m.SelectRelays(func(relay int) bool { return relay%5 == 3 })
		for relay := range m.Load.RelayCount {
			m.updateConditions(relay, func(c *config.Conditions) { c.ClockOffset.Duration = time.Duration(relay%3-1) * clockSkew / 2 })
		}
		for _, relay := range late {
			m.updateConditions(relay, func(c *config.Conditions) { c.EpochDelay.Duration = lateness })
		}

		angles := m.sampleAngles()
		m.follows = m.follows.ChangeAccounts(0.1, 1)
		m.PublishEpoch(0, nil)
		m.WaitForEpoch(m.ListRelaysExcept(late...))
		m.requireMovedShare(angles, 0.05)
		m.RequireProgress(SelectWithin(m.ListRelaysExcept(late...)))
		m.RequireProgress(func(observed *ObservedMessage) bool { return observed.Source%5 == 3 })
		ExtendFault(lateness - getEpochLead())
		m.WaitForEpoch(late)
		m.RequireProgress(SelectAll)

		angles = m.sampleAngles()
		odd := m.SelectRelays(func(relay int) bool { return relay%2 == 1 })
		punctual := m.ListRelaysExcept(append(late, odd...)...)
		m.InjectFault(workload.Partition, odd...)
		inOldEpoch := m.GetProbe(0).SendMessage(m.GetProbe(1))
		m.ReplaceGraph()
		m.PublishEpoch(0, nil)
		m.WaitForEpoch(punctual)
		m.requireMovedShare(angles, 0.9)
		inNewEpoch := m.GetProbe(0).SendMessage(m.GetProbe(1))
		ExtendFault(30 * time.Second)
		m.RequireProgress(SelectWithin(punctual, odd))
		m.InjectFault(workload.Heal)
		ResubmitAndDeliver(inOldEpoch, inNewEpoch)
		ExtendFault(lateness)
		m.WaitForEpoch(m.ListRelaysExcept())
	})
	if len(result.DeliveredByEpoch) != 3 || len(result.Digests) != 3 {
		t.Errorf("deliveries by epoch are %v and digests %v, expected 3 epochs", result.DeliveredByEpoch, result.Digests)
	}
}

// The shared cache holds the first manifest, so a wiped relay can activate epoch 1 before it has
// loaded the epochs that its restored messages are pinned to.
func TestWipedRelayKeepsMessagesOfNewerEpochs(t *testing.T) {
	t.Parallel()
	Scenario{}.RunScript(t, func(m *Mesh) {
		sender, recipient := m.GetProbe(4), m.GetProbe(5)
		m.InjectFault(workload.Kill, recipient.Relay)
		var pending []*ProbeMessage
		for range 2 {
			m.ReplaceGraph()
			m.PublishEpoch(0, nil)
			m.WaitForEpoch(m.ListRelaysExcept(recipient.Relay))
			pending = append(pending, sender.SendMessage(recipient))
		}
		m.InjectFault(workload.Wipe, sender.Relay)
		m.updateConditions(sender.Relay, func(c *config.Conditions) { c.EpochDelay.Duration = SelectByForm(time.Second, 20*time.Second) })
		m.RestartRelays(sender.Relay, recipient.Relay)
		next := sender.SendMessage(recipient)
		t.Logf("messages were pending in epochs %d and %d; the first after the restore is in epoch %d", pending[0].Saved.Epoch, pending[1].Saved.Epoch, next.Saved.Epoch)
		for _, sent := range append(pending, next) {
			sent.WaitForDelivery()
		}
	})
}

// A message that a wiped relay pinned to the first epoch now could only fail.
func TestWipedRelayDoesNotSendInRemovedEpoch(t *testing.T) {
	SkipUnlessFull(t)
	t.Parallel()
	Scenario{Limits: ShortRetentionLimits}.RunScript(t, func(m *Mesh) {
		for range 2 {
			m.ReplaceGraph()
			m.PublishEpoch(0, nil)
			m.WaitForEpoch(m.ListRelaysExcept())
		}
		m.WaitForRemovalOfOldEpochs()
		m.ReplaceGraph()
		m.PublishEpoch(0, nil)
		m.InjectFault(workload.Wipe, 4)
		m.updateConditions(4, func(c *config.Conditions) { c.EpochDelay.Duration = 3 * time.Second })
		m.RestartRelays(4)
		m.GetProbe(4).SendMessage(m.GetProbe(5)).WaitForDelivery()
	})
}

func TestPendingMessageFollowsAccountAfterHandlesAreSwapped(t *testing.T) {
	t.Parallel()
	Scenario{}.RunScript(t, func(m *Mesh) {
		sender, first, second := m.GetProbe(3), m.GetProbe(4), m.GetProbe(5)
		m.InjectFault(workload.Kill, first.Relay)
		pending := sender.SendMessage(first)
		newHandles := map[string]string{first.Handle: second.Handle, second.Handle: first.Handle}
		m.PublishEpoch(0, func(account *graph.Account) {
			if handle, isRenamed := newHandles[account.Handle]; isRenamed {
				account.Handle = handle
			}
		})
		first.Handle, second.Handle = second.Handle, first.Handle
		m.WaitForEpoch(m.ListRelaysExcept(first.Relay))
		later := sender.SendMessage(first)
		m.RestartRelays(first.Relay)
		m.WaitForEpoch([]int{first.Relay})
		pending.WaitForDelivery()
		later.WaitForDelivery()
	})
}
