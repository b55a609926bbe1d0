package message

import (
	"iter"
	"sync"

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

// Addressee is how a client names one recipient.
type Addressee struct {
	To         string             // the recipient's handle in the active epoch, or its hexadecimal ID
	ExpectedID identity.AccountID // unless it is zero, To must name this account
}

// CountAddressees returns the number of names that s has for recipients. Two can mean the same account.
func (s *Submission) CountAddressees() int { return max(1, len(s.Addressees)) }

// GetAddressee takes an index below CountAddressees.
func (s *Submission) GetAddressee(index int) Addressee {
	if len(s.Addressees) == 0 {
		return Addressee{s.To, s.ExpectedID}
	}
	return s.Addressees[index]
}

// NamedRecipients is a RecipientList with the name that clients see for each. It is immutable.
type NamedRecipients struct {
	IDs   RecipientList
	Names []string

	formatOnce sync.Once
	formatted  []byte
}

// Format returns encode(r), which it calls only once, since the events of all recipients share r. It is safe for concurrent use.
func (r *NamedRecipients) Format(encode func(*NamedRecipients) []byte) []byte {
	r.formatOnce.Do(func() { r.formatted = encode(r) })
	return r.formatted
}

// DeliverySummary describes the deliveries of a message with several recipients. It omits those whose status is no longer retained.
type DeliverySummary struct {
	RecipientCount, DeliveredCount int
	Undelivered                    []Status // each has its Recipient and RecipientID
}
