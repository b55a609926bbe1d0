package epoch

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// encodeState returns every known manifest:
//
//	crc32:u32 version:u8 savedAt:u64 agedManifest*
func (m *Manager) encodeState(now clock.Instant) []byte {
	state := appendTime(append(make([]byte, crc32.Size), formatVersion), m.config.Wall(now))
	for _, known := range m.listMissingManifests(now, inventory{}) {
		state = known.appendEncoding(state)
	}
	binary.LittleEndian.PutUint32(state, crc32.ChecksumIEEE(state[crc32.Size:]))
	return state
}

// restoreState accepts the saved manifests as if a peer had sent them.
func (m *Manager) restoreState(now clock.Instant, state []byte) error {
	if len(state) == 0 {
		return nil
	}
	reader := wire.NewReader(state)
	if checksum := reader.Uint32(); reader.Uint8() != formatVersion || checksum != crc32.ChecksumIEEE(state[crc32.Size:]) {
		return errors.New("wrong checksum or format version")
	}
	elapsed := max(0, min(m.config.Wall(now).Sub(readTime(&reader)), maxTimeDifference))
	for reader.Len() > 0 {
		saved := readAgedManifest(&reader)
		if reader.Err() != nil {
			break
		}
		if err := m.acceptManifest(now, saved.manifest, saved.age+elapsed); err != nil {
			return err
		}
	}
	return reader.Err()
}
