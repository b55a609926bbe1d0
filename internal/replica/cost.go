package replica

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
)

// nearerMargin keeps noise in round-trip times from moving a log.
const nearerMargin = 15 * time.Millisecond

// penalty is a set of drawbacks of a replica. Each outweighs all earlier ones, and any distance.
type penalty uint16

const (
	penaltySmall         penalty = 1 << iota // its capacity limits the accounts
	penaltyIndirect                          // the log would pass a gateway, at the cost of its transit budget and of a detour
	penaltySharedAddress                     // with another member, so the two would fail together
	penaltySlow
	penaltySameKernel
	penaltyLocalAddress
	penaltyLowSpace
	penaltyOverdrawn
	penaltySuffix
	penaltyLimit

	penaltySameMachine = penaltySameKernel | penaltyLocalAddress
)

// cost ranks a relay as a replica.
type cost struct {
	penalty   penalty
	roundTrip time.Duration
}

func (c cost) isMuchBetterThan(other cost) bool {
	return c.penalty < other.penalty || c.penalty == other.penalty && 2*c.roundTrip+nearerMargin < other.roundTrip
}

// getPeerCost returns what is known of a peer's cost before it holds the log instead of the member replaced.
func (o *owner) getPeerCost(peer link.Peer, info link.Info, replaced identity.RelayID) cost {
	candidate := newMember(info)
	c := cost{o.getMachinePenalty(peer, candidate), info.RoundTrip}
	if slices.ContainsFunc(o.membership.members, func(m member) bool { return m.id != replaced && m.hasAddressOf(candidate) }) {
		c.penalty |= penaltySharedAddress
	}
	if info.Indirect {
		c.penalty |= penaltyIndirect
	}
	return c
}

func (o *owner) getMemberCost(r *remote) cost {
	c := cost{o.getMachinePenalty(r.peer, r.member), r.minRoundTrip}
	if primary := o.findRemoteByID(o.membership.primary); primary != nil && primary != r && primary.hasAddressOf(r.member) {
		c.penalty |= penaltySharedAddress
	}
	if o.Links.Info(r.peer).Indirect {
		c.penalty |= penaltyIndirect
	}
	if o.isTooSmall(r) {
		c.penalty |= penaltySmall
	}
	if r.slowUntil != 0 {
		c.penalty |= penaltySlow
	}
	if r.stream.space >= spaceLow {
		c.penalty |= penaltyLowSpace
	}
	if r.stream.space == spaceOverdrawn {
		c.penalty |= penaltyOverdrawn
	}
	if r.stream.isSuffix() {
		c.penalty |= penaltySuffix
	}
	return c
}

func (m member) hasAddressOf(other member) bool { return m.endpoint.Addr() == other.endpoint.Addr() }

// findWorstMember never returns the primary, unless it is much worse than every other.
func (o *owner) findWorstMember(members []*remote) *remote {
	var worst *remote
	for _, r := range members {
		if worst == nil || o.getMemberCost(worst).isMuchBetterThan(o.getMemberCost(r)) ||
			r.id != o.membership.primary && !o.getMemberCost(r).isMuchBetterThan(o.getMemberCost(worst)) {
			worst = r
		}
	}
	return worst
}

// getAcceptedPenalties returns the drawbacks that do not justify asking peers to exceed their share of logs.
func (o *owner) getAcceptedPenalties() penalty {
	if o.Limits.AllowSameMachine {
		return penaltySmall | penaltyIndirect | penaltySharedAddress | penaltySameMachine
	}
	return penaltySmall | penaltyIndirect | penaltySharedAddress
}
