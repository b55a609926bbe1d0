package transcript

import (
	"bytes"
	"crypto/sha256"
	"iter"
	"slices"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

const conversationIDSize = len(message.ConversationID{})

// IdentifyConversation returns the conversation of a message that owner has exchanged with peer.
func IdentifyConversation(owner, peer identity.AccountID, content *message.Content) message.ConversationID {
	hashed := append(make([]byte, 0, 128), owner[:]...)
	if content.Thread != "" {
		hashed = append(append(hashed, 1), content.Thread...)
	} else {
		others := append(make([]identity.AccountID, 0, 2), peer)
		for _, recipient := range content.Recipients.All() {
			others = append(others, recipient)
		}
		others = slices.DeleteFunc(others, func(id identity.AccountID) bool { return id == owner })
		slices.SortFunc(others, func(a, b identity.AccountID) int { return bytes.Compare(a[:], b[:]) })
		hashed = append(hashed, 0)
		for _, id := range slices.Compact(others) {
			hashed = append(hashed, id[:]...)
		}
	}
	digest := sha256.Sum256(hashed)
	return message.ConversationID(digest[:])
}

// ConversationSet is the concatenation of some message.ConversationID values.
type ConversationSet string

// Len returns the number of conversations.
func (s ConversationSet) Len() int { return len(s) / conversationIDSize }

// IsValid reports whether s has only whole IDs.
func (s ConversationSet) IsValid() bool { return len(s)%conversationIDSize == 0 }

// At takes an index below Len.
func (s ConversationSet) At(index int) (id message.ConversationID) {
	copy(id[:], s[index*conversationIDSize:])
	return id
}

// Find returns the index of id, or -1.
func (s ConversationSet) Find(id message.ConversationID) int {
	for index := range s.Len() {
		if s.At(index) == id {
			return index
		}
	}
	return -1
}

// Add returns s with id.
func (s ConversationSet) Add(id message.ConversationID) ConversationSet {
	if s.Find(id) >= 0 {
		return s
	}
	return s + ConversationSet(id[:])
}

// All yields the conversations.
func (s ConversationSet) All() iter.Seq[message.ConversationID] {
	return func(yield func(message.ConversationID) bool) {
		for index := range s.Len() {
			if !yield(s.At(index)) {
				return
			}
		}
	}
}
