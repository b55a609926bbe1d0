package message

import (
	"iter"

	"mosaiccommons.example/hypermesh/internal/identity"
)

// MaxRecipients is the limit on the number of recipients of one message.
const MaxRecipients = 256

const accountIDSize = len(identity.AccountID{})

// RecipientList is the concatenated IDs of a message's recipients, in the sender's order. Decoding one needs no allocation.
type RecipientList []byte

// Len returns the number of recipients.
func (l RecipientList) Len() int { return len(l) / accountIDSize }

// At returns the recipient at index.
func (l RecipientList) At(index int) identity.AccountID {
	return identity.AccountID(l[index*accountIDSize:])
}

// All yields the recipients with their indexes.
func (l RecipientList) All() iter.Seq2[int, identity.AccountID] {
	return func(yield func(int, identity.AccountID) bool) {
		for index := 0; index < l.Len() && yield(index, l.At(index)); {
			index++
		}
	}
}

// IsValid reports whether l consists of 1 to MaxRecipients whole IDs.
func (l RecipientList) IsValid() bool {
	return len(l)%accountIDSize == 0 && l.Len() >= 1 && l.Len() <= MaxRecipients
}
