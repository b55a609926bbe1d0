package distribution

import (
	"errors"
	"io/fs"
	"os"
	"time"

	"mosaiccommons.example/hypermesh/internal/atomicfile"
)

const saveRetryDelay = 30 * time.Second

// State returns the value for epoch.Config.State.
func (s *Service) State() []byte {
	state, err := os.ReadFile(s.config.StatePath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.config.Logger.Warn("cannot read saved manifests; requesting them from peers", "error", err)
	}
	return state
}

// SaveState is the value for epoch.Config.SaveState. It does not block.
func (s *Service) SaveState(state []byte) {
	select {
	case <-s.unsavedState:
	default:
	}
	s.unsavedState <- state // the driver's mutex excludes other senders
}

func (s *Service) writeStates() {
	var unsaved []byte
	var retry <-chan time.Time
	for s.ctx.Err() == nil || len(s.unsavedState) > 0 {
		select {
		case unsaved = <-s.unsavedState:
		case <-retry:
		case <-s.ctx.Done():
			continue
		}
		retry = nil
		if err := atomicfile.WriteBytes(s.config.StatePath, unsaved, 0o600); err != nil {
			s.config.Logger.Warn("cannot save manifests", "error", err)
			retry = time.After(saveRetryDelay)
		}
	}
}
