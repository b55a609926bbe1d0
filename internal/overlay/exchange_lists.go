package overlay

import (
	"iter"
	"slices"
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/route"
)

const (
	// The received lists that wait for an Advance hold at most minQueuedRanks ranks, plus
	// queuedRanksPerMember for each member. That is more than all replies together.
	minQueuedRanks       = 2 * maxAwaitedRanks
	queuedRanksPerMember = 256
	ranksPerQueuedFrame  = 32 // the size of a frame's header
	ranksPerRenewal      = 64

	// joinerGracePeriod is the time in which a relay that joins links its accounts.
	joinerGracePeriod = 10 * time.Second
)

// listMatcher turns received account lists into ring entries and replies, a few ranks at a time.
type listMatcher struct {
	*epochState
	selector *ringSelector
	slots    *slotTable
	nearest  *nearestLinker
	repairer *repairer
	outbox   *bulkOutbox

	inbox       deque.Deque[queuedList]
	farLists    deque.Deque[farList]
	heldLists   deque.Deque[farList]
	holdsRanks  bool
	queuedRanks int // in all three
	// withdrawn holds the accounts that peers have withdrawn while lists were queued, which may still name them.
	withdrawn map[listedAccount]bool
}

type listedAccount struct {
	peer    *peerState
	account graph.Index
}

func (m *listMatcher) recordWithdrawal(peer *peerState, account graph.Index) {
	if m.queuedRanks == 0 || len(m.withdrawn) >= minQueuedRanks {
		return
	}
	if m.withdrawn == nil {
		m.withdrawn = map[listedAccount]bool{}
	}
	m.withdrawn[listedAccount{peer, account}] = true
}

type queuedList struct {
	exchange *exchange
	accountList
	doneCount int      // of ranks
	farRanks  []uint32 // those of them that are left to offerFarRanks
	heldRanks []uint32 // and to offerHeldRanks
}

// farList holds listed ranks that can be band entries only. Delivery does not wait for them.
type farList struct {
	peer      *peerState
	isRenewal bool // see exchange
	ranks     []uint32
}

// rankUrgency says when a listed rank is offered.
type rankUrgency uint8

const (
	rankUrgent rankUrgency = iota // at once
	rankHeld                      // once the former peers have listed the accounts that may be nearer; see rejoiner
	rankFar                       // in the background
)

// classifyRank costs a fraction of offerRank. After a restart of either end, only nearest entries are urgent.
func (m *listMatcher) classifyRank(current *exchange, rank int) rankUrgency {
	m.spendBudget(1)
	switch ranks := m.members.getRanks(); {
	case m.role == roleUpcoming || ranks.hasRankAround(rank, 1, m.countRanks()):
		return rankUrgent
	case !ranks.hasRankAround(rank, m.selector.getNearReach(), m.countRanks()):
		return rankFar
	case m.holdsRanks:
		return rankHeld
	case current.isRenewal && !m.mayBeNearest(rank):
		return rankFar
	}
	return rankUrgent
}

// mayBeNearest is false if both members around rank have agreed with a live account that is nearer.
func (m *listMatcher) mayBeNearest(rank int) bool {
	m.spendBudget(entryCost / 2)
	around, _ := m.members.findAround(rank)
	for direction, member := range around {
		if member.gap > m.selector.getNearReach() {
			continue
		}
		facing := m.slots.slots[makeSlotID(member.index, side(direction).getOpposite())]
		if neighbour := m.hosts.byID[facing.host]; facing.account == noAccount || !facing.isAdjacent || neighbour == nil || !neighbour.isLive() {
			return true
		}
	}
	return false
}

// offerHeldRanks ends holdsRanks, and reports whether no such rank is left.
func (m *listMatcher) offerHeldRanks() bool {
	for m.holdsRanks = false; m.heldLists.Len() > 0 && m.hasBudget(); {
		list := m.heldLists.PopFront()
		heldCount := len(list.ranks)
		list.ranks = slices.DeleteFunc(list.ranks, func(rank uint32) bool {
			isUrgent := m.table.isBound(list.peer) && m.mayBeNearest(int(rank))
			if isUrgent {
				m.offerRank(list.peer, int(rank))
			}
			return isUrgent
		})
		m.queuedRanks += ranksPerQueuedFrame - (heldCount - len(list.ranks))
		m.farLists.PushBack(list)
	}
	return m.heldLists.Len() == 0
}

// offerFarRanks reports whether none is left.
func (m *listMatcher) offerFarRanks() bool {
	for m.farLists.Len() > 0 {
		list := m.farLists.PopFront()
		for len(list.ranks) > 0 {
			if !m.hasBudget() {
				m.farLists.PushFront(list)
				return false
			}
			count := 1
			switch {
			case !m.table.isBound(list.peer):
			case list.isRenewal:
				count = min(len(list.ranks), ranksPerRenewal)
				m.renewEntries(list.peer, list.ranks[:count])
			default:
				m.offerRank(list.peer, int(list.ranks[0]))
			}
			list.ranks, m.queuedRanks = list.ranks[count:], m.queuedRanks-count
		}
		m.queuedRanks -= ranksPerQueuedFrame
	}
	if m.isIdle() {
		m.inbox, m.farLists = deque.Deque[queuedList]{}, deque.Deque[farList]{}
	}
	if m.queuedRanks == 0 {
		m.withdrawn = nil
	}
	return true
}

func (m *listMatcher) isIdle() bool { return m.inbox.Len() == 0 }

// queueList reports whether there was space for list.
func (m *listMatcher) queueList(current *exchange, list accountList) bool {
	if m.queuedRanks > minQueuedRanks+queuedRanksPerMember*m.members.countMembers() {
		return false
	}
	m.queuedRanks += ranksPerQueuedFrame + len(list.ranks)
	if len(list.ranks) >= maxRanksPerFrame {
		m.members.enableAngleCache()
	}
	m.inbox.PushBack(queuedList{exchange: current, accountList: list})
	return true
}

// processLists works on the inbox while the budget lasts, and yields each exchange that has finished.
func (m *listMatcher) processLists() iter.Seq[*exchange] {
	return func(yield func(*exchange) bool) {
		for m.inbox.Len() > 0 && m.hasBudget() {
			queued := m.inbox.PopFront()
			if queued.exchange.stage != stageEnded && !m.processList(&queued) {
				m.inbox.PushFront(queued)
				return
			}
			m.queuedRanks -= len(queued.ranks) - len(queued.farRanks) - len(queued.heldRanks)
			if len(queued.heldRanks) > 0 {
				m.heldLists.PushBack(farList{peer: queued.exchange.peer, ranks: queued.heldRanks})
			}
			m.farLists.PushBack(farList{queued.exchange.peer, queued.exchange.isRenewal, queued.farRanks})
			if queued.isLast && queued.exchange.stage != stageEnded && !yield(queued.exchange) {
				return
			}
		}
	}
}

// processList reports whether it has finished the frame.
func (m *listMatcher) processList(queued *queuedList) bool {
	current := queued.exchange
	for ; queued.doneCount < len(queued.ranks); queued.doneCount++ {
		rank := int(queued.ranks[queued.doneCount])
		if !m.hasBudget() || !queued.isReply && !m.replyAround(current, rank, max(int(queued.reach), 1)) {
			return false
		}
		switch m.classifyRank(current, rank) {
		case rankUrgent:
			m.offerRank(current.peer, rank)
		case rankHeld:
			queued.heldRanks = append(queued.heldRanks, uint32(rank))
		case rankFar:
			queued.farRanks = append(queued.farRanks, uint32(rank))
		}
	}
	if !queued.isReply && (queued.isLast || len(current.unsentRanks) > 0) {
		m.sendRanks(current, accountList{isReply: true, isLast: queued.isLast})
	}
	return true
}

// replyAround adds the members within reach of rank to the reply, and reports whether it finished.
func (m *listMatcher) replyAround(current *exchange, rank, reach int) bool {
	current.nextSentRank = max(current.nextSentRank, rank-reach)
	for m.hasBudget() {
		m.collectRanks(current, min(rank+reach+1, m.countRanks()), maxRanksPerFrame)
		if len(current.unsentRanks) < maxRanksPerFrame {
			return true
		}
		m.sendRanks(current, accountList{isReply: true})
	}
	return false
}

// collectRanks appends the ranks of the next members below endRank to current.unsentRanks, up to maxCount in all.
func (m *listMatcher) collectRanks(current *exchange, endRank, maxCount int) {
	if current.nextSentRank >= endRank {
		return
	}
	ranks, initialCount := m.members.getRanks(), len(current.unsentRanks)
	rank := ranks.findFirst(current.nextSentRank, endRank)
	for ; rank < endRank && len(current.unsentRanks) < maxCount; rank = ranks.findFirst(rank+1, endRank) {
		current.unsentRanks = append(current.unsentRanks, uint32(rank))
	}
	current.nextSentRank = rank
	m.spendBudget(1 + (len(current.unsentRanks)-initialCount)/4)
}

func (m *listMatcher) sendRanks(current *exchange, list accountList) {
	list.tag, list.ranks, current.unsentRanks = m.epoch.Tag, current.unsentRanks, nil
	m.outbox.sendFrame(current.peer, list)
}

// getMaxDeviation keeps the first large peer from filling every band, which would make it the next
// hop of all routes. A relay with many members cannot look up each band whose ideal account is absent.
func (m *listMatcher) getMaxDeviation() int {
	if !m.members.isBulk() {
		return 0
	}
	return m.selector.estimateGap(2)
}

// offerRank keeps a listed account if it is a ring entry. A member at the adjacent rank is named to
// the peer in the same exchange, so that slot is confirmed at both ends. A slot without an agreement
// may have been redirected to an account in its gap, so it always needs a request.
func (m *listMatcher) offerRank(peer *peerState, rank int) {
	m.spendBudget(entryCost / 2)
	flags := m.selector.classifyOffer(rank, peer.host, m.getMaxDeviation())
	if flags == 0 {
		return
	}
	m.spendBudget(2 * entryCost)
	account := m.epoch.Addresses.AccountAtRank(rank)
	if m.withdrawn[listedAccount{peer, account}] {
		return
	}
	wasNeighbour := flags&route.Nearest != 0 && m.wasNeighbourBeforeRestart(peer, account)
	entry, isAdmitted := m.admitEntry(peer, account, flags, false)
	if flags&route.Nearest == 0 {
		return
	}
	if !isAdmitted { // its claim decides
		m.slots.considerContact(contact{account, peer.host.address})
		return
	}
	m.spendBudget(4 * entryCost)
	for id := range m.slots.listFacingSlots(account) {
		switch gap := m.measureListedGap(m.slots.getOwner(id), account, id.getSide()); {
		case !m.table.isLive(entry) || m.slots.hasAgreed(id, entry):
		case gap == 1, wasNeighbour && m.slots.slots[id].account != noAccount && gap <= maxRejoinedGap:
			m.nearest.confirmSilently(id, entry)
		case m.slots.isPassive(id):
		case peer.isJoined:
			m.slots.scheduleRepair(id, 0)
		default: // a joining relay sends the request itself
			m.repairer.scheduleRecheck(m.now.Add(joinerGracePeriod))
		}
	}
}

// measureListedGap is measureGap, but returns the whole ring for a gap that passes rank 0. The reach of a reply does not wrap around.
func (r *epochRing) measureListedGap(own, other graph.Index, direction side) int {
	if isAscending := r.epoch.Addresses.Rank(own) < r.epoch.Addresses.Rank(other); isAscending != (direction == clockwise) {
		return r.countRanks()
	}
	return r.measureGap(own, other, direction)
}

// findFormerEntry returns the dormant entry of account from before the restart of peer.
func (m *listMatcher) findFormerEntry(peer *peerState, account graph.Index) (route.Entry, bool) {
	if peer.host.predecessor == nil {
		return route.Entry{}, false
	}
	former, exists := m.table.getStoredEntry(account)
	return former, exists && m.table.getHost(former) == peer.host.predecessor
}

// wasNeighbourBeforeRestart reports whether the former entry of account is a nearest one; see rejoiner.
func (m *listMatcher) wasNeighbourBeforeRestart(peer *peerState, account graph.Index) bool {
	former, exists := m.findFormerEntry(peer, account)
	return exists && getEntryKind(former) == entryNearest && !m.hasOtherAgreements(peer.host)
}

// renewEntries is offerRank for ascending ranks of a peer whose far entries have been chosen before its restart.
// Few of them have an entry, so it walks the table instead of searching for each.
func (m *listMatcher) renewEntries(peer *peerState, ranks []uint32) {
	var nearestRanks []int
	lastAngle := m.getAngleAtRank(int(ranks[len(ranks)-1]))
	for former := range walkFromCursor(&m.table.routes, uint64(m.getAngleAtRank(int(ranks[0])))) {
		if former.Address.Angle > lastAngle {
			break
		}
		if former.Peer != route.Unbound || m.table.getHost(former) != peer.host.predecessor {
			continue
		}
		m.spendBudget(entryCost)
		rank := m.epoch.Addresses.Rank(former.Account)
		switch _, isListed := slices.BinarySearch(ranks, uint32(rank)); {
		case !isListed || m.withdrawn[listedAccount{peer, former.Account}]:
		case former.Flags&route.Nearest != 0 || peer.host.isDistrusted():
			nearestRanks = append(nearestRanks, rank)
		default:
			m.table.replaceEntry(former, peer.host.id, former.Flags)
		}
	}
	m.spendBudget(len(ranks))
	for _, rank := range nearestRanks {
		m.offerRank(peer, rank)
	}
}
