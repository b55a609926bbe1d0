package message

import (
	"encoding/hex"

	"mosaiccommons.example/hypermesh/internal/identity"
)

// MarshalText encodes the hash as hexadecimal.
func (h TokenHash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText decodes a hexadecimal hash.
func (h *TokenHash) UnmarshalText(text []byte) error {
	return identity.DecodeHex(h[:], text, "token hash")
}
