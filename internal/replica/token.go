package replica

import (
	"maps"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
)

// token is a secret that a relay gives an owner on every link. It issues a statement (statement.go)
// only for a token that it will never give again. The zero token is unknown, and has no statement.
// It starts with a diskID.
type token [16]byte

// namedToken is the token under which a membership lets a relay act.
type namedToken struct {
	token token
	// isUnconfirmed marks a token that replaced another. A start from an earlier membership may use a
	// statement for the former one, so it must be certain to learn of this membership.
	isUnconfirmed bool
}

// peerIdentity is what a peer has said in its hello and disk stall frames.
type peerIdentity struct {
	token          token
	hasOtherKernel bool
	isFull         bool
	isDiskStalled  bool
}

func (o *owner) handleHello(now clock.Instant, peer link.Peer, hello helloFrame) {
	o.peers[peer] = peerIdentity{hello.token, !hello.isSameMachine(o.deriveMachineTags(o.id)), hello.isFull, o.peers[peer].isDiskStalled}
	o.considerPeer(now, peer)
	if o.membership.hasRelay(o.Links.Info(peer).Relay) {
		o.requestReview()
	}
}

// isActive reports whether what the relay id says on the link peer counts towards a commit, or
// confirms a membership without a write quorum.
func (o *owner) isActive(id identity.RelayID, peer link.Peer) bool {
	matches := func(m *membership) bool {
		named := m.tokens[id].token
		return named == token{} || named == o.peers[peer].token
	}
	return o.membership.isEstablished(id) && !o.membership.tokens[id].isUnconfirmed &&
		matches(&o.membership) && (o.saving == nil || matches(&o.saving.membership))
}

// admitTokens gives next the present token of each linked relay. It reports whether a token replaced
// another, and whether a relay got its first.
func (o *owner) admitTokens(next *membership) (isReplaced, isAdded bool) {
	next.tokens = map[identity.RelayID]namedToken{}
	for _, relay := range next.listRelays() {
		named, present := o.membership.tokens[relay.id], o.peers[o.findPeer(relay.id)].token
		switch {
		case present == token{} || present == named.token:
		case named.token == token{}:
			named.token, isAdded = present, true
		default:
			named, isReplaced = namedToken{present, o.membership.primary != noRelay}, true
		}
		next.tokens[relay.id] = named
	}
	return isReplaced, isAdded
}

func (m *membership) hasUnconfirmedToken() bool {
	for _, named := range m.tokens {
		if named.isUnconfirmed {
			return true
		}
	}
	return false
}

// confirmTokens also forgets the departed relays, because no start can overlook m any more.
func (m *membership) confirmTokens() {
	m.tokens, m.departed = maps.Clone(m.tokens), nil
	for id, named := range m.tokens {
		m.tokens[id] = namedToken{token: named.token}
	}
}
