package delivery

import (
	"mosaiccommons.example/hypermesh/internal/identity"
)

// ResolveAccountName implements message.Service.
func (s *sessions) ResolveAccountName(name string) (id identity.AccountID, shownName string, found bool) {
	id, found = s.Epochs.ResolveName(name)
	if found {
		shownName = s.Epochs.GetName(id)
	}
	return id, shownName, found
}
