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

// Timeouts and intervals of a script's waits.
const (
	ConditionTimeout = 2 * time.Minute
	PollInterval     = 150 * time.Millisecond

	counterDelivered = "delivery_messages_delivered"
)

// Mesh is a script's view of a cluster under load. Its methods fail the test on any error.
type Mesh struct {
	*bench.Controller
	T           *testing.T
	Cluster     *cluster.Cluster
	Load        *workload.Workload
	follows     *graphgen.Graph // of the next epoch to publish
	epochNumber uint64          // of the last published epoch
	historyPath string
	probes      map[int]*Probe // by relay; only those in use
}

// WaitUntil polls check until it returns nil.
func (m *Mesh) WaitUntil(check func() error) {
	m.T.Helper()
	m.waitWithTimeout(ConditionTimeout, check)
}

func (m *Mesh) waitWithTimeout(timeout time.Duration, check func() error) {
	m.T.Helper()
	deadline := time.Now().Add(timeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			m.T.Fatalf("at %v, after a timeout of %v: %v", m.GetOffset().Round(time.Second), timeout, err)
		}
		time.Sleep(PollInterval)
	}
}

// ExtendFault keeps the current state for duration in the full form.
func ExtendFault(duration time.Duration) { time.Sleep(SelectByForm(0, duration)) }

// InjectFault applies action to relays.
func (m *Mesh) InjectFault(action workload.Action, relays ...int) {
	m.T.Helper()
	RequireNoError(m.T, m.ApplyFault(action, relays...))
	for _, relay := range relays {
		if action == workload.Kill {
			m.Cluster.Processes[relay].WaitExit()
		}
	}
}

// RestartRelays returns once relays are ready again.
func (m *Mesh) RestartRelays(relays ...int) {
	m.T.Helper()
	m.InjectFault(workload.Restart, relays...)
	m.WaitForStatus(relays, "ready", func(status *client.RelayStatus) bool { return status.Ready })
}

// WaitForStatus returns once the status of each of relays is as expected.
func (m *Mesh) WaitForStatus(relays []int, description string, isExpected func(*client.RelayStatus) bool) {
	m.T.Helper()
	for _, relay := range relays {
		m.WaitUntil(func() error {
			status, err := m.Cluster.Processes[relay].QueryStatus(m.T.Context())
			if err == nil && !isExpected(&status) {
				err = fmt.Errorf("relay %d is not %s: epoch %d, reached %s, replicas %v, problems %q",
					relay, description, status.Epoch, status.Reached, status.Replicas, status.Problems)
			}
			return err
		})
	}
}

func (m *Mesh) updateConditions(relay int, change func(*config.Conditions)) {
	m.T.Helper()
	RequireNoError(m.T, m.Cluster.Processes[relay].UpdateConditions(change))
	m.Cluster.Processes[relay].Signal(config.ConditionsSignal)
}

// WaitForCounter returns the increase of a counter's total over baseline, once it is at least minIncrease.
func (m *Mesh) WaitForCounter(baseline map[string]uint64, name string, minIncrease uint64) (increase uint64) {
	m.T.Helper()
	m.WaitUntil(func() error {
		if increase = m.SumCounters()[name] - baseline[name]; increase < minIncrease {
			return fmt.Errorf("counter %s rose by %d, expected at least %d", name, increase, minIncrease)
		}
		return nil
	})
	return increase
}

// WaitForTraffic returns once the relays have delivered some more messages.
func (m *Mesh) WaitForTraffic() {
	m.T.Helper()
	m.WaitForCounter(m.SumCounters(), counterDelivered, SelectByForm[uint64](40, 300))
}

// SelectRelays returns the indexes for which isSelected is true.
func (m *Mesh) SelectRelays(isSelected func(relay int) bool) (relays []int) {
	for relay := range m.Load.RelayCount {
		if isSelected(relay) {
			relays = append(relays, relay)
		}
	}
	return relays
}

// ListRelaysExcept returns the indexes of all other relays.
func (m *Mesh) ListRelaysExcept(excluded ...int) []int {
	return m.SelectRelays(func(relay int) bool { return !slices.Contains(excluded, relay) })
}

// findBusiestAccount returns the account that getAccount returns for the most rows of the trace.
func (m *Mesh) findBusiestAccount(getAccount func(workload.Send) workload.Account) (account workload.Account, relay int) {
	rowCounts := make([]int, len(m.Load.Homes))
	for _, send := range m.Load.Trace {
		rowCounts[getAccount(send)]++
	}
	account = workload.Account(slices.Index(rowCounts, slices.Max(rowCounts)))
	return account, int(m.Load.Homes[account])
}

// FindHotRecipient returns the account that the workload sends most to, and its home.
func (m *Mesh) FindHotRecipient() (account workload.Account, relay int) {
	return m.findBusiestAccount(func(send workload.Send) workload.Account { return send.Recipient })
}

// newGraphBuilder holds m.follows and the probe accounts. changeAccount may be nil.
func (m *Mesh) newGraphBuilder(changeAccount func(*graph.Account)) *graph.Builder {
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
	for relay := range m.Load.RelayCount {
		builder.AddFollow(addAccount(formatProbeHandle(relay), 1), relay)
	}
	return builder
}

// BuildSnapshot returns the graph with the probes. changeAccount may be nil.
func (m *Mesh) BuildSnapshot(changeAccount func(*graph.Account)) *graph.Snapshot {
	snapshot, err := m.newGraphBuilder(changeAccount).Build()
	RequireNoError(m.T, err)
	return snapshot
}

// PublishEpoch hands m.follows to one relay as the next epoch. changeAccount may be nil.
func (m *Mesh) PublishEpoch(relay int, changeAccount func(*graph.Account)) {
	m.T.Helper()
	m.publishGraph(relay, m.newGraphBuilder(changeAccount))
}

// publishGraph returns the snapshot, which is valid until the end of the test.
func (m *Mesh) publishGraph(relay int, builder *graph.Builder) *graph.Snapshot {
	m.T.Helper()
	m.epochNumber++
	path := m.Cluster.GetScratchPath(fmt.Sprintf("epoch-%d.snapshot", m.epochNumber))
	snapshot, err := builder.BuildFile(path)
	RequireNoError(m.T, err)
	m.T.Cleanup(func() { _ = snapshot.Close() })
	m.WaitUntil(func() error {
		return m.Cluster.PublishEpoch(m.T.Context(), m.epochNumber, path, getEpochLead(), m.Cluster.Processes[relay:relay+1])
	})
	return snapshot
}

func getEpochLead() time.Duration { return SelectByForm(time.Second, 10*time.Second) }

// WaitForEpoch returns once relays have activated the last published epoch.
func (m *Mesh) WaitForEpoch(relays []int) {
	m.T.Helper()
	m.WaitForStatus(relays, fmt.Sprint("in epoch ", m.epochNumber), func(status *client.RelayStatus) bool { return status.Epoch == m.epochNumber })
}

// ShortRetentionLimits let an epoch be removed within a scenario.
var ShortRetentionLimits = []string{"epoch.retention=30s", "epoch.message_lifetime=15s"}

// UsePrivateCaches makes every relay but the first download each snapshot and compute its
// addresses, so that equal digests are evidence.
func UsePrivateCaches(relay int, settings *config.Settings) {
	if relay > 0 {
		settings.CacheDirectory = ""
	}
}

// ReplaceGraph gives the same accounts unrelated follows in the next epoch.
func (m *Mesh) ReplaceGraph() {
	m.follows = generateGraph(m.T, m.follows.AccountCount(), m.epochNumber+1)
}

// WaitForRemovalOfOldEpochs returns once every relay holds only the last epoch.
func (m *Mesh) WaitForRemovalOfOldEpochs() {
	m.T.Helper()
	m.WaitForStatus(m.ListRelaysExcept(), "holding only the last epoch", func(status *client.RelayStatus) bool {
		return status.Epoch == m.epochNumber && len(status.HeldEpochs) == 1
	})
}
