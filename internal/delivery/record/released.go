package record

import (
	"encoding/binary"

	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// MaxFingerprints is the limit on the number of fingerprints in one record of KindReleased.
const MaxFingerprints = 2048

// Released is a part of a pair's dedup.Released. It replaces the fingerprints from Offset on.
type Released struct {
	Offset int
	dedup.Released
}

func (r *Released) append(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(buffer, uint32(r.Offset)), uint32(r.FormerCount))
	for _, fingerprint := range r.Fingerprints {
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(fingerprint))
	}
	return buffer
}

func readReleased(reader *wire.Reader) (released Released) {
	released.Offset, released.FormerCount = int(reader.Uint32()), int(reader.Uint32())
	if released.Offset < 0 || released.FormerCount < 0 { // on a 32-bit platform
		reader.Fail()
	}
	for reader.Len() > 0 {
		released.Fingerprints = append(released.Fingerprints, dedup.Fingerprint(reader.Uint64()))
	}
	return released
}
