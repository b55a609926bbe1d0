package record

import (
	"crypto/sha256"
	"encoding/binary"

	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/store"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// MaxContentLocations is the limit on the number of items in one record of KindContentLocations.
const MaxContentLocations = 512

// ContentKey names a content by its hash, so a reference stays valid when compaction moves the content.
type ContentKey [16]byte

// ComputeContentKey returns the key of a SharedContent.Encoded.
func ComputeContentKey(content []byte) ContentKey {
	digest := sha256.Sum256(content)
	return ContentKey(digest[:])
}

// SharedContent is a part of the content of a message with several recipients, which a log stores once for all events that
// have it: the list of recipients, or the rest.
type SharedContent struct {
	Key     ContentKey
	Encoded []byte
}

// ContentReference stands for a SharedContent in the record of an event. The zero value is none.
type ContentReference struct {
	Key  ContentKey
	Size uint16 // of the content, which counts against the share of each event's account
}

// IsZero reports whether r is absent. No content is empty.
func (r *ContentReference) IsZero() bool { return r.Size == 0 }

func (r *ContentReference) append(buffer []byte) []byte {
	return binary.LittleEndian.AppendUint16(append(buffer, r.Key[:]...), r.Size)
}

func (r *ContentReference) read(reader *wire.Reader) {
	reader.Fill(r.Key[:])
	if r.Size = reader.Uint16(); r.IsZero() || r.Size > MaxSize {
		reader.Fail()
	}
}

// ListReference stands for the recipients' IDs that are cut out of an event's content. The zero value is none.
type ListReference struct {
	ContentReference
	Offset uint16 // in the rest of the content
}

func (r *ListReference) append(buffer []byte) []byte {
	return binary.AppendUvarint(r.ContentReference.append(buffer), uint64(r.Offset))
}

func (r *ListReference) read(reader *wire.Reader) {
	r.ContentReference.read(reader)
	r.Offset = uint16(min(reader.Uvarint(), MaxSize))
}

// SharedParts yields those of the event's SharedList and SharedContent that are present.
func (e *Event) SharedParts(yield func(*ContentReference) bool) {
	if (e.SharedList.IsZero() || yield(&e.SharedList.ContentReference)) && !e.SharedContent.IsZero() {
		yield(&e.SharedContent)
	}
}

// SharedEntry restates the shared parts of the event of an EventReference, so that a replay counts each part once.
type SharedEntry struct {
	Stamp protocol.Sequence
	Parts [2]ContentReference // the first is not zero
}

func appendSharedEntries(buffer []byte, entries []SharedEntry) []byte {
	for index := range entries {
		entry := &entries[index]
		hasSecond := !entry.Parts[1].IsZero()
		if buffer = wire.AppendBool(entry.Parts[0].append(entry.Stamp.Append(buffer)), hasSecond); hasSecond {
			buffer = entry.Parts[1].append(buffer)
		}
	}
	return buffer
}

func readSharedEntries(reader *wire.Reader, entries []SharedEntry) []SharedEntry {
	for reader.Len() > 0 {
		entry := SharedEntry{Stamp: protocol.ReadSequence(reader)}
		if entry.Parts[0].read(reader); reader.Bool() {
			entry.Parts[1].read(reader)
		}
		entries = append(entries, entry)
	}
	return entries
}

// ContentLocation says where a SharedContent is, so that a replay need not read its record.
type ContentLocation struct {
	Key          ContentKey
	Position     store.Position
	ReferencedAt store.Position // of the latest event that refers to it, and at least Position
}

func appendContentLocations(buffer []byte, locations []ContentLocation) []byte {
	for _, location := range locations {
		buffer = binary.AppendUvarint(append(buffer, location.Key[:]...), uint64(location.Position))
		buffer = binary.AppendUvarint(buffer, uint64(location.ReferencedAt-location.Position))
	}
	return buffer
}

func readContentLocations(reader *wire.Reader, locations []ContentLocation) []ContentLocation {
	for reader.Len() > 0 {
		var location ContentLocation
		reader.Fill(location.Key[:])
		location.Position = store.Position(reader.Uvarint())
		location.ReferencedAt = location.Position + store.Position(reader.Uvarint())
		locations = append(locations, location)
	}
	return locations
}
