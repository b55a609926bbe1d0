package protocol

import (
	"crypto/subtle"
	"slices"

	"github.com/zeebo/blake3"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/store"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// Secret is a random value that a relay gives an owner on every link. It issues a statement
// only for a secret that it will never give again. The zero secret is unknown, and has no statement.
// It starts with a DiskID.
type Secret [16]byte

// DiskID identifies a relay's version marks to one owner. Zero is unknown.
type DiskID [4]byte

// GetDiskID returns the part of t that survives a fence and a reboot.
func (t Secret) GetDiskID() DiskID { return DiskID(t[:]) }

const (
	// MaxStatementTail bounds the records in a statement. It admits the largest message.
	MaxStatementTail = 24 << 10
	maxStatementSize = MaxStatementTail + 4<<10
)

// Statement is what a named relay stored when it gave up a secret.
type Statement struct {
	Version Version
	Extent
	// Tail is the copy's last records. The owner may have lost power before it synced them, and cannot
	// tell whether they were committed.
	Tail store.Batch
}

// SignedStatement is a statement in transit. Only its issuer and the owner know the key of its MAC.
type SignedStatement struct {
	Issuer identity.RelayID
	Body   []byte
	MAC    [16]byte
}

func computeStatementMAC(key Secret, body []byte) (mac [16]byte) {
	blake3.DeriveKey("hypermesh replica v1 statement", slices.Concat(key[:], body), mac[:])
	return mac
}

// AppendTo appends the encoding that ReadSignedStatement reads.
func (s SignedStatement) AppendTo(buffer []byte) []byte {
	return append(wire.AppendBytes(append(buffer, s.Issuer[:]...), s.Body), s.MAC[:]...)
}

// ReadSignedStatement copies what it returns.
func ReadSignedStatement(reader *wire.Reader) (s SignedStatement) {
	reader.Fill(s.Issuer[:])
	s.Body = slices.Clone(reader.Bytes())
	reader.Fill(s.MAC[:])
	if len(s.Body) > maxStatementSize {
		reader.Fail()
	}
	return s
}

// SignStatement returns the statement with that body, authenticated by the secret that issuer gives up.
func SignStatement(issuer identity.RelayID, key Secret, body []byte) SignedStatement {
	return SignedStatement{issuer, body, computeStatementMAC(key, body)}
}

// OpenWithSecret fails unless s is well-formed and was made with key, which the zero secret never is.
func (s SignedStatement) OpenWithSecret(key Secret) (opened Statement, isAuthentic bool) {
	if mac := computeStatementMAC(key, s.Body); key == (Secret{}) || subtle.ConstantTimeCompare(mac[:], s.MAC[:]) != 1 {
		return opened, false
	}
	reader := wire.NewReader(s.Body)
	opened = Statement{ReadVersion(&reader), readExtent(&reader), ReadBatch(&reader)}
	return opened, reader.Finish() == nil
}
