package epoch

import (
	"encoding/binary"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/embed"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// frameKind is the second byte of a frame.
type frameKind uint8

const (
	// frameInventoryRequest holds an inventory. The receiver answers with the manifests that it
	// lacks and a frameInventoryReply.
	frameInventoryRequest frameKind = iota + 1
	// frameInventoryReply holds an inventory. The receiver answers with the manifests that it lacks.
	frameInventoryReply
	// frameManifest holds an age and a signed manifest.
	frameManifest
	// frameRenamesRequest holds a snapshotPair. A receiver that has compared it answers with a frameRenamesReply.
	frameRenamesRequest
	// frameRenamesReply holds a snapshotPair and the accounts that lose their handles.
	frameRenamesReply
)

// inventory lists what a relay knows:
//
//	keyGeneration:u32 count:varint (number:varint tag:u64 adoptionAge:varint stage:u8 [digest[32] if held])*
//
// While the active epoch is not adopted, a last entry repeats its number with activationTag. Earlier
// versions ignore that entry, since no manifest has its tag.
type inventory struct {
	keyGeneration uint32
	entries       []inventoryEntry
	activeNumber  uint64 // of the entry with activationTag, or 0
}

const activationTag Tag = 0

type inventoryEntry struct {
	number      uint64
	tag         Tag
	adoptionAge adoptionAge
	stage       stage
	digest      embed.Digest
}

const minInventoryEntrySize = 11

// adoptionAge is the time since an epoch was adopted, in milliseconds plus 1, or 0 if it has not been.
type adoptionAge uint64

func newAdoptionAge(now, adoptedAt clock.Instant) adoptionAge {
	if adoptedAt > now {
		return 0
	}
	return adoptionAge(now.Sub(adoptedAt).Milliseconds() + 1)
}

// convertToInstant returns the time of adoption, given the time at which the age was true.
func (a adoptionAge) convertToInstant(now clock.Instant) clock.Instant {
	if a == 0 {
		return clock.Never
	}
	return now.Add(-clampMilliseconds(uint64(a - 1)))
}

func clampMilliseconds(milliseconds uint64) time.Duration {
	return time.Duration(min(milliseconds, uint64(maxTimeDifference.Milliseconds()))) * time.Millisecond
}

func newFrame(kind frameKind) []byte {
	return append(make([]byte, 0, 256), byte(link.ProtocolEpoch), byte(kind))
}

func (m *Manager) encodeInventory(now clock.Instant, kind frameKind) []byte {
	frame := binary.LittleEndian.AppendUint32(newFrame(kind), m.trust.keyGeneration())
	entries := make([]inventoryEntry, len(m.records), len(m.records)+1)
	for index, r := range m.records {
		entries[index] = inventoryEntry{number: r.manifest.Number, tag: r.hash.Tag(), adoptionAge: newAdoptionAge(now, r.getAdoptionTime()), stage: r.stage}
		if r.stage == stageHeld {
			entries[index].digest = r.epoch.Addresses.Digest()
		}
	}
	if m.active != nil && m.active.getAdoptionTime() > now {
		entries = append(entries, inventoryEntry{number: m.active.manifest.Number, tag: activationTag})
	}
	frame = binary.AppendUvarint(frame, uint64(len(entries)))
	for _, entry := range entries {
		frame = binary.AppendUvarint(frame, entry.number)
		frame = binary.LittleEndian.AppendUint64(frame, uint64(entry.tag))
		frame = append(binary.AppendUvarint(frame, uint64(entry.adoptionAge)), byte(entry.stage))
		if entry.stage == stageHeld {
			frame = append(frame, entry.digest[:]...)
		}
	}
	return frame
}

func readInventory(reader *wire.Reader) inventory {
	result := inventory{keyGeneration: reader.Uint32()}
	result.entries = make([]inventoryEntry, reader.Count(minInventoryEntrySize))
	for index := range result.entries {
		entry := &result.entries[index]
		entry.number, entry.tag = reader.Uvarint(), Tag(reader.Uint64())
		entry.adoptionAge, entry.stage = adoptionAge(reader.Uvarint()), stage(reader.Uint8())
		if entry.stage == stageHeld {
			reader.Fill(entry.digest[:])
		} else if entry.stage > stageHeld {
			reader.Fail()
		}
	}
	if last := len(result.entries) - 1; last >= 0 && result.entries[last].tag == activationTag {
		result.entries, result.activeNumber = result.entries[:last], result.entries[last].number
	}
	return result
}

// agedManifest is a manifest with the time that it has been in the mesh:
//
//	ageMilliseconds:varint hasSnapshot:u8 manifest
type agedManifest struct {
	age         time.Duration
	hasSnapshot bool // the sender can serve the snapshot
	manifest    *SignedManifest
}

func (a agedManifest) appendEncoding(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(a.age.Milliseconds()))
	return a.manifest.AppendEncoding(wire.AppendBool(buffer, a.hasSnapshot))
}

func readAgedManifest(reader *wire.Reader) agedManifest {
	return agedManifest{clampMilliseconds(reader.Uvarint()), reader.Bool(), ReadSignedManifest(reader)}
}
