package replica

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/replica/membership"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
)

// GetSealedMembership returns the durable membership, which is immutable, or nil until the log is ready.
func (r *Replicator) GetSealedMembership() []byte {
	if !r.log.IsReady() {
		return nil
	}
	return r.owner.roster.GetSealed()
}

// OfferMembership gives recovery an earlier result of GetSealedMembership, which it follows if the keys
// directory is older. It has no effect while IsVerifying, or after discovery.
func (r *Replicator) OfferMembership(now clock.Instant, sealed []byte) {
	if !r.isOwnLogOpen() || r.owner.run.Phase != membership.PhaseDiscovering {
		return
	}
	if offered, isAuthentic := membership.Unseal(r.owner.keyring, sealed); isAuthentic {
		r.owner.learnMembership(now, offered)
	}
}

// DialFormerReplicas dials the replicas of an earlier result of GetSealedMembership, which may hold a late tail and
// know only an earlier address of this relay. It reports whether there is no need to repeat that.
func (r *Replicator) DialFormerReplicas(now clock.Instant, sealed []byte) (isFinished bool) {
	if !r.log.IsReady() {
		return false
	}
	current := r.owner.roster.GetCurrent()
	former, isAuthentic := membership.Unseal(r.owner.keyring, sealed)
	if _, isAncestor := current.Ancestry.FindTerm(former.Term); !isAuthentic || isAncestor || current.Ancestry.HasForgotten(former.Term) {
		return true
	}
	for _, replica := range former.Members {
		r.env.Links.Connect(now, replica.Endpoint, replica.ID)
	}
	return current.LossTerm != 0 && r.env.Links.FindByTag(former.Primary.Tag()) != link.NoPeer
}

// HasHistory reports whether the relay is known to have had a primary or a commit.
func (r *Replicator) HasHistory() bool {
	return r.isOwnLogOpen() && (r.owner.roster.GetCurrent().Primary != protocol.NoRelay || r.owner.log.Committed > 0)
}

// WasRestored reports whether recovery has finished, and found evidence that a directory was copied, damaged or rolled back.
func (r *Replicator) WasRestored() bool { return r.owner.outcome.wasRestored }

// WasOutdated reports whether recovery found an older state in a directory, as opposed to a missing or damaged data directory.
func (r *Replicator) WasOutdated() bool { return r.owner.outcome.wasOutdated }

// HasFetchedLog reports whether recovery has requested records from a replica.
func (r *Replicator) HasFetchedLog() bool { return r.owner.outcome.hasFetchedLog }
