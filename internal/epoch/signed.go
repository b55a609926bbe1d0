package epoch

import (
	"errors"
	"fmt"
	"slices"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// Signature is one publisher's signature of a manifest.
type Signature struct {
	Key       identity.PublicKey `json:"key"`
	Signature []byte             `json:"signature"`
}

// SignedManifest is a manifest with the signatures collected so far.
type SignedManifest struct {
	Manifest
	Signatures []Signature `json:"signatures"`
}

type manifestFile struct {
	Version int `json:"version"`
	SignedManifest
}

// Sign adds the signature of key, which must be one of the manifest's Publishers.
func (m *SignedManifest) Sign(key *identity.PrivateKey) error {
	if err := m.Validate(); err != nil {
		return err
	}
	if !slices.Contains(m.Publishers.Keys, key.Public()) {
		return fmt.Errorf("key %s is not a publisher key of epoch %d", key.Public(), m.Number)
	}
	if m.findSignature(key.Public()) < 0 {
		signature := key.Sign(m.encodeStatement())
		m.Signatures = append(slices.Clip(m.Signatures), Signature{key.Public(), signature[:]})
	}
	return nil
}

// MergeSignatures adds the signatures of other, if that is the same manifest.
func (m *SignedManifest) MergeSignatures(other *SignedManifest) {
	for _, s := range other.Signatures {
		if other.Hash() == m.Hash() && m.findSignature(s.Key) < 0 {
			m.Signatures = append(slices.Clip(m.Signatures), s)
		}
	}
}

// CountMissingSignatures returns the number of further signatures that the threshold requires.
func (m *SignedManifest) CountMissingSignatures() int {
	return max(0, m.Publishers.Threshold-len(m.Signatures))
}

// verifySignatures checks that every signature is valid and from a distinct key of m.Publishers.
// Whether those keys have authority is for a trustChain to decide.
func (m *SignedManifest) verifySignatures() error {
	if err := m.Validate(); err != nil {
		return err
	}
	statement := m.encodeStatement()
	for index, s := range m.Signatures {
		if m.findSignature(s.Key) != index || !slices.Contains(m.Publishers.Keys, s.Key) {
			return fmt.Errorf("signer %s is repeated or is not a publisher", s.Key)
		}
		if len(s.Signature) != len(identity.Signature{}) || !s.Key.Verify(statement, identity.Signature(s.Signature)) {
			return fmt.Errorf("signature of key %s does not match the manifest", s.Key)
		}
	}
	return nil
}

func (m *SignedManifest) findSignature(key identity.PublicKey) int {
	return slices.IndexFunc(m.Signatures, func(s Signature) bool { return s.Key == key })
}

// EncodeFile returns the content of a manifest file, which is JSON.
func (m *SignedManifest) EncodeFile() []byte { return encodeFile(manifestFile{formatVersion, *m}) }

// ParseManifest decodes a manifest file and verifies the signatures that it has, however few.
func ParseManifest(data []byte) (*SignedManifest, error) {
	var file manifestFile
	if err := decodeFile(data, &file); err != nil {
		return nil, fmt.Errorf("not a manifest file: %w", err)
	}
	if err := file.verifySignatures(); err != nil {
		return nil, err
	}
	return &file.SignedManifest, nil
}

// AppendEncoding appends the wire form of the manifest.
func (m *SignedManifest) AppendEncoding(buffer []byte) []byte {
	buffer = append(m.appendFields(buffer), byte(len(m.Signatures)))
	for _, s := range m.Signatures {
		buffer = append(append(buffer, s.Key[:]...), s.Signature...)
	}
	return buffer
}

// ReadSignedManifest decodes the wire form without verifying it. The caller checks reader.
func ReadSignedManifest(reader *wire.Reader) *SignedManifest {
	m := new(SignedManifest)
	m.readFields(reader)
	for range reader.Uint8() {
		var s Signature
		reader.Fill(s.Key[:])
		s.Signature = slices.Clone(reader.Next(len(identity.Signature{})))
		m.Signatures = append(m.Signatures, s)
	}
	return m
}

// The causes for which a Manager rejects a manifest.
var (
	ErrUnauthorized  = errors.New("manifest is not authorized")
	ErrUnknownKeys   = errors.New("manifest follows an unknown change of publisher keys")
	ErrRetiredKeys   = errors.New("manifest is signed by replaced publisher keys")
	ErrConflict      = errors.New("manifest conflicts with a known manifest")
	ErrEpochTooOld   = errors.New("manifest was superseded too long ago")
	errAlreadyStored = errors.New("manifest is already known")
)
