package overlay

import (
	"bytes"
	"cmp"
	"math"
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/dense"
)

const (
	// An exchange is worth it if it finds at least one entry for each of its datagrams.
	datagramsPerExchange = 4
	ranksPerDatagram     = 500
	// A renewal walks the whole table. That costs as much as choosing among one rank for every entriesPerRenewedRank.
	entriesPerRenewedRank = 64

	// maxAwaitedRanks, about 0.2 s of work, bounds the lists that have been requested and not received.
	maxAwaitedRanks = 1 << 17
	// minAwaitedRanks is what a short list counts as.
	minAwaitedRanks    = 64
	exchangeTimeout    = 2 * time.Second
	exchangeRoundTrips = 8

	// Other work waits for exchanges while they make progress, for at most maxExchangeWait.
	progressTimeout    = 100 * time.Millisecond
	progressRoundTrips = 3
	maxExchangeWait    = 15 * time.Second
)

// exchangeStage is the state of the exchange with one peer.
type exchangeStage uint8

const (
	stageUnstarted exchangeStage = iota // nothing has been sent or received
	stageInviting                       // this relay is the smaller one, and waits for the request
	stageInvited                        // this relay is the larger one, and is to send the request
	stageRequested                      // it waits for the list, and replies to each frame
	stageListing                        // this relay is to send its list
	stageListed                         // it waits for the end of the reply
	stageEnded
)

type exchange struct {
	peer  *peerState
	stage exchangeStage
	// isRenewal is true if this view has exchanged with the peer before its restart, and has kept those entries.
	isRenewal bool

	awaitedRanks int // counted in exchanger.awaitedRanks
	deadline     clock.Instant

	nextReceivedRank uint32 // the least rank that the peer's next frame may name
	nextSentRank     int    // the same for this relay's frames
	unsentRanks      []uint32
}

// exchanger finds all ring entries that two relays share in one exchange, instead of a lookup and a
// request for each. The relay with fewer accounts lists all of them. The other keeps those that are
// ring entries for it, and replies with its own accounts near the listed ones.
type exchanger struct {
	*epochState
	selector *ringSelector
	matcher  *listMatcher
	outbox   *bulkOutbox

	// missingShare is the share of the ring entries that the view lacked when it was announced.
	missingShare float64
	schedule     period // of the exchanges that considerAllPeers found
	startedCount int
	plannedCount int
	listedCount  int // members when all peers were last considered, or -1

	running                      map[*peerState]*exchange
	exchanged                    []*host // by route.Host, if an exchange with it has ended
	unstarted, invited, listings peerQueue
	awaited                      deque.Deque[*exchange]
	awaitedRanks                 int
	progressAt, busySince        clock.Instant
}

// isWorthwhile compares the expected number of missing entries that lead to peer with the list's size.
func (x *exchanger) isWorthwhile(peer *peerState) bool {
	missingShare := x.missingShare
	if peer.host.addedAt > x.announcedAt {
		missingShare = 1
	}
	ownCount := x.members.countMembers()
	levelCount := len(x.selector.offsets)
	if x.isReduced {
		levelCount = 1
	}
	liveCount := float64(x.countRanks()) * spacingUnit / float64(x.selector.spacing)
	entryCount := missingShare * 2 * float64(levelCount) * float64(ownCount) * float64(peer.host.accountCount) / liveCount
	datagramCount := datagramsPerExchange + min(ownCount, peer.host.accountCount)/ranksPerDatagram
	return entryCount > float64(datagramCount) || peer.isSibling && entryCount > 0 || x.members.isBulk() && (x.formerPeers.isAwaited(peer) || x.hasMissedResumption(peer))
}

// hasMissedResumption reports whether the inherited ring entries that concern peer, or their absence, are not confirmed.
func (x *exchanger) hasMissedResumption(peer *peerState) bool {
	var counts entryCounts
	if former := peer.host.predecessor; former != nil && former.isInherited() && !former.isForgotten {
		counts = x.table.getHostCounts(former)
	}
	return x.isInherited && (x.hasOtherAgreements(peer.host) || counts[entryNearest]+counts[entryFar] > 0)
}

func (x *exchanger) hasExchanged(peer *peerState) bool {
	return x.hasExchangedWithHost(peer.host)
}

func (x *exchanger) hasExchangedWithHost(other *host) bool {
	return other != nil && !other.isForgotten && int(other.id) < len(x.exchanged) && x.exchanged[other.id] == other
}

// considerPeer queues an exchange with a bound peer, unless one has run or it is not worth it.
func (x *exchanger) considerPeer(peer *peerState) {
	if x.isInherited && x.role == roleActive && x.hasExchanged(peer) { // it has resumed
		x.formerPeers.recordExchange(peer)
	}
	if x.running[peer] == nil && !x.hasExchanged(peer) && x.isWorthwhile(peer) {
		x.addExchange(peer)
		x.unstarted.pushPeer(peer)
		x.wakeAt(x.now)
	}
}

func (x *exchanger) repeatExchange(peer *peerState) {
	if x.hasExchanged(peer) {
		x.exchanged[peer.host.id] = nil
		x.considerPeer(peer)
	}
}

// inheritExchange counts the former run's entries for a host as an exchange, unless their agreements have differed.
func (x *exchanger) inheritExchange(inherited *host) {
	exchanged := dense.Locate(&x.exchanged, inherited.id)
	if *exchanged = nil; x.wasBuilt && !x.hasOtherAgreements(inherited) {
		*exchanged = inherited
	}
}

// repeatExchanges lets every peer exchange again, after the table has lost a large share of its entries.
func (x *exchanger) repeatExchanges() { x.listedCount, x.exchanged, x.missingShare = -1, nil, 1 }

// hasConsideredPeers reports whether the peers have been considered for about the present members.
func (x *exchanger) hasConsideredPeers() bool { return x.listedCount >= 0 }

// considerAllPeers runs once all members are published, and again when many have been added.
func (x *exchanger) considerAllPeers() {
	if x.hasConsideredPeers() && x.members.countMembers() < x.listedCount+max(x.listedCount/8, minBulkAccountCount) {
		return
	}
	if x.hasConsideredPeers() {
		x.repeatExchanges()
	}
	x.listedCount = x.members.countMembers()
	for peer := range x.peers.listAll() {
		if x.table.isBound(peer) {
			x.considerPeer(peer)
		}
	}
	x.spendBudget(x.peers.count)
	x.startedCount, x.plannedCount = 0, x.unstarted.peers.Len()
}

func (x *exchanger) addExchange(peer *peerState) *exchange {
	if x.running == nil {
		x.running = map[*peerState]*exchange{}
	}
	isRenewal := !x.hasExchanged(peer) && x.hasExchangedWithHost(peer.host.predecessor) && peer.host.accountCount >= x.table.routes.Len()/entriesPerRenewedRank
	x.running[peer] = &exchange{peer: peer, isRenewal: isRenewal}
	return x.running[peer]
}

// cancelExchange ends the exchange with a peer that is no longer bound.
func (x *exchanger) cancelExchange(peer *peerState) {
	if cancelled := x.running[peer]; cancelled != nil {
		x.stopWaiting(cancelled)
		cancelled.stage = stageEnded
		delete(x.running, peer)
	}
	if len(x.running) == 0 {
		x.running, x.members.ranks = nil, nil
	}
}

func (x *exchanger) finishExchange(finished *exchange) {
	x.cancelExchange(finished.peer)
	*dense.Locate(&x.exchanged, finished.peer.host.id) = finished.peer.host
	x.counters.exchanges.Increment()
	x.formerPeers.recordExchange(finished.peer)
}

func (x *exchanger) startWaiting(current *exchange, rankCount int) {
	x.stopWaiting(current)
	current.awaitedRanks, current.deadline = rankCount, x.now.Add(x.computeTimeout(exchangeTimeout, exchangeRoundTrips))
	x.awaitedRanks += rankCount
	x.awaited.PushBack(current)
	x.formerPeers.recordProgress(current.peer)
	x.progressAt = x.now
}

func (x *exchanger) stopWaiting(current *exchange) {
	x.awaitedRanks -= current.awaitedRanks
	current.awaitedRanks, current.deadline = 0, 0
}

func (x *exchanger) handleRequest(peer *peerState, request exchangeRequest) {
	if x.outbox.unsent[peer] != nil && x.running[peer] == nil {
		return // a peer that does not read gets no more lists
	}
	current := x.running[peer]
	if current == nil {
		current = x.addExchange(peer)
	}
	// If both have sent a request, the lower ID lists.
	yields := current.stage == stageRequested && bytes.Compare(x.self[:], peer.host.address.relay[:]) < 0
	switch {
	case request.isInvitation && current.stage <= stageInviting:
		current.stage = stageInvited
		x.invited.pushPeer(peer)
	case !request.isInvitation && (current.stage < stageRequested || yields):
		*current = exchange{peer: peer, stage: stageListing, isRenewal: current.isRenewal, awaitedRanks: current.awaitedRanks}
		x.stopWaiting(current)
		x.listings.pushPeer(peer)
	}
}

func (x *exchanger) handleList(peer *peerState, list accountList) {
	current := x.running[peer]
	isExpected := current != nil && (list.isReply && current.stage >= stageListing || !list.isReply && current.stage == stageRequested)
	if !isExpected {
		x.counters.unsolicitedReply.Increment()
		return
	}
	if len(list.ranks) > 0 {
		last := list.ranks[len(list.ranks)-1]
		if list.ranks[0] < current.nextReceivedRank || uint64(last) >= uint64(x.countRanks()) {
			x.peers.banPeer(peer, x.counters.malformed)
			return
		}
		current.nextReceivedRank = last + 1
	}
	x.progressAt = x.now
	x.formerPeers.recordProgress(peer)
	if !x.matcher.queueList(current, list) {
		x.cancelExchange(peer) // lookups find those entries instead
	}
}

// advance does nothing until every member is published, since a list must be complete.
func (x *exchanger) advance() {
	x.outbox.advance()
	if x.members.areAllPublished() {
		x.sendLists() // first, because they cost little and a peer's join waits for them
	}
	for finished := range x.matcher.processLists() {
		x.finishExchange(finished)
	}
	for x.awaited.Len() > 0 && x.pollTimer(x.awaited.Front().deadline) {
		x.stopWaiting(x.awaited.PopFront())
	}
	if x.members.areAllPublished() {
		x.considerAllPeers()
		x.startQueuedExchanges()
		x.sendRequests()
	}
}

func (x *exchanger) startQueuedExchanges() {
	for !x.unstarted.isEmpty() && x.hasBudget() {
		if x.startedCount < x.plannedCount && x.role == roleUpcoming && !x.pollTurn(x.schedule, float64(x.startedCount)/float64(x.plannedCount)) {
			return
		}
		x.startedCount++
		current := x.running[x.unstarted.popPeer()]
		switch {
		case current == nil || current.stage != stageUnstarted:
		case current.peer.host.accountCount <= x.members.countMembers():
			current.stage = stageInvited
			x.invited.pushPeer(current.peer)
		default:
			current.stage = stageInviting
			x.outbox.sendFrame(current.peer, exchangeRequest{x.epoch.Tag, true})
			x.startWaiting(current, 0)
		}
	}
}

func (x *exchanger) sendRequests() {
	for !x.invited.isEmpty() && x.hasBudget() && x.awaitedRanks < maxAwaitedRanks {
		if current := x.running[x.invited.popPeer()]; current != nil && current.stage == stageInvited {
			current.stage = stageRequested
			x.outbox.sendFrame(current.peer, exchangeRequest{tag: x.epoch.Tag})
			x.startWaiting(current, min(max(current.peer.host.accountCount, minAwaitedRanks), maxAwaitedRanks/8))
		}
	}
}

func (x *exchanger) sendLists() {
	for !x.listings.isEmpty() && x.hasBudget() {
		current := x.running[x.listings.popPeer()]
		if current == nil || current.stage != stageListing {
			continue
		}
		x.matcher.collectRanks(current, x.countRanks(), maxRanksPerFrame)
		isLast := len(current.unsentRanks) < maxRanksPerFrame
		x.matcher.sendRanks(current, accountList{isLast: isLast, reach: uint16(min(x.selector.getReach(), math.MaxUint16))})
		if isLast {
			current.stage = stageListed
			x.startWaiting(current, 0)
		} else {
			x.listings.pushPeer(current.peer)
		}
	}
}

// pollBusy reports whether lookups and link requests should wait, because exchanges may make them needless.
func (x *exchanger) pollBusy() bool {
	isBusy := x.members.areAllPublished() && (!x.invited.isEmpty() || !x.listings.isEmpty() || !x.matcher.isIdle() ||
		x.awaited.Len() > 0 && !x.pollTimer(x.progressAt.Add(x.computeTimeout(progressTimeout, progressRoundTrips))))
	if !isBusy {
		x.busySince = 0
		return false
	}
	x.busySince = cmp.Or(x.busySince, x.now)
	return !x.pollTimer(x.busySince.Add(maxExchangeWait))
}
