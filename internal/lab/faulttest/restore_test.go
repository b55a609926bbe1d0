package faulttest

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

func hasCurrentReplicas(status *client.RelayStatus) bool {
	return len(status.Replicas) >= 2 && !slices.ContainsFunc(status.Replicas, func(replica client.Replica) bool { return replica.State != "caught_up" })
}

// No client reads until the end, so each mailbox passes through replicas that were wiped before.
func TestUnreadMessagesSurviveLossOfEveryDiskInTurn(t *testing.T) {
	t.Parallel()
	scenario{}.runScript(t, func(m *mesh) {
		relays := m.listRelaysExcept()[:selectByForm(4, m.load.RelayCount)]
		for _, relay := range relays {
			m.SetReading(relay, false)
			defer m.SetReading(relay, true)
		}
		m.waitForTraffic()
		for _, relay := range relays {
			// A commit makes the relay notice a replica that has lost its copy.
			m.getProbe(relay).sendMessage(m.getProbe(relay)).waitForDelivery()
			m.waitForStatus([]int{relay}, "replicated", hasCurrentReplicas)
			m.injectFault(workload.Wipe, relay)
			m.restartRelays(relay)
		}
	})
}

// listReplicas returns the relays that hold the log of relay.
func (m *mesh) listReplicas(relay int) (replicas []int) {
	m.waitForStatus([]int{relay}, "replicated", func(status *client.RelayStatus) bool {
		replicas = m.selectRelays(func(candidate int) bool {
			return slices.ContainsFunc(status.Replicas, func(replica client.Replica) bool { return replica.Endpoint == m.cluster.Processes[candidate].Endpoint })
		})
		return hasCurrentReplicas(status)
	})
	return replicas
}

// A relay whose replicas do not answer must either wait, or still have every confirmed message.
func TestRestartWhileReplicasArePaused(t *testing.T) {
	t.Parallel()
	for _, damage := range dataDamages {
		t.Run(damage.name, func(t *testing.T) {
			t.Parallel()
			scenario{}.runScript(t, func(m *mesh) {
				victim := m.getProbe(4)
				backup := m.takeBackup(victim.relay)
				m.waitForTraffic()
				replicas := m.listReplicas(victim.relay)
				sender := m.getProbe(m.listRelaysExcept(append(replicas, victim.relay)...)[0])
				unread := sender.sendMessage(victim)
				sender.waitForEvent(conditionTimeout, client.EventDelivered, unread.saved.ID)
				m.injectFault(workload.Kill, victim.relay)
				m.injectFault(workload.Pause, replicas...)
				damage.applyTo(backup)
				m.injectFault(workload.Restart, victim.relay)
				later := sender.sendMessage(victim)

				time.Sleep(selectByForm(3*time.Second, 30*time.Second))
				err := victim.callAPI(requestTimeout, victim.readEvents)
				if t.Log("reading returned", err); err == nil && (len(victim.events) == 0 || victim.events[0].ID != unread.saved.ID) {
					t.Errorf("the relay answered without the delivered message: %+v", victim.events)
				}
				m.injectFault(workload.Resume, replicas...)
				later.waitForDelivery()
			})
		})
	}
}

// The kills also hit the victim's restores and its replicas. Only the victim ever loses its disk.
func TestRandomKillsDuringRestores(t *testing.T) {
	t.Parallel()
	scenario{}.runScript(t, func(m *mesh) {
		_, victim := m.findHotRecipient()
		backup, random := m.takeBackup(victim), rand.New(rand.NewPCG(1, 2))
		for range selectByForm(15, 300) {
			killed := []int{victim, random.IntN(m.load.RelayCount), random.IntN(m.load.RelayCount)}
			m.injectFault(workload.Kill, killed...)
			dataDamages[random.IntN(len(dataDamages))].applyTo(backup)
			m.injectFault(workload.Restart, slices.Compact(slices.Sorted(slices.Values(killed)))...)
			time.Sleep(10 * time.Millisecond << random.IntN(8))
		}
	})
}
