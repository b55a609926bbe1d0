package identity

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"

	"github.com/cloudflare/circl/dh/x25519"
	circl "github.com/cloudflare/circl/sign/ed25519"
)

// ErrLowOrderKey reports a public key with which key agreement would yield a known secret.
var ErrLowOrderKey = errors.New("public key is a point of low order")

// PublicKey is an Ed25519 public key. The zero value means "no key".
type PublicKey [ed25519.PublicKeySize]byte

// Signature is an Ed25519 signature.
type Signature [ed25519.SignatureSize]byte

// Seed is the secret from which a PrivateKey is derived.
type Seed [ed25519.SeedSize]byte

// IsZero reports whether k is the absent key.
func (k PublicKey) IsZero() bool { return k == PublicKey{} }

func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText encodes the key as hexadecimal.
func (k PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText decodes a hexadecimal key.
func (k *PublicKey) UnmarshalText(text []byte) error { return DecodeHex(k[:], text, "public key") }

// Verify reports whether signature is k's signature of message.
func (k PublicKey) Verify(message []byte, signature Signature) bool {
	return !k.IsZero() && ed25519.Verify(k[:], message, signature[:])
}

// PrivateKey signs with Ed25519 and agrees on secrets with X25519. It is immutable, and so
// safe for concurrent use.
type PrivateKey struct {
	signing   [ed25519.PrivateKeySize]byte
	agreement x25519.Key
}

// NewPrivateKey derives the key for seed.
func NewPrivateKey(seed Seed) *PrivateKey {
	return RestorePrivateKey([KeyPairSize]byte(ed25519.NewKeyFromSeed(seed[:])))
}

// GeneratePrivateKey returns a new key from the operating system's random source.
func GeneratePrivateKey() *PrivateKey {
	var seed Seed
	_, _ = rand.Read(seed[:]) // documented never to fail
	return NewPrivateKey(seed)
}

// DeriveTestSeed returns the publicly known seed of an account in a test network.
func DeriveTestSeed(id AccountID) Seed {
	return sha256.Sum256(append([]byte("hypermesh test key v1\x00"), id[:]...))
}

// Seed returns the secret to store.
func (k *PrivateKey) Seed() Seed { return Seed(k.signing[:ed25519.SeedSize]) }

// Public returns the public half of k.
func (k *PrivateKey) Public() PublicKey { return PublicKey(k.signing[ed25519.SeedSize:]) }

// Ed25519 returns k in the form that crypto/tls and crypto/x509 take.
func (k *PrivateKey) Ed25519() ed25519.PrivateKey { return k.signing[:] }

// X25519 returns the scalar whose public key is k.Public().X25519().
func (k *PrivateKey) X25519() [32]byte { return k.agreement }

// Sign signs message, which must start with a string that is unique to its purpose.
//
// The standard library gives the same signature, but caches 400 bytes under a weak pointer for as long
// as the key lives. Each hosted account signs once, so that cache only grows.
func (k *PrivateKey) Sign(message []byte) Signature {
	return Signature(circl.Sign(k.signing[:], message))
}

// AgreeSecret returns the X25519 secret that k shares with the owner of peer.
// The caller must pass it through a key derivation function.
func (k *PrivateKey) AgreeSecret(peer MontgomeryKey) ([32]byte, error) {
	var secret x25519.Key
	if !x25519.Shared(&secret, &k.agreement, (*x25519.Key)(&peer)) {
		return [32]byte{}, ErrLowOrderKey
	}
	return secret, nil
}
