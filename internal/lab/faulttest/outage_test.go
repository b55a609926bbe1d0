package faulttest

import (
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

// rankRelaysByHub orders the relays by the follower count of their most followed account.
func (m *mesh) rankRelaysByHub() []int {
	snapshot, followerCounts := m.buildSnapshot(nil), make([]int, m.load.RelayCount)
	for account, home := range m.load.Homes {
		index, _ := snapshot.FindHandle(m.load.Handles[account])
		followerCounts[home] = max(followerCounts[home], len(snapshot.Followers(index)))
	}
	return slices.SortedStableFunc(slices.Values(m.listRelaysExcept()), func(a, b int) int { return followerCounts[b] - followerCounts[a] })
}

// requireRepair checks that the relays other than stopped deliver all their messages. In the full
// form, 99.9% of those delivered from 30 s after stoppedAt must need only one attempt.
func (m *mesh) requireRepair(stoppedAt time.Duration, stopped []int) {
	m.t.Helper()
	const (
		repairTimeout, sampleDuration = 30 * time.Second, 30 * time.Second
		counterFirstAttempts          = "delivery_first_attempts_delivered"
	)
	isLive := selectWithin(m.listRelaysExcept(stopped...))
	m.requireProgress(isLive)
	if !*isFull {
		return
	}
	time.Sleep(stoppedAt + repairTimeout - m.GetOffset())
	before := m.SumCounters()
	time.Sleep(sampleDuration)
	after := m.SumCounters()
	getIncrease := func(name string) uint64 { return after[name] - before[name] }
	m.t.Logf("%d relays stopped: %d of %d deliveries were first attempts", len(stopped), getIncrease(counterFirstAttempts), getIncrease(counterDelivered))
	if getIncrease(counterFirstAttempts)*1000 <= getIncrease(counterDelivered)*999 {
		m.t.Errorf("expected over 99.9%% first attempts; meanwhile links fell silent %d times and %d copies were discarded",
			getIncrease("link_silences"), getIncrease("delivery_packets_rejected.duplicate"))
	}
	m.requireProgress(isLive)
}

func TestHubsAndThenThirtyPercentOfRelaysStop(t *testing.T) {
	t.Parallel()
	for _, variant := range []struct {
		name         string
		stop, resume workload.Action
		changesEpoch bool
	}{
		{"killed", workload.Kill, workload.Restart, false},
		{"paused", workload.Pause, workload.Resume, false},
		{"killed during an epoch change", workload.Kill, workload.Restart, true},
		{"paused during an epoch change", workload.Pause, workload.Resume, true},
	} {
		t.Run(variant.name, func(t *testing.T) {
			if !variant.changesEpoch {
				skipUnlessFull(t)
			}
			t.Parallel()
			scenario{}.runScript(t, func(m *mesh) {
				var stopped []int
				ranking := m.rankRelaysByHub()
				for _, percentage := range []int{10, 30} {
					stopped = ranking[:(m.load.RelayCount*percentage+99)/100]
					live := m.listRelaysExcept(stopped...)
					if variant.changesEpoch {
						m.replaceGraph()
						m.publishEpoch(live[0], nil)
						time.Sleep(getEpochLead())
					}
					m.injectFault(variant.stop, stopped...)
					stoppedAt := m.GetOffset()
					m.waitForEpoch(live)
					m.requireRepair(stoppedAt, stopped)
				}
				m.injectFault(variant.resume, stopped...)
			})
		})
	}
}

// requireBacklogDelivery waits for every message that is saved by now. In the full form that may
// take timeout at most.
func (m *mesh) requireBacklogDelivery(timeout time.Duration) {
	m.t.Helper()
	start := m.GetOffset()
	duration := m.waitForDelivery(start, selectAll) - start
	if m.t.Logf("the waiting messages arrived within %v", duration.Round(time.Millisecond)); duration > timeout && *isFull {
		m.t.Errorf("expected at most %v", timeout)
	}
}

func TestPartitionSidesKeepWorkingAndMerge(t *testing.T) {
	t.Parallel()
	for _, action := range []workload.Action{workload.Partition, workload.PartitionOneWay} {
		t.Run(string(action), func(t *testing.T) {
			t.Parallel()
			scenario{}.runScript(t, func(m *mesh) {
				// The upper half has no bootstrap relay. The longer partition outlasts every link across it.
				upper := m.selectRelays(func(relay int) bool { return relay >= m.load.RelayCount/2 })
				for _, duration := range selectByForm([]time.Duration{0}, []time.Duration{10 * time.Second, 2 * time.Minute}) {
					m.injectFault(action, upper...)
					time.Sleep(duration)
					m.requireProgress(selectWithin(upper))
					m.requireProgress(selectWithin(m.listRelaysExcept(upper...)))
					m.injectFault(workload.Heal)
					m.requireBacklogDelivery(15 * time.Second)
				}
			})
		})
	}
}

func TestIsolatedRelayRefusesSends(t *testing.T) {
	t.Parallel()
	scenario{}.runScript(t, func(m *mesh) {
		m.injectFault(workload.Partition, 4)
		unconfirmed := m.getProbe(4).sendUntilRefused(m.getProbe(5), 0, client.CodeNotReady)
		incoming := m.getProbe(5).sendMessage(m.getProbe(4))
		extendFault(time.Minute)
		m.injectFault(workload.Heal)
		m.requireBacklogDelivery(15 * time.Second)
		resubmitAndDeliver(append(unconfirmed, incoming)...)
	})
}

func TestWholeNetworkRestarts(t *testing.T) {
	t.Parallel()
	for name, hostedShare := range map[string]float64{"all accounts hosted": 1, "one account in ten hosted": 0.1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario{hostedShare: hostedShare}.runScript(t, func(m *mesh) {
				for range selectByForm(1, 3) {
					m.requireProgress(selectAll)
					extendFault(10 * time.Second)
					_, hotRelay := m.findHotRecipient()
					m.injectFault(workload.Kill, hotRelay) // so that many relays have pending messages
					pending := m.getProbe(m.listRelaysExcept(hotRelay)[0]).sendMessage(m.getProbe(hotRelay))
					m.waitForTraffic()
					m.injectFault(workload.Kill, m.listRelaysExcept()...)
					m.injectFault(workload.Restart, m.listRelaysExcept()...)
					m.requireBacklogDelivery(30 * time.Second)
					pending.waitForDelivery()
				}
				m.requireProgress(selectAll)
			})
		})
	}
}
