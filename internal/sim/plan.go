// Package sim runs whole relays (their node.Nodes and accounts.Coordinator) and their clients under a virtual clock, network and
// disk, and checks the delivery promises. A run is a pure function of its Plan.
package sim

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/fixed"
	"mosaiccommons.example/hypermesh/internal/lab/history"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/sim/simnet"
)

// Plan determines a run.
type Plan struct {
	Seed     uint64
	Workload *workload.Workload // its faults may use this package's actions too
	// Epochs holds the content of epoch 1, and then that of each Epoch fault.
	Epochs   []*epoch.Epoch
	LeadTime time.Duration // from the publication of an epoch to its activation
	// UploadDelay is how long after each later manifest its snapshot reaches a relay, as when the
	// relay that took the first upload dies.
	UploadDelay time.Duration
	Limits      node.Limits
	// Warmup is the time from all relays being ready to the start of the trace.
	Warmup time.Duration

	Conditions simnet.Conditions // of every path
	Degraded   simnet.Conditions // of every path from Degrade to Repair
	Relays     []RelayProfile    // by relay; relays beyond its end have the zero profile
	Clients    []ClientProfile   // by account, likewise

	// Relay i is in site i modulo SiteCount, if that is positive. SiteLatency is added between sites.
	SiteCount   int
	SiteLatency time.Duration

	// If RelaysPerMachine is positive, that many consecutive relays share one queue for their
	// datagrams. It has DegradedCapacity from Degrade to Repair, and is unlimited otherwise.
	// A Degrade that lists relays limits only their machines.
	RelaysPerMachine int
	DegradedCapacity simnet.Capacity

	Groups       []GroupPlan
	Moves        []Move
	Replacements []Replacement
	ClockSteps   []ClockStep
	Rebalances   []Rebalance
	Creations    []Creation
	TokenChanges []TokenChange
	Invitations  []Invitation
	Blocks       []Block

	// ReissuedPercent of the messages before QuietAt may be cancelled and retried repeatedly. Blocks requires it.
	ReissuedPercent int

	// QuietAt, if positive, is the offset by which every fault has ended and every relay has had
	// time to embed the last epoch. It enables the liveness checks.
	QuietAt time.Duration
	// ReplayCheckInterval, if positive, compares the states with replays that often, and not only at each stop and at the end.
	ReplayCheckInterval time.Duration
}

// RelayProfile describes a relay's machine.
type RelayProfile struct {
	ClockSkew   time.Duration
	EmbedDelay  time.Duration // for each epoch from the start of the trace until Plan.QuietAt
	DiskLatency time.Duration // 0 selects 1 ms
	Latency     time.Duration // added to the paths from and to the relay
	Uplink      simnet.Uplink
	Access      simnet.Access
	ShardCount  int // that the relay grows to, with one account for each at least; 0 selects 1
}

// ClientProfile describes how an account's client behaves. The zero value submits each message
// once and reads each event at once.
type ClientProfile struct {
	RepeatsUnconfirmed bool // uses idempotency keys, and repeats a send whose reply was lost
	WaitsForRelay      bool // keeps new sends while it has no connection
	RetriesFailed      bool // asks its relay to retry a failed message, once
	AutoRetryPercent   int  // of its messages
	CancelsOverdue     bool // cancels some messages after a failure notice with retry_until
	KeepsHistory       bool
	ReadDelay          time.Duration
}

// hasAutoRetry reports whether the message of a row of the trace is sent with auto-retry.
func (p *Plan) hasAutoRetry(number history.Number) bool {
	start, _ := p.Workload.FindMessageRows(int(number))
	return int(fixed.Hash(uint64(start))%100) < getProfile(p.Clients, int(p.Workload.Trace[number].Sender)).AutoRetryPercent
}

// NewPlan returns a plan with default limits, uniform machines and no faults but those of load.
func NewPlan(seed uint64, load *workload.Workload, epochs ...*epoch.Epoch) *Plan {
	return &Plan{
		Seed: seed, Workload: load, Epochs: epochs, LeadTime: 10 * time.Second, Limits: node.DefaultLimits(),
		Warmup: 20 * time.Second, Conditions: simnet.Conditions{Latency: 40 * time.Millisecond},
	}
}

// LoadPlan returns the plan that replays the workload in directory. Its snapshots stay mapped.
func LoadPlan(ctx context.Context, seed uint64, directory string) (*Plan, error) {
	load, snapshot, err := workload.Open(ctx, directory, workload.Shard{})
	if err != nil {
		return nil, err
	}
	snapshotDirectory, err := os.MkdirTemp("", "meshlab-simulate-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(snapshotDirectory)
	plan := NewPlan(seed, load, epochtest.FromSnapshot(1, snapshot))
	for _, fault := range load.Faults {
		if fault.Action != workload.Epoch {
			continue
		}
		number := uint64(len(plan.Epochs) + 1)
		if snapshot, err = load.BuildEpoch(ctx, fault, snapshot, filepath.Join(snapshotDirectory, fmt.Sprint(number))); err != nil {
			return nil, fmt.Errorf("build epoch %d: %w", number, err)
		}
		plan.Epochs = append(plan.Epochs, epochtest.FromSnapshot(number, snapshot))
	}
	return plan, nil
}

func getProfile[T any](profiles []T, index int) (profile T) {
	if index < len(profiles) {
		return profiles[index]
	}
	return profile
}
