package replica

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/store"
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
	r := &Replicator{environment: environment{
		Config: config, id: identity.RelayID(config.Key.Public()), counters: registerCounters(config.Counters), freeBytes: config.Limits.MaxLogBytes,
	}, opening: &opening{}}
	r.getKeepalive = r.chooseKeepalive
	r.owner = &owner{
		environment: &r.environment, keyring: newKeyring(config.Key),
		peers: map[link.Peer]peerIdentity{}, flushAt: clock.Never, streamAt: clock.Never,
	}
	r.service = &service{environment: &r.environment, stallRetryAt: clock.Never}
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
		r.fail(fmt.Errorf("open the log: %w", err))
	}
	return err == nil
}

// openHeldLogs lets recovery begin meanwhile, unless the data directory was restored: recovery erases
// the evidence of that, which the held logs need.
func (r *Replicator) openHeldLogs(now clock.Instant) {
	isRestored := r.owner.recovery.dataProblem != "" || r.versionMarks.isRolledBack
	if !isRestored {
		r.startOwner(now)
	}
	var held []*heldLog
	var err error
	r.Offload(func() { held, err = r.service.openHeldLogs() }, func(now clock.Instant) {
		r.service.held = held
		if r.checkOpening(err) {
			r.startService(now, isRestored)
		}
	})
}

// openFiles opens all but the held logs. It uses neither Links nor a counter.
func (r *Replicator) openFiles() error {
	var keysErr, dataErr error
	r.keysStamp, keysErr = openStamp(r.Keys)
	r.dataStamp, dataErr = openStamp(r.Data)
	if err := cmp.Or(keysErr, dataErr); err != nil {
		return err
	}
	if err := r.owner.openFiles(); err != nil {
		return err
	}
	var err error
	if r.versionMarks, err = openVersionMarks(&r.environment); err != nil {
		return err
	}
	r.versionMarks.ensureID()
	r.service.witnessTable, err = openWitnessTable(&r.environment)
	return err
}

func (o *owner) openFiles() (err error) {
	var encodedState []byte
	if o.register, encodedState, err = store.OpenRegister(o.Keys, stateName); err != nil {
		return err
	}
	options := o.buildStoreOptions(o.Limits.MaxLogBytes, o.counters.ownSyncs)
	options.MinFreeBytes = max(o.Limits.MinFreeBytes, o.Limits.MinSegmentBytes)
	options.MinRecentBytes = min(2*lazyBatchSize, o.Limits.MinSegmentBytes) // followers are served from memory
	if o.log, err = openIndexedLog(ownLogName, options); err != nil {
		return err
	}
	if o.spool.Log, err = store.Open(spoolName, options, func(store.Position, []byte) {}); err != nil {
		return err
	}
	if err := o.commitMark.openFile(o.Keys); err != nil {
		return err
	}
	return o.assessDirectories(encodedState)
}

// openHeldLogs changes nothing in s. After an error it returns the logs that it has opened.
func (s *service) openHeldLogs() (held []*heldLog, err error) {
	names, err := store.ListLogs(s.Data)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		var ownerID identity.RelayID
		if text, isHeld := strings.CutPrefix(name, heldLogPrefix); isHeld && ownerID.UnmarshalText([]byte(text)) == nil {
			h, err := s.openHeldLog(ownerID)
			if err != nil {
				return held, err
			}
			held = append(held, h)
		}
	}
	return held, nil
}

func (r *Replicator) startOwner(now clock.Instant) {
	r.opening.isOwnLogOpen = true
	r.owner.adoptMembership(now, r.owner.membership)
	for peer := range r.Links.Peers() {
		r.HandlePeerUp(now, peer)
	}
	r.replayFrames(now, r.opening)
}

func (r *Replicator) startService(now clock.Instant, isRestored bool) {
	isRolledBack := r.versionMarks.isRolledBack || isRestored && r.owner.recovery.dataProblem == problemOutdated
	for _, h := range slices.Clone(r.service.held) {
		h.absentSince = now
		switch {
		case h.log.Health() == store.Missing:
			r.service.deleteHeldLog(h)
		case h.mayLackRecords(), isRolledBack && !h.metadata.isRetired:
			h.markIncomplete()
			r.versionMarks.markLost(h.ownerID, h.metadata.version)
		case h.metadata.isRetired && isRestored:
			r.service.evictHeldLog(h)
		}
	}
	_, r.service.openedBytes = r.service.measureUsage()
	if isRestored || !r.service.witnessTable.areSaltsCurrent() {
		r.service.witnessTable.replaceSalts()
	}
	if isRestored {
		r.service.witnessTable.markRestored()
		r.startOwner(now)
	}
	r.service.compareVersionMarks()
	finished := r.opening
	r.opening = nil
	for peer := range r.Links.Peers() {
		r.service.handlePeerUp(now, peer)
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

// deferFrame closes the link if there is no room, because only a new link repeats a request.
func (r *Replicator) deferFrame(now clock.Instant, peer link.Peer, frame []byte) {
	if r.opening.byteCount >= maxDeferredBytes {
		r.counters.rejectedUnexpected.Increment()
		r.Links.Close(now, peer, 0)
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

// closeFiles also accepts the state that a failure of openFiles leaves.
func (r *Replicator) closeFiles() {
	o, s := r.owner, r.service
	o.commitMark.closeFile()
	if o.register != nil {
		o.register.Close()
	}
	if o.log != nil && o.log.Log != nil {
		o.log.Close()
	}
	if o.spool.Log != nil {
		o.spool.Close()
	}
	if r.versionMarks != nil {
		r.versionMarks.register.Close()
	}
	if s.witnessTable != nil {
		s.witnessTable.register.Close()
	}
	for _, h := range s.held {
		h.log.Close()
	}
}
