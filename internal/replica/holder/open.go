package holder

import (
	"slices"
	"strings"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/replica/host"
	"mosaiccommons.example/hypermesh/internal/store"
)

// NewService returns a service that has yet to be opened: by OpenRegisters, LoadHeldLogs and StartService, in that order.
func NewService(env *host.Environment, config Config) *Service {
	return &Service{Environment: env, Config: config, stallRetryAt: clock.Never}
}

// OpenRegisters uses neither Links nor a counter, so it may run on any goroutine. It needs the environment's stamps.
func (s *Service) OpenRegisters() (err error) {
	if s.versionMarks, err = openVersionMarks(s.Environment); err != nil {
		return err
	}
	s.versionMarks.ensureID()
	s.witnessTable, err = openWitnessTable(s.Environment, s.versionMarks)
	return err
}

// HandleStampCreated lets the service derive the identity of its disk, which needs both stamps.
func (s *Service) HandleStampCreated() { s.versionMarks.ensureID() }

// AreMarksRolledBack reports whether the keys directory was rolled back in place during this boot, so the data directory may be too.
func (s *Service) AreMarksRolledBack() bool { return s.versionMarks.isRolledBack }

// LoadHeldLogs opens and verifies the held logs on another goroutine, and then calls done.
func (s *Service) LoadHeldLogs(done func(now clock.Instant, err error)) {
	var held []*heldLog
	var err error
	s.Offload(func() { held, err = s.openHeldLogs() }, func(now clock.Instant) {
		s.held = held
		done(now, err)
	})
}

// openHeldLogs changes nothing in s. After an error it returns the logs that it has opened.
func (s *Service) openHeldLogs() (held []*heldLog, err error) {
	names, err := store.ListLogs(s.Data)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		var ownerID identity.RelayID
		if text, isHeld := strings.CutPrefix(name, LogNamePrefix); isHeld && ownerID.UnmarshalText([]byte(text)) == nil {
			h, err := s.openHeldLog(ownerID)
			if err != nil {
				return held, err
			}
			held = append(held, h)
		}
	}
	return held, nil
}

// DataOrigin is what the relay's own log shows about the data directory.
type DataOrigin uint8

// The origins, in ascending order of what they discredit.
const (
	DataOriginal   DataOrigin = iota
	DataRestored              // it may be a copy or damaged, so the witness table and the secret salts prove nothing
	DataRolledBack            // it has an earlier state, so no held log is complete either
)

// StartService withdraws every claim that the disk no longer backs. It precedes all frames and links.
func (s *Service) StartService(now clock.Instant, origin DataOrigin) {
	for _, h := range slices.Clone(s.held) {
		h.absentSince = now
		switch {
		case h.log.Health() == store.Missing:
			s.deleteHeldLog(h)
		case h.mayLackRecords(), origin == DataRolledBack && !h.metadata.isRetired:
			h.markIncomplete()
			s.versionMarks.markLost(h.ownerID, h.metadata.version)
		case h.metadata.isRetired && origin != DataOriginal:
			s.evictHeldLog(h)
		}
	}
	_, s.openedBytes = s.MeasureUsage()
	if origin != DataOriginal || !s.witnessTable.areSaltsCurrent() {
		s.witnessTable.replaceSalts()
	}
	if origin != DataOriginal {
		s.witnessTable.markRestored()
	}
	s.compareVersionMarks()
}

// CloseFiles also accepts the state that a failure of OpenRegisters leaves.
func (s *Service) CloseFiles() {
	if s.versionMarks != nil {
		s.versionMarks.register.Close()
	}
	if s.witnessTable != nil {
		s.witnessTable.register.Close()
	}
	for _, h := range s.held {
		h.log.Close()
	}
}
