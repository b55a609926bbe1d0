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

// opening is the state of a Replicator while its logs are verified on another goroutine. That
// goroutine owns both roles and both directories until it has finished.
type opening struct {
	frames    []deferredFrame
	byteCount int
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
	r := &Replicator{environment: environment{Config: config, counters: registerCounters(config.Counters), freeBytes: config.Limits.MaxLogBytes}, opening: &opening{}}
	r.getKeepalive = r.chooseKeepalive
	r.owner = &owner{
		environment: &r.environment, id: identity.RelayID(config.Key.Public()), keyring: newKeyring(config.Key),
		hasOtherKernel: map[link.Peer]bool{}, flushAt: clock.Never, streamAt: clock.Never,
	}
	r.service = &service{environment: &r.environment}
	var err error
	config.Offload(func() { err = r.openFiles() }, func(now clock.Instant) {
		if err != nil {
			r.closeFiles()
			r.fail(fmt.Errorf("open the log: %w", err))
			return
		}
		r.finishOpening(now)
	})
	return r, nil
}

// openFiles uses neither Links nor a counter. It opens no held log in another relay's directory.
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
	return r.service.openFiles()
}

func (o *owner) openFiles() (err error) {
	var encodedState []byte
	if o.register, encodedState, err = store.OpenRegister(o.Keys, stateName); err != nil {
		return err
	}
	options := o.buildStoreOptions(o.Limits.MaxLogBytes, o.counters.ownSyncs)
	options.MinFreeBytes = o.Limits.MinFreeBytes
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

func (s *service) openFiles() (err error) {
	if s.witnessTable, err = openWitnessTable(s.environment); err != nil {
		return err
	}
	names, err := store.ListLogs(s.Data)
	for _, name := range names {
		var ownerID identity.RelayID
		if text, isHeld := strings.CutPrefix(name, heldLogPrefix); isHeld && err == nil && ownerID.UnmarshalText([]byte(text)) == nil {
			_, err = s.openHeldLog(ownerID)
		}
	}
	return err
}

// finishOpening passes on the links and frames that arrived meanwhile.
func (r *Replicator) finishOpening(now clock.Instant) {
	frames := r.opening.frames
	r.opening = nil
	r.owner.adoptMembership(now, r.owner.membership)
	isRestored := r.owner.recovery.dataProblem != ""
	for _, h := range slices.Clone(r.service.held) {
		if h.absentSince = now; h.log.Health() == store.Missing {
			r.service.deleteHeldLog(h)
		} else if h.mayLackRecords() {
			h.markIncomplete()
		} else if h.metadata.isRetired && isRestored {
			r.service.evictHeldLog(h)
		}
	}
	if isRestored {
		r.service.witnessTable.markRestored()
	}
	for peer := range r.Links.Peers() {
		r.HandlePeerUp(now, peer)
	}
	for _, frame := range frames {
		r.HandleFrame(now, frame.peer, frame.content)
	}
}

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
	if r.opening == nil {
		r.closeFiles()
	}
}

// closeFiles also accepts the state that a failure of openFiles leaves.
func (r *Replicator) closeFiles() {
	o, s := r.owner, r.service
	if o.commitMark.closeFile(); o.register != nil {
		o.register.Close()
	}
	if o.log != nil && o.log.Log != nil {
		o.log.Close()
	}
	if o.spool.Log != nil {
		o.spool.Close()
	}
	if s.witnessTable != nil {
		s.witnessTable.register.Close()
	}
	for _, h := range s.held {
		h.log.Close()
	}
}
