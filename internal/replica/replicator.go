// Package replica makes a relay's log survive the loss or rollback of any one disk.
//
// The owner of a log streams it, encrypted, to the members of its replica set. A record is
// committed once it is synced locally and on the primary member. The membership, which names the
// primary, is a register beside the relay's keys. Safety rests on three invariants:
//
//  1. The primary holds every committed record. Another member replaces it only after
//     acknowledging them all, and while that change is being synced commits need both.
//  2. A run appends only after it has every record that earlier runs committed: either its
//     directories are provably the originals, or it has fenced the primary and copied its log.
//     After a reboot, or if the membership itself is a copy or outdated, it follows every member
//     and witness to the newest one. Every earlier membership leads there (announcement.go).
//     After a clean shutdown a quorum of them is enough (shutdown.go), and after a power loss a
//     quorum with the statements that the others left during the outage (statement.go).
//  3. A replica reports its copy complete only if it still has all that it acknowledged.
//
// docs/design/durability.md has the fault model and the full argument.
package replica

import (
	"errors"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/store"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// ErrSuperseded reports that another process with this relay's key has started a later generation.
var ErrSuperseded = errors.New("a later generation of this relay exists")

// ErrGenerationTooLow reports that a run which a data loss has hidden had a higher generation. A restart recovers.
var ErrGenerationTooLow = errors.New("a run from before the data loss had a higher generation")

// Replicator is the state machine of link.ProtocolReplica. It replicates the relay's own log, and
// holds copies of other relays' logs. The second role never waits for the first, so that relays
// which restart together cannot wait for each other.
type Replicator struct {
	environment
	owner   *owner
	service *service
	opening *opening // nil once the logs are open
}

// environment is what the two roles share.
type environment struct {
	Config
	id                   identity.RelayID
	counters             counters
	keysStamp, dataStamp stamp
	versionMarks         *versionMarks
	frame                []byte        // scratch space for the frame that is being sent
	freeBytes            int64         // on the data directory's disk, as last measured
	overloadedUntil      clock.Instant // see owner.detectOverload
	hasFetchedLog        bool          // see Replicator.HasFetchedLog
	wasRestored          bool          // see Replicator.WasRestored
	err                  error
	getKeepalive         func(link.Peer) time.Duration // 0 if neither role needs the link
}

func (r *Replicator) chooseKeepalive(peer link.Peer) time.Duration {
	switch {
	case r.owner.findRemote(peer) != nil || r.service.isLinkNeeded(peer):
		return keepaliveInterval
	case r.owner.findWitness(peer) != nil || r.service.witnessTable.findOwner(r.Links.Info(peer).Relay) != nil:
		return witnessKeepaliveInterval
	}
	return 0
}

// Log returns the relay's own log.
func (r *Replicator) Log() *Log { return (*Log)(r.owner) }

// Err returns the error that requires the relay to stop. After store.ErrDamaged, a restart repairs
// the log from a replica. After ErrSuperseded the relay should stay down.
func (r *Replicator) Err() error { return r.err }

// Advance runs due timers and queued work.
func (r *Replicator) Advance(now clock.Instant) {
	if r.err != nil || !r.isOwnLogOpen() {
		return
	}
	if now >= min(r.keysStamp.createAt, r.dataStamp.createAt) {
		r.keysStamp.create(now, r.handleStampCreated)
		r.dataStamp.create(now, r.handleStampCreated)
	}
	r.owner.advance(now)
	if r.opening == nil {
		r.service.witnessTable.repeatOutdatedHellos(now)
		r.service.advance(now)
	}
}

func (r *Replicator) handleStampCreated(err error) {
	r.fail(err)
	r.versionMarks.ensureID()
	r.owner.requestReview()
}

// Deadline returns when Advance is next needed.
func (r *Replicator) Deadline() clock.Instant {
	if r.err != nil || !r.isOwnLogOpen() {
		return clock.Never
	}
	deadline := min(r.keysStamp.createAt, r.dataStamp.createAt, r.owner.getDeadline())
	if r.opening == nil {
		deadline = min(deadline, r.service.getDeadline())
	}
	return deadline
}

// HandlePeerUp implements link.Handler.
func (r *Replicator) HandlePeerUp(now clock.Instant, peer link.Peer) {
	if r.SaveNewKey != nil {
		if r.fail(r.SaveNewKey()); r.err != nil {
			return
		}
	}
	if r.opening == nil {
		r.service.handlePeerUp(now, peer)
	}
	if r.isOwnLogOpen() {
		r.owner.handlePeerUp(now, peer)
		r.holdIfNeeded(now, peer)
	}
}

func (r *Replicator) holdIfNeeded(now clock.Instant, peer link.Peer) {
	if r.getKeepalive(peer) > 0 {
		r.updateHold(now, peer)
	}
}

// HandlePeerSilent implements link.Handler.
func (r *Replicator) HandlePeerSilent(now clock.Instant, peer link.Peer, silent bool) {
	if r.isOwnLogOpen() {
		r.owner.handlePeerSilent(now, peer, silent)
	}
}

// HandlePeerDown implements link.Handler.
func (r *Replicator) HandlePeerDown(now clock.Instant, peer link.Peer) {
	if r.isOwnLogOpen() {
		r.owner.handlePeerDown(peer)
	}
	if r.opening == nil {
		r.service.handlePeerDown(now, peer)
	} else {
		r.opening.discardFrames(peer)
	}
}

// HandleFrame implements link.Handler.
func (r *Replicator) HandleFrame(now clock.Instant, peer link.Peer, frame []byte) {
	if r.err != nil {
		return
	}
	reader := wire.NewReader(frame)
	reader.Uint8()
	kind, id := frameKind(reader.Uint8()), requestID(reader.Uvarint())
	switch {
	case kind == kindLocation && r.isOwnLogOpen():
		r.handleLocation(now, &reader)
	case kind.isForOwner() && r.isOwnLogOpen():
		r.owner.handleFrame(now, peer, kind, id, &reader)
	case r.opening == nil:
		r.service.handleFrame(now, peer, kind, id, &reader)
	default:
		r.deferFrame(now, peer, frame)
	}
	if reader.Err() != nil {
		r.counters.rejectedMalformed.Increment()
	}
}

// fail stops the state machine, unless err is nil. The first error is kept.
func (e *environment) fail(err error) {
	if e.err == nil {
		e.err = err
	}
}

// sendFrame sends a frame that was built in e.frame's memory, and keeps that memory for the next.
func (e *environment) sendFrame(now clock.Instant, peer link.Peer, frame []byte) bool {
	e.frame = frame
	return e.Links.Send(now, peer, frame)
}

// sendRecordFrame is sendFrame for append and records frames, which no other frame waits for.
func (e *environment) sendRecordFrame(now clock.Instant, peer link.Peer, frame []byte) bool {
	e.frame = frame
	return e.Links.SendBulk(now, peer, frame)
}

func (e *environment) updateHold(now clock.Instant, peer link.Peer) {
	switch {
	case peer == link.NoPeer:
	case e.getKeepalive(peer) > 0:
		e.Links.Hold(now, peer, link.ProtocolReplica, e.getKeepalive(peer))
	default:
		e.Links.Release(now, peer, link.ProtocolReplica)
	}
}

func (e *environment) buildStoreOptions(maxBytes int64, syncs *counter.Counter) store.Options {
	return store.Options{
		Directory: e.Data, Syncs: syncs, MaxBytes: maxBytes,
		MinSegmentBytes: e.Limits.MinSegmentBytes, MaxSegmentBytes: e.Limits.MaxSegmentBytes,
	}
}
