// Package identity defines the names and keys of accounts and relays, and the hosting claim that
// binds an account to its home relay.
package identity

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
)

// AccountID names an account for ever. Handles and snapshot indexes change between epochs, so
// durable state refers to accounts by AccountID only.
type AccountID [16]byte

// DeriveAccountID hashes the publishing network's immutable identifier of an account.
func DeriveAccountID(externalID string) AccountID {
	digest := sha256.Sum256([]byte("hypermesh account id v1\x00" + externalID))
	return AccountID(digest[:16])
}

func (id AccountID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText encodes the ID as hexadecimal.
func (id AccountID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText decodes a hexadecimal ID.
func (id *AccountID) UnmarshalText(text []byte) error { return DecodeHex(id[:], text, "account ID") }

// ParseAccountID reports whether text is a hexadecimal ID. Text of another length costs no allocation.
func ParseAccountID(text string) (id AccountID, isID bool) {
	isID = len(text) == hex.EncodedLen(len(id)) && id.UnmarshalText([]byte(text)) == nil
	if !isID {
		return AccountID{}, false
	}
	return id, true
}

// SelectName returns handle, unless that has the form of an ID. Only id then names its account.
func (id AccountID) SelectName(handle string) string {
	if _, isID := ParseAccountID(handle); isID {
		return id.String()
	}
	return handle
}

// RelayID names a relay. It is the relay's public key.
type RelayID PublicKey

func (id RelayID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText encodes the ID as hexadecimal.
func (id RelayID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText decodes a hexadecimal ID.
func (id *RelayID) UnmarshalText(text []byte) error { return DecodeHex(id[:], text, "relay ID") }

// Tag returns the prefix that names the relay in packet headers.
func (id RelayID) Tag() RelayTag { return RelayTag(binary.BigEndian.Uint64(id[:])) }

// RelayTag is the first 8 bytes of a RelayID. It routes packets and never authenticates them.
type RelayTag uint64

func (t RelayTag) String() string { return fmt.Sprintf("%016x", uint64(t)) }

// MarshalText encodes the tag as hexadecimal.
func (t RelayTag) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText decodes a hexadecimal tag, or takes it from a whole RelayID.
func (t *RelayTag) UnmarshalText(text []byte) error {
	var id RelayID
	if id.UnmarshalText(text) != nil && DecodeHex(id[:8], text, "relay tag") != nil {
		return fmt.Errorf("relay is %.80q, expected its ID of 64 hexadecimal digits or the first 16", text)
	}
	*t = id.Tag()
	return nil
}

// DecodeHex fills destination from text, which must have exactly the matching length.
// An error starts with description and never repeats text, which may be secret.
func DecodeHex(destination, text []byte, description string) error {
	if expected := hex.EncodedLen(len(destination)); len(text) != expected {
		return fmt.Errorf("%s has %d characters, expected %d hexadecimal digits", description, len(text), expected)
	}
	if _, err := hex.Decode(destination, text); err != nil {
		return fmt.Errorf("%s is not hexadecimal: %w", description, err)
	}
	return nil
}
