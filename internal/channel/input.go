package channel

import (
	"slices"
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/transport"
)

// A link takes no new frames while Ports have deferred maxLinkDeferredBytes of its earlier ones, or any once all links have
// maxTotalDeferredBytes. Its peer then slows down, and the others do not. A Port that does not run at all stops every link at maxInputBytes.
// Unreliable frames are mostly receipts, and a dropped one costs a retry. So they have a larger window.
const (
	maxLinkDeferredBytes           = 64 << 10
	maxLinkDeferredBytesForReplies = 1 << 20
	maxTotalDeferredBytes          = 16 << 20
	maxInputBytes                  = 32 << 20
)

// turnBytes is the share of one channel in each round over those with deferred records.
const turnBytes = transport.MaxDatagramSize

// deferredRecords is the input of one channel that its Port has had no time for.
type deferredRecords struct {
	records deque.Deque[deferredRecord]
	credit  int // bytes that remain of its turn
}

type deferredRecord struct {
	kind       recordKind
	frame      []byte
	deferredAt clock.Instant
}

func (r deferredRecord) getSize() int { return recordOverhead + len(r.frame) }

// HasReceiveWindow implements transport.Multiplexer.
func (r *router) HasReceiveWindow(peer link.Peer, isReliable bool) bool {
	limit := maxLinkDeferredBytesForReplies
	if r.owner.deferredBytes.Load() > maxTotalDeferredBytes {
		limit = 0
	} else if isReliable {
		limit = maxLinkDeferredBytes
	}
	return int(r.links[peer].deferredBytes.Load()) <= limit && !slices.ContainsFunc(r.ports, (*Port).isInputFull)
}

func (p *Port) isInputFull() bool { return p.input.size.Load() > maxInputBytes }

func (p *Port) pushInput(c *channel, kind recordKind, frame []byte) {
	if p.input.push(c, kind, frame) && p.signalInput != nil {
		p.signalInput()
	}
}

// HasInput reports whether ReadInput has anything to do.
func (p *Port) HasInput() bool { return !p.input.isEmpty() || p.turns.Len() > 0 }

// ReadInput passes events and frames to the handlers until takesMore, which follows each, returns false. It reports whether some remain.
//
// Channels then take turns until none has any left. So when a shard is overloaded, the delay falls on the peers that
// send the most, and not on a replica's acknowledgement.
func (p *Port) ReadInput(now clock.Instant, takesMore func(link.Peer) bool) (hasMore bool) {
	isInTime := true
	p.readAt = now
	if !p.input.isEmpty() {
		for r, frame := range p.input.takeBatch().listRecords() {
			if isInTime && p.turns.Len() == 0 {
				isInTime = takesMore(p.handleRecord(now, r.channel, r.kind, frame))
			} else {
				p.deferRecord(r.channel, deferredRecord{r.kind, slices.Clone(frame), now})
			}
		}
	}
	for isInTime && p.turns.Len() > 0 {
		c, deferred := p.takeDeferredRecord()
		p.inputDelay += (now.Sub(deferred.deferredAt) - p.inputDelay) / inputDelaySampleCount
		isInTime = takesMore(p.handleRecord(now, c, deferred.kind, deferred.frame))
	}
	if p.turns.Len() == 0 {
		p.inputDelay = 0
	}
	return p.turns.Len() > 0
}

// ReadAllInput is ReadInput without a limit.
func (p *Port) ReadAllInput(now clock.Instant) {
	p.ReadInput(now, func(link.Peer) bool { return true })
}

// inputDelaySampleCount is about how many deferred records Port.inputDelay is the mean of.
const inputDelaySampleCount time.Duration = 256

func (p *Port) deferRecord(c *channel, deferred deferredRecord) {
	if c.deferred == nil {
		c.deferred = &deferredRecords{credit: turnBytes}
		p.turns.PushBack(c)
	}
	c.deferred.records.PushBack(deferred)
	p.countDeferredBytes(c, deferred.getSize())
	p.deferredCount.Increment()
}

func (p *Port) takeDeferredRecord() (*channel, deferredRecord) {
	c := p.turns.Front()
	for ; c.deferred.credit <= 0; c = p.turns.Front() {
		c.deferred.credit += turnBytes
		p.turns.Rotate(1)
	}
	deferred := c.deferred.records.PopFront()
	c.deferred.credit -= deferred.getSize()
	p.countDeferredBytes(c, -deferred.getSize())
	if c.deferred.records.Len() == 0 {
		c.deferred = nil
		p.turns.PopFront()
	}
	return c, deferred
}

func (p *Port) countDeferredBytes(c *channel, change int) {
	c.shard.link.deferredBytes.Add(int32(change))
	p.owner.deferredBytes.Add(int64(change))
}

// discardInput opens the receive windows of a Port that has been detached.
func (p *Port) discardInput() {
	for p.turns.Len() > 0 {
		p.takeDeferredRecord()
	}
}

func (p *Port) handleRecord(now clock.Instant, c *channel, kind recordKind, frame []byte) link.Peer {
	switch {
	case kind == recordUp:
		p.addChannel(now, c)
	case c.peer == link.NoPeer: // a later channel to its shard has overtaken it
	case kind == recordDown:
		c.isDown = true
		p.removeChannel(now, c)
	case c.isClosing:
	case kind == recordFrame:
		p.handlers.HandleFrame(now, c.peer, frame)
	default:
		c.isSilent = kind == recordSilent
		p.handlers.HandlePeerSilent(now, c.peer, c.isSilent)
	}
	return c.peer
}
