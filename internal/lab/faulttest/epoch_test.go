package faulttest

import (
	"math"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

// usePrivateCaches makes every relay but the first download each snapshot and compute its
// addresses, so that equal digests are evidence.
func usePrivateCaches(relay int, settings *config.Settings) {
	if relay > 0 {
		settings.CacheDirectory = ""
	}
}

// sampleAngles returns some accounts' angles in the active epoch of relay 0.
func (m *mesh) sampleAngles() (angles []float64) {
	for _, handle := range m.load.Handles[:100] {
		address, err := m.cluster.Processes[0].Client.GetAddress(m.t.Context(), handle)
		requireNoError(m.t, err)
		angles = append(angles, address.Angle)
	}
	return angles
}

// requireMovedShare checks the share of accounts that are over one degree from their earlier angles.
func (m *mesh) requireMovedShare(earlier []float64, minShare float64) {
	m.t.Helper()
	share := 0.0
	for index, angle := range m.sampleAngles() {
		if math.Abs(math.Remainder(angle-earlier[index], 2*math.Pi)) > math.Pi/180 {
			share += 1 / float64(len(earlier))
		}
	}
	if m.t.Logf("epoch %d moved %.0f%% of the accounts by over one degree", m.epochNumber, 100*share); share < minShare {
		m.t.Errorf("expected a share of at least %v", minShare)
	}
}

// replaceGraph gives the same accounts unrelated follows in the next epoch.
func (m *mesh) replaceGraph() {
	m.follows = generateGraph(m.t, m.follows.AccountCount(), m.epochNumber+1)
}

func TestEpochChangesWithLateRelaysClockSkewAndPartition(t *testing.T) {
	t.Parallel()
	result := scenario{changeSettings: usePrivateCaches}.runScript(t, func(m *mesh) {
		const clockSkew = 10 * time.Minute
		lateness := selectByForm(5*time.Second, 150*time.Second)
		late := m.selectRelays(func(relay int) bool { return relay%5 == 3 })
		for relay := range m.load.RelayCount {
			m.updateConditions(relay, func(c *config.Conditions) { c.ClockOffset.Duration = time.Duration(relay%3-1) * clockSkew / 2 })
		}
		for _, relay := range late {
			m.updateConditions(relay, func(c *config.Conditions) { c.EpochDelay.Duration = lateness })
		}

		angles := m.sampleAngles()
		m.follows = m.follows.ChangeAccounts(0.1, 1)
		m.publishEpoch(0, nil)
		m.waitForEpoch(m.listRelaysExcept(late...))
		m.requireMovedShare(angles, 0.05)
		m.requireProgress(selectWithin(m.listRelaysExcept(late...)))
		m.requireProgress(func(observed *observedMessage) bool { return observed.source%5 == 3 })
		extendFault(lateness - getEpochLead())
		m.waitForEpoch(late)
		m.requireProgress(selectAll)

		angles = m.sampleAngles()
		odd := m.selectRelays(func(relay int) bool { return relay%2 == 1 })
		punctual := m.listRelaysExcept(append(late, odd...)...)
		m.injectFault(workload.Partition, odd...)
		inOldEpoch := m.getProbe(0).sendMessage(m.getProbe(1))
		m.replaceGraph()
		m.publishEpoch(0, nil)
		m.waitForEpoch(punctual)
		m.requireMovedShare(angles, 0.9)
		inNewEpoch := m.getProbe(0).sendMessage(m.getProbe(1))
		extendFault(30 * time.Second)
		m.requireProgress(selectWithin(punctual, odd))
		m.injectFault(workload.Heal)
		resubmitAndDeliver(inOldEpoch, inNewEpoch)
		extendFault(lateness)
		m.waitForEpoch(m.listRelaysExcept())
	})
	if len(result.DeliveredByEpoch) != 3 || len(result.Digests) != 3 {
		t.Errorf("deliveries by epoch are %v and digests %v, expected 3 epochs", result.DeliveredByEpoch, result.Digests)
	}
}

// The shared cache holds the first manifest, so a wiped relay can activate epoch 1 before it has
// loaded the epochs that its restored messages are pinned to.
func TestWipedRelayKeepsMessagesOfNewerEpochs(t *testing.T) {
	t.Parallel()
	scenario{}.runScript(t, func(m *mesh) {
		sender, recipient := m.getProbe(4), m.getProbe(5)
		m.injectFault(workload.Kill, recipient.relay)
		var pending []*probeMessage
		for range 2 {
			m.replaceGraph()
			m.publishEpoch(0, nil)
			m.waitForEpoch(m.listRelaysExcept(recipient.relay))
			pending = append(pending, sender.sendMessage(recipient))
		}
		m.injectFault(workload.Wipe, sender.relay)
		m.updateConditions(sender.relay, func(c *config.Conditions) { c.EpochDelay.Duration = selectByForm(time.Second, 20*time.Second) })
		m.restartRelays(sender.relay, recipient.relay)
		next := sender.sendMessage(recipient)
		t.Logf("messages were pending in epochs %d and %d; the first after the restore is in epoch %d", pending[0].saved.Epoch, pending[1].saved.Epoch, next.saved.Epoch)
		for _, sent := range append(pending, next) {
			sent.waitForDelivery()
		}
	})
}

var shortRetentionLimits = []string{"epoch.retention=30s", "epoch.message_lifetime=15s"}

func (m *mesh) waitForRemovalOfOldEpochs() {
	m.t.Helper()
	m.waitForStatus(m.listRelaysExcept(), "holding only the last epoch", func(status *client.RelayStatus) bool {
		return status.Epoch == m.epochNumber && len(status.HeldEpochs) == 1
	})
}

// A message that a wiped relay pinned to the first epoch now could only fail.
func TestWipedRelayDoesNotSendInRemovedEpoch(t *testing.T) {
	skipUnlessFull(t)
	t.Parallel()
	scenario{limits: shortRetentionLimits}.runScript(t, func(m *mesh) {
		for range 2 {
			m.replaceGraph()
			m.publishEpoch(0, nil)
			m.waitForEpoch(m.listRelaysExcept())
		}
		m.waitForRemovalOfOldEpochs()
		m.replaceGraph()
		m.publishEpoch(0, nil)
		m.injectFault(workload.Wipe, 4)
		m.updateConditions(4, func(c *config.Conditions) { c.EpochDelay.Duration = 3 * time.Second })
		m.restartRelays(4)
		m.getProbe(4).sendMessage(m.getProbe(5)).waitForDelivery()
	})
}

func TestPendingMessageFollowsAccountAfterHandlesAreSwapped(t *testing.T) {
	t.Parallel()
	scenario{}.runScript(t, func(m *mesh) {
		sender, first, second := m.getProbe(3), m.getProbe(4), m.getProbe(5)
		m.injectFault(workload.Kill, first.relay)
		pending := sender.sendMessage(first)
		newHandles := map[string]string{first.handle: second.handle, second.handle: first.handle}
		m.publishEpoch(0, func(account *graph.Account) {
			if handle, isRenamed := newHandles[account.Handle]; isRenamed {
				account.Handle = handle
			}
		})
		first.handle, second.handle = second.handle, first.handle
		m.waitForEpoch(m.listRelaysExcept(first.relay))
		later := sender.sendMessage(first)
		m.restartRelays(first.relay)
		m.waitForEpoch([]int{first.relay})
		pending.waitForDelivery()
		later.waitForDelivery()
	})
}
