package channel

import (
	"encoding/binary"
	"math"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// A frame between the first slots of two processes has no header. Any other starts with link.ProtocolChannel and a kind.
const (
	kindData         = iota + 1 // sender's slot, receiver's slot, and a frame, or none to open the channel
	kindAnnouncement            // slot, shard ID, term, features, signature
	kindWithdrawal              // slot
)

// announcement says that the sending process serves a shard.
type announcement struct {
	slot     slot
	id       identity.RelayID
	term     uint64
	features link.Features
}

// encodeSignedBytes binds the announcement to process, so no other process can repeat it.
func (a announcement) encodeSignedBytes(process identity.RelayID) []byte {
	return binary.LittleEndian.AppendUint64(append([]byte("hypermesh shard announcement v1\x00"), process[:]...), a.term)
}

func (a announcement) encodeAnnouncement(key *identity.PrivateKey, process identity.RelayID) []byte {
	frame := append(beginFrame(nil, kindAnnouncement, a.slot), a.id[:]...)
	frame = binary.AppendUvarint(binary.AppendUvarint(frame, a.term), uint64(a.features))
	signature := key.Sign(a.encodeSignedBytes(process))
	return append(frame, signature[:]...)
}

// readAnnouncement reads the fields after the slot, and fails reader unless they are signed for process. A later release may append more.
func readAnnouncement(reader *wire.Reader, number slot, process identity.RelayID) (read announcement) {
	var signature identity.Signature
	reader.Fill(read.id[:])
	read.slot, read.term, read.features = number, reader.Uvarint(), link.Features(reader.Uvarint())
	reader.Fill(signature[:])
	if reader.Err() == nil && !identity.PublicKey(read.id).Verify(read.encodeSignedBytes(process), signature) {
		reader.Fail()
	}
	return read
}

func beginFrame(buffer []byte, kind byte, sender slot) []byte {
	return binary.AppendUvarint(append(buffer, byte(link.ProtocolChannel), kind), uint64(sender))
}

// appendHeader appends what precedes each frame that this process sends on c.
func (c *channel) appendHeader(buffer []byte) []byte {
	if c.port.slot == firstSlot && c.shard.slot == firstSlot {
		return buffer
	}
	return binary.AppendUvarint(beginFrame(buffer, kindData, c.port.slot), uint64(c.shard.slot))
}

func readSlot(reader *wire.Reader) slot {
	number := reader.Uvarint()
	if number > math.MaxUint32 {
		reader.Fail()
	}
	return slot(number)
}
