package send

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
)

const (
	// homeReturnDelay lets the failures of the former link's requests arrive first, and one pass serve many links.
	homeReturnDelay = 50 * time.Millisecond
	// A pass visits conversationsPerStep in one Advance, and takes about 2% of a core while links keep opening.
	conversationsPerStep = 4096
	homeReturnInterval   = 10 * time.Millisecond
)

// homeReturns ends the backoff of the destinations whose home has just got a link that answers. A ring neighbour's
// return hint comes later, and only for a destination that was reported as absent.
type homeReturns struct {
	scheduler        *scheduler
	pending, passing map[link.Peer]bool // the links of the next and of the running pass
	nextSlot         int                // of the running pass, in registry.slots
	dueAt            clock.Instant
}

func (h *homeReturns) addLink(now clock.Instant, peer link.Peer) {
	if len(h.pending)+len(h.passing) == 0 {
		h.dueAt = now.Add(homeReturnDelay)
	}
	if h.pending == nil {
		h.pending = map[link.Peer]bool{}
	}
	h.pending[peer] = true
}

func (h *homeReturns) getDeadline() clock.Instant {
	if len(h.pending)+len(h.passing) == 0 {
		return clock.Never
	}
	return h.dueAt
}

func (h *homeReturns) probeDestinations(now clock.Instant) {
	if now < h.getDeadline() {
		return
	}
	if h.passing == nil {
		h.passing, h.pending, h.nextSlot = h.pending, nil, 0
	}
	s, end := h.scheduler, min(h.nextSlot+conversationsPerStep, len(h.scheduler.slots))
	for _, c := range s.slots[h.nextSlot:end] {
		if c != nil && !c.destination.isOpen() && h.passing[s.Shortcuts.FindPeer(c.destination.id)] {
			s.applyReturnHint(now, c.destination.id)
		}
	}
	h.nextSlot, h.dueAt = end, now.Add(homeReturnInterval)
	if end == len(s.slots) {
		h.passing, h.dueAt = nil, now.Add(homeReturnDelay)
	}
}
