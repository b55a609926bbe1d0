package epoch

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"mosaiccommons.example/hypermesh/internal/embed"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// SoftwareVersion is compared with Manifest.MinSoftwareVersion. It rises with each release that
// publishers may need to require. Version 2 reads snapshots with revisions.
const SoftwareVersion = 2

// MaxLeadTime is the limit on the time from a manifest's IssuedAt to its ActivatesAt.
const MaxLeadTime = 30 * 24 * time.Hour

// Manifest is the statement that publishers sign. Its times have millisecond resolution.
type Manifest struct {
	Network            Hash       `json:"network"`
	Number             uint64     `json:"number"`
	Previous           Hash       `json:"previous"` // zero in epoch 1
	Snapshot           graph.Hash `json:"snapshot"`
	SnapshotSize       int64      `json:"snapshot_bytes"` // bounds a download from an untrusted peer
	EmbeddingVersion   uint32     `json:"embedding_version"`
	MinSoftwareVersion uint32     `json:"min_software_version"`
	IssuedAt           time.Time  `json:"issued_at"`
	ActivatesAt        time.Time  `json:"activates_at"`
	// KeyGeneration is the number of earlier manifests that named Successors.
	KeyGeneration uint32     `json:"key_generation"`
	Publishers    Publishers `json:"publishers"`          // the signers of this manifest
	Successors    Publishers `json:"successors,omitzero"` // if set, the signers of later manifests
}

// NewManifest returns the manifest that follows previous, or that of epoch 1 if previous is nil.
func NewManifest(network Network, previous *Manifest, snapshot *graph.Snapshot, issuedAt time.Time, leadTime time.Duration) Manifest {
	manifest := Manifest{
		Network: network.ID(), Number: 1, Publishers: network.Publishers,
		Snapshot: snapshot.Hash(), SnapshotSize: snapshot.Size(),
		EmbeddingVersion: embed.Version, MinSoftwareVersion: 1,
		IssuedAt:    time.UnixMilli(issuedAt.UnixMilli()).UTC(),
		ActivatesAt: time.UnixMilli(issuedAt.Add(leadTime).UnixMilli()).UTC(),
	}
	if previous != nil {
		manifest.Number, manifest.Previous = previous.Number+1, previous.Hash()
		manifest.EmbeddingVersion, manifest.MinSoftwareVersion = previous.EmbeddingVersion, previous.MinSoftwareVersion
		manifest.KeyGeneration, manifest.Publishers = previous.NextPublishers()
	}
	return manifest
}

// NextPublishers returns the KeyGeneration and Publishers of the following manifest.
func (m *Manifest) NextPublishers() (uint32, Publishers) {
	if m.Successors.IsZero() {
		return m.KeyGeneration, m.Publishers
	}
	return m.KeyGeneration + 1, m.Successors
}

// Hash returns the name of the manifest's epoch. It does not depend on who signed.
func (m *Manifest) Hash() Hash { return sha256.Sum256(m.encodeStatement()) }

// SnapshotReference returns the hash and the size of the manifest's snapshot.
func (m *Manifest) SnapshotReference() graph.Reference {
	return graph.Reference{Hash: m.Snapshot, Size: m.SnapshotSize}
}

// NewEpoch returns the manifest's epoch, given its snapshot and that snapshot's addresses.
func (m *Manifest) NewEpoch(snapshot *graph.Snapshot, addresses *embed.Table) *Epoch {
	hash := m.Hash()
	return &Epoch{Number: m.Number, Hash: hash, Tag: hash.Tag(), Snapshot: snapshot, Addresses: addresses}
}

// CheckSupport returns an error if this software must not compute the manifest's epoch.
func (m *Manifest) CheckSupport() error {
	if m.MinSoftwareVersion > SoftwareVersion || m.EmbeddingVersion != embed.Version {
		return fmt.Errorf("epoch %d needs software version %d with embedding version %d, and this is software version %d with embedding version %d",
			m.Number, m.MinSoftwareVersion, m.EmbeddingVersion, SoftwareVersion, embed.Version)
	}
	return nil
}

// Validate checks the ranges of the manifest's fields.
func (m *Manifest) Validate() error {
	switch leadTime := m.ActivatesAt.Sub(m.IssuedAt); {
	case m.Number == 0 || m.SnapshotSize <= 0:
		return errors.New("manifest number and snapshot size must be positive")
	case m.IssuedAt.Year() < 1970 || m.IssuedAt.Year() > 9000:
		return fmt.Errorf("manifest issue time %s is out of range", m.IssuedAt)
	case leadTime < 0 || leadTime > MaxLeadTime:
		return fmt.Errorf("manifest activates %s after its issue, expected 0 to %s", leadTime, MaxLeadTime)
	case !m.Successors.IsZero():
		return errors.Join(m.Publishers.validate(), m.Successors.validate())
	}
	return m.Publishers.validate()
}

func (m *Manifest) encodeStatement() []byte { return m.appendFields([]byte("hypermesh manifest\x00")) }

func (m *Manifest) appendFields(buffer []byte) []byte {
	order := binary.LittleEndian
	buffer = append(append(buffer, formatVersion), m.Network[:]...)
	buffer = order.AppendUint64(buffer, m.Number)
	buffer = append(append(buffer, m.Previous[:]...), m.Snapshot[:]...)
	buffer = order.AppendUint64(buffer, uint64(m.SnapshotSize))
	buffer = order.AppendUint32(buffer, m.EmbeddingVersion)
	buffer = order.AppendUint32(buffer, m.MinSoftwareVersion)
	buffer = appendTime(appendTime(buffer, m.IssuedAt), m.ActivatesAt)
	buffer = order.AppendUint32(buffer, m.KeyGeneration)
	return m.Successors.appendEncoding(m.Publishers.appendEncoding(buffer))
}

func (m *Manifest) readFields(reader *wire.Reader) {
	if reader.Uint8() != formatVersion {
		reader.Fail()
	}
	reader.Fill(m.Network[:])
	m.Number = reader.Uint64()
	reader.Fill(m.Previous[:])
	reader.Fill(m.Snapshot[:])
	m.SnapshotSize = int64(reader.Uint64())
	m.EmbeddingVersion, m.MinSoftwareVersion = reader.Uint32(), reader.Uint32()
	m.IssuedAt, m.ActivatesAt = readTime(reader), readTime(reader)
	m.KeyGeneration = reader.Uint32()
	m.Publishers, m.Successors = readPublishers(reader), readPublishers(reader)
}

func appendTime(buffer []byte, value time.Time) []byte {
	return binary.LittleEndian.AppendUint64(buffer, uint64(value.UnixMilli()))
}

func readTime(reader *wire.Reader) time.Time { return time.UnixMilli(int64(reader.Uint64())).UTC() }
