package sealing

import (
	"bytes"
	"crypto/sha256"

	"golang.org/x/crypto/chacha20poly1305"

	"mosaiccommons.example/hypermesh/internal/identity"
)

// Pair names the key that a hosted account shares with another account.
type Pair struct {
	Local  *identity.PrivateKey
	Remote identity.PublicKey
}

// DeriveKeys computes the key of each pair, which is nil if its Remote is a point of low order.
func DeriveKeys(pairs ...Pair) []Key {
	agreements, keys := make([]identity.Agreement, len(pairs)), make([]Key, len(pairs))
	for index, pair := range pairs {
		agreements[index] = identity.Agreement{Local: pair.Local, Remote: pair.Remote}
	}
	identity.AgreeSecrets(agreements)
	for index := range agreements {
		if agreement := &agreements[index]; agreement.Err == nil {
			keys[index] = expandSecret(agreement)
		}
	}
	return keys
}

// expandSecret is the one-step key derivation of NIST SP 800-56C over the X25519 secret and both public keys.
func expandSecret(agreement *identity.Agreement) Key {
	lower, higher := agreement.Local.Public(), agreement.Remote
	if bytes.Compare(lower[:], higher[:]) > 0 {
		lower, higher = higher, lower
	}
	input := append(append(make([]byte, 0, 128), 0, 0, 0, 1), agreement.Secret[:]...)
	input = append(append(append(input, "hypermesh pair key v1\x00"...), lower[:]...), higher[:]...)
	digest := sha256.Sum256(input)
	key, _ := chacha20poly1305.NewX(digest[:]) // nil only in FIPS 140-only mode
	return key
}
