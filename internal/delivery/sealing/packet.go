// Package sealing encrypts and authenticates packets between two accounts, so that transit relays
// can neither read nor forge them, and caches the key of each pair of accounts.
//
//	request:      version | sender index (4) | nonce (24) | ciphertext
//	sealed reply: version | epoch tag (8)    | nonce (24) | ciphertext
//	busy reply:   version
//
// The version of a deferrable request, and of the busy reply that defers it, has its highest bit set.
package sealing

import (
	"crypto/cipher"
	"encoding/binary"
	"math/rand/v2"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/crypto/chacha20poly1305"

	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	version       = 1 // also covers the plaintext encodings of package protocol
	deferralBit   = 0x80
	nonceSize     = chacha20poly1305.NonceSizeX
	minSealedSize = nonceSize + chacha20poly1305.Overhead
)

// Both directions of a pair share one key, so the direction is authenticated.
const (
	directionRequest = iota
	directionReply
)

// Key is the XChaCha20-Poly1305 key that two accounts share, or zero if they have none. It holds no pointer, so
// the garbage collector does not scan a Keyring.
type Key [chacha20poly1305.KeySize]byte

// IsZero reports whether k is absent.
func (k Key) IsZero() bool { return k == Key{} }

func (k *Key) newCipher() cipher.AEAD {
	aead, _ := chacha20poly1305.NewX(k[:]) // DeriveKey has checked that it succeeds
	return aead
}

// Binding is the context in which a packet is valid. It is authenticated, so a packet cannot be
// replayed in another epoch, between other accounts or back to its sender.
type Binding struct {
	Epoch             epoch.Tag
	Sender, Recipient graph.Index
}

// Sealer seals and opens packets. The result of a Seal method is valid until the next one, and so
// is the result of an Open method.
type Sealer struct {
	random                        *rand.ChaCha8
	sealed, plaintext, associated []byte
}

// NewSealer returns a Sealer that draws its nonces from random.
func NewSealer(random *rand.ChaCha8) *Sealer { return &Sealer{random: random} }

// SealRequest returns the packet that carries plaintext to binding.Recipient.
func (s *Sealer) SealRequest(key Key, binding Binding, plaintext []byte) []byte {
	s.sealed = binary.LittleEndian.AppendUint32(append(s.sealed[:0], version), uint32(binding.Sender))
	return s.appendSealed(key, s.encodeAssociatedData(directionRequest, binding), plaintext)
}

// SealReply returns the packet that carries plaintext back to binding.Sender.
func (s *Sealer) SealReply(key Key, binding Binding, plaintext []byte) []byte {
	s.sealed = binary.LittleEndian.AppendUint64(append(s.sealed[:0], version), uint64(binding.Epoch))
	return s.appendSealed(key, s.encodeAssociatedData(directionReply, binding), plaintext)
}

// Sealed is the nonce and ciphertext of a packet. It aliases the packet.
type Sealed []byte

// ParseRequest returns the unauthenticated sender of a request and its sealed part.
func ParseRequest(packet []byte) (graph.Index, Sealed, error) {
	const headerSize = 1 + 4
	if len(packet) < headerSize+minSealedSize || packet[0]&^deferralBit != version {
		return 0, nil, wire.ErrMalformed
	}
	return graph.Index(binary.LittleEndian.Uint32(packet[1:])), packet[headerSize:], nil
}

// ParseReply returns the unauthenticated epoch of a sealed reply and its sealed part.
func ParseReply(packet []byte) (epoch.Tag, Sealed, error) {
	const headerSize = 1 + 8
	if len(packet) < headerSize+minSealedSize || packet[0] != version {
		return 0, nil, wire.ErrMalformed
	}
	return epoch.Tag(binary.LittleEndian.Uint64(packet[1:])), packet[headerSize:], nil
}

// NewBusyReply returns the unauthenticated reply of a relay that cannot open a request now.
func NewBusyReply() []byte { return []byte{version} }

// IsBusyReply reports whether packet is the result of NewBusyReply.
func IsBusyReply(packet []byte) bool { return len(packet) == 1 && packet[0] == version }

// MarkDeferrable lets a congested recipient refuse a result of SealRequest. The mark is not authenticated.
func MarkDeferrable(request []byte) { request[0] |= deferralBit }

// IsDeferrable reports whether a request that ParseRequest accepts has the mark of MarkDeferrable.
func IsDeferrable(request []byte) bool { return request[0]&deferralBit != 0 }

// NewDeferralReply returns the unauthenticated refusal of a deferrable request.
func NewDeferralReply() []byte { return []byte{version | deferralBit} }

// IsDeferralReply reports whether packet is the result of NewDeferralReply.
func IsDeferralReply(packet []byte) bool { return len(packet) == 1 && packet[0] == version|deferralBit }

// OpenRequest authenticates and decrypts the result of ParseRequest.
func (s *Sealer) OpenRequest(key Key, binding Binding, sealed Sealed) ([]byte, error) {
	return s.openSealed(key, s.encodeAssociatedData(directionRequest, binding), sealed)
}

// OpenReply authenticates and decrypts the result of ParseReply.
func (s *Sealer) OpenReply(key Key, binding Binding, sealed Sealed) ([]byte, error) {
	return s.openSealed(key, s.encodeAssociatedData(directionReply, binding), sealed)
}

func (s *Sealer) appendSealed(key Key, associated, plaintext []byte) []byte {
	for range nonceSize / 8 {
		s.sealed = binary.LittleEndian.AppendUint64(s.sealed, s.random.Uint64())
	}
	// A VM that is restored with its memory can repeat those numbers, but then not the nonce of other contents.
	for index, contents := range [...][]byte{associated, plaintext} {
		word := s.sealed[len(s.sealed)-nonceSize+8*index:]
		binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)^xxhash.Sum64(contents))
	}
	s.sealed = key.newCipher().Seal(s.sealed, s.sealed[len(s.sealed)-nonceSize:], plaintext, associated)
	return s.sealed
}

func (s *Sealer) openSealed(key Key, associated []byte, sealed Sealed) ([]byte, error) {
	plaintext, err := key.newCipher().Open(s.plaintext[:0], sealed[:nonceSize], sealed[nonceSize:], associated)
	if err == nil {
		s.plaintext = plaintext
	}
	return plaintext, err
}

func (s *Sealer) encodeAssociatedData(direction byte, binding Binding) []byte {
	buffer := binary.LittleEndian.AppendUint64(append(s.associated[:0], version, direction), uint64(binding.Epoch))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(binding.Sender))
	s.associated = binary.LittleEndian.AppendUint32(buffer, uint32(binding.Recipient))
	return s.associated
}
