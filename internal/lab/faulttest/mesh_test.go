package faulttest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/lab/bench"
	"mosaiccommons.example/hypermesh/internal/lab/graphgen"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

const (
	conditionTimeout = 2 * time.Minute
	pollInterval     = 150 * time.Millisecond

	counterDelivered = "delivery_messages_delivered"
)

// mesh is a script's view of a cluster under load. Its methods fail the test on any error.
type mesh struct {
	*bench.Controller
	t           *testing.T
	cluster     *cluster.Cluster
	load        *workload.Workload
	follows     *graphgen.Graph // of the next epoch to publish
	epochNumber uint64          // of the last published epoch
	historyPath string
	probes      map[int]*probe // by relay; only those in use
}

// waitUntil polls check until it returns nil.
func (m *mesh) waitUntil(check func() error) {
	m.t.Helper()
	m.waitWithTimeout(conditionTimeout, check)
}

func (m *mesh) waitWithTimeout(timeout time.Duration, check func() error) {
	m.t.Helper()
	deadline := time.Now().Add(timeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			m.t.Fatalf("at %v, after a timeout of %v: %v", m.GetOffset().Round(time.Second), timeout, err)
		}
		time.Sleep(pollInterval)
	}
}

// extendFault keeps the current state for duration in the full form.
func extendFault(duration time.Duration) { time.Sleep(selectByForm(0, duration)) }

func (m *mesh) injectFault(action workload.Action, relays ...int) {
	m.t.Helper()
	requireNoError(m.t, m.ApplyFault(action, relays...))
	for _, relay := range relays {
		if action == workload.Kill {
			m.cluster.Processes[relay].WaitExit()
		}
	}
}

// restartRelays returns once relays are ready again.
func (m *mesh) restartRelays(relays ...int) {
	m.t.Helper()
	m.injectFault(workload.Restart, relays...)
	m.waitForStatus(relays, "ready", func(status *client.RelayStatus) bool { return status.Ready })
}

func (m *mesh) waitForStatus(relays []int, description string, isExpected func(*client.RelayStatus) bool) {
	m.t.Helper()
	for _, relay := range relays {
		m.waitUntil(func() error {
			status, err := m.cluster.Processes[relay].QueryStatus(m.t.Context())
			if err == nil && !isExpected(&status) {
				err = fmt.Errorf("relay %d is not %s: epoch %d, reached %s, replicas %v, problems %q",
					relay, description, status.Epoch, status.Reached, status.Replicas, status.Problems)
			}
			return err
		})
	}
}

func (m *mesh) updateConditions(relay int, change func(*config.Conditions)) {
	m.t.Helper()
	requireNoError(m.t, m.cluster.Processes[relay].UpdateConditions(change))
	m.cluster.Processes[relay].Signal(config.ConditionsSignal)
}

// waitForCounter returns the increase of a counter's total over baseline, once it is at least minIncrease.
func (m *mesh) waitForCounter(baseline map[string]uint64, name string, minIncrease uint64) (increase uint64) {
	m.t.Helper()
	m.waitUntil(func() error {
		if increase = m.SumCounters()[name] - baseline[name]; increase < minIncrease {
			return fmt.Errorf("counter %s rose by %d, expected at least %d", name, increase, minIncrease)
		}
		return nil
	})
	return increase
}

// waitForTraffic returns once the relays have delivered some more messages.
func (m *mesh) waitForTraffic() {
	m.t.Helper()
	m.waitForCounter(m.SumCounters(), counterDelivered, selectByForm[uint64](40, 300))
}

func (m *mesh) selectRelays(isSelected func(relay int) bool) (relays []int) {
	for relay := range m.load.RelayCount {
		if isSelected(relay) {
			relays = append(relays, relay)
		}
	}
	return relays
}

func (m *mesh) listRelaysExcept(excluded ...int) []int {
	return m.selectRelays(func(relay int) bool { return !slices.Contains(excluded, relay) })
}

// findBusiestAccount returns the account that getAccount returns for the most rows of the trace.
func (m *mesh) findBusiestAccount(getAccount func(workload.Send) workload.Account) (account workload.Account, relay int) {
	rowCounts := make([]int, len(m.load.Homes))
	for _, send := range m.load.Trace {
		rowCounts[getAccount(send)]++
	}
	account = workload.Account(slices.Index(rowCounts, slices.Max(rowCounts)))
	return account, int(m.load.Homes[account])
}

func (m *mesh) findHotRecipient() (account workload.Account, relay int) {
	return m.findBusiestAccount(func(send workload.Send) workload.Account { return send.Recipient })
}

// newGraphBuilder holds m.follows and the probe accounts. changeAccount may be nil.
func (m *mesh) newGraphBuilder(changeAccount func(*graph.Account)) *graph.Builder {
	builder := &graph.Builder{TestKeys: true}
	addAccount := func(handle string, stake uint64) int {
		account := graph.Account{ID: identity.DeriveAccountID(handle), Handle: handle, Stake: stake}
		if changeAccount != nil {
			changeAccount(&account)
		}
		return builder.AddAccount(account)
	}
	for account := range uint32(m.follows.AccountCount()) {
		addAccount(m.follows.Handle(account), m.follows.Stake(account))
	}
	for follower := range m.follows.AccountCount() {
		for _, followee := range m.follows.Follows(uint32(follower)) {
			builder.AddFollow(follower, int(followee))
		}
	}
	for relay := range m.load.RelayCount {
		builder.AddFollow(addAccount(formatProbeHandle(relay), 1), relay)
	}
	return builder
}

func (m *mesh) buildSnapshot(changeAccount func(*graph.Account)) *graph.Snapshot {
	snapshot, err := m.newGraphBuilder(changeAccount).Build()
	requireNoError(m.t, err)
	return snapshot
}

// publishEpoch hands m.follows to one relay as the next epoch. changeAccount may be nil.
func (m *mesh) publishEpoch(relay int, changeAccount func(*graph.Account)) {
	m.t.Helper()
	m.publishGraph(relay, m.newGraphBuilder(changeAccount))
}

// publishGraph returns the snapshot, which is valid until the end of the test.
func (m *mesh) publishGraph(relay int, builder *graph.Builder) *graph.Snapshot {
	m.t.Helper()
	m.epochNumber++
	path := m.cluster.GetScratchPath(fmt.Sprintf("epoch-%d.snapshot", m.epochNumber))
	snapshot, err := builder.BuildFile(path)
	requireNoError(m.t, err)
	m.t.Cleanup(func() { _ = snapshot.Close() })
	m.waitUntil(func() error {
		return m.cluster.PublishEpoch(m.t.Context(), m.epochNumber, path, getEpochLead(), m.cluster.Processes[relay:relay+1])
	})
	return snapshot
}

func getEpochLead() time.Duration { return selectByForm(time.Second, 10*time.Second) }

// waitForEpoch returns once relays have activated the last published epoch.
func (m *mesh) waitForEpoch(relays []int) {
	m.t.Helper()
	m.waitForStatus(relays, fmt.Sprint("in epoch ", m.epochNumber), func(status *client.RelayStatus) bool { return status.Epoch == m.epochNumber })
}
