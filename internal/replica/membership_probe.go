package replica

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/replica/holder"
	"mosaiccommons.example/hypermesh/internal/replica/membership"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/replica/sealedlog"
	"mosaiccommons.example/hypermesh/internal/store"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const probeRequestID protocol.RequestID = 1

// MembershipProbe is a link.Handler that asks each peer whether it stores a membership of one key, without
// starting a log. A query changes nothing at the peer, and every version answers it.
type MembershipProbe struct {
	links    link.Links
	keyring  *sealedlog.Keyring
	answered map[identity.RelayID]bool
	latest   membership.Membership
	sealed   []byte // of latest
}

// NewMembershipProbe returns the handler of link.ProtocolReplica for links, whose identity is key.
func NewMembershipProbe(key *identity.PrivateKey, links link.Links) *MembershipProbe {
	return &MembershipProbe{links: links, keyring: sealedlog.NewKeyring(key), answered: map[identity.RelayID]bool{}}
}

// HasAnswered reports whether relay has replied, with or without a membership.
func (p *MembershipProbe) HasAnswered(relay identity.RelayID) bool { return p.answered[relay] }

// GetSealedMembership returns the latest authentic membership in any reply, or nil.
func (p *MembershipProbe) GetSealedMembership() []byte { return p.sealed }

// HandlePeerUp implements link.Handler. The hello keeps the peer from naming the probe as its witness.
func (p *MembershipProbe) HandlePeerUp(now clock.Instant, peer link.Peer) {
	p.links.Send(now, peer, protocol.HelloFrame{IsFull: true}.AppendTo(protocol.BeginFrame(nil, protocol.KindHello, 0)))
	p.links.Send(now, peer, protocol.BeginFrame(nil, protocol.KindQuery, probeRequestID))
}

// HandleFrame implements link.Handler. It reads only the fields with which the report of every version begins.
func (p *MembershipProbe) HandleFrame(_ clock.Instant, peer link.Peer, frame []byte) {
	reader := wire.NewReader(frame[1:])
	kind, _, _, sealed := protocol.FrameKind(reader.Uint8()), reader.Uvarint(), reader.Uint8(), reader.Bytes()
	if kind != protocol.KindReport || reader.Err() != nil {
		return
	}
	if reported, isAuthentic := membership.Unseal(p.keyring, sealed); isAuthentic && (p.sealed == nil || p.latest.IsOutranked(&reported)) {
		p.latest, p.sealed = reported, append([]byte(nil), sealed...)
	}
	p.answered[p.links.Info(peer).Relay] = true
}

// HandlePeerSilent implements link.Handler.
func (*MembershipProbe) HandlePeerSilent(clock.Instant, link.Peer, bool) {}

// HandlePeerDown implements link.Handler.
func (*MembershipProbe) HandlePeerDown(clock.Instant, link.Peer) {}

// ListNamedRelays returns the replicas and witnesses of a recovered log, and whether there are as many as a membership can
// name. If there are fewer, the log's last run found no other peer.
func (r *Replicator) ListNamedRelays() (ids []identity.RelayID, isFull bool) {
	current := r.owner.roster.GetCurrent()
	for _, relay := range slices.Concat(current.ListDistinctRelays(), current.Departed) {
		ids = append(ids, relay.ID)
	}
	return ids, len(current.Witnesses) >= protocol.WitnessCount
}

// PredatesVersionMarks reports whether no version that keeps version marks has saved one in keys, and if so,
// whether an earlier version has saved a membership.
func PredatesVersionMarks(keys disk.Directory) (predatesMarks, hasMembership bool, _ error) {
	register, encoded, err := store.OpenRegister(keys, stateName)
	if err != nil {
		return false, false, err
	}
	register.Close()
	if hasMarks, err := holder.HasVersionMarks(keys); err != nil || hasMarks || encoded == nil {
		return err == nil && !hasMarks, false, err
	}
	state, err := decodeSavedState(encoded)
	return true, len(state.sealedMembership) > 0, err
}
