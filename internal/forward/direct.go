package forward

import (
	"encoding/binary"
	"maps"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/route"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// replyMargin is how long the proofs of a new request must stay valid, so that it can be answered.
const replyMargin = time.Minute

// DirectRoute is a link between two accounts' home relays, each of which has proved to the other
// that it holds its account's key. The link's encryption is then end-to-end, and payloads need no
// sealing. They travel in frames of their own kinds, which no relay forwards or detours.
type DirectRoute struct {
	Epoch         *epoch.Epoch // nil in the zero value, which is no route
	Local, Remote graph.Index
	Token         uint64 // as in Request
	peer          link.Peer
}

// DirectSender is the service that a Forwarder offers to a DirectHandler. Its methods call no handler.
type DirectSender interface {
	// FindDirectRoute returns the route between two accounts, if there is one. On a busy link it
	// also requests the proofs that are missing or old.
	FindDirectRoute(now clock.Instant, held *epoch.Epoch, local, remote graph.Index) (DirectRoute, bool)
	// SendDirect is Sender.Send for a route that FindDirectRoute has just returned.
	SendDirect(now clock.Instant, direct DirectRoute, payload []byte) bool
	// ReplyDirect is Sender.Reply for the route of a request. It drops payload if a proof has ended.
	ReplyDirect(now clock.Instant, direct DirectRoute, payload []byte)
}

// DirectHandler receives payloads that are authenticated as coming from DirectRoute.Remote.
type DirectHandler interface {
	// FindPrivateKey returns the key of an account that this relay serves, or nil.
	FindPrivateKey(held *epoch.Epoch, account graph.Index) *identity.PrivateKey
	HandleDirectRequest(now clock.Instant, direct DirectRoute, payload []byte)
	HandleDirectReply(now clock.Instant, direct DirectRoute, payload []byte)
}

// RegisterDirect sets the DirectHandler. It must be called before any frame arrives.
func (f *Forwarder) RegisterDirect(handler DirectHandler) { f.directHandler = handler }

func (r *DirectRoute) getProofFrame(prover prover) proofFrame {
	return proofFrame{epoch: r.Epoch, account: [...]graph.Index{proverSelf: r.Local, proverPeer: r.Remote}[prover]}
}

// getValidity returns the remaining lifetime of one of the two proofs of direct.
func (f *Forwarder) getValidity(now clock.Instant, direct *DirectRoute, prover prover) time.Duration {
	return f.proofs.states[direct.getProofFrame(prover).getKey(direct.peer, prover)].validUntil.Sub(now)
}

// FindDirectRoute implements DirectSender.
func (f *Forwarder) FindDirectRoute(now clock.Instant, held *epoch.Epoch, local, remote graph.Index) (DirectRoute, bool) {
	entry, found := f.topology.Table(held).Get(held.Addresses.Address(remote))
	if !found || entry.Peer == link.NoPeer || f.config.Limits.MinDirectRate == 0 || f.links.Info(entry.Peer).Silent {
		return DirectRoute{}, false
	}
	direct := DirectRoute{Epoch: held, Local: local, Remote: remote, peer: entry.Peer}
	isUsable := entry.Flags&route.Verified != 0 // otherwise Send has the hosting claim checked
	isBusy := f.getPeerState(entry.Peer).countOneHopRequest(now, f.config.Limits.MinDirectRate)
	for _, prover := range [...]prover{proverSelf, proverPeer} {
		validity := f.getValidity(now, &direct, prover)
		if validity < proofLifetime/2 && isBusy {
			f.requestProof(now, entry.Peer, prover, direct.getProofFrame(prover))
		}
		isUsable = isUsable && validity > replyMargin
	}
	if !isUsable {
		return DirectRoute{}, false
	}
	return direct, true
}

// countOneHopRequest reports whether such requests are half a second ahead of minRate.
func (s *peerState) countOneHopRequest(now clock.Instant, minRate int) bool {
	s.oneHopLoad = min(max(s.oneHopLoad, now).Add(time.Second/time.Duration(minRate)), now.Add(time.Second))
	return s.oneHopLoad > now.Add(time.Second/2)
}

// SendDirect implements DirectSender.
func (f *Forwarder) SendDirect(now clock.Instant, direct DirectRoute, payload []byte) bool {
	f.counters.originated[ServiceDelivery].Increment()
	f.counters.directRequests.Increment()
	f.hotDetector.countRequest(now, direct.Epoch, &requestPacket{service: ServiceDelivery, target: direct.Remote})
	return f.links.Send(now, direct.peer, f.buildDirectFrame(kindDirectRequest, &direct, payload))
}

// ReplyDirect implements DirectSender.
func (f *Forwarder) ReplyDirect(now clock.Instant, direct DirectRoute, payload []byte) {
	if f.getValidity(now, &direct, proverPeer) <= 0 {
		f.counters.brokenReturnPath.Increment()
		return
	}
	f.links.SendUnreliable(now, direct.peer, f.buildDirectFrame(kindDirectReply, &direct, payload))
}

func (f *Forwarder) buildDirectFrame(kind frameKind, direct *DirectRoute, payload []byte) []byte {
	frame := binary.LittleEndian.AppendUint64(append(f.frameBuffer[:0], byte(link.ProtocolForward), byte(kind)), uint64(direct.Epoch.Tag))
	frame = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(frame, uint32(direct.Remote)), uint32(direct.Local))
	f.frameBuffer = append(binary.LittleEndian.AppendUint64(frame, direct.Token), payload...)
	return f.frameBuffer
}

func (f *Forwarder) receiveDirect(now clock.Instant, peer link.Peer, kind frameKind, body []byte) {
	reader := wire.NewReader(body)
	held := f.findEpoch(epoch.Tag(reader.Uint64()))
	direct := DirectRoute{held, graph.Index(reader.Uint32()), graph.Index(reader.Uint32()), reader.Uint64(), peer}
	switch {
	case held == nil:
		f.reportEpochMismatch(now, peer)
	case reader.Err() != nil || !isAccount(held, direct.Local) || !isAccount(held, direct.Remote):
		f.counters.malformed.Increment()
	case f.getValidity(now, &direct, proverPeer) <= 0:
		f.counters.unproven.Increment()
		f.requestProof(now, peer, proverPeer, direct.getProofFrame(proverPeer)) // its last one may have come too late
	case kind == kindDirectReply:
		f.directHandler.HandleDirectReply(now, direct, reader.Rest())
	default:
		f.counters.arrivals[route.Greedy].Increment()
		f.hotDetector.countRequest(now, held, &requestPacket{service: ServiceDelivery, target: direct.Local})
		f.directHandler.HandleDirectRequest(now, direct, reader.Rest())
	}
}

// closeDirectRoutes drops the proofs of a link that ends, and fails its unacknowledged direct requests.
func (f *Forwarder) closeDirectRoutes(now clock.Instant, peer link.Peer) {
	if !f.getPeerState(peer).hasProofs {
		return
	}
	maps.DeleteFunc(f.proofs.states, func(key proofKey, _ proofState) bool { return key.peer == peer })
	for _, frame := range f.links.Unacknowledged(peer) {
		if kind, body := splitFrame(frame); kind == kindDirectRequest {
			const tokenOffset = 8 + 4 + 4
			f.fail(now, &requestPacket{service: ServiceDelivery, token: binary.LittleEndian.Uint64(body[tokenOffset:])}, FailureNoRoute)
		}
	}
}
