package replica

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/store"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const probeRequestID requestID = 1

// MembershipProbe is a link.Handler that asks each peer whether it stores a membership of one key, without
// starting a log. A query changes nothing at the peer, and every version answers it.
type MembershipProbe struct {
	links    link.Links
	keyring  *keyring
	answered map[identity.RelayID]bool
	latest   membership
	sealed   []byte // of latest
}

// NewMembershipProbe returns the handler of link.ProtocolReplica for links, whose identity is key.
func NewMembershipProbe(key *identity.PrivateKey, links link.Links) *MembershipProbe {
	return &MembershipProbe{links: links, keyring: newKeyring(key), answered: map[identity.RelayID]bool{}}
}

// HasAnswered reports whether relay has replied, with or without a membership.
func (p *MembershipProbe) HasAnswered(relay identity.RelayID) bool { return p.answered[relay] }

// GetSealedMembership returns the latest authentic membership in any reply, or nil.
func (p *MembershipProbe) GetSealedMembership() []byte { return p.sealed }

// HandlePeerUp implements link.Handler. The hello keeps the peer from naming the probe as its witness.
func (p *MembershipProbe) HandlePeerUp(now clock.Instant, peer link.Peer) {
	p.links.Send(now, peer, helloFrame{isFull: true}.appendTo(beginFrame(nil, kindHello, 0)))
	p.links.Send(now, peer, beginFrame(nil, kindQuery, probeRequestID))
}

// HandleFrame implements link.Handler. It reads only the fields with which the report of every version begins.
func (p *MembershipProbe) HandleFrame(now clock.Instant, peer link.Peer, frame []byte) {
	reader := wire.NewReader(frame[1:])
	kind, _, _, sealed := frameKind(reader.Uint8()), reader.Uvarint(), reader.Uint8(), reader.Bytes()
	if kind != kindReport || reader.Err() != nil {
		return
	}
	if reported, isAuthentic := p.keyring.openMembership(sealed); isAuthentic && (p.sealed == nil || p.latest.isOutranked(&reported)) {
		p.latest, p.sealed = reported, append([]byte(nil), sealed...)
	}
	p.answered[p.links.Info(peer).Relay] = true
	p.links.Close(now, peer, 0)
}

// HandlePeerSilent implements link.Handler.
func (*MembershipProbe) HandlePeerSilent(clock.Instant, link.Peer, bool) {}

// HandlePeerDown implements link.Handler.
func (*MembershipProbe) HandlePeerDown(clock.Instant, link.Peer) {}

// PredatesVersionMarks reports whether no version that keeps version marks has saved one in keys, and if so,
// whether an earlier version has saved a membership.
func PredatesVersionMarks(keys disk.Directory) (predatesMarks, hasMembership bool, _ error) {
	var values [2][]byte
	for index, name := range [...]string{stateName, versionMarksName} {
		register, value, err := store.OpenRegister(keys, name)
		if err != nil {
			return false, false, err
		}
		register.Close()
		values[index] = value
	}
	if values[0] == nil || values[1] != nil {
		return values[1] == nil, false, nil
	}
	state, err := decodeSavedState(values[0])
	return true, len(state.sealedMembership) > 0, err
}

// ListNamedRelays returns the replicas and witnesses of a recovered log, and whether there are as many as a membership can
// name. If there are fewer, the log's last run found no other peer.
func (r *Replicator) ListNamedRelays() (ids []identity.RelayID, isFull bool) {
	for _, relay := range slices.Concat(r.owner.membership.listDistinctRelays(), r.owner.membership.departed) {
		ids = append(ids, relay.id)
	}
	return ids, len(r.owner.membership.witnesses) >= witnessCount
}
