package tcpcarrier

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"mosaiccommons.example/hypermesh/internal/link"
)

// slot is the state of one connection, which ends with ctx.
type slot struct {
	ctx       context.Context
	cancel    context.CancelFunc
	endpoint  netip.AddrPort
	queue     chan []byte // of encoded datagrams
	isInbound bool
	hasLink   atomic.Bool // an authenticated link has used it
}

// slotTable shares MaxConnections among the sources of connections.
type slotTable struct {
	mutex sync.Mutex
	slots []*slot // oldest first
}

func (t *slotTable) findSlot(endpoint netip.AddrPort) *slot {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if index := t.findIndex(endpoint); index >= 0 {
		return t.slots[index]
	}
	return nil
}

func (t *slotTable) findIndex(endpoint netip.AddrPort) int {
	return slices.IndexFunc(t.slots, func(s *slot) bool { return s.endpoint == endpoint })
}

// addSlot returns nil if endpoint has a connection, or if the table is full and none yields to it.
func (t *slotTable) addSlot(ctx context.Context, endpoint netip.AddrPort, isInbound bool) *slot {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.findIndex(endpoint) >= 0 {
		return nil
	}
	if len(t.slots) == MaxConnections {
		victim := t.chooseVictim(link.GetSource(endpoint), isInbound)
		if victim == nil {
			return nil
		}
		t.deleteSlot(victim)
	}
	added := &slot{endpoint: endpoint, queue: make(chan []byte, queueLength), isInbound: isInbound}
	added.ctx, added.cancel = context.WithCancel(ctx)
	t.slots = append(t.slots, added)
	return added
}

// chooseVictim returns the inbound connection that yields to a new one from source, or nil: the oldest
// of the source that has the most. One with a link yields only to an outbound one or a smaller share.
func (t *slotTable) chooseVictim(source netip.Prefix, isInbound bool) (victim *slot) {
	counts := map[netip.Prefix]int{}
	for _, s := range t.slots {
		counts[link.GetSource(s.endpoint)]++
	}
	victimScore := -1
	for _, s := range t.slots {
		count := counts[link.GetSource(s.endpoint)]
		score, yields := 2*count, count > counts[source]+1
		if !s.hasLink.Load() {
			score, yields = score+1, count >= counts[source]
		}
		if s.isInbound && (yields || !isInbound) && score > victimScore {
			victim, victimScore = s, score
		}
	}
	return victim
}

func (t *slotTable) removeSlot(removed *slot) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.deleteSlot(removed)
}

func (t *slotTable) deleteSlot(removed *slot) {
	removed.cancel()
	t.slots = slices.DeleteFunc(t.slots, func(s *slot) bool { return s == removed })
}
