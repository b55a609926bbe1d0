package replica

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
)

// The keys may be a copy of those of a process that still runs, and that has moved its log since the named relays
// answered. So a discovery that waited for Limits.DiscoveryTimeout ends with a second round of queries.

// recheck is the state of that round.
type recheck struct {
	version  version // of the membership whose relays are asked
	deadline clock.Instant
	pending  []*recheckQuery
}

type recheckQuery struct {
	member
	connector
	isSent bool // on the present link
}

// isRecheckComplete gives up on a relay after stallTimeout, because its first answer covers a single process.
func (o *owner) isRecheckComplete(now clock.Instant) bool {
	c := &o.recheck
	if o.recovery.areKeysCurrent {
		return true
	}
	if c.version != o.membership.version {
		*c = recheck{version: o.membership.version, deadline: now.Add(stallTimeout)}
		for relay, storedTerm := range o.iterateStoredTerms() {
			if storedTerm != 0 {
				c.pending = append(c.pending, &recheckQuery{member: relay})
			}
		}
	}
	for _, query := range c.pending {
		o.sendRecheckQuery(now, query)
	}
	return len(c.pending) == 0 || o.pollTimer(now, c.deadline)
}

func (o *owner) sendRecheckQuery(now clock.Instant, query *recheckQuery) {
	switch peer, r := o.findPeer(query.id), o.findRemoteByID(query.id); {
	case peer == link.NoPeer:
		query.isSent = false
		o.connectMember(now, query.member, &query.connector)
	case query.isSent:
	case r == nil:
		query.isSent = o.sendFrame(now, peer, beginFrame(o.frame, kindQuery, 0))
	case r.request.id == 0:
		query.isSent = true
		o.sendRequest(now, r, kindQuery, nil)
	}
}

func (o *owner) recordRecheckAnswer(peer link.Peer) {
	if len(o.recheck.pending) > 0 && o.phase == phaseDiscovering {
		id := o.Links.Info(peer).Relay
		o.recheck.pending = slices.DeleteFunc(o.recheck.pending, func(query *recheckQuery) bool { return query.id == id })
		o.requestReview()
	}
}
