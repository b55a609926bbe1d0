package replica

import (
	"errors"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/replica/membership"
	"mosaiccommons.example/hypermesh/internal/replica/recovery"
)

// ConfirmFirstStart ends the wait of a relay that cannot tell whether it has ever committed. If it has,
// its replicas' records are restored if they make contact during recovery, and are a late tail otherwise.
func (r *Replicator) ConfirmFirstStart(clock.Instant) error {
	if !r.isOwnLogOpen() || r.owner.startup == nil || !new(r.owner.startup.collectEvidence()).MayBeFirstStart() {
		return errors.New("the relay is not waiting for a confirmation of its first start")
	}
	r.owner.startup.override.IsFirstStartConfirmed = true
	r.owner.timer.RequestRun()
	return nil
}

// SetFirstStartExcluded says whether the caller has reason to believe that the relay has run before. ConfirmFirstStart
// then fails, and only AcceptDataLoss starts an empty log. It has no effect while IsVerifying.
func (r *Replicator) SetFirstStartExcluded(isExcluded bool) {
	if r.isOwnLogOpen() && r.owner.startup != nil {
		r.owner.startup.override.IsFirstStartExcluded = isExcluded
	}
}

// AcceptDataLoss ends a wait for relays that are gone for good. A recovery that may lack records
// continues with those that are available, and Log.DataLossGeneration reports it from then on.
func (r *Replicator) AcceptDataLoss(clock.Instant) error {
	switch o := r.owner; {
	case !r.isOwnLogOpen() || !o.needsParticularRelays():
		return errors.New("the relay is not waiting for a replica, so there is no data loss to accept")
	case o.roster.IsFailoverBlocked():
		o.confirmer.ForceConfirmation()
	default:
		o.startup.override.IsLossAccepted, o.startup.override.OfferedEnd = true, recovery.Decide(o.startup.collectEvidence()).ReachableEnd
		o.timer.RequestRun()
	}
	r.env.Logger.Warn("continuing without the awaited relays on the operator's order; replace every earlier backup of the keys directory")
	return nil
}

// needsParticularRelays reports whether only certain relays, or the operator, can end the current wait.
func (o *owner) needsParticularRelays() bool {
	if o.run.Phase > membership.PhaseFencing {
		return o.roster.IsFailoverBlocked()
	}
	a := recovery.Decide(o.startup.collectEvidence())
	return a.IsBlocked() || a.Unfenced != 0
}
