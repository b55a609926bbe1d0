package message

import (
	"crypto/rand"
	"encoding/hex"

	"mosaiccommons.example/hypermesh/internal/identity"
)

// GenerateToken returns a new bearer token with at least 128 random bits. Its characters are valid
// in a WebSocket subprotocol.
func GenerateToken() string { return "hm_" + rand.Text() }

// MarshalText encodes the hash as hexadecimal.
func (h TokenHash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText decodes a hexadecimal hash.
func (h *TokenHash) UnmarshalText(text []byte) error {
	return identity.DecodeHex(h[:], text, "token hash")
}
