package overlay

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/route"
)

// provisionalLifetime bounds the use of entries from before a restart. A rejoin takes 2 s, and 15 s on a saturated machine.
const provisionalLifetime = 30 * time.Second

// provisionalRoutes forwards requests with the entries from before a bulk relay's restart, while its ring is rebuilt. A peer
// uses its dormant entries for that relay, and the relay itself a RouteSnapshot. Only the forwarder sees either, so no agreement
// rests on them, and an outdated one costs a retry.
type provisionalRoutes struct {
	*epochState
	exchanger *exchanger

	// extended has the bindings of the view's table, and those of successions.
	extended    route.Table
	successions []succession

	inherited      *route.Table // nil unless it replaces the view's table
	inheritedHosts map[identity.RelayTag]route.Host
	inheritedUntil clock.Instant
}

// succession lets the entries of former lead to the link of current, the same relay's next run.
type succession struct{ former, current *host }

// getTable returns the table for forwarding. It is valid until the next change of an entry.
func (p *provisionalRoutes) getTable() *route.Table {
	switch {
	case p.inherited != nil:
		return p.inherited
	case len(p.successions) > 0:
		p.extended.ShareEntries(&p.table.routes)
		return &p.extended
	}
	return &p.table.routes
}

// inheritRoutes ignores a snapshot of other addresses. It precedes the first bindPeer.
func (p *provisionalRoutes) inheritRoutes(snapshot *RouteSnapshot) {
	if p.inherited = snapshot.buildTable(p.epochRing); p.inherited == nil {
		return
	}
	p.inheritedHosts, p.inheritedUntil = make(map[identity.RelayTag]route.Host, len(snapshot.hosts)), p.startTimer(provisionalLifetime)
	for index, tag := range snapshot.hosts {
		p.inheritedHosts[tag] = route.Host(index + 1)
	}
}

// bindPeer follows the same change of the view's table. handle is that of peer, or route.Unbound.
func (p *provisionalRoutes) bindPeer(peer *peerState, handle link.Peer) {
	current := peer.host
	p.extended.Bind(current.id, handle)
	if id, isInherited := p.inheritedHosts[current.address.relay.Tag()]; isInherited {
		p.inherited.Bind(id, handle)
		p.ringRevision++
	}
	switch former := current.predecessor; {
	case former == nil:
	case handle == route.Unbound:
		p.successions = slices.DeleteFunc(p.successions, func(s succession) bool { return s.current == current })
		p.restoreBinding(former)
	case p.hosts.byID[former.id] == former && former.isBulk() && current.isBulk() && !p.hasExpired(current):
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

// advance ends what has been replaced or has expired. hasFarEntries says that the view's own table has all ring entries.
func (p *provisionalRoutes) advance(hasFarEntries bool) {
	if p.inherited != nil && (hasFarEntries || p.pollTimer(p.inheritedUntil)) {
		p.inherited, p.inheritedHosts = nil, nil
		p.ringRevision++
	}
	p.successions = slices.DeleteFunc(p.successions, func(s succession) bool {
		hasEnded := p.exchanger.hasExchangedWithHost(s.current) && p.exchanger.matcher.farLists.Len() == 0 || p.hasExpired(s.current)
		if hasEnded {
			p.restoreBinding(s.former)
		}
		return hasEnded
	})
}
