package forward

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	// proofLifetime is the least time for which a relay caches a pair key. So a relay that gives up
	// an account can act for it no longer with a proof than without.
	proofLifetime      = 10 * time.Minute
	proofRetryInterval = time.Second
	proofSweepInterval = time.Minute
	maxProofs          = 1 << 15
	// Signatures and verifications together take at most 3% of a core.
	proofsPerSecond, proofBurst = 400, 256
)

// proofKey names the statement that one end of a link holds an account's private key.
type proofKey struct {
	account identity.PublicKey
	peer    link.Peer
	prover  prover
}

type prover uint32 // as wide as link.Peer, so that a proofKey is hashed as plain memory

const (
	proverSelf prover = iota
	proverPeer
)

type proofState struct {
	validUntil clock.Instant
	retryAt    clock.Instant // no offer or challenge is sent earlier
	nonce      uint64        // of this relay's unanswered challenge, or 0
}

// proofTable holds the proofs that this relay has given and verified. Unlike a hosting claim, a
// proof signs a fresh nonce and the link's binding, so it cannot be replayed or passed on.
type proofTable struct {
	states   map[proofKey]proofState
	capacity int // 0 if direct routes are off
	budget   ratelimit.Bucket
	sweepAt  clock.Instant
}

func newProofTable(limits Limits) proofTable {
	if limits.MinDirectRate == 0 {
		return proofTable{}
	}
	return proofTable{states: map[proofKey]proofState{}, capacity: maxProofs, budget: ratelimit.NewBucket(proofsPerSecond, proofBurst)}
}

func (t *proofTable) hasRoom(now clock.Instant) bool {
	if now >= t.sweepAt {
		t.sweepAt = now.Add(proofSweepInterval)
		maps.DeleteFunc(t.states, func(_ proofKey, state proofState) bool { return max(state.validUntil, state.retryAt) <= now })
	}
	return len(t.states) < t.capacity
}

func (f *Forwarder) storeProof(key proofKey, state proofState) {
	f.proofs.states[key], f.getPeerState(key.peer).hasProofs = state, true
}

// proofFrame is an offer, a challenge or a proof. Only the last is followed by a signature.
type proofFrame struct {
	epoch   *epoch.Epoch
	account graph.Index
	nonce   uint64
}

func (p proofFrame) getKey(peer link.Peer, prover prover) proofKey {
	return proofKey{p.epoch.Snapshot.PublicKey(p.account), peer, prover}
}

func (p proofFrame) encode(kind frameKind) []byte {
	frame := binary.LittleEndian.AppendUint64([]byte{byte(link.ProtocolForward), byte(kind)}, uint64(p.epoch.Tag))
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(frame, uint32(p.account)), p.nonce)
}

// buildStatement returns what an account at relay signs for the link with peer.
func (f *Forwarder) buildStatement(peer link.Peer, relay identity.RelayID, nonce uint64) []byte {
	binding := f.links.GetBinding(peer)
	return binary.LittleEndian.AppendUint64(slices.Concat([]byte("hypermesh key proof v1\x00"), binding[:], relay[:]), nonce)
}

// requestProof challenges peer for one of its accounts, or offers it a proof for one of this relay's.
func (f *Forwarder) requestProof(now clock.Instant, peer link.Peer, prover prover, frame proofFrame) {
	key, kind := frame.getKey(peer, prover), kindOffer
	state := f.proofs.states[key]
	if now < state.retryAt || !f.proofs.hasRoom(now) || prover == proverPeer && !f.proofs.budget.Take(now, 1) {
		return
	}
	if prover == proverPeer {
		kind, state.nonce = kindChallenge, f.config.Random.Uint64()|1
	}
	state.retryAt, frame.nonce = now.Add(proofRetryInterval), state.nonce
	f.storeProof(key, state)
	f.links.Send(now, peer, frame.encode(kind))
}

func (f *Forwarder) receiveProofFrame(now clock.Instant, peer link.Peer, kind frameKind, body []byte) {
	reader := wire.NewReader(body)
	frame := proofFrame{f.findEpoch(epoch.Tag(reader.Uint64())), graph.Index(reader.Uint32()), reader.Uint64()}
	var signature identity.Signature
	if kind == kindProof {
		reader.Fill(signature[:])
	}
	switch {
	case frame.epoch == nil:
	case reader.Finish() != nil || !isAccount(frame.epoch, frame.account):
		f.counters.malformed.Increment()
	case kind == kindOffer:
		f.requestProof(now, peer, proverPeer, frame)
	case kind == kindChallenge:
		f.answerChallenge(now, peer, frame)
	default:
		f.verifyProof(peer, frame, signature)
	}
}

// answerChallenge counts the proof as given at once, because the link delivers it before any direct request.
func (f *Forwarder) answerChallenge(now clock.Instant, peer link.Peer, frame proofFrame) {
	private := f.directHandler.FindPrivateKey(frame.epoch, frame.account)
	if private == nil || !f.proofs.hasRoom(now) || !f.proofs.budget.Take(now, 1) {
		return
	}
	signature := private.Sign(f.buildStatement(peer, f.config.Self, frame.nonce))
	if f.links.Send(now, peer, append(frame.encode(kindProof), signature[:]...)) {
		f.storeProof(frame.getKey(peer, proverSelf), proofState{validUntil: now.Add(proofLifetime)})
	}
}

// verifyProof allows one verification for each challenge, and counts the lifetime from that challenge.
func (f *Forwarder) verifyProof(peer link.Peer, frame proofFrame, signature identity.Signature) {
	key := frame.getKey(peer, proverPeer)
	state := f.proofs.states[key]
	switch {
	case state.nonce == 0 || state.nonce != frame.nonce:
		f.counters.invalidProof.Increment()
		return
	case key.account.Verify(f.buildStatement(peer, f.links.Info(peer).Relay, state.nonce), signature):
		f.counters.proofsVerified.Increment()
		state.validUntil = state.retryAt.Add(proofLifetime - proofRetryInterval)
	default:
		f.counters.invalidProof.Increment()
	}
	state.nonce = 0
	f.storeProof(key, state)
}
