package group

import (
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"

	"golang.org/x/crypto/chacha20poly1305"

	"mosaiccommons.example/hypermesh/internal/store"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// Each record of a member's store.Log is
//
//	storageVersion (1) | nonce (24) | XChaCha20-Poly1305 of: kind (1) | storedEntry, checkpoint or locations
//
// with its position in the file as associated data. The nonce is random, because a rollback repeats positions.
const (
	storageVersion = 1

	kindEntry      = 1
	kindCheckpoint = 2
	kindLocations  = 3
	kindSummary    = 4 // not in the file; see summarizer

	sealedHeaderSize = 1 + chacha20poly1305.NonceSizeX
)

// ErrWrongKey reports an intact file that Config.Key does not decrypt.
var ErrWrongKey = errors.New("the log was written under another key")

// storedEntry replaces any stored entry with its index, and all later ones.
type storedEntry struct {
	id    entryID
	start store.Position
	// commit is at most id.index. It makes the knowledge that the previous configuration is committed
	// durable together with the next one, so that a member never uses a configuration that is two behind.
	commit uint64
	data   []byte
}

func appendStoredEntry(buffer []byte, e *storedEntry) []byte {
	return append(appendUvarints(append(buffer, kindEntry), e.id.term, e.id.index, uint64(e.start), e.commit), e.data...)
}

func readStoredEntry(reader *wire.Reader) storedEntry {
	e := storedEntry{readEntryID(reader), store.Position(readNumber(reader)), readNumber(reader), reader.Rest()}
	if e.id.index == 0 || e.commit > e.id.index || !isValidEntry(e.id, e.data) {
		reader.Fail()
	}
	return e
}

// checkpoint is all durable state besides the entries. The last one counts.
type checkpoint struct {
	member MemberID
	// timeline is drawn anew at every rejoin. With a position in the file, it identifies the file's contents.
	timeline     uint64
	term, commit uint64
	vote         MemberID
	// newest is the latest committed configuration that the member has applied or heard of.
	newest   Configuration
	snapshot snapshot
}

// appendCheckpoint encodes c. With discardsEntries, the record also discards the stored entries that follow c's snapshot.
func appendCheckpoint(buffer []byte, c *checkpoint, discardsEntries bool) []byte {
	buffer = appendUvarints(append(buffer, kindCheckpoint), uint64(c.member), c.timeline, c.term, c.commit, uint64(c.vote))
	return wire.AppendBool(appendSnapshot(appendConfiguration(buffer, &c.newest), &c.snapshot), discardsEntries)
}

func readCheckpoint(reader *wire.Reader) (c checkpoint, discardsEntries bool) {
	c = checkpoint{
		MemberID(readNumber(reader)), reader.Uvarint(), readNumber(reader), readNumber(reader), MemberID(readNumber(reader)),
		readConfiguration(reader), readSnapshot(reader),
	}
	return c, reader.Bool()
}

// recordCipher encrypts and decrypts the records of one file.
type recordCipher struct {
	aead           cipher.AEAD
	random         *rand.ChaCha8
	sealed         []byte
	associatedData [8]byte
}

// sealRecord returns a slice that is valid until the next call.
func (c *recordCipher) sealRecord(position store.Position, plaintext []byte) []byte {
	var header [sealedHeaderSize]byte
	c.sealed = append(c.sealed[:0], header[:]...)
	c.sealed[0] = storageVersion
	_, _ = c.random.Read(c.sealed[1:]) // never fails
	binary.LittleEndian.PutUint64(c.associatedData[:], uint64(position))
	c.sealed = c.aead.Seal(c.sealed, c.sealed[1:], plaintext, c.associatedData[:])
	return c.sealed
}

// openRecord returns the plaintext in buffer's memory.
func (c *recordCipher) openRecord(buffer []byte, position store.Position, sealed []byte) ([]byte, error) {
	if len(sealed) < sealedHeaderSize || sealed[0] != storageVersion {
		return nil, fmt.Errorf("%w: expected %d", store.ErrVersion, storageVersion)
	}
	binary.LittleEndian.PutUint64(c.associatedData[:], uint64(position))
	plaintext, err := c.aead.Open(buffer[:0], sealed[1:sealedHeaderSize], sealed[sealedHeaderSize:], c.associatedData[:])
	if err != nil {
		return nil, ErrWrongKey
	}
	return plaintext, nil
}
