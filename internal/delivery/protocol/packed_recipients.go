package protocol

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"

	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// Every attempt carries the list of its message's recipients, and 100 IDs would fill more than a datagram. Both relays hold
// the attempt's epoch, so the list travels as indexes in that: an offset in the content, and a varint for each ID that
// belongs there.

// ErrEpochDropped is the result of Request.Decode for packed recipients without their epoch.
var ErrEpochDropped = errors.New("the attempt names its recipients in an epoch that is no longer held")

// RecipientPacker shortens attempts. It remembers the lists of a few messages, whose attempts alternate. The zero value is ready for use.
type RecipientPacker struct {
	lists            *[32]packedList // nil until it is needed
	content, encoded []byte
}

type packedList struct {
	epochNumber uint64
	recipients  message.RecipientList
	indexes     []byte // empty unless the epoch lists all recipients
}

// PackRecipients changes how m is encoded for an attempt in held, until the next call. m.Content is then incomplete.
func (p *RecipientPacker) PackRecipients(m *Message, held *epoch.Epoch) {
	recipients, offset := LocateRecipients(m.Content)
	indexes := p.findIndexes(recipients, held)
	if len(indexes) == 0 {
		return
	}
	p.content = append(append(p.content[:0], m.Content[:offset]...), m.Content[offset+len(recipients):]...)
	p.encoded = append(binary.AppendUvarint(p.encoded[:0], uint64(offset)), indexes...)
	m.Content, m.packedRecipients = p.content, p.encoded
}

func (p *RecipientPacker) findIndexes(recipients message.RecipientList, held *epoch.Epoch) []byte {
	if p.lists == nil {
		p.lists = new([32]packedList)
	}
	cached := &p.lists[crc32.ChecksumIEEE(recipients)%uint32(len(p.lists))]
	if cached.epochNumber == held.Number && bytes.Equal(cached.recipients, recipients) {
		return cached.indexes
	}
	*cached = packedList{held.Number, append(cached.recipients[:0], recipients...), cached.indexes[:0]}
	for _, id := range recipients.All() {
		index, isListed := held.Snapshot.FindID(id)
		if !isListed { // as can be for a retry
			cached.indexes = cached.indexes[:0]
			break
		}
		cached.indexes = binary.AppendUvarint(cached.indexes, uint64(index))
	}
	return cached.indexes
}

// unpackRecipients appends the content from which PackRecipients has taken packed.
func unpackRecipients(buffer, content, packed []byte, held *epoch.Epoch) ([]byte, error) {
	if held == nil {
		return buffer, ErrEpochDropped
	}
	reader := wire.NewReader(packed)
	offset := reader.Uvarint()
	if offset > uint64(len(content)) {
		return buffer, wire.ErrMalformed
	}
	buffer = append(buffer, content[:offset]...)
	for count := 0; reader.Len() > 0 && count < message.MaxRecipients; count++ {
		index := reader.Uvarint()
		if index >= uint64(held.Snapshot.AccountCount()) {
			return buffer, wire.ErrMalformed
		}
		id := held.Snapshot.ID(graph.Index(index))
		buffer = append(buffer, id[:]...)
	}
	return append(buffer, content[offset:]...), reader.Finish()
}
