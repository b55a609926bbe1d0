package replica

import (
	"mosaiccommons.example/hypermesh/internal/clock"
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

// IsFirstStart reports whether the relay has never committed a record, provably or by the operator's confirmation.
func (r *Replicator) IsFirstStart() bool {
	o := r.owner
	return r.isOwnLogOpen() && o.membership.primary == noRelay && o.log.committed == 0 && !o.isHistoryUnknown()
}
