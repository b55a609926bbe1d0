package channel

import (
	"bytes"
	"iter"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/transport"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// executeRecords makes the calls that port has queued.
func (s *Switch) executeRecords(now clock.Instant, port *Port) {
	if port.output.isEmpty() {
		return
	}
	for r, data := range port.output.takeBatch().listRecords() {
		switch c, reader := r.channel, wire.NewReader(data); {
		case r.kind == recordConnect:
			expected := identity.RelayID(reader.Next(len(identity.RelayID{})))
			s.router.connectPort(now, port, reader.Endpoint(), expected)
		case r.kind <= recordSendUnreliable:
			s.sendFrame(now, c, r.kind, data)
		case r.kind == recordClose:
			if ban := time.Duration(reader.Uint64()); ban > 0 || !c.isEnded {
				s.transport.CloseRelay(now, c.shard.link.getProcess(), ban)
			}
		case c.isEnded:
		case r.kind == recordHold:
			s.router.setHold(now, c, link.Protocol(reader.Uint8()), true, time.Duration(reader.Uint64()))
		case r.kind == recordAllowDormancy:
			s.transport.AllowDormancy(c.shard.link.peer)
		case r.kind == recordRelease:
			s.router.setHold(now, c, link.Protocol(reader.Uint8()), false, 0)
		}
	}
}

var frameClasses = [...]transport.FrameClass{
	recordSend: transport.FrameControl, recordSendAwaitingReply: transport.FrameAwaitingReply,
	recordSendBulk: transport.FrameBulk, recordSendUnreliable: transport.FrameUnreliable,
}

func (s *Switch) sendFrame(now clock.Instant, c *channel, kind recordKind, frame []byte) {
	l := c.shard.link
	if kind != recordSendUnreliable {
		l.countedBacklogs[kind.getStream()] += int32(len(frame))
	}
	switch {
	case !c.isEnded:
		s.router.queueFrame(now, c, frameClasses[kind], frame)
	case l.peer != link.NoPeer:
		s.router.HandleChange(l.peer)
	}
}

func (k recordKind) getStream() stream {
	if k == recordSendBulk {
		return streamBulk
	}
	return streamControl
}

// listUnacknowledged yields the frames of c among those of its link.
func (r *router) listUnacknowledged(c *channel) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		header := c.appendHeader(nil)
		for position, frame := range r.transport.Unacknowledged(c.shard.link.peer) {
			own, hasHeader := bytes.CutPrefix(frame, header)
			if hasHeader && len(own) > 0 && link.Protocol(own[0]) != link.ProtocolChannel && !yield(position, own) {
				return
			}
		}
	}
}
