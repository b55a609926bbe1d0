package sealedlog

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/zeebo/blake3"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/store"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// A sealed record is
//
//	term (8) | salt (4) | commit lag (4) | AES-256-GCM ciphertext and tag
//
// The key is derived from the relay's key and the term. The nonce is the position and the salt, and
// the header is authenticated. A run never reuses a position, and draws 64 random bits (half of the
// term, and a salt), so no rollback of a disk repeats a nonce under the same key. A rollback of the
// process's memory does reuse all of those. So each record's salt also depends on a keyed hash of
// its contents, and two different records share a nonce with probability 2^-32.
const (
	HeaderSize = 16
	nonceSize  = 12
	tagSize    = 16

	// MarkerLag identifies the first record of a term. Its plaintext is the previous term.
	MarkerLag       = math.MaxUint32
	MaxCommitLag    = MarkerLag - 1
	MarkerEntrySize = store.EntryOverhead + HeaderSize + 8 + tagSize

	maxCachedKeys = 8
)

// Header is the part of a sealed record that a replica can read.
type Header struct {
	Term protocol.Term
	Salt uint32
	// CommitLag is how far the committed position was behind the record when it was appended.
	CommitLag uint32
}

// IsMarker reports whether the record is the first of its term.
func (h Header) IsMarker() bool { return h.CommitLag == MarkerLag }

func (h Header) appendTo(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(h.Term))
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(buffer, h.Salt), h.CommitLag)
}

// ParseHeader does not authenticate the header.
func ParseHeader(sealed []byte) Header {
	reader := wire.NewReader(sealed)
	return Header{protocol.Term(reader.Uint64()), reader.Uint32(), reader.Uint32()}
}

// Keyring encrypts and authenticates everything that an owner stores on its replicas.
type Keyring struct {
	seed          identity.Seed
	membershipKey cipher.AEAD
	recordKeys    map[protocol.Term]cipher.AEAD
	saltHasher    *blake3.Hasher
	nonce         [nonceSize]byte
	digest        [32]byte
}

// NewKeyring derives all keys from the relay's.
func NewKeyring(key *identity.PrivateKey) *Keyring {
	k := &Keyring{seed: key.Seed(), recordKeys: map[protocol.Term]cipher.AEAD{}}
	k.membershipKey = k.deriveKey("hypermesh replica v1 membership", 0)
	var saltKey [32]byte
	blake3.DeriveKey("hypermesh replica v1 salt", k.seed[:], saltKey[:])
	k.saltHasher, _ = blake3.NewKeyed(saltKey[:]) // fails only for an invalid key size
	return k
}

func (k *Keyring) deriveKey(context string, keyTerm protocol.Term) cipher.AEAD {
	var key [32]byte
	blake3.DeriveKey(context, binary.LittleEndian.AppendUint64(k.seed[:], uint64(keyTerm)), key[:])
	block, _ := aes.NewCipher(key[:]) // fails only for an invalid key size
	aead, _ := cipher.NewGCM(block)   // fails only for an invalid block size
	return aead
}

func (k *Keyring) getRecordKey(keyTerm protocol.Term) cipher.AEAD {
	key := k.recordKeys[keyTerm]
	if key == nil {
		if len(k.recordKeys) == maxCachedKeys {
			clear(k.recordKeys)
		}
		key = k.deriveKey("hypermesh replica v1 record", keyTerm)
		k.recordKeys[keyTerm] = key
	}
	return key
}

func (k *Keyring) buildNonce(position store.Position, salt uint32) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(k.nonce[:0], uint64(position)), salt)
}

// hashContents returns a keyed hash that is valid until the next call.
func (k *Keyring) hashContents(contents []byte) []byte {
	k.saltHasher.Reset()
	_, _ = k.saltHasher.Write(contents) // never fails
	return k.saltHasher.Sum(k.digest[:0])
}

// SealRecord returns the sealed form of record in buffer's memory. header has the run's salt.
func (k *Keyring) SealRecord(buffer []byte, header Header, position store.Position, record []byte) []byte {
	buffer = append(protocol.AppendPosition(header.appendTo(buffer[:0]), position), record...)
	header.Salt = binary.LittleEndian.Uint32(k.hashContents(buffer))
	buffer = header.appendTo(buffer[:0])
	return k.getRecordKey(header.Term).Seal(buffer, k.buildNonce(position, header.Salt), record, buffer)
}

// OpenRecord returns the plaintext in buffer's memory, if this relay sealed it for position.
func (k *Keyring) OpenRecord(buffer []byte, position store.Position, sealed []byte) (record []byte, isAuthentic bool) {
	if len(sealed) < HeaderSize {
		return nil, false
	}
	header := ParseHeader(sealed)
	nonce := k.buildNonce(position, header.Salt)
	record, err := k.getRecordKey(header.Term).Open(buffer[:0], nonce, sealed[HeaderSize:], sealed[:HeaderSize])
	return record, err == nil
}

// SealMembership encrypts an encoded membership.
func (k *Keyring) SealMembership(random *rand.ChaCha8, encoded []byte) []byte {
	nonce := make([]byte, nonceSize)
	_, _ = random.Read(nonce)                                     // never fails
	nonce = k.hashContents(append(nonce, encoded...))[:nonceSize] // a rollback of memory can repeat the random bytes
	return k.membershipKey.Seal(slices.Clone(nonce), nonce, encoded, nil)
}

// OpenMembership reverses SealMembership, if this relay has sealed the value.
func (k *Keyring) OpenMembership(sealed []byte) (encoded []byte, isAuthentic bool) {
	if len(sealed) < nonceSize {
		return nil, false
	}
	encoded, err := k.membershipKey.Open(nil, sealed[:nonceSize], sealed[nonceSize:], nil)
	return encoded, err == nil
}
