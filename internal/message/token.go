package message

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"strings"

	"mosaiccommons.example/hypermesh/internal/identity"
)

// UnrestrictedTokenPrefix starts a token that can manage its account's other tokens and export its key.
// The holder cannot add the prefix, because the hash covers it. So a token's rights are fixed when it
// is issued, and no upgrade, restore or import can widen them.
const UnrestrictedTokenPrefix = "hm_owner_"

// unrestrictedMarker replaces the end of an unrestricted token's hash, which keeps 192 bits.
const unrestrictedMarker = "hm_owner"

// TokenHash identifies a bearer token. Relays store hashes and never tokens.
type TokenHash [sha256.Size]byte

// GenerateToken returns a new bearer token with at least 128 random bits. Its characters are valid
// in a WebSocket subprotocol.
func GenerateToken() string { return "hm_" + rand.Text() }

// GenerateAccountToken is GenerateToken with a choice of rights.
func GenerateAccountToken(isUnrestricted bool) string {
	if isUnrestricted {
		return UnrestrictedTokenPrefix + rand.Text()
	}
	return GenerateToken()
}

// HashToken returns the hash of a bearer token.
func HashToken(token string) TokenHash {
	hash := TokenHash(sha256.Sum256(append(make([]byte, 0, 128), token...))) // a conversion would allocate
	if strings.HasPrefix(token, UnrestrictedTokenPrefix) {
		copy(hash[len(hash)-len(unrestrictedMarker):], unrestrictedMarker)
	}
	return hash
}

// IsUnrestricted reports whether the token starts with UnrestrictedTokenPrefix.
func (h TokenHash) IsUnrestricted() bool { return bytes.HasSuffix(h[:], []byte(unrestrictedMarker)) }

// FormatID returns the name of a token that may be shown and logged.
func (h TokenHash) FormatID() string { return hex.EncodeToString(h[:8]) }

// MarshalText encodes the hash as hexadecimal.
func (h TokenHash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText decodes a hexadecimal hash.
func (h *TokenHash) UnmarshalText(text []byte) error {
	return identity.DecodeHex(h[:], text, "token hash")
}
