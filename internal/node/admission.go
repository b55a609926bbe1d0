package node

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// isolationTimeout is how long the log may wait for a replica before the relay considers itself
// cut off. Most links are idle and never probed, so their state alone cannot show that.
const isolationTimeout = 5 * time.Second

// relinkTimeout is how long a relay goes on accepting sends after its last responsive link has gone. All links can
// end in a pause of its own, or be silent while it is busy, and neither shows that it is cut off.
const relinkTimeout = 2 * time.Second

// diskStallTimeout is how long a local write may take before the relay is not ready. Clients wait as long for a commit.
const diskStallTimeout = 10 * time.Second

// secondRelayTimeout limits how long a start's readiness waits for a second replica or witness.
const secondRelayTimeout = 20 * time.Second

var (
	refusalDraining    = message.RefuseTemporarily(message.CodeNotReady, "the relay is shutting down")
	refusalRecovering  = message.RefuseTemporarily(message.CodeNotReady, "the relay is comparing its log with its replicas")
	refusalNoEpoch     = message.RefuseTemporarily(message.CodeNotReady, "the relay holds no epoch yet")
	refusalRetired     = message.RefuseTemporarily(message.CodeNotReady, "the relay's epoch is retired, and the newest one is not loaded yet")
	refusalUnconfirmed = message.RefuseTemporarily(message.CodeNotReady, "the relay is comparing its epochs with its peers")
	refusalCatchingUp  = message.RefuseTemporarily(message.CodeNotReady, "the relay has not been in the epoch that its peers use since it started")
	refusalBehind      = message.RefuseTemporarily(message.CodeNotReady, "the relay has not loaded the epoch that its peers use, so its accounts cannot receive")
	refusalIsolated    = message.RefuseTemporarily(message.CodeNotReady, "the relay can reach no peer")
	refusalNoReplica   = message.RefuseTemporarily(message.CodeNotReady, "the relay can reach no peer that stores a replica of its log")
	refusalStalledDisk = message.RefuseTemporarily(message.CodeNotReady, "the disk of the relay's data or keys directory does not finish a write")
	refusalJoining     = message.RefuseTemporarily(message.CodeNotReady, "the relay is still linking to its ring neighbours")
	refusalSoleReplica = message.RefuseTemporarily(message.CodeNotReady, "the relay is still adding a peer that can take over from its only replica")
)

func (n *Node) findRefusal(now clock.Instant) *message.Refusal {
	switch {
	case n.draining:
		return refusalDraining
	case now >= n.isolatedAt:
		return refusalIsolated
	case !n.recovered:
		return refusalRecovering
	case n.Epochs.Active() == nil:
		return refusalNoEpoch
	case n.progress.committed < n.progress.synced && now.Sub(n.progress.waitingSince) > isolationTimeout:
		return refusalNoReplica
	}
	return nil
}

// checkAdmission returns why the relay refuses sends, or nil. The age of the epoch is checked at each
// call, because the sends that waited through a suspend come before the next Advance.
func (n *Node) checkAdmission(now clock.Instant) *message.Refusal {
	switch {
	case n.refusal != nil:
		return n.refusal
	case !n.Epochs.IsConfirmed(now):
		return refusalUnconfirmed
	case n.Epochs.IsRetired(now):
		return refusalRetired
	case !n.Epochs.HasCaughtUp():
		return refusalCatchingUp
	}
	return nil
}

// IsAdmitting reports whether the relay takes sends at present.
func (n *Node) IsAdmitting(now clock.Instant) bool { return n.checkAdmission(now) == nil }

// IsCurrent reports whether the node reaches the mesh and holds the epoch that its peers use, whatever the state of its log.
func (n *Node) IsCurrent(now clock.Instant) bool {
	epochs := n.Epochs
	return n.hasResponsivePeer() && epochs.IsConfirmed(now) && (!epochs.HasManifest() || epochs.HasCaughtUp() && !epochs.IsBehind(now))
}

// CheckAccountName returns a refusal if name is a handle, and the active epoch may no longer say whose it is.
func (n *Node) CheckAccountName(now clock.Instant, name string) *message.Refusal {
	if n.Epochs.IsHandleCurrent(now, name) {
		return nil
	}
	if _, isID := identity.ParseAccountID(name); isID || !n.Epochs.HasManifest() {
		return nil
	}
	return message.ErrOutdatedHandle
}

func (n *Node) hasResponsivePeer() bool {
	for peer := range n.Links.Peers() {
		if info := n.Links.Info(peer); !info.Silent && !info.Sibling && (n.isOwnMachine == nil || !n.isOwnMachine(info.Relay)) {
			return true
		}
	}
	return false
}

// trackIsolation sets isolatedAt. Before the first peer it stays zero.
func (n *Node) trackIsolation(now clock.Instant) {
	if n.hasResponsivePeer() {
		n.isolatedAt = clock.Never
	} else {
		n.isolatedAt = min(n.isolatedAt, now.Add(relinkTimeout))
	}
}

func (n *Node) getIsolationDeadline() clock.Instant {
	if n.isolatedAt <= n.advancedAt {
		return clock.Never
	}
	return n.isolatedAt
}

// CheckReady returns nil if the relay accepts sends and its accounts can be reached, and
// otherwise a *message.Refusal.
func (n *Node) CheckReady(now clock.Instant) error {
	switch refusal := n.checkAdmission(now); {
	case now > n.getStallTime():
		return refusalStalledDisk
	case refusal != nil:
		return refusal
	case n.Epochs.IsBehind(now):
		return refusalBehind
	case !n.Overlay.IsRoutable():
		return refusalJoining
	case n.awaitsSecondRelay(now):
		return refusalSoleReplica
	}
	return nil
}

// awaitsSecondRelay is never true again once it was false, so that a new peer does not interrupt readiness.
func (n *Node) awaitsSecondRelay(now clock.Instant) bool {
	if n.secondRelayDeadline == 0 {
		n.secondRelayDeadline = now.Add(secondRelayTimeout)
	}
	if now < n.secondRelayDeadline && !n.Replication.IsEstablishingSecondRelay() {
		n.secondRelayDeadline = now
	}
	return now < n.secondRelayDeadline
}

// IsRecovered reports whether the log has been compared with its replicas and replayed.
func (n *Node) IsRecovered() bool { return n.recovered }

// StartDraining makes the relay refuse new sends. Everything else goes on.
func (n *Node) StartDraining() { n.draining, n.refusal = true, refusalDraining }

// CommitBarrier is that of delivery.Engine, but fails at once if the log cannot commit.
func (n *Node) CommitBarrier(now clock.Instant, done func(error)) {
	if n.recovered && (n.Replicator == nil || n.refusal != refusalIsolated && n.refusal != refusalNoReplica) { // a group commits without peers
		n.Delivery.CommitBarrier(now, done)
	} else {
		done(refusalNoReplica)
	}
}
