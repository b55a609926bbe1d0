package replica

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/replica/holder"
	"mosaiccommons.example/hypermesh/internal/replica/host"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// Replicator is the state machine of link.ProtocolReplica. It replicates the relay's own log, and
// holds copies of other relays' logs. The second role never waits for the first, so that relays
// which restart together cannot wait for each other.
type Replicator struct {
	env     *host.Environment
	owner   *owner
	holder  *holder.Service
	log     Log
	opening *opening // nil once the logs are open
}

func (r *Replicator) chooseKeepalive(peer link.Peer) time.Duration {
	own, held := r.owner.roster.ChooseKeepalive(peer), r.holder.ChooseKeepalive(peer)
	if own == 0 || held == 0 {
		return own + held
	}
	return min(own, held)
}

// Log returns the relay's own log.
func (r *Replicator) Log() *Log { return &r.log }

// Err returns the error that requires the relay to stop. After store.ErrDamaged, a restart repairs
// the log from a replica. After ErrSuperseded the relay should stay down.
func (r *Replicator) Err() error { return r.env.Err }

// Advance runs due timers and queued work.
func (r *Replicator) Advance(now clock.Instant) {
	if r.env.Err != nil || !r.isOwnLogOpen() {
		return
	}
	if now >= min(r.env.KeysStamp.CreateAt, r.env.DataStamp.CreateAt) {
		r.env.KeysStamp.Create(now, r.handleStampCreated)
		r.env.DataStamp.Create(now, r.handleStampCreated)
	}
	r.owner.advance(now)
	if r.opening == nil {
		r.holder.Advance(now)
	}
}

func (r *Replicator) handleStampCreated(err error) {
	r.env.Fail(err)
	r.holder.HandleStampCreated()
	r.owner.timer.RequestRun()
}

// Deadline returns when Advance is next needed.
func (r *Replicator) Deadline() clock.Instant {
	if r.env.Err != nil || !r.isOwnLogOpen() {
		return clock.Never
	}
	deadline := min(r.env.KeysStamp.CreateAt, r.env.DataStamp.CreateAt, r.owner.getDeadline())
	if r.opening == nil {
		deadline = min(deadline, r.holder.GetDeadline())
	}
	return deadline
}

// HandlePeerUp implements link.Handler.
func (r *Replicator) HandlePeerUp(now clock.Instant, peer link.Peer) {
	r.env.SetLinked(peer, true)
	if saveKey := r.owner.config.SaveNewKey; saveKey != nil {
		if r.env.Fail(saveKey()); r.env.Err != nil {
			return
		}
	}
	if r.opening == nil {
		r.holder.HandlePeerUp(now, peer)
	}
	if r.isOwnLogOpen() {
		r.owner.handlePeerUp(now, peer)
		r.holdIfNeeded(now, peer)
	}
}

func (r *Replicator) holdIfNeeded(now clock.Instant, peer link.Peer) {
	if r.chooseKeepalive(peer) > 0 {
		r.env.UpdateHold(now, peer)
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
	r.env.SetLinked(peer, false)
	if r.isOwnLogOpen() {
		r.owner.roster.HandlePeerDown(peer)
	}
	if r.opening == nil {
		r.holder.HandlePeerDown(now, peer)
	} else {
		r.opening.discardFrames(peer)
	}
}

// HandleFrame implements link.Handler.
func (r *Replicator) HandleFrame(now clock.Instant, peer link.Peer, frame []byte) {
	if r.env.Err != nil {
		return
	}
	reader := wire.NewReader(frame)
	reader.Uint8()
	kind, id := protocol.FrameKind(reader.Uint8()), protocol.RequestID(reader.Uvarint())
	switch {
	case kind == protocol.KindLocation && r.isOwnLogOpen():
		r.handleLocation(now, &reader)
	case kind.IsForOwner() && r.isOwnLogOpen():
		r.owner.handleFrame(now, peer, kind, id, &reader)
	case r.opening == nil:
		r.holder.HandleFrame(now, peer, kind, id, &reader)
	default:
		r.deferFrame(now, peer, frame)
	}
	if reader.Err() != nil {
		r.env.Counters.RejectedMalformed.Increment()
	}
}

// handleLocation passes the answer to a locate frame to both roles.
func (r *Replicator) handleLocation(now clock.Instant, reader *wire.Reader) {
	if located := protocol.ReadMember(reader); reader.Finish() == nil {
		r.owner.roster.HandleLocation(located)
		if r.opening == nil {
			r.holder.HandleLocation(now, located)
		}
	}
}

// AwaitReadBarrier calls done once a replica has confirmed that the relay's state is the latest, or none has
// answered for 3 s. The error is nil, ErrNoAnswer or ErrStaleState.
func (r *Replicator) AwaitReadBarrier(now clock.Instant, done func(error)) {
	if !r.log.IsReady() {
		done(ErrNoAnswer)
	} else if r.owner.barrier.AddWaiter(now, done) {
		r.owner.roster.RedialMembers() // a member may know of a later state
	}
}

// IsEstablishingSecondRelay reports whether only the primary could confirm its own replacement, and a peer is
// linked that is about to change that.
func (r *Replicator) IsEstablishingSecondRelay() bool {
	return r.isOwnLogOpen() && r.owner.placer.IsEstablishingSecondRelay()
}

// Shutdown ends all commits, and records beside the keys that this run ended with the present log.
// It reports whether that is finished, and is called until it is.
func (r *Replicator) Shutdown() (isFinished bool) { return !r.isOwnLogOpen() || r.owner.closeRun() }
