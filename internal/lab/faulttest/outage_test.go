package faulttest

import (
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

// rankRelaysByHub orders the relays by the follower count of their most followed account.
func (m *Mesh) rankRelaysByHub() []int {
	snapshot, followerCounts := m.BuildSnapshot(nil), make([]int, m.Load.RelayCount)
	for account, home := range m.Load.Homes {
		index, _ := snapshot.FindHandle(m.Load.Handles[account])
		followerCounts[home] = max(followerCounts[home], len(snapshot.Followers(index)))
	}
	return slices.SortedStableFunc(slices.Values(m.ListRelaysExcept()), func(a, b int) int { return followerCounts[b] - followerCounts[a] })
}

// requireRepair checks that the relays other than stopped deliver all their messages. In the full
// form, 99.9% of those delivered from 30 s after stoppedAt must need only one attempt.
func (m *Mesh) requireRepair(stoppedAt time.Duration, stopped []int) {
	m.T.Helper()
	const (
		repairTimeout, sampleDuration = 30 * time.Second, 30 * time.Second
		counterFirstAttempts          = "delivery_first_attempts_delivered"
	)
	isLive := SelectWithin(m.ListRelaysExcept(stopped...))
	m.RequireProgress(isLive)
	if !*IsFull {
		return
	}
	time.Sleep(stoppedAt + repairTimeout - m.GetOffset())
	before := m.SumCounters()
	time.Sleep(sampleDuration)
	after := m.SumCounters()
	getIncrease := func(name string) uint64 { return after[name] - before[name] }
	m.T.Logf("%d relays stopped: %d of %d deliveries were first attempts", len(stopped), getIncrease(counterFirstAttempts), getIncrease(counterDelivered))
	if getIncrease(counterFirstAttempts)*1000 <= getIncrease(counterDelivered)*999 {
		m.T.Errorf("expected over 99.9%% first attempts; meanwhile links fell silent %d times and %d copies were discarded",
			getIncrease("link_silences"), getIncrease("delivery_packets_rejected.duplicate"))
	}
	m.RequireProgress(isLive)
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
				SkipUnlessFull(t)
			}
			t.Parallel()
			Scenario{}.RunScript(t, func(m *Mesh) {
				var stopped []int
				ranking := m.rankRelaysByHub()
				for _, percentage := range []int{10, 30} {
					stopped = ranking[:(m.Load.RelayCount*percentage+99)/100]
					live := m.ListRelaysExcept(stopped...)
					if variant.changesEpoch {
						m.ReplaceGraph()
						m.PublishEpoch(live[0], nil)
						time.Sleep(getEpochLead())
					}
					m.InjectFault(variant.stop, stopped...)
					stoppedAt := m.GetOffset()
					m.WaitForEpoch(live)
					m.requireRepair(stoppedAt, stopped)
				}
				m.InjectFault(variant.resume, stopped...)
			})
		})
	}
}

func TestPartitionSidesKeepWorkingAndMerge(t *testing.T) {
	t.Parallel()
	for _, action := range []workload.Action{workload.Partition, workload.PartitionOneWay} {
		t.Run(string(action), func(t *testing.T) {
			t.Parallel()
			Scenario{}.RunScript(t, func(m *Mesh) {
				// The upper half has no bootstrap relay. The longer partition outlasts every link across it.
				upper := m.SelectRelays(func(relay int) bool { return relay >= m.Load.RelayCount/2 })
				for _, duration := range SelectByForm([]time.Duration{0}, []time.Duration{10 * time.Second, 2 * time.Minute}) {
					m.InjectFault(action, upper...)
					time.Sleep(duration)
					m.RequireProgress(SelectWithin(upper))
					m.RequireProgress(SelectWithin(m.ListRelaysExcept(upper...)))
					m.InjectFault(workload.Heal)
					m.RequireBacklogDelivery(15 * time.Second)
				}
			})
		})
	}
}

func TestIsolatedRelayRefusesSends(t *testing.T) {
	t.Parallel()
	Scenario{}.RunScript(t, func(m *Mesh) {
		m.InjectFault(workload.Partition, 4)
		unconfirmed := m.GetProbe(4).SendUntilRefused(m.GetProbe(5), 0, client.CodeNotReady)
		incoming := m.GetProbe(5).SendMessage(m.GetProbe(4))
		ExtendFault(time.Minute)
		m.InjectFault(workload.Heal)
		m.RequireBacklogDelivery(15 * time.Second)
		ResubmitAndDeliver(append(unconfirmed, incoming)...)
	})
}

func TestWholeNetworkRestarts(t *testing.T) {
	t.Parallel()
	for name, hostedShare := range map[string]float64{"all accounts hosted": 1, "one account in ten hosted": 0.1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Scenario{HostedShare: hostedShare}.RunScript(t, func(m *Mesh) {
				for range SelectByForm(1, 3) {
					m.RequireProgress(SelectAll)
					ExtendFault(10 * time.Second)
					_, hotRelay := m.FindHotRecipient()
					m.InjectFault(workload.Kill, hotRelay) // so that many relays have pending messages
					pending := m.GetProbe(m.ListRelaysExcept(hotRelay)[0]).SendMessage(m.GetProbe(hotRelay))
					m.WaitForTraffic()
					m.InjectFault(workload.Kill, m.ListRelaysExcept()...)
					m.InjectFault(workload.Restart, m.ListRelaysExcept()...)
					m.RequireBacklogDelivery(30 * time.Second)
					pending.WaitForDelivery()
				}
				m.RequireProgress(SelectAll)
			})
		})
	}
}
