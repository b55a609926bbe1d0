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

// resolveTentative applies a record of record.KindConfirmation or record.KindDiscard to the mailbox. The entry is absent
// if the replay has started after it.
func (s *State) resolveTentative(resolution *record.Record) {
	name := TentativeMessage{s.InternAccount(resolution.Account), resolution.Stamp}
	if _, found := s.tentative[name]; !found {
		return
	}
	delete(s.tentative, name)
	if resolution.Kind == record.KindConfirmation {
		name.Recipient.data.mailbox.Confirm(name.Stamp)
	} else {
		s.chargeEntry(name.Recipient, name.Recipient.data.mailbox.Discard(name.Stamp), -1)
	}
}
