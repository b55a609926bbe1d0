package core

import (
	"bytes"

	"mosaiccommons.example/hypermesh/internal/message"
)

// maxNamedRecipients bounds each generation of a recipientNameCache to about 2 MiB with usual handles.
const maxNamedRecipients = 1 << 14

// recipientNameCache spares the events of a message, and the later messages of its conversation, the lookup and the
// encoding of their recipients' handles. Those would cost more than all else in reading an event.
type recipientNameCache struct {
	epochNumber       uint64
	current, previous map[string]*message.NamedRecipients // by their IDs
	recipientCount    int                                 // in current
}

// NameRecipients returns recipients with the result of GetName for each, or nil if there are none.
func (s *EpochSet) NameRecipients(recipients message.RecipientList) *message.NamedRecipients {
	if len(recipients) == 0 {
		return nil
	}
	cache, epochNumber := &s.recipientNames, uint64(0)
	if s.Active != nil {
		epochNumber = s.Active.Number
	}
	if cache.current == nil || cache.epochNumber != epochNumber {
		*cache = recipientNameCache{epochNumber: epochNumber, current: map[string]*message.NamedRecipients{}}
	}
	if named := cache.current[string(recipients)]; named != nil {
		return named
	}
	named := cache.previous[string(recipients)]
	if named == nil {
		named = &message.NamedRecipients{IDs: bytes.Clone(recipients), Names: make([]string, recipients.Len())}
		for index, id := range recipients.All() {
			named.Names[index] = s.GetName(id)
		}
	}
	if cache.recipientCount += recipients.Len(); cache.recipientCount > maxNamedRecipients {
		cache.current, cache.previous, cache.recipientCount = map[string]*message.NamedRecipients{}, cache.current, recipients.Len()
	}
	cache.current[string(recipients)] = named
	return named
}
