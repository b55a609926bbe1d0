package message

import (
	"strings"

	"mosaiccommons.example/hypermesh/internal/identity"
)

// Destination is what an export has said about the account's new home. The zero value says nothing.
type Destination struct {
	Relay identity.RelayTag
	URLs  string // separated by spaces
	// IsAdoption marks a relay of the same operator. It gets the restriction and the push subscriptions too, and the old home
	// forwards the account's requests to it.
	IsAdoption bool
}

// ListURLs returns nil if there are none.
func (d Destination) ListURLs() []string {
	if d.URLs == "" {
		return nil
	}
	return strings.Fields(d.URLs)
}
