package storage

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/lab/faulttest"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

func hasCurrentReplicas(status *client.RelayStatus) bool {
	return len(status.Replicas) >= 2 && !slices.ContainsFunc(status.Replicas, func(replica client.Replica) bool { return replica.State != "caught_up" })
}

// No client reads until the end, so each mailbox passes through replicas that were wiped before.
func TestUnreadMessagesSurviveLossOfEveryDiskInTurn(t *testing.T) {
	t.Parallel()
	faulttest.Scenario{}.RunScript(t, func(m *faulttest.Mesh) {
		relays := m.ListRelaysExcept()[:faulttest.SelectByForm(4, m.Load.RelayCount)]
		for _, relay := range relays {
			m.SetReading(relay, false)
			defer m.SetReading(relay, true)
		}
		m.WaitForTraffic()
		for _, relay := range relays {
			// A commit makes the relay notice a replica that has lost its copy.
			m.GetProbe(relay).SendMessage(m.GetProbe(relay)).WaitForDelivery()
			m.WaitForStatus([]int{relay}, "replicated", hasCurrentReplicas)
			m.InjectFault(workload.Wipe, relay)
			m.RestartRelays(relay)
		}
	})
}

// listReplicas returns the relays that hold the log of relay.
func listReplicas(m *faulttest.Mesh, relay int) (replicas []int) {
	m.WaitForStatus([]int{relay}, "replicated", func(status *client.RelayStatus) bool {
		replicas = m.SelectRelays(func(candidate int) bool {
			return slices.ContainsFunc(status.Replicas, func(replica client.Replica) bool { return replica.Endpoint == m.Cluster.Processes[candidate].Endpoint })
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
			faulttest.Scenario{}.RunScript(t, func(m *faulttest.Mesh) {
				victim := m.GetProbe(4)
				backup := takeBackup(m, victim.Relay)
				m.WaitForTraffic()
				replicas := listReplicas(m, victim.Relay)
				sender := m.GetProbe(m.ListRelaysExcept(append(replicas, victim.Relay)...)[0])
				unread := sender.SendMessage(victim)
				sender.WaitForEvent(faulttest.ConditionTimeout, client.EventDelivered, unread.Saved.ID)
				m.InjectFault(workload.Kill, victim.Relay)
				m.InjectFault(workload.Pause, replicas...)
				damage.applyTo(backup)
				m.InjectFault(workload.Restart, victim.Relay)
				later := sender.SendMessage(victim)

				time.Sleep(faulttest.SelectByForm(3*time.Second, 30*time.Second))
				err := victim.CallAPI(faulttest.RequestTimeout, victim.ReadEvents)
				if t.Log("reading returned", err); err == nil && (len(victim.Events) == 0 || victim.Events[0].ID != unread.Saved.ID) {
					t.Errorf("the relay answered without the delivered message: %+v", victim.Events)
				}
				m.InjectFault(workload.Resume, replicas...)
				later.WaitForDelivery()
			})
		})
	}
}

// The kills also hit the victim's restores and its replicas. Only the victim ever loses its disk.
func TestRandomKillsDuringRestores(t *testing.T) {
	t.Parallel()
	faulttest.Scenario{}.RunScript(t, func(m *faulttest.Mesh) {
		_, victim := m.FindHotRecipient()
		backup, random := takeBackup(m, victim), rand.New(rand.NewPCG(1, 2))
		for range faulttest.SelectByForm(15, 300) {
			killed := []int{victim, random.IntN(m.Load.RelayCount), random.IntN(m.Load.RelayCount)}
			m.InjectFault(workload.Kill, killed...)
			dataDamages[random.IntN(len(dataDamages))].applyTo(backup)
			m.InjectFault(workload.Restart, slices.Compact(slices.Sorted(slices.Values(killed)))...)
			time.Sleep(10 * time.Millisecond << random.IntN(8))
		}
	})
}
