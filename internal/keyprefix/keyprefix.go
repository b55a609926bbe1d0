// Package keyprefix derives the part of a message ID that depends only on the sender and the idempotency key.
// Relays and clients must agree on it, and stored IDs contain it, so it cannot change.
package keyprefix

import (
	"crypto/sha256"
	"encoding/binary"
)

// Size is the length of a prefix in bytes.
const Size = 8

// Derive returns the prefix, and buffer with its content replaced by the input of the hash.
func Derive(buffer []byte, senderID [16]byte, idempotencyKey string) (prefix [Size]byte, input []byte) {
	input = append(append(buffer[:0], "hm-id-1\x00"...), senderID[:]...)
	input = append(binary.AppendUvarint(input, uint64(len(idempotencyKey))), idempotencyKey...)
	digest := sha256.Sum256(input)
	return [Size]byte(digest[:Size]), input
}
