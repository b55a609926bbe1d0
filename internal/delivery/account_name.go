package delivery

import "mosaiccommons.example/hypermesh/internal/identity"

// ResolveAccountName implements message.Service.
func (s *sessions) ResolveAccountName(name string) (identity.AccountID, bool) {
	return s.epochs.resolveName(name)
}
