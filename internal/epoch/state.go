package epoch

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// stateVersion is the version that encodeState writes. Version 1 has no adoptionAge, and version 2 no activeNumber.
const stateVersion = 3

// encodeState returns every known manifest:
//
//	crc32:u32 version:u8 savedAt:u64 activeNumber:varint (agedManifest adoptionAge:varint)*
func (m *Manager) encodeState(now clock.Instant) []byte {
	state := appendTime(append(make([]byte, crc32.Size), stateVersion), m.config.Wall(now))
	state = binary.AppendUvarint(state, m.findLastActiveNumber(now))
	for _, known := range m.listMissingManifests(now, inventory{}) {
		var age adoptionAge
		if r := m.findRecord(known.manifest.Number); r != nil {
			age = newAdoptionAge(now, r.getAdoptionTime())
			known.hasSnapshot = known.hasSnapshot || m.mayBeOnlyChoice(r)
		}
		state = binary.AppendUvarint(known.appendEncoding(state), uint64(age))
	}
	binary.LittleEndian.PutUint32(state, crc32.ChecksumIEEE(state[crc32.Size:]))
	return state
}

// findLastActiveNumber returns the number of the active epoch or of a later one from before the start, until
// the relay has caught up and that epoch is due. It returns 0 if there is neither.
func (m *Manager) findLastActiveNumber(now clock.Instant) uint64 {
	for _, r := range slices.Backward(m.records) {
		if r == m.active || r.mayHaveBeenActive && (!m.hasCaughtUp || r.activatesAt > now) {
			return r.manifest.Number
		}
	}
	return 0
}

// restoreState accepts the saved manifests as if a peer had sent them.
func (m *Manager) restoreState(now clock.Instant, state []byte) error {
	if len(state) == 0 {
		return nil
	}
	reader := wire.NewReader(state)
	checksum, version := reader.Uint32(), reader.Uint8()
	if version < 1 || version > stateVersion || checksum != crc32.ChecksumIEEE(state[crc32.Size:]) {
		return errors.New("wrong checksum or format version")
	}
	elapsed := max(0, min(m.config.Wall(now).Sub(readTime(&reader)), maxTimeDifference))
	var activeNumber uint64
	if version > 2 {
		activeNumber = reader.Uvarint()
	}
	for reader.Len() > 0 {
		saved, age := readAgedManifest(&reader), adoptionAge(0)
		if version > 1 {
			age = adoptionAge(reader.Uvarint())
		}
		if reader.Err() != nil {
			break
		}
		if err := m.acceptManifest(now, saved.manifest, saved.age+elapsed); errors.Is(err, ErrRetiredKeys) {
			continue // it arrived before the handover that precedes it
		} else if err != nil {
			return err
		}
		if r := m.findRecord(saved.manifest.Number); r != nil {
			r.adoptedHereAt = age.convertToInstant(now.Add(-elapsed))
			r.activatesAt = min(r.activatesAt, r.adoptedHereAt) // whatever the calendar says now
			r.wasCached = saved.hasSnapshot
			// The calendar has stepped back. That may have corrected it, so peers decide unless it is provably slow.
			r.wasActivatedAhead = r.manifest.Number == activeNumber && r.activatesAt > now
			if r.wasActivatedAhead && r.isCalendarSlow {
				r.activatesAt = now
			}
			r.mayHaveBeenActive = r.manifest.Number == activeNumber || version == 1 && r.activatesAt <= now
		}
	}
	m.updateExpiries(now)
	return reader.Err()
}
