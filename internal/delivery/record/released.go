package record

import (
	"encoding/binary"

	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// MaxFingerprints is the limit on the number of fingerprints in one record of KindReleased.
const MaxFingerprints = 2048

const fingerprintSize = 12

// flagFingerprintTimes shares the field of FormerCount. Earlier versions stored no Fingerprint.SavedAt.
const flagFingerprintTimes = 1 << 31

// Released is a part of a pair's dedup.Released. It replaces the fingerprints from Offset on, which may be dedup.AppendOffset.
type Released struct {
	Offset int
	dedup.Released
}

func (r *Released) append(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(buffer, uint32(r.Offset)), uint32(r.FormerCount)|flagFingerprintTimes)
	for _, fingerprint := range r.Fingerprints {
		buffer = binary.LittleEndian.AppendUint32(append(buffer, fingerprint.Hash[:]...), uint32(fingerprint.SavedAt))
	}
	return buffer
}

func readReleased(reader *wire.Reader) (released Released) {
	offset, packed := reader.Uint32(), reader.Uint32()
	released.Offset, released.FormerCount = int(offset), int(packed&^flagFingerprintTimes)
	if released.Offset < 0 { // on a 32-bit platform
		reader.Fail()
	}
	for reader.Len() > 0 {
		var fingerprint dedup.Fingerprint
		if reader.Fill(fingerprint.Hash[:]); packed&flagFingerprintTimes != 0 {
			fingerprint.SavedAt = dedup.SaveTime(reader.Uint32())
		}
		released.Fingerprints = append(released.Fingerprints, fingerprint)
	}
	return released
}
