package distribution

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/smallfile"
)

const (
	// maxStateSize allows over 10,000 manifests of the largest size.
	maxStateSize   = 64 << 20
	saveRetryDelay = 30 * time.Second
	// All relays learn of an epoch within a second, and their saves would stall a disk that they share.
	// So each waits for a random time in proportion to its peers, one of which still saves almost at once.
	saveDelayPerPeer = 20 * time.Millisecond
	maxSaveDelay     = 10 * time.Second
)

type pendingState struct {
	content []byte
	delay   time.Duration
}

// State returns the value for epoch.Config.State.
func (s *Service) State() []byte {
	if latest := s.latestState.Load(); latest != nil {
		return *latest
	}
	state, err := smallfile.ReadAtMost(s.config.StatePath, maxStateSize)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.config.Logger.Warn("cannot read saved manifests; requesting them from peers", "error", err)
	}
	return state
}

// SaveState is the value for epoch.Config.SaveState. It does not block.
func (s *Service) SaveState(state []byte) {
	s.latestState.Store(&state)
	select {
	case <-s.unsavedState:
	default:
	}
	pending := pendingState{content: state}
	if s.links != nil {
		peerCount := len(slices.Collect(s.links.Peers()))
		pending.delay = rand.N(min(time.Duration(peerCount)*saveDelayPerPeer, maxSaveDelay) + 1)
	}
	s.unsavedState <- pending // the driver's mutex excludes other senders
}

func (s *Service) writeStates() {
	var unsaved pendingState
	var due <-chan time.Time // nil unless there is an unsaved state
	writeLatest := func() {
		select {
		case unsaved = <-s.unsavedState:
		default:
			if due == nil {
				return
			}
		}
		due = nil
		if !s.writeState(unsaved.content) {
			due = time.After(saveRetryDelay)
		}
	}
	for s.ctx.Err() == nil {
		select {
		case unsaved = <-s.unsavedState:
			if due == nil {
				due = time.After(unsaved.delay)
			}
		case <-due:
			writeLatest()
		case done := <-s.flushRequests:
			writeLatest()
			close(done)
		case <-s.ctx.Done():
		}
	}
	writeLatest()
}

// flushState returns once the latest state has been written, or that has failed.
func (s *Service) flushState() {
	done := make(chan struct{})
	select {
	case s.flushRequests <- done:
		<-done
	case <-s.ctx.Done():
	}
}

func (s *Service) writeState(content []byte) (isSaved bool) {
	err := atomicfile.WriteBytes(s.config.StatePath, content, 0o600)
	if err != nil {
		s.config.Logger.Warn("cannot save manifests", "error", err)
	}
	return err == nil
}
