package overlay

import (
	"iter"
	"net/netip"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/dense"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
)

const (
	banDuration = time.Hour

	// A denied claim is one strike, since it can cross a withdrawal.
	distrustStrikeCount = 8
)

// relayAddress says where to dial a relay.
type relayAddress struct {
	relay    identity.RelayID
	endpoint netip.AddrPort
}

// peerState is the overlay's state for one link.
type peerState struct {
	handle         link.Peer
	host           *host // nil until the peer's first hello
	isSibling      bool  // another node of this process
	canResume      bool  // the link has link.FeatureResumption
	isShardOfGroup bool
	isClosed       bool
	isBanned       bool

	// From the peer's hello.
	isJoined    bool
	otherEpochs []heldEpoch // that this relay had not announced then
	// hasLateAgreement is true if a slot was confirmed with the peer after it had named one of otherEpochs.
	hasLateAgreement bool

	// The fields of each remaining group belong to the part that it names.

	// announcer
	isStatementSent bool
	// isGreetingDeferred is true while the first hello waits in the greetingQueue.
	isGreetingDeferred bool
	resumption         resumptionFrames
	unsentResumption   *resumptionFrame
	unsentWithdrawals  []identity.AccountID // those of the inheritance
	sentRevision       uint64
	helloVersion       uint32 // of the last hello sent
	helloSentAt        clock.Instant
	firstHello         helloIdentity
	withdrawnCount     int // withdrawals sent, or made before the link existed

	// discovery
	isAnchor        bool
	awaitsReferral  bool
	isBusyBootstrap bool          // a bootstrap relay that has referred this one to enough others
	closeAt         clock.Instant // of a bootstrap visitor, or 0

	// failureDetector
	silentSince clock.Instant // or 0
	answeredAt  clock.Instant // when its latest silence ended
	pingedAt    clock.Instant
	isSuspected bool // silent for suspicionDelay
	wasLost     bool // the previous link timed out, so this one may lead to another ring

	// linkHolder
	hold             holdLevel
	keepaliveSeconds uint8 // before jitter; 0 unless hold is holdKeepalive
	requestedQuota   int32 // of this relay's subscription
	isRingPeer       bool  // has a ring entry or is pinned

	// claimChecker
	pendingClaims []*pendingClaim

	// claimArbiter
	ownStatement, forwardedStatement *ShardStatement // the latest that the peer sent about itself, and about another shard

	// advertiser
	subscription subscription
}

func (p *peerState) isGreeted() bool { return p.host != nil }

// hasSuccessor reports whether another process takes over a greeted peer that fails, with its entries.
func (p *peerState) hasSuccessor() bool { return p.isShardOfGroup && p.host.isBulk() }

// isPinned reports whether the peer is held, and keeps one entry, whatever accounts it hosts.
func (p *peerState) isPinned() bool { return p.isAnchor || p.isSibling }

// peerSet holds the peers by handle.
type peerSet struct {
	*environment
	states         []*peerState // nil where there is no link
	count          int
	joinedCount    int // of the peers with isJoined
	suspectedCount int
	siblings       []*peerState
}

func (s *peerSet) addPeer(handle link.Peer, info link.Info) *peerState {
	peer := &peerState{handle: handle, isSibling: info.Sibling, canResume: info.Features&link.FeatureResumption != 0, isShardOfGroup: info.Term > 0}
	*dense.Locate(&s.states, handle) = peer
	s.count++
	if peer.isSibling {
		s.siblings = append(s.siblings, peer)
		return peer
	}
	const smoothedLinkCount = 16
	s.roundTrip += (min(info.RoundTrip, time.Second) - s.roundTrip) / time.Duration(min(s.count-len(s.siblings), smoothedLinkCount))
	return peer
}

func (s *peerSet) removePeer(peer *peerState) {
	s.states[peer.handle], peer.isClosed = nil, true
	s.count--
	s.suspectedCount -= countTrue(peer.isSuspected)
	s.setJoined(peer, false)
	s.siblings = slices.DeleteFunc(s.siblings, func(sibling *peerState) bool { return sibling == peer })
}

func (s *peerSet) setJoined(peer *peerState, isJoined bool) {
	s.joinedCount += countTrue(isJoined) - countTrue(peer.isJoined)
	peer.isJoined = isJoined
}

func (s *peerSet) setSuspected(peer *peerState, isSuspected bool) {
	s.suspectedCount += countTrue(isSuspected) - countTrue(peer.isSuspected)
	peer.isSuspected = isSuspected
}

// listAll yields every peer in ascending order of handle.
func (s *peerSet) listAll() iter.Seq[*peerState] { return s.listFrom(0) }

// listFrom yields every peer once, starting at the handle start and wrapping around.
func (s *peerSet) listFrom(start int) iter.Seq[*peerState] {
	return func(yield func(*peerState) bool) {
		for offset := range s.states {
			if peer := s.states[(start+offset)%len(s.states)]; peer != nil && !yield(peer) {
				return
			}
		}
	}
}

func (s *peerSet) listFromRandom() iter.Seq[*peerState] {
	return s.listFrom(s.random.IntN(len(s.states) + 1))
}

// findPeer returns nil for a handle whose HandlePeerUp has not arrived.
func (s *peerSet) findPeer(handle link.Peer) *peerState {
	if uint64(handle) < uint64(len(s.states)) {
		return s.states[handle]
	}
	return nil
}

// findRelay returns the peer that is relay, or nil.
func (s *peerSet) findRelay(relay identity.RelayID) *peerState {
	peer := s.findPeer(s.links.FindByTag(relay.Tag()))
	if peer == nil || s.links.Info(peer.handle).Relay != relay {
		return nil
	}
	return peer
}

// banPeer ends the link of a peer that sent what no correct relay sends.
func (s *peerSet) banPeer(peer *peerState, cause *counter.Counter) {
	cause.Increment()
	if !peer.isBanned && !peer.isClosed {
		peer.isBanned = true
		s.counters.bans.Increment()
		s.logger.Warn("peer banned", "relay", s.links.Info(peer.handle).Relay, "cause", cause.Cause)
		s.links.Close(s.now, peer.handle, banDuration)
	}
}
