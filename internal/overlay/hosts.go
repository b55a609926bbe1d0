package overlay

import (
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/route"
)

const (
	// dormantLifetime is how long the entries of a relay are kept after its link has ended.
	dormantLifetime = 2 * time.Minute
	// minDepartedLimit, plus one for each hosted account, bounds the number of such relays.
	minDepartedLimit = 1024
)

// host is a relay that entries lead to. It outlives its link: the entries then become dormant, and
// return all at once if the relay comes back unchanged.
type host struct {
	id      route.Host
	peer    *peerState   // nil after the link has ended
	address relayAddress // as of the start or the end of its last link

	// predecessor is the same relay before its restart or this relay's, while there were entries for that.
	predecessor *host

	// See resumptionFrame.
	memory             revisionMemory
	lastAgreements     []epochAgreement // nil while it is live
	inheritedRevisions revisionRange    // of this relay's accounts in the snapshot; zero once it has resumed
	differingEpochs    []epoch.Tag      // in which its agreements were not those of the snapshot
	hasWithdrawn       bool             // an account, which an inherited view that is loaded later may name

	accountsDigest  uint64      // from its last hello
	entryCounts     entryCounts // in all views
	requestedQuota  int32       // of the link that has ended
	accountCount    int         // from its last hello
	hasOverdueClaim bool
	strikeCount     uint8
	verifiedCount   uint8 // of its claims, up to probationClaimCount

	addedAt       clock.Instant
	hasTimedOut   bool // its link ended in silence
	departedAt    clock.Instant
	graceDeadline clock.Instant // until then its nearest entries are not replaced
	isForgotten   bool          // sweeps delete its entries, and then its id is reused
}

func (h *host) isLive() bool { return h.peer != nil && !h.peer.isSuspected }

func (h *host) isBulk() bool { return h.accountCount >= minBulkAccountCount }

func (h *host) isInherited() bool { return h.inheritedRevisions != revisionRange{} }

// failsWith reports whether two hosts are nodes of one process, or the same host.
func (h *host) failsWith(other *host) bool {
	return h == other || h.address.endpoint == other.address.endpoint
}

// forgiveStrike follows a valid claim, so that rare accidents never add up to distrust.
func (h *host) forgiveStrike() {
	if h.strikeCount > 0 && h.strikeCount < distrustStrikeCount {
		h.strikeCount--
	}
}

// isDistrusted reports whether the host gets entries only with a verified claim.
func (h *host) isDistrusted() bool { return h.hasOverdueClaim || h.strikeCount >= distrustStrikeCount }

type departure struct {
	host *host
	at   clock.Instant
}

// hostSet numbers the hosts, and remembers those whose link has ended.
type hostSet struct {
	*environment
	accounts *accountSet

	byID       []*host // nil at route.Self and at free numbers
	freeIDs    []route.Host
	departed   map[identity.RelayID]*host
	departures deque.Deque[departure] // oldest first
	inherited  []*host                // which depart at the first Advance
	// inheritedCount adds to the limit of departures.
	inheritedCount int
	heardCount     uint64 // of revisionFrames
	// changed holds the peers whose ring or follow entries have appeared or disappeared.
	changed peerQueue
}

func newHostSet(env *environment, accounts *accountSet) *hostSet {
	return &hostSet{environment: env, accounts: accounts, byID: []*host{route.Self: nil}, departed: map[identity.RelayID]*host{}}
}

// getRememberedDigest returns the accounts digest of relay if its entries are dormant, or else 0.
func (s *hostSet) getRememberedDigest(relay identity.RelayID) uint64 {
	if remembered := s.departed[relay]; remembered != nil {
		return remembered.accountsDigest
	}
	return 0
}

// attachPeer gives peer its host at its first hello, and reports whether that is the host of an
// earlier link. It is if both ends have joined and remember each other's present accounts, or if their
// resumptionFrames match. So both ends decide alike.
func (s *hostSet) attachPeer(peer *peerState, hello helloIdentity) (isResumed bool) {
	relay := s.links.Info(peer.handle).Relay
	remembered := s.departed[relay]
	delete(s.departed, relay)
	isKnownFromSnapshot := remembered == nil && s.inheritedCount > 0 || peer.resumption.hasInheritedEnd()
	isResumed = remembered != nil && (hello.canResume(peer.firstHello) && peer.firstHello.canResume(hello) || peer.resumption.canResume())
	if isResumed {
		remembered.lastAgreements, remembered.inheritedRevisions = nil, revisionRange{}
		peer.host, peer.requestedQuota = remembered, max(peer.requestedQuota, remembered.requestedQuota)
	} else {
		peer.host = s.addHost(&host{address: relayAddress{relay: relay}})
	}
	if peer.host.differingEpochs = nil; isKnownFromSnapshot {
		peer.host.differingEpochs = peer.resumption.listDifferingEpochs()
	}
	if remembered != nil {
		peer.host.verifiedCount = remembered.verifiedCount
	}
	if remembered != nil && !isResumed && (!hello.isJoined || remembered.isInherited()) {
		peer.host.predecessor, remembered.predecessor = remembered, nil
	}
	peer.host.peer, peer.host.graceDeadline = peer, 0
	return isResumed
}

// addInheritedHost precedes the first input.
func (s *hostSet) addInheritedHost(inherited *host) {
	s.departed[inherited.address.relay] = s.addHost(inherited)
	s.inherited = append(s.inherited, inherited)
	s.inheritedCount++
}

func (s *hostSet) addHost(added *host) *host {
	added.id, added.addedAt = route.Host(len(s.byID)), s.now
	if last := len(s.freeIDs) - 1; last >= 0 {
		added.id, s.freeIDs = s.freeIDs[last], s.freeIDs[:last]
	} else {
		s.byID = append(s.byID, nil)
	}
	s.byID[added.id] = added
	return added
}

// detachPeer records the end of the link of a greeted peer.
func (s *hostSet) detachPeer(peer *peerState) {
	departed := peer.host
	departed.peer, departed.departedAt = nil, s.now
	departed.requestedQuota = peer.requestedQuota
	if peer.isBanned || departed.isDistrusted() || departed.entryCounts == (entryCounts{}) {
		s.forgetHost(departed)
		return
	}
	s.departed[departed.address.relay] = departed
	s.departures.PushBack(departure{departed, s.now})
}

// expireHosts forgets the hosts that have been away for dormantLifetime, and reports whether there was one.
func (s *hostSet) expireHosts() (hasExpired bool) {
	const expiryResolution = 20 * time.Second // so that one sweep serves many hosts
	for _, inherited := range s.inherited {
		if inherited.isInherited() {
			inherited.departedAt = s.now
			s.departures.PushBack(departure{inherited, s.now})
		}
	}
	s.inherited = nil
	for s.departures.Len() > 0 && s.hasBudget() {
		oldest := s.departures.Front()
		if oldest.host.peer == nil && oldest.host.departedAt == oldest.at && !oldest.host.isForgotten {
			isOverLimit := s.departures.Len() > minDepartedLimit+s.inheritedCount+s.accounts.countAccounts()
			if !isOverLimit && !s.pollTimer(s.phase.RoundUp(oldest.at.Add(dormantLifetime), expiryResolution)) {
				break
			}
			hasExpired = true
			s.forgetHost(oldest.host)
		}
		s.departures.PopFront()
		s.spendBudget(entryCost)
	}
	return hasExpired
}

func (s *hostSet) forgetHost(forgotten *host) {
	if s.departed[forgotten.address.relay] == forgotten {
		delete(s.departed, forgotten.address.relay)
	}
	forgotten.isForgotten = true
	s.releaseIfUnused(forgotten)
}

func (s *hostSet) releaseIfUnused(unused *host) {
	if unused.isForgotten && unused.entryCounts == (entryCounts{}) && s.byID[unused.id] == unused {
		s.byID[unused.id], s.freeIDs = nil, append(s.freeIDs, unused.id)
	}
}

// countEntries adds delta to the number of entries of one kind that lead to a host.
func (s *hostSet) countEntries(id route.Host, kind entryKind, delta int32) {
	counted := s.byID[id]
	counted.entryCounts[kind] += delta
	s.releaseIfUnused(counted)
}

// markChanged has the hold of the host's link reviewed.
func (s *hostSet) markChanged(id route.Host) {
	if changed := s.byID[id]; changed != nil && changed.peer != nil {
		s.changed.pushPeer(changed.peer)
		s.wakeAt(s.now)
	}
}
