package replica

import (
	"cmp"
	"fmt"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/replica/holder"
	"mosaiccommons.example/hypermesh/internal/replica/host"
	"mosaiccommons.example/hypermesh/internal/replica/recovery"
)

// maxDeferredBytes bounds the frames that wait for the logs to open. Each is charged
// deferredFrameOverhead more than its size.
const (
	maxDeferredBytes      = 8 << 20
	deferredFrameOverhead = 256
)

// opening is the state of a Replicator while its logs are verified on another goroutine: first its own
// log, and then the held ones, which may be far larger. Each role starts as soon as its files are open.
type opening struct {
	isOwnLogOpen bool
	frames       []deferredFrame
	byteCount    int
}

type deferredFrame struct {
	peer    link.Peer
	content []byte
}

// New starts to open and verify the logs in config.Data. Err reports a failure of that. Recovery
// then proceeds as peers appear.
func New(config Config) (*Replicator, error) {
	if err := config.Limits.Validate(); err != nil {
		return nil, err
	}
	if config.Limits.RemovedRebootQuorum {
		config.Logger.Warn("the limit replica.reboot_quorum is ignored, because it could serve an old log; a start after a clean shutdown needs only a quorum anyway")
	}
	env := &host.Environment{
		ID: identity.RelayID(config.Key.Public()), Links: config.Links, Keys: config.Keys, Data: config.Data, Phase: config.Phase, Random: config.Random,
		Logger: config.Logger, Limits: config.Limits, Offload: config.Offload, FindProcess: config.FindProcess, IsBootstrap: config.IsBootstrap,
		GetQueueDelay: config.GetQueueDelay, IsEndpointAllowed: config.IsEndpointAllowed, Machine: config.Machine, Counters: host.RegisterCounters(config.Counters), FreeBytes: config.Limits.MaxLogBytes,
	}
	r := &Replicator{
		env: env, owner: newOwner(env, config), opening: &opening{},
		holder: holder.NewService(env, holder.Config{GetOwnStallTime: config.GetOwnStallTime, GetReservedBytes: config.GetReservedBytes}),
	}
	env.GetKeepalive, r.log = r.chooseKeepalive, Log{owner: r.owner, pipeline: r.owner.pipeline}
	var err error
	config.Offload(func() { err = r.openFiles() }, func(now clock.Instant) {
		if r.checkOpening(err) {
			r.openHeldLogs(now)
		}
	})
	return r, nil
}

// checkOpening stops the Replicator unless err is nil, and reports whether it is.
func (r *Replicator) checkOpening(err error) bool {
	if err != nil {
		r.opening.isOwnLogOpen = false
		r.closeFiles()
		r.env.Fail(fmt.Errorf("open the log: %w", err))
	}
	return err == nil
}

// openFiles opens all but the held logs. It uses neither Links nor a counter.
func (r *Replicator) openFiles() error {
	var keysErr, dataErr error
	r.env.KeysStamp, keysErr = host.OpenStamp(r.env.Keys)
	r.env.DataStamp, dataErr = host.OpenStamp(r.env.Data)
	if err := cmp.Or(keysErr, dataErr); err != nil {
		return err
	}
	if err := r.owner.openFiles(); err != nil {
		return err
	}
	return r.holder.OpenRegisters()
}

// openHeldLogs lets recovery begin meanwhile, unless the data directory was restored: recovery erases
// the evidence of that, which the held logs need.
func (r *Replicator) openHeldLogs(now clock.Instant) {
	origin := holder.DataOriginal
	if problem := r.owner.directories.DataProblem; problem == recovery.ProblemOutdated || r.holder.AreMarksRolledBack() {
		origin = holder.DataRolledBack
	} else if problem != "" {
		origin = holder.DataRestored
	} else {
		r.startOwner(now)
	}
	r.holder.LoadHeldLogs(func(now clock.Instant, err error) {
		if r.checkOpening(err) {
			r.startHolder(now, origin)
		}
	})
}

func (r *Replicator) startOwner(now clock.Instant) {
	r.opening.isOwnLogOpen = true
	r.owner.adoptMembership(now, r.owner.startup.saved)
	for peer := range r.env.Links.Peers() {
		r.HandlePeerUp(now, peer)
	}
	r.replayFrames(now, r.opening)
}

func (r *Replicator) startHolder(now clock.Instant, origin holder.DataOrigin) {
	r.holder.StartService(now, origin)
	if origin != holder.DataOriginal {
		r.startOwner(now)
	}
	finished := r.opening
	r.opening = nil
	for peer := range r.env.Links.Peers() {
		r.holder.HandlePeerUp(now, peer)
		r.holdIfNeeded(now, peer)
	}
	r.replayFrames(now, finished)
}

// replayFrames defers the frames again whose role has yet to start.
func (r *Replicator) replayFrames(now clock.Instant, from *opening) {
	frames := from.frames
	from.frames, from.byteCount = nil, 0
	for _, frame := range frames {
		r.HandleFrame(now, frame.peer, frame.content)
	}
}

func (r *Replicator) isOwnLogOpen() bool { return r.opening == nil || r.opening.isOwnLogOpen }

// deferFrame closes the link if the buffer is full, because only a new link repeats a request.
func (r *Replicator) deferFrame(now clock.Instant, peer link.Peer, frame []byte) {
	if r.opening.byteCount >= maxDeferredBytes {
		r.env.Counters.RejectedUnexpected.Increment()
		r.env.Links.Close(now, peer, 0)
		return
	}
	r.opening.byteCount += len(frame) + deferredFrameOverhead
	r.opening.frames = append(r.opening.frames, deferredFrame{peer, slices.Clone(frame)})
}

func (o *opening) discardFrames(peer link.Peer) {
	o.frames = slices.DeleteFunc(o.frames, func(frame deferredFrame) bool {
		if frame.peer == peer {
			o.byteCount -= len(frame.content) + deferredFrameOverhead
		}
		return frame.peer == peer
	})
}

// Close closes all files without writing anything. It does not interrupt their opening.
func (r *Replicator) Close() {
	if r.isOwnLogOpen() {
		r.closeFiles()
	}
}

func (r *Replicator) closeFiles() {
	r.owner.closeFiles()
	r.holder.CloseFiles()
}
