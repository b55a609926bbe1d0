package send

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/flatmap"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// A conversation's correlation ID has its slot in the low bits. The others are random, so that only relays
// on the path can send hints.
const correlationSlotBits = 28

const maxVariedPaths = 1024

// registry indexes the open conversations and their destinations. Most conversations carry one
// message, so opening and closing one costs one map entry and no allocation.
//
// A queued local answer may refer to a conversation that has been reused. That is harmless, because an answer
// must match a message's ID.
type registry struct {
	destinations  flatmap.Map[identity.AccountID, *destination]
	conversations flatmap.Map[conversationKey, *conversation] // except each destination.firstConversation
	slots         []*conversation
	freeSlots     []uint32
	variedPaths   map[identity.AccountID]pathChoice // of closed destinations

	spareConversations freeList[conversation]
	spareDestinations  freeList[destination]
}

type conversationKey struct {
	sender      *core.Account
	destination *destination
}

func (r *registry) findByCorrelationID(correlationID uint64) *conversation {
	if c := r.findBySlot(correlationID); c != nil && c.flow.CorrelationID() == correlationID {
		return c
	}
	return nil
}

// findBySlot ignores the random bits of CorrelationID.
func (r *registry) findBySlot(correlationID uint64) *conversation {
	if slot := correlationID % (1 << correlationSlotBits); slot < uint64(len(r.slots)) {
		return r.slots[slot]
	}
	return nil
}

func (r *registry) findConversation(sender *core.Account, target *destination) *conversation {
	if target == nil {
		return nil
	}
	if first := target.firstConversation; first != nil && first.sender == sender {
		return first
	}
	return r.conversations.Get(conversationKey{sender, target})
}

func (r *registry) allocateSlot(c *conversation) (slot uint32) {
	last := len(r.freeSlots) - 1
	if last < 0 {
		r.slots = append(r.slots, c)
		return uint32(len(r.slots) - 1)
	}
	slot, r.freeSlots = r.freeSlots[last], r.freeSlots[:last]
	r.slots[slot] = c
	return slot
}

func (s *scheduler) openConversation(sender *core.Account, recipient identity.AccountID) *conversation {
	r := &s.registry
	target := r.destinations.Get(recipient)
	if target == nil {
		target = r.spareDestinations.get()
		*target = destination{id: recipient, path: r.variedPaths[recipient]}
		s.flow.OpenDestination(&target.flow)
		if home, isKnown := s.Shortcuts.FindHome(recipient); isKnown {
			s.flow.SetHome(0, &target.flow, home)
		}
		delete(r.variedPaths, recipient)
		r.destinations.Put(recipient, target)
	} else if existing := r.findConversation(sender, target); existing != nil {
		return existing
	}
	c := r.spareConversations.get()
	*c = conversation{
		conversationKey: conversationKey{sender, target}, retryAt: clock.Never, queue: c.queue,
		isReady: c.isReady, // it is still in scheduler.ready
	}
	s.flow.OpenFlow(&c.flow, s.Random.Uint64()<<correlationSlotBits|uint64(r.allocateSlot(c)), &getSenderState(sender).flow, &target.flow)
	c.recipientHandle = c.inlineHandle[:0]
	target.conversationCount++
	if target.firstConversation == nil {
		target.firstConversation = c
	} else {
		r.conversations.Put(c.conversationKey, c)
	}
	return c
}

func (s *scheduler) closeIfFinished(now clock.Instant, c *conversation) {
	const maxSpareQueueCapacity = 64
	if c.isClosed || c.queue.Len() > 0 || len(c.unsettled) > 0 || s.Log.Committed() < c.outcomeEnd {
		return
	}
	r, target, slot := &s.registry, c.destination, uint32(c.flow.CorrelationID()%(1<<correlationSlotBits))
	c.isClosed, r.slots[slot], r.freeSlots = true, nil, append(r.freeSlots, slot)
	s.timers.StopTimer(&c.timer)
	s.expiries.scheduleExpiry(c)
	s.flow.CloseFlow(now, &c.flow)
	if target.firstConversation == c {
		target.firstConversation = nil
	} else {
		r.conversations.Delete(c.conversationKey)
	}
	if !c.awaitsWorker && c.queue.Cap() <= maxSpareQueueCapacity {
		r.spareConversations.put(c)
	}
	target.conversationCount--
	if target.conversationCount == 0 {
		s.flow.CloseDestination(&target.flow)
		r.destinations.Delete(target.id)
		r.rememberPath(target)
		r.spareDestinations.put(target)
	}
}

func (r *registry) rememberPath(closed *destination) {
	if closed.path.current == shortestPath {
		return
	}
	if r.variedPaths == nil || len(r.variedPaths) == maxVariedPaths {
		r.variedPaths = map[identity.AccountID]pathChoice{}
	}
	r.variedPaths[closed.id] = closed.path
}
