package link

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// Dispatcher is a Handler that passes peer events to the Handlers of all protocols, in their order, and each frame to one.
type Dispatcher struct {
	handlers      [ProtocolLimit]Handler
	skippedFrames *counter.Counter
}

// NewDispatcher returns a Dispatcher without Handlers, which counts the frames that none takes in skippedFrames.
func NewDispatcher(skippedFrames *counter.Counter) Dispatcher {
	return Dispatcher{skippedFrames: skippedFrames}
}

// Register sets the Handler of a protocol.
func (d *Dispatcher) Register(protocol Protocol, handler Handler) { d.handlers[protocol] = handler }

// HandlePeerUp implements Handler.
func (d *Dispatcher) HandlePeerUp(now clock.Instant, peer Peer) {
	d.notifyHandlers(func(handler Handler) { handler.HandlePeerUp(now, peer) })
}

// HandlePeerSilent implements Handler.
func (d *Dispatcher) HandlePeerSilent(now clock.Instant, peer Peer, silent bool) {
	d.notifyHandlers(func(handler Handler) { handler.HandlePeerSilent(now, peer, silent) })
}

// HandlePeerDown implements Handler.
func (d *Dispatcher) HandlePeerDown(now clock.Instant, peer Peer) {
	d.notifyHandlers(func(handler Handler) { handler.HandlePeerDown(now, peer) })
}

func (d *Dispatcher) notifyHandlers(notify func(Handler)) {
	for _, handler := range &d.handlers {
		if handler != nil {
			notify(handler)
		}
	}
}

// HandleFrame implements Handler. It skips a frame of a protocol that a later release has added.
func (d *Dispatcher) HandleFrame(now clock.Instant, peer Peer, frame []byte) {
	frame, isSupported := StripExtensions(frame)
	if isSupported && len(frame) > 0 && Protocol(frame[0]) < ProtocolLimit && d.handlers[frame[0]] != nil {
		d.handlers[frame[0]].HandleFrame(now, peer, frame)
	} else {
		d.skippedFrames.Increment()
	}
}

// StripExtensions removes the fields that a later release has put before a frame. isSupported is false if one is required.
func StripExtensions(frame []byte) (stripped []byte, isSupported bool) {
	if len(frame) == 0 || frame[0] != ExtendedFrameMarker {
		return frame, true
	}
	reader := wire.NewReader(frame[1:])
	isSupported = reader.Extensions().IsSupported()
	return reader.Rest(), isSupported
}
