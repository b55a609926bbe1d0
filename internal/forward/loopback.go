package forward

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// loopbackQueue holds the frames that a relay addresses to itself until the next Advance,
// so that no Sender method calls back into a Handler.
type loopbackQueue struct{ frames, spare []byte }

func (q *loopbackQueue) push(frame []byte) { q.frames = wire.AppendBytes(q.frames, frame) }

// Deadline returns when Advance is next needed.
func (f *Forwarder) Deadline() clock.Instant {
	if len(f.loopback.frames) > 0 {
		return 0
	}
	return min(f.getWatchDeadline(), f.hints.getSendDeadline(), f.hints.getTimeoutDeadline())
}

// Advance checks the watches, and hands queued local arrivals, replies and failures to their Handlers.
func (f *Forwarder) Advance(now clock.Instant) {
	if f.getWatchDeadline() <= now {
		f.checkWatches(now)
	}
	f.hints.sendDueHints(now)
	frames := f.loopback.frames
	f.loopback = loopbackQueue{frames: f.loopback.spare[:0], spare: frames}
	for reader := wire.NewReader(frames); reader.Len() > 0; {
		kind, body := splitFrame(reader.Bytes())
		if kind == kindResponse {
			f.receiveResponse(now, link.NoPeer, body)
			continue
		}
		var packet requestPacket
		if packet.decode(body) != nil {
			f.counters.malformed.Increment()
			continue
		}
		packet.path = nil
		if held := f.findEpoch(packet.epochTag); held != nil {
			f.arrive(now, held, &packet)
		} else {
			f.fail(now, &packet, FailureUnknownEpoch)
		}
	}
}
