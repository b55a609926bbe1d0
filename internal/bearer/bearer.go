// Package bearer generates bearer tokens, for relays and for the client package, which must not depend on a relay's libraries.
package bearer

import "crypto/rand"

// UnrestrictedPrefix starts a token that can manage its account's other tokens and export its key.
// The holder cannot add the prefix, because the hash covers it. So a token's rights are fixed when it
// is issued, and no upgrade, restore or import can widen them.
const UnrestrictedPrefix = "hm_owner_"

// GenerateToken returns a new token with at least 128 random bits. Its characters are valid in a WebSocket subprotocol.
func GenerateToken(isUnrestricted bool) string {
	if isUnrestricted {
		return UnrestrictedPrefix + rand.Text()
	}
	return "hm_" + rand.Text()
}
