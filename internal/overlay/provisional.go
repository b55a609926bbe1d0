package overlay

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/route"
)

// provisionalLifetime bounds the use of entries from before a restart. A rejoin takes 2 s, and 15 s on a saturated machine.
const provisionalLifetime = 30 * time.Second

// provisionalRoutes forwards requests with the dormant entries from before a bulk relay's restart, until they are resumed or
// replaced. A peer does so with its own, and the relay with those that it has inherited. Only the forwarder sees them, so
// no agreement rests on them, and an outdated one costs a retry.
type provisionalRoutes struct {
	*epochState
	exchanger *exchanger

	// extended has the bindings of the view's table, and those of successions and ungreeted.
	extended    route.Table
	successions []succession
	ungreeted   map[*peerState]*host // the inherited hosts whose link has had no hello yet
}

// succession lets the entries of former lead to the link of current, the same relay after either's restart.
type succession struct{ former, current *host }

// getTable returns the table for forwarding. It is valid until the next change of an entry.
func (p *provisionalRoutes) getTable() *route.Table {
	if len(p.successions)+len(p.ungreeted) == 0 {
		return &p.table.routes
	}
	p.extended.ShareEntries(&p.table.routes)
	return &p.extended
}

// inheritPeer lets the inherited entries of peer lead to it.
func (p *provisionalRoutes) inheritPeer(peer *peerState) {
	if !p.isInherited {
		return
	}
	if p.table.isBound(peer) {
		p.bindPeer(peer, peer.handle)
	} else if former := p.hosts.departed[p.links.Info(peer.handle).Relay]; former != nil && former.isInherited() {
		if p.ungreeted == nil {
			p.ungreeted = map[*peerState]*host{}
		}
		p.ungreeted[peer] = former
		p.extended.Bind(former.id, peer.handle)
		p.ringRevision++
	}
}

// releaseUngreeted precedes the first hello of peer, or the end of its link.
func (p *provisionalRoutes) releaseUngreeted(peer *peerState) {
	if former := p.ungreeted[peer]; former != nil {
		p.restoreBinding(former)
		if delete(p.ungreeted, peer); len(p.ungreeted) == 0 {
			p.ungreeted = nil
		}
	}
}

// bindPeer follows the same change of the view's table. handle is that of peer, or route.Unbound.
func (p *provisionalRoutes) bindPeer(peer *peerState, handle link.Peer) {
	current := peer.host
	p.extended.Bind(current.id, handle)
	switch former := current.predecessor; {
	case former == nil:
	case handle == route.Unbound:
		p.successions = slices.DeleteFunc(p.successions, func(s succession) bool { return s.current == current })
		p.restoreBinding(former)
	case p.hosts.byID[former.id] == former && (former.isBulk() && current.isBulk() || former.isInherited() && p.isInherited) && !p.hasExpired(current):
		p.extended.Bind(former.id, handle)
		p.successions = append(p.successions, succession{former, current})
		p.ringRevision++ // so that the senders which wait for its accounts get their hints
	}
}

func (p *provisionalRoutes) hasExpired(current *host) bool {
	return p.pollTimer(current.addedAt.Add(provisionalLifetime))
}

// restoreBinding is also right if the number of former has been given to another host.
func (p *provisionalRoutes) restoreBinding(former *host) {
	p.extended.Bind(former.id, p.table.routes.GetPeer(former.id))
	p.extended.ShareEntries(&route.Table{}) // or it would keep replaced chunks in memory
}

// advance ends the successions whose entries have been replaced, or that have expired.
func (p *provisionalRoutes) advance() {
	p.successions = slices.DeleteFunc(p.successions, func(s succession) bool {
		hasEnded := p.exchanger.hasExchangedWithHost(s.current) && p.exchanger.matcher.farLists.Len() == 0 || p.hasExpired(s.current)
		if hasEnded {
			p.restoreBinding(s.former)
		}
		return hasEnded
	})
}
