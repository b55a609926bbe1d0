package state

import (
	"cmp"
	"slices"

	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
)

// TentativeMessage names a mailbox entry of mailbox.ClassTentative. It has a stamp and counts against the quotas, but
// its pair knows nothing of it.
type TentativeMessage struct {
	Recipient *Account
	Stamp     protocol.Sequence
}

// ListTentativeMessages returns those of all accounts, by account and then by stamp.
func (s *State) ListTentativeMessages() (listed []TentativeMessage) {
	for name := range s.tentative {
		listed = append(listed, name)
	}
	slices.SortFunc(listed, func(a, b TentativeMessage) int {
		return cmp.Or(cmp.Compare(a.Recipient.index, b.Recipient.index), a.Stamp.Compare(b.Stamp))
	})
	return listed
}

// confirmTentative applies a record of record.KindConfirmation to the mailbox. The entry is absent if the replay has
// started after it.
func (s *State) confirmTentative(confirmation *record.Record) {
	name := TentativeMessage{s.InternAccount(confirmation.Account), confirmation.Stamp}
	if _, found := s.tentative[name]; found {
		delete(s.tentative, name)
		name.Recipient.data.mailbox.Confirm(name.Stamp)
	}
}
