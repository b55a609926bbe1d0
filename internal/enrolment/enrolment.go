// Package enrolment defines the record with which an account's owner asks the publishers to put
// a public key into the snapshot.
//
// A record proves possession of the key and names the account that it is meant for. It does not
// prove ownership of the account: the publishing network authenticates whoever submits it.
package enrolment

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"time"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	textPrefix    = "hmenrol1."
	signingPrefix = "hypermesh enrolment v1\x00"
)

// Record is a signed enrolment request. It holds no secret.
type Record struct {
	Account    identity.AccountID
	PublicKey  identity.PublicKey
	IssuedAt   int64 // Unix milliseconds; informative only, because a relay's clock may be wrong
	Signature  identity.Signature
	Succession *Succession // nil if the relay knew of no earlier key
}

var errMalformed = errors.New("enrolment record is truncated or has extra characters")

// Sign returns the record that enrols key for account.
func Sign(account identity.AccountID, key *identity.PrivateKey, issuedAt time.Time) Record {
	record := Record{Account: account, PublicKey: key.Public(), IssuedAt: issuedAt.UnixMilli()}
	record.Signature = key.Sign(record.appendFields([]byte(signingPrefix)))
	return record
}

// Parse decodes the output of Record.String and verifies its signature.
func Parse(text string) (Record, error) {
	encoded, hasPrefix := strings.CutPrefix(text, textPrefix)
	if !hasPrefix {
		return Record{}, fmt.Errorf("enrolment record does not start with %q", textPrefix)
	}
	encoded, succession, hasSuccession := strings.Cut(encoded, ".")
	data, err := base64.RawURLEncoding.Strict().DecodeString(encoded)
	var record Record
	reader := wire.NewReader(data)
	reader.Fill(record.Account[:])
	reader.Fill(record.PublicKey[:])
	record.IssuedAt = int64(reader.Uint64())
	reader.Fill(record.Signature[:])
	if err != nil || reader.Finish() != nil {
		return Record{}, errMalformed
	}
	if !record.PublicKey.Verify(record.appendFields([]byte(signingPrefix)), record.Signature) {
		return Record{}, errors.New("enrolment record has an invalid signature")
	}
	if hasSuccession {
		if err := record.parseSuccession(succession); err != nil {
			return Record{}, err
		}
	}
	return record, nil
}

// String encodes the record as one word that needs no quoting in CSV, URLs or shells.
func (r Record) String() string {
	text := textPrefix + base64.RawURLEncoding.EncodeToString(append(r.appendFields(nil), r.Signature[:]...))
	if r.Succession != nil {
		text += "." + r.Succession.encodeText()
	}
	return text
}

func (r Record) appendFields(buffer []byte) []byte {
	buffer = append(append(buffer, r.Account[:]...), r.PublicKey[:]...)
	return binary.LittleEndian.AppendUint64(buffer, uint64(r.IssuedAt))
}
