package replica

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/zeebo/blake3"

	"mosaiccommons.example/hypermesh/internal/identity"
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
	recordHeaderSize = 16
	nonceSize        = 12
	tagSize          = 16

	// markerLag identifies the first record of a term. Its plaintext is the previous term.
	markerLag       = math.MaxUint32
	maxCommitLag    = markerLag - 1
	markerEntrySize = store.EntryOverhead + recordHeaderSize + 8 + tagSize

	maxCachedKeys = 8
)

type recordHeader struct {
	term term
	salt uint32
	// commitLag is how far the committed position was behind the record when it was appended.
	commitLag uint32
}

func (h recordHeader) isMarker() bool { return h.commitLag == markerLag }

func (h recordHeader) appendTo(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(h.term))
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(buffer, h.salt), h.commitLag)
}

func parseRecordHeader(sealed []byte) recordHeader {
	reader := wire.NewReader(sealed)
	return recordHeader{term(reader.Uint64()), reader.Uint32(), reader.Uint32()}
}

// keyring encrypts and authenticates everything that an owner stores on its replicas.
type keyring struct {
	seed          identity.Seed
	membershipKey cipher.AEAD
	recordKeys    map[term]cipher.AEAD
	saltHasher    *blake3.Hasher
	nonce         [nonceSize]byte
	digest        [32]byte
}

func newKeyring(key *identity.PrivateKey) *keyring {
	k := &keyring{seed: key.Seed(), recordKeys: map[term]cipher.AEAD{}}
	k.membershipKey = k.deriveKey("hypermesh replica v1 membership", 0)
	var saltKey [32]byte
	blake3.DeriveKey("hypermesh replica v1 salt", k.seed[:], saltKey[:])
	k.saltHasher, _ = blake3.NewKeyed(saltKey[:]) // fails only for an invalid key size
	return k
}

func (k *keyring) deriveKey(context string, keyTerm term) cipher.AEAD {
	var key [32]byte
	blake3.DeriveKey(context, binary.LittleEndian.AppendUint64(k.seed[:], uint64(keyTerm)), key[:])
	block, _ := aes.NewCipher(key[:]) // fails only for an invalid key size
	aead, _ := cipher.NewGCM(block)   // fails only for an invalid block size
	return aead
}

func (k *keyring) getRecordKey(keyTerm term) cipher.AEAD {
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

func (k *keyring) buildNonce(position store.Position, salt uint32) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(k.nonce[:0], uint64(position)), salt)
}

// hashContents returns a keyed hash that is valid until the next call.
func (k *keyring) hashContents(contents []byte) []byte {
	k.saltHasher.Reset()
	_, _ = k.saltHasher.Write(contents) // never fails
	return k.saltHasher.Sum(k.digest[:0])
}

// sealRecord returns the sealed form of record in buffer's memory. header has the run's salt.
func (k *keyring) sealRecord(buffer []byte, header recordHeader, position store.Position, record []byte) []byte {
	buffer = append(appendPosition(header.appendTo(buffer[:0]), position), record...)
	header.salt = binary.LittleEndian.Uint32(k.hashContents(buffer))
	buffer = header.appendTo(buffer[:0])
	return k.getRecordKey(header.term).Seal(buffer, k.buildNonce(position, header.salt), record, buffer)
}

// openRecord returns the plaintext in buffer's memory, if this relay sealed it for position.
func (k *keyring) openRecord(buffer []byte, position store.Position, sealed []byte) (record []byte, isAuthentic bool) {
	if len(sealed) < recordHeaderSize {
		return nil, false
	}
	header := parseRecordHeader(sealed)
	nonce := k.buildNonce(position, header.salt)
	record, err := k.getRecordKey(header.term).Open(buffer[:0], nonce, sealed[recordHeaderSize:], sealed[:recordHeaderSize])
	return record, err == nil
}

func (k *keyring) sealMembership(random *rand.ChaCha8, m membership) []byte {
	nonce := make([]byte, nonceSize)
	_, _ = random.Read(nonce) // never fails
	encoded := m.encode()
	nonce = k.hashContents(append(nonce, encoded...))[:nonceSize] // a rollback of memory can repeat the random bytes
	return k.membershipKey.Seal(slices.Clone(nonce), nonce, encoded, nil)
}

func (k *keyring) openMembership(sealed []byte) (m membership, isAuthentic bool) {
	if len(sealed) < nonceSize {
		return membership{}, false
	}
	encoded, err := k.membershipKey.Open(nil, sealed[:nonceSize], sealed[nonceSize:], nil)
	if err == nil {
		m, err = decodeMembership(encoded)
	}
	return m, err == nil
}
