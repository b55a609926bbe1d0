package replica

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
)

// GetSealedMembership returns the durable membership, which is immutable, or nil until the log is ready.
func (r *Replicator) GetSealedMembership() []byte {
	if !r.Log().IsReady() {
		return nil
	}
	return r.owner.sealedMembership
}

// OfferMembership gives recovery an earlier result of GetSealedMembership, which it follows if the keys
// directory is older. It has no effect while IsVerifying, or after discovery.
func (r *Replicator) OfferMembership(now clock.Instant, sealed []byte) {
	if !r.isOwnLogOpen() || r.owner.phase != phaseDiscovering {
		return
	}
	if offered, isAuthentic := r.owner.keyring.openMembership(sealed); isAuthentic {
		r.owner.learnMembership(now, offered)
	}
}

// DialFormerReplicas dials the replicas of an earlier result of GetSealedMembership, which may hold a late tail and
// know only an earlier address of this relay. It reports whether there is no need to repeat that.
func (r *Replicator) DialFormerReplicas(now clock.Instant, sealed []byte) (isFinished bool) {
	if !r.Log().IsReady() {
		return false
	}
	former, isAuthentic := r.owner.keyring.openMembership(sealed)
	if _, isAncestor := r.owner.membership.lineage.findTerm(former.term); !isAuthentic || isAncestor || r.owner.isTermForgotten(former.term) {
		return true
	}
	for _, replica := range former.members {
		r.Links.Connect(now, replica.endpoint, replica.id)
	}
	return r.owner.membership.lossTerm != 0 && r.Links.FindByTag(former.primary.Tag()) != link.NoPeer
}

// HasHistory reports whether the relay is known to have had a primary or a commit.
func (r *Replicator) HasHistory() bool {
	return r.isOwnLogOpen() && (r.owner.membership.primary != noRelay || r.owner.log.committed > 0)
}

// WasRestored reports whether recovery has finished, and found evidence that a directory was copied, damaged or rolled back.
func (r *Replicator) WasRestored() bool { return r.wasRestored }

// HasFetchedLog reports whether recovery has requested records from a replica.
func (r *Replicator) HasFetchedLog() bool { return r.hasFetchedLog }

// SetFirstStartExcluded says whether the caller has reason to believe that the relay has run before. ConfirmFirstStart
// then fails, and only AcceptDataLoss starts an empty log. It has no effect while IsVerifying.
func (r *Replicator) SetFirstStartExcluded(isExcluded bool) {
	if r.isOwnLogOpen() {
		r.owner.recovery.isFirstStartExcluded = isExcluded
	}
}
