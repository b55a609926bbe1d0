package transport

import (
	"net/netip"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
)

// Multiplexer takes all events of a Transport whose links carry several shards. Package channel implements it.
type Multiplexer interface {
	link.Handler
	// HandleChange follows any change of the Info or a backlog of peer.
	HandleChange(peer link.Peer)
	// HasReceiveWindow reports whether peer may deliver further frames. Otherwise it retransmits the reliable ones.
	HasReceiveWindow(peer link.Peer, isReliable bool) bool
	// FindProcess returns the tag of this process or a linked one, if that serves the shard with tag, and otherwise tag.
	FindProcess(tag identity.RelayTag) identity.RelayTag
	// HandleHelloAnswer reports which process has answered a Connect to any relay at endpoint.
	HandleHelloAnswer(now clock.Instant, endpoint netip.AddrPort, process identity.RelayID)
}

// soleShard is the Multiplexer of a Transport that protocols use directly.
type soleShard struct{ link.Dispatcher }

func (*soleShard) HandleChange(link.Peer)                                            {}
func (*soleShard) HasReceiveWindow(link.Peer, bool) bool                             { return true }
func (*soleShard) FindProcess(tag identity.RelayTag) identity.RelayTag               { return tag }
func (*soleShard) HandleHelloAnswer(clock.Instant, netip.AddrPort, identity.RelayID) {}

// Register sets the handler of a protocol, which has no effect if there is a Config.Multiplexer.
func (t *Transport) Register(protocol link.Protocol, handler link.Handler) {
	t.protocols.Register(protocol, handler)
}

// ownPaths is the state of a Transport on which the Info of every link depends.
type ownPaths struct {
	working, reached, failedStream families
	usesStreams, hasIPv4Gateway    bool
}

func (t *Transport) reportOwnPaths() {
	hasIPv4Gateway := t.tunnel.gateway != nil && !t.tunnel.gateway.hasIPv6Stream()
	current := ownPaths{t.workingFamilies, t.reachedFamilies, t.tunnel.failedStreamFamily, t.usesStreams(), hasIPv4Gateway}
	if current != t.reportedPaths {
		t.reportedPaths = current
		for peer := range t.Peers() {
			t.multiplexer.HandleChange(peer)
		}
	}
}
