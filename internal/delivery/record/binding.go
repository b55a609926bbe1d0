package record

import (
	"encoding/binary"

	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// MaxBindingIDs is the limit on the number of IDs in one record of KindKeyBinding.
const MaxBindingIDs = 1024

// KeyBinding sets the RecipientKey of an account's pending messages, and clears their Event.NeedsKeyBinding.
// If Key is 0, it only sets that flag again.
type KeyBinding struct {
	Key protocol.KeyTag
	IDs []message.ID
}

func (b *KeyBinding) append(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(b.Key))
	for _, id := range b.IDs {
		buffer = append(buffer, id[:]...)
	}
	return buffer
}

func readKeyBinding(reader *wire.Reader) KeyBinding {
	binding := KeyBinding{Key: protocol.KeyTag(reader.Uint32())}
	for reader.Len() > 0 {
		var id message.ID
		reader.Fill(id[:])
		binding.IDs = append(binding.IDs, id)
	}
	return binding
}
