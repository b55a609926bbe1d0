// Package protocol defines what a sender's relay and a recipient's relay exchange inside sealed
// packets: messages, cancel requests and answers. docs/reference/wire.md specifies the encodings.
package protocol

import (
	"cmp"
	"encoding/binary"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const generationBits = 40

// Limits of the two parts of an Incarnation.
const (
	MaxGeneration  = 1<<generationBits - 1
	MaxMoveCounter = 1<<(64-generationBits) - 1
)

// Incarnation names one run of an account's home relay. It rises on every restart and move.
type Incarnation uint64

// NewIncarnation combines an account's move counter with its relay's generation.
func NewIncarnation(moveCounter uint32, generation uint64) Incarnation {
	return Incarnation(uint64(moveCounter)<<generationBits | generation)
}

// Sequence orders everything that one account does. A value is never reused, even if the relay
// loses its newest records. The zero Sequence precedes all others and means "none".
type Sequence struct {
	Incarnation Incarnation
	Counter     uint64
}

// IsZero reports whether s is absent.
func (s Sequence) IsZero() bool { return s == Sequence{} }

// Less reports whether s precedes other.
func (s Sequence) Less(other Sequence) bool {
	return s.Incarnation < other.Incarnation || s.Incarnation == other.Incarnation && s.Counter < other.Counter
}

// Compare returns -1, 0 or 1 as s precedes, equals or follows other.
func (s Sequence) Compare(other Sequence) int {
	if s.Incarnation != other.Incarnation {
		return cmp.Compare(s.Incarnation, other.Incarnation)
	}
	return cmp.Compare(s.Counter, other.Counter)
}

// Covers reports whether other is s or precedes it in the same incarnation.
func (s Sequence) Covers(other Sequence) bool {
	return s.Incarnation == other.Incarnation && s.Counter >= other.Counter
}

// RaiseTo sets s to other if other follows it.
func (s *Sequence) RaiseTo(other Sequence) {
	if s.Less(other) {
		*s = other
	}
}

// Append appends the encoding of s.
func (s Sequence) Append(buffer []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(s.Incarnation)), s.Counter)
}

// ReadSequence decodes a Sequence.
func ReadSequence(reader *wire.Reader) Sequence {
	return Sequence{Incarnation(reader.Uvarint()), reader.Uvarint()}
}

// Timestamp is the epoch and the sender's calendar time at which a message was saved. A recipient
// compares it with its horizon to learn whether it may have forgotten the message. A sender whose
// clock puts a new message below the horizon is told so, and raises the timestamp.
type Timestamp struct {
	Epoch     uint64
	UnixMicro int64
}

// Less reports whether t precedes other, by epoch and then by time.
func (t Timestamp) Less(other Timestamp) bool {
	return t.Epoch < other.Epoch || t.Epoch == other.Epoch && t.UnixMicro < other.UnixMicro
}

// RaiseTo sets t to other if other follows it.
func (t *Timestamp) RaiseTo(other Timestamp) {
	if t.Less(other) {
		*t = other
	}
}

// Append appends the encoding of t.
func (t Timestamp) Append(buffer []byte) []byte {
	return binary.LittleEndian.AppendUint64(binary.AppendUvarint(buffer, t.Epoch), uint64(t.UnixMicro))
}

// ReadTimestamp decodes a Timestamp.
func ReadTimestamp(reader *wire.Reader) Timestamp {
	return Timestamp{reader.Uvarint(), int64(reader.Uint64())}
}

// StableIDSize is the size in bytes of the part of a message ID that does not depend on the recipient's handle.
const StableIDSize = 12

// IsSameMessage reports whether two IDs have the same sender, idempotency key, recipient and content.
func IsSameMessage(first, second message.ID) bool {
	return [StableIDSize]byte(first[:]) == [StableIDSize]byte(second[:])
}

// KeyTag abbreviates a public key. It is never 0.
type KeyTag uint32

// NewKeyTag returns the tag of key.
func NewKeyTag(key identity.PublicKey) KeyTag {
	return max(1, KeyTag(binary.LittleEndian.Uint32(key[:])>>1)) // 31 bits save a byte of the encoding
}

// Descriptor is what a recipient needs to decide whether it has seen a message.
type Descriptor struct {
	ID       message.ID // of the delivery; clients see GetMessageID
	Sequence Sequence
	// Origin and SavedAt belong to the earliest send of ID that may have arrived. Origin differs
	// from Sequence only when a client retries a message whose outcome is unknown.
	Origin  Sequence
	SavedAt Timestamp
	// Lineage is the sender's. Sequence numbers of two lineages are unrelated.
	Lineage identity.Lineage
	// RecipientKey is the key for which the earliest send that may have arrived was sealed. A recipient
	// that never held it was created since, and cannot know the outcome. Earlier versions leave it 0.
	RecipientKey KeyTag
	// HasAutoRetry says that attempts may go on for days, so the recipient must remember the message as long.
	HasAutoRetry bool
	// MayRepeatLostSend says that ID may also have arrived by a send of which the sender has no record.
	MayRepeatLostSend bool
	FanOut            FanOut
}

// The flags in the last byte of an encoded Descriptor. A FanOut follows that byte.
const (
	descriptorHasAutoRetry = 1 << iota
	descriptorHasFanOut
	descriptorFlagLimit
)

// GetMessageID returns the ID that clients know, which is the same for all recipients.
func (d *Descriptor) GetMessageID() message.ID { return d.FanOut.ConvertID(d.ID) }

// flagMayRepeatLostSend is the bit above Descriptor.RecipientKey in the encoding.
const flagMayRepeatLostSend = 1 << 63

// IsRetry reports whether the message may have arrived under an earlier sequence number.
func (d *Descriptor) IsRetry() bool { return d.Origin != d.Sequence }

// Append appends the encoding of d.
func (d *Descriptor) Append(buffer []byte) []byte {
	buffer = d.SavedAt.Append(d.Origin.Append(d.Sequence.Append(append(buffer, d.ID[:]...))))
	packed := uint64(d.RecipientKey)<<32 | uint64(d.Lineage)
	if d.MayRepeatLostSend {
		packed |= flagMayRepeatLostSend
	}
	var flags byte
	if d.HasAutoRetry {
		flags |= descriptorHasAutoRetry
	}
	if buffer = binary.AppendUvarint(buffer, packed); d.FanOut.IsShared() {
		return append(buffer, flags|descriptorHasFanOut, d.FanOut.Index, d.FanOut.LastIndex)
	}
	return append(buffer, flags)
}

// Read decodes a Descriptor into d.
func (d *Descriptor) Read(reader *wire.Reader) {
	d.ReadVersion1(reader)
	packed, flags := reader.Uvarint(), reader.Uint8()
	d.Lineage, d.RecipientKey = identity.Lineage(packed), KeyTag(packed&^flagMayRepeatLostSend>>32)
	d.HasAutoRetry, d.MayRepeatLostSend = flags&descriptorHasAutoRetry != 0, packed&flagMayRepeatLostSend != 0
	if flags&descriptorHasFanOut != 0 {
		d.FanOut = FanOut{Index: reader.Uint8(), LastIndex: reader.Uint8()}
	}
	if flags >= descriptorFlagLimit || d.FanOut.Index > d.FanOut.LastIndex {
		reader.Fail()
	}
}

// ReadVersion1 decodes the Descriptor of a log record of version 1, which ends after SavedAt.
func (d *Descriptor) ReadVersion1(reader *wire.Reader) {
	reader.Fill(d.ID[:])
	d.Sequence, d.Origin, d.SavedAt = ReadSequence(reader), ReadSequence(reader), ReadTimestamp(reader)
	d.Lineage, d.RecipientKey, d.HasAutoRetry, d.MayRepeatLostSend, d.FanOut = 0, 0, false, false, FanOut{}
}
