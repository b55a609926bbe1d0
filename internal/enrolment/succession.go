package enrolment

import (
	"encoding/base64"
	"errors"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	successionVersion       = 1
	successionSigningPrefix = "hypermesh enrolment succession\x00"
	// MaxReplacedKeys bounds Succession.ReplacedKeys.
	MaxReplacedKeys = 8
)

// Succession lists the earlier keys that a record's key replaces. It orders records without a clock,
// and nobody can name a key in advance, so an earlier home cannot outrank a later one.
type Succession struct {
	ReplacedKeys []identity.PublicKey
	Signature    identity.Signature
}

// SignSuccessor is Sign for a key that replaces others, of which it lists the last MaxReplacedKeys.
func SignSuccessor(account identity.AccountID, key *identity.PrivateKey, replacedKeys []identity.PublicKey, issuedAt time.Time) Record {
	record := Sign(account, key, issuedAt)
	replacedKeys = slices.DeleteFunc(slices.Clone(replacedKeys), func(replaced identity.PublicKey) bool {
		return replaced.IsZero() || replaced == record.PublicKey
	})
	if len(replacedKeys) > 0 {
		record.Succession = &Succession{ReplacedKeys: replacedKeys[max(0, len(replacedKeys)-MaxReplacedKeys):]}
		record.Succession.Signature = key.Sign(record.buildSuccessionMessage())
	}
	return record
}

// NamesKey reports whether the record enrols key or replaces it.
func (r Record) NamesKey(key identity.PublicKey) bool {
	return r.PublicKey == key || r.Succession != nil && slices.Contains(r.Succession.ReplacedKeys, key)
}

func (r Record) buildSuccessionMessage() []byte {
	return r.Succession.appendFields(r.appendFields([]byte(successionSigningPrefix)))
}

func (s *Succession) appendFields(buffer []byte) []byte {
	buffer = append(buffer, successionVersion, byte(len(s.ReplacedKeys)))
	for _, key := range s.ReplacedKeys {
		buffer = append(buffer, key[:]...)
	}
	return buffer
}

func (s *Succession) encodeText() string {
	return base64.RawURLEncoding.EncodeToString(append(s.appendFields(nil), s.Signature[:]...))
}

// parseSuccession decodes text into r.Succession and verifies its signature.
func (r *Record) parseSuccession(text string) error {
	data, err := base64.RawURLEncoding.Strict().DecodeString(text)
	reader := wire.NewReader(data)
	version := reader.Uint8()
	r.Succession = &Succession{ReplacedKeys: make([]identity.PublicKey, reader.Uint8())}
	for index := range r.Succession.ReplacedKeys {
		reader.Fill(r.Succession.ReplacedKeys[index][:])
	}
	reader.Fill(r.Succession.Signature[:])
	if err != nil || reader.Finish() != nil || version != successionVersion || len(r.Succession.ReplacedKeys) > MaxReplacedKeys {
		return errMalformed
	}
	if !r.PublicKey.Verify(r.buildSuccessionMessage(), r.Succession.Signature) {
		return errors.New("enrolment record has an invalid signature on its replaced keys")
	}
	return nil
}

// FindCurrentKey returns the key that replaces the keys of all other records of one account, directly
// or through them. There is none if two keys are unrelated, or if one that was replaced claims to be back.
func FindCurrentKey(records []Record) (current identity.PublicKey, found bool) {
	replacedKeys, isReplaced := map[identity.PublicKey][]identity.PublicKey{}, map[identity.PublicKey]bool{}
	for _, record := range records {
		if record.Succession != nil {
			for _, key := range record.Succession.ReplacedKeys {
				replacedKeys[record.PublicKey], isReplaced[key] = append(replacedKeys[record.PublicKey], key), true
			}
		}
	}
	index := slices.IndexFunc(records, func(record Record) bool { return !isReplaced[record.PublicKey] })
	if index < 0 {
		return current, false
	}
	current = records[index].PublicKey
	isReached := map[identity.PublicKey]bool{}
	for pending := []identity.PublicKey{current}; len(pending) > 0; pending = pending[1:] {
		if key := pending[0]; !isReached[key] {
			isReached[key], pending = true, append(pending, replacedKeys[key]...)
		}
	}
	return current, !slices.ContainsFunc(records, func(record Record) bool { return !isReached[record.PublicKey] })
}
