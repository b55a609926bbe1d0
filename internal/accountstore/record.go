// Package accountstore keeps the keys of a relay's accounts in one file of its keys directory.
//
// A change appends one frame, so its cost does not depend on the number of accounts, and every prefix
// of the file is an earlier state: a copy that is taken while the relay runs is a valid backup.
// docs/reference/formats.md specifies the format.
package accountstore

import (
	"encoding/binary"
	"slices"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// Record is one hosted account.
type Record struct {
	ID          identity.AccountID
	Handle      string                 // at creation or import; the active epoch has the current one
	Keys        []*identity.PrivateKey // oldest first, and at least one
	Lineage     identity.Lineage
	MoveCounter uint32
	Shard       uint8               // the node of this relay that hosts the account
	Tokens      []message.TokenHash // the initial ones; changes are in the log
}

// GetLatestKey returns the key that the account's enrolment record names.
func (r *Record) GetLatestKey() *identity.PrivateKey { return r.Keys[len(r.Keys)-1] }

// HasKey reports whether the record holds the private half of public.
func (r *Record) HasKey(public identity.PublicKey) bool {
	return slices.ContainsFunc(r.Keys, func(key *identity.PrivateKey) bool { return key.Public() == public })
}

// AddEarlierKeys inserts those of keys that the record lacks before its own.
func (r *Record) AddEarlierKeys(keys []*identity.PrivateKey) {
	missing := slices.DeleteFunc(slices.Clone(keys), func(key *identity.PrivateKey) bool { return r.HasKey(key.Public()) })
	r.Keys = append(missing, r.Keys...)
}

func (r *Record) appendPayload(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(wire.AppendBytes(buffer, r.Handle), uint32(r.Lineage))
	buffer = append(binary.LittleEndian.AppendUint32(buffer, r.MoveCounter), r.Shard)
	buffer = binary.AppendUvarint(buffer, uint64(len(r.Keys)))
	for _, key := range r.Keys {
		buffer = append(buffer, key.Ed25519()...)
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(r.Tokens)))
	for _, token := range r.Tokens {
		buffer = append(buffer, token[:]...)
	}
	return buffer
}

// readHandle returns the first field of payload, or nothing if that is malformed.
func readHandle(payload []byte) []byte {
	reader := wire.NewReader(payload)
	return reader.Bytes()
}

func decodePayload(id identity.AccountID, payload []byte) (Record, error) {
	reader := wire.NewReader(payload)
	record := Record{
		ID: id, Handle: string(reader.Bytes()), Lineage: identity.Lineage(reader.Uint32()),
		MoveCounter: reader.Uint32(), Shard: reader.Uint8(),
	}
	for range reader.Count(identity.KeyPairSize) {
		record.Keys = append(record.Keys, identity.RestorePrivateKey([identity.KeyPairSize]byte(reader.Next(identity.KeyPairSize))))
	}
	for range reader.Count(len(message.TokenHash{})) {
		record.Tokens = append(record.Tokens, message.TokenHash(reader.Next(len(message.TokenHash{}))))
	}
	if len(record.Keys) == 0 {
		reader.Fail()
	}
	return record, reader.Finish()
}
