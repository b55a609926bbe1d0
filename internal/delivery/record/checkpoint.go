package record

import (
	"encoding/binary"

	"mosaiccommons.example/hypermesh/internal/delivery/mailbox"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/store"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// MaxEventReferences is the limit on the number of items in one record of KindEventReferences.
const MaxEventReferences = 512

// EventReference adds the event in an earlier record to a mailbox, so that a replay need not read that record.
type EventReference struct {
	mailbox.Entry                    // without its Pair, which differs between replays
	Sender        identity.AccountID // of a received message, and otherwise zero
}

// These flags share the byte of an EventReference's Class.
const (
	referenceRepeatsFailure = 0x20
	referenceHasSender      = 0x40
	referenceRepeatsSender  = 0x80 // it has the sender of the last reference with referenceHasSender
)

func appendEventReferences(buffer []byte, references []EventReference) []byte {
	var sender identity.AccountID
	for index := range references {
		reference := &references[index]
		buffer = binary.AppendUvarint(binary.AppendUvarint(reference.Stamp.Append(buffer), uint64(reference.Position)), uint64(reference.Size))
		flags := byte(reference.Class)
		if reference.RepeatsFailure {
			flags |= referenceRepeatsFailure
		}
		switch reference.Sender {
		case identity.AccountID{}:
			buffer = append(buffer, flags)
		case sender:
			buffer = append(buffer, flags|referenceRepeatsSender)
		default:
			sender = reference.Sender
			buffer = append(append(buffer, flags|referenceHasSender), sender[:]...)
		}
	}
	return buffer
}

func readEventReferences(reader *wire.Reader, references []EventReference) []EventReference {
	var sender identity.AccountID
	for reader.Len() > 0 {
		var reference EventReference
		reference.Stamp, reference.Position, reference.Size = protocol.ReadSequence(reader), store.Position(reader.Uvarint()), uint16(reader.Uvarint())
		flags := reader.Uint8()
		reference.Class, reference.RepeatsFailure = mailbox.Class(flags%referenceRepeatsFailure), flags&referenceRepeatsFailure != 0
		if flags&referenceHasSender != 0 {
			reader.Fill(sender[:])
		}
		if flags&(referenceHasSender|referenceRepeatsSender) != 0 {
			reference.Sender = sender
		}
		references = append(references, reference)
	}
	return references
}

// PeekKind returns the Kind of an encoded record, without checking it.
func PeekKind(data []byte) Kind {
	if len(data) < 2 {
		return kindLimit
	}
	return Kind(data[1])
}
