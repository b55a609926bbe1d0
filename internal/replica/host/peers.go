package host

import (
	"iter"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/dense"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
)

const (
	// locatePeerCount is how many peers are asked for an absent relay at each connection attempt.
	locatePeerCount = 32
	// maxCandidateCount bounds the peers that one choice examines. While a relay is missing, each new link causes
	// a choice, so the start of a relay with 36,000 peers would otherwise take quadratic time.
	maxCandidateCount = 256
)

// SendFrame sends a frame that was built in e.frame's memory, and keeps that memory for the next.
func (e *Environment) SendFrame(now clock.Instant, peer link.Peer, frame []byte) bool {
	e.Frame = frame
	return e.Links.Send(now, peer, frame)
}

// SendRecordFrame is SendFrame for append and records frames, which no other frame waits for.
func (e *Environment) SendRecordFrame(now clock.Instant, peer link.Peer, frame []byte) bool {
	e.Frame = frame
	return e.Links.SendBulk(now, peer, frame)
}

// UpdateHold keeps the link open for as long as a role needs it. peer may be link.NoPeer.
func (e *Environment) UpdateHold(now clock.Instant, peer link.Peer) {
	switch {
	case peer == link.NoPeer:
	case e.GetKeepalive(peer) > 0:
		e.Links.Hold(now, peer, link.ProtocolReplica, e.GetKeepalive(peer))
	default:
		e.Links.Release(now, peer, link.ProtocolReplica)
	}
}

// FindPeer returns the link to the relay id, or link.NoPeer.
func (e *Environment) FindPeer(id identity.RelayID) link.Peer {
	if peer := e.Links.FindByTag(id.Tag()); peer != link.NoPeer && e.Links.Info(peer).Relay == id {
		return peer
	}
	return link.NoPeer
}

// ListPeers yields the peers that answer.
func (e *Environment) ListPeers() iter.Seq2[link.Peer, link.Info] {
	return func(yield func(link.Peer, link.Info) bool) {
		for peer := range e.Links.Peers() {
			if info := e.Links.Info(peer); !info.Silent && !yield(peer, info) {
				return
			}
		}
	}
}

// SetLinked records that peer has come up or gone down.
func (e *Environment) SetLinked(peer link.Peer, isLinked bool) {
	*dense.Locate(&e.isLinked, peer) = isLinked
}

// ListCandidates is ListPeers, but of many peers it yields maxCandidateCount consecutive ones from a random handle on.
func (e *Environment) ListCandidates() iter.Seq2[link.Peer, link.Info] {
	if len(e.isLinked) <= maxCandidateCount {
		return e.ListPeers()
	}
	return func(yield func(link.Peer, link.Info) bool) {
		start := int(e.Random.Uint64() % uint64(len(e.isLinked)))
		for offset, count := 0, 0; offset < len(e.isLinked) && count < maxCandidateCount; offset++ {
			peer := link.Peer((start + offset) % len(e.isLinked))
			if !e.isLinked[peer] {
				continue
			}
			if info := e.Links.Info(peer); !info.Silent {
				if count++; !yield(peer, info) {
					return
				}
			}
		}
	}
}

// SamplePeers returns up to count random candidates that are eligible.
func (e *Environment) SamplePeers(count int, isEligible func(link.Peer, link.Info) bool) (sample []link.Peer) {
	eligibleCount := uint64(0)
	for peer, info := range e.ListCandidates() {
		if !isEligible(peer, info) {
			continue
		}
		eligibleCount++
		if len(sample) < count {
			sample = append(sample, peer)
		} else if index := e.Random.Uint64() % eligibleCount; index < uint64(count) {
			sample[index] = peer
		}
	}
	return sample
}

// RequestLocation asks the named relays among the peers for the endpoint of relay, and a sample of the others.
func (e *Environment) RequestLocation(now clock.Instant, relay identity.RelayID, named []protocol.Member) {
	var asked []link.Peer
	for _, member := range named {
		if peer := e.FindPeer(member.ID); peer != link.NoPeer && !e.Links.Info(peer).Silent {
			asked = append(asked, peer)
		}
	}
	slices.Sort(asked)
	asked = slices.Compact(asked)
	for _, peer := range append(asked, e.SamplePeers(locatePeerCount, func(peer link.Peer, _ link.Info) bool { return !slices.Contains(asked, peer) })...) {
		e.SendLocate(now, peer, relay)
	}
}

// SendLocate asks peer for the endpoint of relay.
func (e *Environment) SendLocate(now clock.Instant, peer link.Peer, relay identity.RelayID) {
	e.SendFrame(now, peer, append(protocol.BeginFrame(e.Frame, protocol.KindLocate, 0), relay[:]...))
}

// SharesProcess reports whether the two are one relay, or shards of one large relay.
// Only a link to that relay proves it. Without one, it presumes so of two with the same endpoint.
func (e *Environment) SharesProcess(first, second protocol.Member) bool {
	if e.FindProcess != nil {
		firstProcess, isFirstKnown := e.FindProcess(first.ID)
		secondProcess, isSecondKnown := e.FindProcess(second.ID)
		if firstProcess == secondProcess || isFirstKnown && isSecondKnown && (e.hasGateway(first.ID) || e.hasGateway(second.ID)) {
			return firstProcess == secondProcess
		}
	}
	return first.ID == second.ID || first.Endpoint == second.Endpoint
}

func (e *Environment) hasGateway(relay identity.RelayID) bool {
	return e.Links.Info(e.FindPeer(relay)).HasGateway
}

// SharesProcessWithAny reports whether SharesProcess holds for relay and one of others.
func (e *Environment) SharesProcessWithAny(relay protocol.Member, others []protocol.Member) bool {
	return slices.ContainsFunc(others, func(other protocol.Member) bool { return e.SharesProcess(relay, other) })
}
