package sealing

import (
	"encoding/binary"
	"math/rand/v2"

	"golang.org/x/crypto/chacha20"
	"golang.org/x/crypto/chacha20poly1305"
)

const noncePrefixSize = 16

// Key is the XChaCha20-Poly1305 key that two accounts share.
//
// XChaCha20 derives a subkey from the first 16 bytes of the nonce, which costs as much as sealing
// 400 bytes. So a Key draws one random prefix for its lifetime in memory, counts in the other 8
// bytes, and caches the subkey of each direction.
type Key struct {
	sealing     subkey
	sealedCount uint64
	opening     subkey
	hasOpened   bool
	secret      [chacha20poly1305.KeySize]byte
}

type subkey struct {
	noncePrefix [noncePrefixSize]byte
	key         [chacha20poly1305.KeySize]byte
}

func (k *Key) deriveSubkey(noncePrefix [noncePrefixSize]byte) subkey {
	derived, _ := chacha20.HChaCha20(k.secret[:], noncePrefix[:]) // fails only for wrong lengths
	return subkey{noncePrefix, [chacha20poly1305.KeySize]byte(derived)}
}

// appendSealed appends a nonce and the ciphertext.
func (k *Key) appendSealed(buffer []byte, random *rand.ChaCha8, plaintext, associated []byte) []byte {
	if k.sealedCount == 0 {
		var prefix [noncePrefixSize]byte
		_, _ = random.Read(prefix[:]) // documented never to fail
		k.sealing = k.deriveSubkey(prefix)
	}
	k.sealedCount++
	var nonce [chacha20poly1305.NonceSize]byte
	binary.LittleEndian.PutUint64(nonce[4:], k.sealedCount)
	aead, _ := chacha20poly1305.New(k.sealing.key[:]) // fails only for a wrong length
	return aead.Seal(append(append(buffer, k.sealing.noncePrefix[:]...), nonce[4:]...), nonce[:], plaintext, associated)
}

// appendOpened authenticates sealed and appends its plaintext.
func (k *Key) appendOpened(buffer []byte, sealed Sealed, associated []byte) ([]byte, error) {
	if prefix := [noncePrefixSize]byte(sealed); !k.hasOpened || prefix != k.opening.noncePrefix {
		k.opening, k.hasOpened = k.deriveSubkey(prefix), true
	}
	var nonce [chacha20poly1305.NonceSize]byte
	copy(nonce[4:], sealed[noncePrefixSize:])
	aead, _ := chacha20poly1305.New(k.opening.key[:]) // fails only for a wrong length
	return aead.Open(buffer, nonce[:], sealed[nonceSize:], associated)
}
