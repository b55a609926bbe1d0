package message

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"strings"

	"mosaiccommons.example/hypermesh/internal/bearer"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// unrestrictedMarker replaces the end of an unrestricted token's hash, which keeps 192 bits.
const unrestrictedMarker = "hm_owner"

// TokenHash identifies a bearer token. Relays store hashes and never tokens.
type TokenHash [sha256.Size]byte

// GenerateToken returns a new restricted or admin token.
func GenerateToken() string { return bearer.GenerateToken(false) }

// GenerateAccountToken is GenerateToken with a choice of rights.
func GenerateAccountToken(isUnrestricted bool) string { return bearer.GenerateToken(isUnrestricted) }

// HashToken returns the hash of a bearer token.
func HashToken(token string) TokenHash {
	hash := TokenHash(sha256.Sum256(append(make([]byte, 0, 128), token...))) // a conversion would allocate
	if strings.HasPrefix(token, bearer.UnrestrictedPrefix) {
		hash.markUnrestricted()
	}
	return hash
}

// ParseTokenDigest returns what HashToken does for the token whose SHA-256 digest is the hexadecimal text. If isUnrestricted
// contradicts that token's prefix, the result matches no token.
func ParseTokenDigest(text string, isUnrestricted bool) (hash TokenHash, err error) {
	if hash.UnmarshalText([]byte(text)) != nil || hash == (TokenHash{}) || hash.IsUnrestricted() || hash.IsPlaceholder() {
		return hash, Refuse(CodeInvalid, "the token's hash is %.80q, expected a SHA-256 digest in 64 hexadecimal digits", text)
	}
	if hash == sha256.Sum256(nil) { // as from an unset shell variable
		return hash, Refuse(CodeInvalid, "the token's hash is that of the empty string")
	}
	if isUnrestricted {
		hash.markUnrestricted()
	}
	return hash, nil
}

func (h *TokenHash) markUnrestricted() { copy(h[len(h)-len(unrestrictedMarker):], unrestrictedMarker) }

// IsUnrestricted reports whether the token starts with bearer.UnrestrictedPrefix.
func (h TokenHash) IsUnrestricted() bool { return bytes.HasSuffix(h[:], []byte(unrestrictedMarker)) }

// FormatID returns the name of a token that may be shown and logged.
func (h TokenHash) FormatID() string { return hex.EncodeToString(h[:8]) }

// MarshalText encodes the hash as hexadecimal.
func (h TokenHash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText decodes a hexadecimal hash.
func (h *TokenHash) UnmarshalText(text []byte) error {
	return identity.DecodeHex(h[:], text, "token hash")
}
