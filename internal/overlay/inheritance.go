package overlay

import (
	"slices"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/route"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// maxInheritedWithdrawals bounds what a successor sends to each peer. With more, they exchange.
const maxInheritedWithdrawals = maxAccountsPerFrame

// inheritance is what a successor has from a RouteSnapshot. The hosts begin as departed ones, and their entries
// as dormant, until each has confirmed them; see resumptionFrame. Without a snapshot it is empty.
type inheritance struct {
	*environment
	accounts        *accountSet
	snapshotContent // its views and hosts until the relay has joined

	// withdrawals are the accounts of the snapshot that are no longer hosted. They replace accountIDs once there are accounts.
	withdrawals []identity.AccountID
}

// adoptSnapshot returns the peers that snapshot names. It ignores one that it cannot read.
func (s *services) adoptSnapshot(snapshot *RouteSnapshot) PeerList {
	content, peers, err := snapshot.decode()
	if err != nil {
		return nil
	}
	s.inheritance.snapshotContent = content
	for _, inherited := range content.hosts {
		s.hosts.addInheritedHost(inherited)
	}
	first := content.revision + 1<<24 + s.random.Uint64N(1<<32) // above all that the former run can have sent
	s.announcer.revisions = revisionRange{first, first}
	peers.sortByNearestCount()
	return peers
}

// listWithdrawals reports false if there are too many, or the relay has yet to get its accounts.
func (i *inheritance) listWithdrawals() (withdrawals []identity.AccountID, isComplete bool) {
	if i.accounts.countAccounts() == 0 {
		return nil, false
	}
	for id := range slices.Chunk(i.accountIDs, len(identity.AccountID{})) {
		if i.accounts.byID[identity.AccountID(id)] == nil {
			i.recordWithdrawal(identity.AccountID(id))
		}
	}
	i.accountIDs = nil
	return i.withdrawals, len(i.withdrawals) <= maxInheritedWithdrawals
}

func (i *inheritance) recordWithdrawal(id identity.AccountID) {
	if i.revision != 0 && len(i.withdrawals) <= maxInheritedWithdrawals {
		i.withdrawals = append(i.withdrawals, id)
	}
}

// listUnsentWithdrawals returns the withdrawals for as long as an inherited host can lack them.
func (s *services) listUnsentWithdrawals() []identity.AccountID {
	for _, remembered := range s.hosts.departed {
		if remembered.isInherited() {
			withdrawals, _ := s.inheritance.listWithdrawals()
			return withdrawals
		}
	}
	return nil
}

func (i *inheritance) findView(ring *epochRing) *viewSnapshot {
	for index := range i.views {
		if i.views[index].epoch == ring.describeEpoch() {
			return &i.views[index]
		}
	}
	return nil
}

// findHost returns the host with a number of the snapshot, unless its entries are known to be outdated.
func (i *inheritance) findHost(number route.Host) *host {
	if number == route.Self || int(number) > len(i.hosts) {
		return nil
	}
	if found := i.hosts[number-1]; !found.isForgotten && !found.hasWithdrawn {
		return found
	}
	return nil
}

// hasUnloadedInheritance reports whether a held epoch has yet to get its inherited entries.
func (s *viewSet) hasUnloadedInheritance() bool {
	return slices.ContainsFunc(s.views, func(v *view) bool { return !v.isAnnounced && s.inheritance.findView(v.epochRing) != nil })
}

// pollGreeting reports whether a hello would list all epochs that the former run had. A later one would cost each peer another.
func (s *viewSet) pollGreeting() bool {
	if s.active == nil || !s.active.isAnnounced || s.hasUnloadedInheritance() {
		return false
	}
	isUnheld := func(saved viewSnapshot) bool { return s.findView(saved.epoch.tag) == nil }
	return !slices.ContainsFunc(s.inheritance.views, isUnheld) || s.pollTimer(s.active.announcedAt.Add(batchInterval))
}

// inheritRing fills the table and the slots of a view that has published no member. The slots stay passive until the rejoiner has checked them.
func (v *view) inheritRing(saved *viewSnapshot) {
	for _, advertised := range slices.Collect(walkFromCursor(&v.table.routes, 0)) {
		v.table.deleteEntry(advertised)
	}
	var published []route.Entry
	saved.visitEntries(v.epochRing, func(batch []route.Entry) {
		kept := batch[:0]
		for _, entry := range batch {
			if entry.Host == route.Self && v.inheritMember(entry.Account) {
				published = append(published, v.members.makePublishedEntry(entry.Account))
			} else if owner := v.inheritance.findHost(entry.Host); owner != nil {
				entry.Host = owner.id
			} else {
				continue
			}
			kept = append(kept, entry)
			v.table.countEntry(entry, 1)
		}
		v.table.routes.AppendEntries(kept)
	})
	v.members.published.AppendEntries(published)
	v.inheritSlots(saved.slots)

	v.selector.spacing, v.far.hasFinished = saved.spacing, saved.hasFarEntries
	if v.selector.updateBands(0); saved.hasFarEntries && v.role != roleUpcoming {
		v.far.startedAt = v.now // so the next pass is a routine one
	}
	v.isInherited, v.wasBuilt = true, saved.isBuilt
	for _, inherited := range v.inheritance.hosts {
		if !inherited.isForgotten {
			v.exchanger.inheritExchange(inherited)
		}
	}
	for peer := range v.peers.listAll() {
		v.provisional.inheritPeer(peer)
	}
}

// inheritMember reports whether a former member still is one.
func (v *view) inheritMember(account graph.Index) bool {
	if v.members.isMember(account) {
		v.reportHosting(v.epoch, account, true)
		return true
	}
	if id := v.epoch.Snapshot.ID(account); v.accounts.byID[id] != nil { // under another key, so listWithdrawals lacks it
		v.announcer.announceWithdrawal(id)
		v.inheritance.recordWithdrawal(id)
	}
	return false
}

func (v *view) inheritSlots(encoded []byte) {
	for reader := wire.NewReader(encoded); reader.Len() > 0; {
		member, isMember := v.members.indexes[graph.Index(reader.Uint32())]
		for direction := range sideCount {
			neighbour, number, searchedLevels := graph.Index(reader.Uint32()), route.Host(reader.Uvarint()), uint16(reader.Uvarint())
			if reader.Err() != nil || !isMember || !v.hasAccount(neighbour) {
				continue
			}
			id := makeSlotID(int(member), direction)
			v.slots.slots[id].searchedLevels = searchedLevels
			if owner := v.inheritance.findHost(number); owner != nil {
				v.slots.setNeighbour(id, neighbour, owner.id)
			} else if number == route.Self {
				v.slots.setNeighbour(id, neighbour, route.Self)
			}
		}
	}
}

// greetingQueue paces the first hellos to inherited hosts by their answers, as tasks are. Any other frame sends a peer's at once.
type greetingQueue struct {
	*services
	waiting    deque.Deque[*peerState]
	unanswered deque.Deque[sentGreeting]
}

type sentGreeting struct {
	peer     *peerState
	deadline clock.Instant
}

func (q *greetingQueue) pushPeer(peer *peerState) {
	peer.isGreetingDeferred = true
	q.waiting.PushBack(peer)
}

func (q *greetingQueue) advance(pollGreeting func() bool) {
	if q.waiting.Len() == 0 || !pollGreeting() {
		return
	}
	for range q.unanswered.Len() {
		if sent := q.unanswered.PopFront(); !sent.peer.isGreeted() && !sent.peer.isClosed && !q.pollTimer(sent.deadline) {
			q.unanswered.PushBack(sent)
		}
	}
	for q.waiting.Len() > 0 && q.tasks.hasCapacity(&taskGroup{runningCount: q.unanswered.Len()}, q.tasks.getWindow()/tasksPerFormerPeerDial) {
		if peer := q.waiting.PopFront(); peer.isGreetingDeferred && !peer.isClosed {
			q.announcer.flushAnnouncements(peer)
			q.unanswered.PushBack(sentGreeting{peer, q.now.Add(q.computeTimeout(dialTimeout, dialRoundTrips))})
			q.wakeAt(q.unanswered.Front().deadline)
		}
	}
	q.formerPeers.progressAt, q.formerPeers.isGreeting = q.now, q.waiting.Len() > 0
	if q.waiting.Len() == 0 {
		*q = greetingQueue{services: q.services}
	}
}
