package overlay

import (
	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/route"
)

// tasksPerFormerPeerDial divides the task window into that of the dials, behind which those of a log's replicas may wait.
const tasksPerFormerPeerDial = 4

// maxRejoinedGap is within the near reach of every relay, so both ends of an exchange get the entries up to that gap.
const maxRejoinedGap = maxNearEntries

// formerPeers dials the peers of the relay's previous run, and tracks the exchanges with them until it has joined.
type formerPeers struct {
	*environment
	peers *peerSet
	tasks *taskRunner

	undialled  PeerList
	dials      deque.Deque[formerPeerDial] // in progress, oldest first
	progressAt clock.Instant
	isGreeting bool // the greetingQueue has peers left
	// hadMostExchanged is the result of haveMostExchanged when the relay joined.
	hadMostExchanged bool
	// unexchanged holds the nearestCount of each peer whose exchange has not ended.
	unexchanged                  map[identity.RelayID]uint32
	totalCount, unexchangedCount uint64 // sums of nearestCount
}

type formerPeerDial struct {
	relay    identity.RelayID
	deadline clock.Instant
}

func (f *formerPeers) setList(list PeerList) {
	f.undialled, f.unexchanged = list, make(map[identity.RelayID]uint32, len(list))
	for _, listed := range list {
		if listed.nearestCount == 0 {
			continue
		}
		f.totalCount += uint64(listed.nearestCount) - uint64(f.unexchanged[listed.relay])
		f.unexchanged[listed.relay] = listed.nearestCount
	}
	f.unexchangedCount = f.totalCount
}

func (f *formerPeers) advance() {
	window := f.tasks.getWindow() / tasksPerFormerPeerDial
	if f.dials.Len() > 0 && len(f.undialled) > 0 {
		f.removeEndedDials()
	}
	for ; len(f.undialled) > 0 && f.dials.Len() < window && f.hasBudget(); f.undialled = f.undialled[1:] {
		next := f.undialled[0]
		f.spendBudget(frameCost)
		f.links.Connect(f.now, next.endpoint, next.relay)
		f.progressAt = f.now
		f.dials.PushBack(formerPeerDial{next.relay, f.now.Add(f.computeTimeout(dialTimeout, dialRoundTrips))})
		f.wakeAt(f.dials.Front().deadline)
	}
	if len(f.undialled) == 0 {
		f.undialled, f.dials = nil, deque.Deque[formerPeerDial]{}
	}
}

// removeEndedDials frees the window of the dials that have succeeded or timed out.
func (f *formerPeers) removeEndedDials() {
	f.spendBudget(f.dials.Len())
	for range f.dials.Len() {
		if dial := f.dials.PopFront(); f.peers.findRelay(dial.relay) == nil && !f.pollTimer(dial.deadline) {
			f.dials.PushBack(dial)
		}
	}
}

// isAwaited reports whether peer is a former peer whose exchange has not ended.
func (f *formerPeers) isAwaited(peer *peerState) bool {
	_, isAwaited := f.unexchanged[peer.host.address.relay]
	return isAwaited
}

// recordProgress follows any step of an exchange with peer.
func (f *formerPeers) recordProgress(peer *peerState) {
	if f.isAwaited(peer) {
		f.progressAt = f.now
	}
}

func (f *formerPeers) recordExchange(peer *peerState) {
	f.recordProgress(peer)
	f.unexchangedCount -= uint64(f.unexchanged[peer.host.address.relay])
	delete(f.unexchanged, peer.host.address.relay)
}

// pollBusy reports whether further exchanges with former peers can be expected.
func (f *formerPeers) pollBusy() bool {
	return len(f.undialled) > 0 || f.isGreeting || len(f.unexchanged) > 0 && !f.pollTimer(f.progressAt.Add(f.computeTimeout(dialTimeout, dialRoundTrips)))
}

// haveMostExchanged reports whether the hosts of three quarters of the former nearest entries have listed their accounts.
func (f *formerPeers) haveMostExchanged() bool {
	return f.totalCount > 0 && 4*f.unexchangedCount <= f.totalCount
}

// areMostLinked is like haveMostExchanged for a link alone.
func (f *formerPeers) areMostLinked() bool {
	var unlinkedCount uint64
	for relay, nearestCount := range f.unexchanged {
		if f.peers.findRelay(relay) == nil {
			unlinkedCount += uint64(nearestCount)
		}
	}
	return f.totalCount > 0 && 4*unlinkedCount <= f.totalCount
}

// finish follows the join. Peers that link later are treated like any other.
func (f *formerPeers) finish() {
	f.hadMostExchanged = f.haveMostExchanged()
	f.unexchanged, f.totalCount, f.unexchangedCount = nil, 0, 0
}

// rejoiner confirms the slots of a bulk relay that has restarted, without a lookup or a request for each.
//
// Its former peers host all of its former neighbours. Once they have listed their accounts, the table has each member's
// nearest live account, and that account's relay has had the member in the reply. A peer that knows the member as a
// former nearest neighbour confirms its slot too, and any other sends a link request. An account that has joined in
// between on another relay is told of the member by the neighbour that replaces it, as in any join.
type rejoiner struct {
	*epochState
	slots     *slotTable
	nearest   *nearestLinker
	exchanger *exchanger

	isActive       bool
	publishedCount int
	nextRank       int // of the next member whose slots are confirmed
}

// publishMembers reports whether all are published. A peer must not learn of the epoch before then.
func (r *rejoiner) publishMembers() bool {
	if r.members.areAllPublished() {
		r.publishedCount = len(r.members.accounts)
	}
	for ; r.publishedCount < len(r.members.accounts) && r.hasBudget(); r.publishedCount++ {
		r.publishMember(r.members.accounts[r.publishedCount])
	}
	return r.publishedCount == len(r.members.accounts)
}

// confirmSlots reports whether the rejoiner has finished. The joiner then links the members that are left.
func (r *rejoiner) confirmSlots() bool {
	if matcher := r.exchanger.matcher; matcher.holdsRanks && r.formerPeers.pollBusy() || !matcher.offerHeldRanks() {
		return false
	}
	if r.isActive && (r.isInherited || r.formerPeers.haveMostExchanged()) {
		for rank, member := range r.members.listPublished(r.nextRank) {
			if !r.hasBudget() {
				return false
			}
			r.confirmSlot(makeSlotID(member, clockwise))
			r.confirmSlot(makeSlotID(member, counterclockwise))
			r.nextRank = rank + 1
		}
	}
	r.isActive = false
	return true
}

// confirmSlot leaves a long gap to the joiner, because an exchange does not cover it.
// An inherited slot stands if its neighbour has resumed and is still the nearest.
func (r *rejoiner) confirmSlot(id slotID) {
	if current := r.slots.slots[id]; current.account != noAccount && current.flags == slotPassive {
		if r.slots.isConfirmed(id) && (current.isAdjacent || !r.hasOtherAgreements(r.hosts.byID[current.host])) {
			r.slots.activateSlot(id)
		} else {
			r.slots.clearNeighbour(id)
		}
	}
	if r.isInherited || r.slots.slots[id].account != noAccount {
		return
	}
	candidate, _, exists := r.slots.findCandidate(id)
	if exists && r.measureListedGap(r.slots.getOwner(id), candidate.Account, id.getSide()) <= maxRejoinedGap &&
		(candidate.Host == route.Self || r.exchanger.hasExchanged(r.table.getHost(candidate).peer)) {
		r.nearest.confirmSilently(id, candidate)
	}
}
