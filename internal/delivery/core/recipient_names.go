package core

import (
	"bytes"
	"hash/crc32"

	"mosaiccommons.example/hypermesh/internal/message"
)

// recipientNameCache spares the events of one message the lookups of its recipients' handles.
type recipientNameCache [32]struct {
	epochNumber uint64
	named       *message.NamedRecipients
}

// NameRecipients returns recipients with the result of GetName for each, or nil if there are none.
func (s *EpochSet) NameRecipients(recipients message.RecipientList) *message.NamedRecipients {
	if len(recipients) == 0 {
		return nil
	}
	var epochNumber uint64
	if s.Active != nil {
		epochNumber = s.Active.Number
	}
	if s.recipientNames == nil {
		s.recipientNames = &recipientNameCache{}
	}
	cached := &s.recipientNames[crc32.ChecksumIEEE(recipients)%uint32(len(s.recipientNames))]
	if cached.named == nil || cached.epochNumber != epochNumber || !bytes.Equal(cached.named.IDs, recipients) {
		cached.epochNumber, cached.named = epochNumber, &message.NamedRecipients{IDs: bytes.Clone(recipients), Names: make([]string, recipients.Len())}
		for index, id := range recipients.All() {
			cached.named.Names[index] = s.GetName(id)
		}
	}
	return cached.named
}
