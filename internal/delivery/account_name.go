package delivery

import (
	"mosaiccommons.example/hypermesh/internal/identity"
)

// ResolveAccountName implements message.Service.
func (s *sessions) ResolveAccountName(name string) (id identity.AccountID, shownName string, found bool) {
	id, found = s.epochs.resolveName(name)
	if found {
		shownName = s.epochs.getName(id)
	}
	return id, shownName, found
}
