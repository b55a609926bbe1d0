package epoch

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/embed"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/problem"
)

// State says what a relay is doing with an epoch.
type State string

// The states of an epoch, in the order in which it passes through them.
const (
	StateUnsupported State = "unsupported" // it needs other software
	StateFetching    State = "fetching"
	StateEmbedding   State = "embedding"
	StateReady       State = "ready" // held, not active yet
	StateActive      State = "active"
	StateSuperseded  State = "superseded" // held for the messages pinned to it
)

var lateReasons = map[State]string{
	StateUnsupported: "cannot use it without an upgrade",
	StateFetching:    "is still downloading its snapshot",
	StateEmbedding:   "is still computing its addresses",
}

// Info describes one epoch that a relay knows of.
type Info struct {
	Number      uint64       `json:"number"`
	Hash        Hash         `json:"hash"`
	Snapshot    graph.Hash   `json:"snapshot"`
	State       State        `json:"state"`
	ActivatesAt time.Time    `json:"activates_at"`
	Digest      embed.Digest `json:"digest,omitzero"`   // set if the epoch is held
	Accounts    int          `json:"accounts,omitzero"` // set if the epoch is held
	Error       string       `json:"error,omitzero"`    // of the last attempt to fetch or load it
}

// IsHeld reports whether the relay has the epoch's addresses.
func (i Info) IsHeld() bool { return i.Digest != embed.Digest{} }

// Status describes a Manager to operators.
type Status struct {
	Active        uint64            `json:"active"` // 0 if no epoch is active
	Digest        embed.Digest      `json:"digest,omitzero"`
	Late          bool              `json:"late"` // an epoch is due and not held
	Retired       bool              `json:"retired"`
	UpgradeNeeded bool              `json:"upgrade_needed"`
	Problems      []problem.Problem `json:"problems,omitzero"`
	Epochs        []Info            `json:"epochs"`
}

// Status returns the current status.
func (m *Manager) Status(now clock.Instant) Status {
	status := Status{Retired: m.IsRetired(now), Epochs: []Info{}}
	addProblem := func(code problem.Code, format string, arguments ...any) {
		status.Problems = append(status.Problems, problem.New(code, format, arguments...))
	}
	if len(m.records) == 0 {
		addProblem(problem.EpochUnknown, "No epoch is known: none has been published, or no peer that has one is reachable.")
		return status
	}
	for _, r := range m.records {
		status.Epochs = append(status.Epochs, m.describeRecord(r))
	}
	if m.active != nil {
		status.Active, status.Digest = m.active.epoch.Number, m.active.epoch.Addresses.Digest()
	}
	newest := m.records[len(m.records)-1].manifest
	if err := newest.CheckSupport(); err != nil {
		status.UpgradeNeeded = true
		addProblem(problem.UpgradeRequired, "Upgrade hypermesh: %v.", err)
	}
	if index := m.findNewestDue(now); index >= 0 && m.records[index].stage != stageHeld {
		status.Late = true
		due, cause := status.Epochs[index], ""
		if due.Error != "" {
			cause = " (" + due.Error + ")"
		}
		addProblem(problem.EpochLate, "Epoch %d is late: the relay %s%s.", due.Number, lateReasons[due.State], cause)
	}
	if m.IsBehind(now) {
		addProblem(problem.EpochBehind, "Most peers use an epoch that this relay does not hold, so its accounts cannot receive their messages.")
	} else if index := m.findNewestDue(now); index >= 0 && m.active != nil && m.isOrphaned(m.records[index]) {
		addProblem(problem.EpochNotSpread, "Most peers lack epoch %d, so epoch %d stays in use. If this lasts, the publishers should publish it again.", m.records[index].manifest.Number, status.Active)
	}
	if status.Retired {
		addProblem(problem.EpochRetired, "Epoch %d is retired, so sends are refused until a newer epoch is active.", status.Active)
	}
	if m.conflictNumber == newest.Number {
		addProblem(problem.EpochConflict, "The publishers signed two manifests for epoch %d; the mesh is split until they publish another epoch.", newest.Number)
	}
	return status
}

// isOrphaned reports whether r, which is due, has not spread to the peers.
func (m *Manager) isOrphaned(r *record) bool { return r != m.active && r.supported && !m.isRoutable(r) }

func (m *Manager) describeRecord(r *record) Info {
	info := Info{Number: r.manifest.Number, Hash: r.hash, Snapshot: r.manifest.Snapshot, ActivatesAt: r.manifest.ActivatesAt}
	switch {
	case !r.supported:
		info.State = StateUnsupported
	case r.stage == stageManifest:
		info.State = StateFetching
	case r.stage == stageSnapshot:
		info.State = StateEmbedding
	case r == m.active:
		info.State = StateActive
	case m.active != nil && r.manifest.Number < m.active.manifest.Number:
		info.State = StateSuperseded
	default:
		info.State = StateReady
	}
	if r.stage == stageHeld {
		info.Digest, info.Accounts = r.epoch.Addresses.Digest(), r.epoch.Snapshot.CountLiveAccounts()
	}
	if r.lastError != nil {
		info.Error = r.lastError.Error()
	}
	return info
}
