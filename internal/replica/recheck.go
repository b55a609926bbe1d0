package replica

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/replica/membership"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/replica/recovery"
)

// recheck is a second round of queries, which ends a discovery from stale keys. The keys may be a copy of those
// of a process that still runs, and that has moved its log since the named relays answered.
type recheck struct {
	version  protocol.Version // of the membership whose relays are asked
	deadline clock.Instant
	pending  []*recheckQuery
}

type recheckQuery struct {
	relay  protocol.Member
	dialer membership.Dialer
	isSent bool // on the present link
}

// isRecheckComplete gives up on a relay after StallTimeout, because its first answer covers a single process.
func (s *startup) isRecheckComplete(now clock.Instant, e *recovery.Evidence) bool {
	o, c := s.owner, &s.recheck
	if e.Keys != recovery.KeysStale {
		return true
	}
	if c.version != e.Version {
		*c = recheck{version: e.Version, deadline: now.Add(protocol.StallTimeout)}
		for _, r := range e.Relays {
			if r.StoredTerm != 0 {
				c.pending = append(c.pending, &recheckQuery{relay: r.Member})
			}
		}
	}
	for _, query := range c.pending {
		if !query.isSent || o.env.FindPeer(query.relay.ID) == link.NoPeer {
			query.isSent = o.roster.RepeatQuery(now, query.relay, &query.dialer)
		}
	}
	return len(c.pending) == 0 || o.timer.PollDeadline(now, c.deadline)
}

func (s *startup) recordRecheckAnswer(peer link.Peer) {
	if len(s.recheck.pending) > 0 {
		id := s.owner.env.Links.Info(peer).Relay
		s.recheck.pending = slices.DeleteFunc(s.recheck.pending, func(query *recheckQuery) bool { return query.relay.ID == id })
		s.owner.timer.RequestRun()
	}
}
