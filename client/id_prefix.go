package client

import (
	"encoding/hex"
	"fmt"

	"mosaiccommons.example/hypermesh/internal/keyprefix"
)

// IDPrefix is the first half of a message ID. If the message has an idempotency key, it depends only on
// that key and the sender. So it tells which key a sent event belongs to, also after the key has expired.
type IDPrefix string

// DeriveIDPrefix returns the prefix of every message that the account senderID sends with idempotencyKey.
func DeriveIDPrefix(senderID, idempotencyKey string) (IDPrefix, error) {
	if !isAccountID(senderID) {
		return "", fmt.Errorf("senderID is %.80q, expected the 32 hexadecimal digits of Identity.ID", senderID)
	}
	sender, _ := hex.DecodeString(senderID)
	prefix, _ := keyprefix.Derive(nil, [16]byte(sender), idempotencyKey)
	return IDPrefix(hex.EncodeToString(prefix[:])), nil
}

// GetIDPrefix returns the prefix of messageID.
func GetIDPrefix(messageID string) IDPrefix {
	return IDPrefix(messageID[:min(len(messageID), 2*keyprefix.Size)])
}
