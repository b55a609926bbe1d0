package membership

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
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
	penaltySameKernel // or the same machine ID
	penaltyLocalAddress
	penaltyLowSpace
	penaltySpaceExceeded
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

// isBetterPrimaryThan needs a smaller gain than isMuchBetterThan, because a change among the members copies nothing.
func (c cost) isBetterPrimaryThan(other cost) bool {
	return c.penalty < other.penalty || c.penalty == other.penalty && c.roundTrip*5/4+nearerMargin < other.roundTrip
}

// getMachinePenalty assumes a shared kernel until peer has shown otherwise.
func (p *Placer) getMachinePenalty(peer link.Peer, relay protocol.Member) (total penalty) {
	if p.env.IsLocal(relay) {
		total |= penaltyLocalAddress
	}
	if p.env.KernelID != 0 && !p.roster.peers[peer].isOnOtherMachine {
		total |= penaltySameKernel
	}
	return total
}

// IsOnSameMachine waits for a stream, by which time r has sent its machine tags.
func (p *Placer) IsOnSameMachine(r *Remote) bool {
	return p.env.IsLocal(r.Member) || r.IsStreaming() && p.getMachinePenalty(r.Peer, r.Member) != 0
}

// acceptsLocalPeers reports whether a relay at a local address may be named. Outside a test cluster
// it may only while the whole network seems to be on this machine. Being cut off is no such case.
func (p *Placer) acceptsLocalPeers() bool {
	if p.env.Limits.AllowSameMachine {
		return true
	}
	for _, info := range p.env.ListPeers() {
		if !p.env.IsLocal(protocol.NewMember(info)) {
			return false
		}
	}
	return !slices.ContainsFunc(p.roster.current.ListRelays(), func(relay protocol.Member) bool { return !p.env.IsLocal(relay) })
}

// getPeerCost returns what is known of a peer's cost before it holds the log instead of the member replaced.
func (p *Placer) getPeerCost(peer link.Peer, info link.Info, replaced identity.RelayID) cost {
	candidate := protocol.NewMember(info)
	c := cost{p.getMachinePenalty(peer, candidate), info.RoundTrip}
	if slices.ContainsFunc(p.roster.current.Members, func(m protocol.Member) bool { return m.ID != replaced && m.HasAddressOf(candidate) }) {
		c.penalty |= penaltySharedAddress
	}
	if info.Indirect {
		c.penalty |= penaltyIndirect
	}
	return c
}

func (p *Placer) getMemberCost(r *Remote) cost {
	c := cost{p.getMachinePenalty(r.Peer, r.Member), r.MinRoundTrip}
	if primary := p.roster.FindPrimary(); primary != nil && primary != r && primary.HasAddressOf(r.Member) {
		c.penalty |= penaltySharedAddress
	}
	if p.env.Links.Info(r.Peer).Indirect {
		c.penalty |= penaltyIndirect
	}
	if p.isTooSmall(r) {
		c.penalty |= penaltySmall
	}
	if r.SlowUntil != 0 {
		c.penalty |= penaltySlow
	}
	if r.GetSpaceLevel() >= protocol.SpaceLow {
		c.penalty |= penaltyLowSpace
	}
	if r.GetSpaceLevel() == protocol.SpaceExceeded {
		c.penalty |= penaltySpaceExceeded
	}
	if r.HasSuffix() {
		c.penalty |= penaltySuffix
	}
	return c
}

// findWorstMember never returns the primary, unless it is much worse than every other.
func (p *Placer) findWorstMember(members []*Remote) *Remote {
	var worst *Remote
	for _, r := range members {
		if worst == nil || p.getMemberCost(worst).isMuchBetterThan(p.getMemberCost(r)) ||
			r.ID != p.roster.current.Primary && !p.getMemberCost(r).isMuchBetterThan(p.getMemberCost(worst)) {
			worst = r
		}
	}
	return worst
}

// isAcceptable reports whether no drawback in penalties justifies asking peers to exceed their share of logs.
func (p *Placer) isAcceptable(penalties penalty) bool {
	if p.env.Limits.AllowSameMachine {
		penalties &^= penaltySameMachine
	}
	return penalties&^(penaltySmall|penaltyIndirect|penaltySharedAddress) == 0
}
