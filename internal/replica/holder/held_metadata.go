package holder

import (
	"encoding/binary"
	"fmt"
	"net/netip"

	"mosaiccommons.example/hypermesh/internal/replica/host"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/store"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const heldMetadataVersion = 2

// heldMetadata is stored in the manifest of a held log.
type heldMetadata struct {
	version          protocol.Version // the fence: frames of an earlier term are rejected
	sealedMembership []byte
	isRetired        bool
	// completeAt is the position from which the copy is complete. It is store.MaxPosition for a
	// copy that is new, damaged or itself restored from a backup, until the owner has compared it.
	completeAt     store.Position
	dataStamp      host.StampID
	ownerEndpoint  netip.AddrPort
	absentHours    uint64 // of this relay's running time since the owner last configured it
	isSuffix       bool   // live records precede the copy
	hasLegacyStamp bool   // see stamp.CompareID
}

func (m heldMetadata) encode() []byte {
	buffer := wire.AppendBytes(protocol.AppendVersion([]byte{heldMetadataVersion}, m.version), m.sealedMembership)
	buffer = binary.LittleEndian.AppendUint64(protocol.AppendPosition(wire.AppendBool(buffer, m.isRetired), m.completeAt), uint64(m.dataStamp))
	return wire.AppendBool(binary.AppendUvarint(wire.AppendEndpoint(buffer, m.ownerEndpoint), m.absentHours), m.isSuffix)
}

// decodeHeldMetadata also accepts version 1, which has no IsSuffix.
func decodeHeldMetadata(encoded []byte) (heldMetadata, error) {
	reader := wire.NewReader(encoded)
	formatVersion := reader.Uint8()
	if formatVersion < 1 || formatVersion > heldMetadataVersion {
		return heldMetadata{}, fmt.Errorf("%w %d", store.ErrVersion, formatVersion)
	}
	m := heldMetadata{
		version: protocol.ReadVersion(&reader), sealedMembership: reader.Bytes(), isRetired: reader.Bool(), completeAt: protocol.ReadPosition(&reader),
		dataStamp: host.StampID(reader.Uint64()), ownerEndpoint: reader.Endpoint(), absentHours: reader.Uvarint(), hasLegacyStamp: formatVersion == 1,
	}
	if formatVersion > 1 {
		m.isSuffix = reader.Bool()
	}
	return m, reader.Finish()
}
