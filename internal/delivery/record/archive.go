package record

import (
	"encoding/binary"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/archive"
	"mosaiccommons.example/hypermesh/internal/delivery/dedup"
	"mosaiccommons.example/hypermesh/internal/delivery/history"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// Table selects an archive.Table.
type Table uint8

// The tables of the archive.
const (
	TableHistory Table = iota // the key of an item is GetHistoryKey
	TablePairs                // the key of an item is GetPairKey
	TableCount
)

// Run adds a run to a table, or states where its pages now are.
type Run struct {
	Table Table
	archive.Descriptor
	// ReplacesBefore, unless it is 0, says that the table now has every history entry of the records before it.
	ReplacesBefore store.Position
}

func (r *Run) append(buffer []byte) []byte {
	buffer = r.Newest.Append(append(buffer, byte(r.Table)))
	for _, field := range [...]uint64{
		uint64(r.ID), uint64(r.ReplacesBefore), uint64(r.Age / time.Second), uint64(r.ItemCount), uint64(r.ByteCount), uint64(r.DataPageCount),
	} {
		buffer = binary.AppendUvarint(buffer, field)
	}
	var previous store.Position
	for _, position := range r.Pages {
		buffer, previous = binary.AppendUvarint(buffer, uint64(position-previous)), position
	}
	return buffer
}

func (r *Run) read(reader *wire.Reader) {
	readCount := func() int { return int(min(reader.Uvarint(), 1<<30)) }
	r.Table, r.Newest = readEnum(reader, TableCount), protocol.ReadTimestamp(reader)
	r.ID, r.ReplacesBefore, r.Age = store.Position(reader.Uvarint()), store.Position(reader.Uvarint()), time.Duration(readCount())*time.Second
	r.ItemCount, r.ByteCount, r.DataPageCount, r.Pages = readCount(), int64(readCount()), readCount(), r.Pages[:0]
	for position := store.Position(0); reader.Len() > 0; {
		position += store.Position(reader.Uvarint())
		r.Pages = append(r.Pages, position)
	}
	if len(r.Pages) <= r.DataPageCount {
		reader.Fail()
	}
}

// PairName names a pair in any replay.
type PairName struct{ Recipient, Sender identity.AccountID }

// Eviction removes from memory what TablePairs now has of a pair.
type Eviction struct {
	PairName
	// IsPartial leaves the pair in memory, without its fingerprints up to LastFingerprint.
	IsPartial       bool
	LastFingerprint dedup.FingerprintHash
}

// MaxEvictions is the limit on the number of items in one record of KindEvictions.
const MaxEvictions = 96

func appendEvictions(buffer []byte, evictions []Eviction) []byte {
	for _, eviction := range evictions {
		if buffer = wire.AppendBool(append(append(buffer, eviction.Recipient[:]...), eviction.Sender[:]...), eviction.IsPartial); eviction.IsPartial {
			buffer = append(buffer, eviction.LastFingerprint[:]...)
		}
	}
	return buffer
}

func readEvictions(reader *wire.Reader, evictions []Eviction) []Eviction {
	for reader.Len() > 0 {
		var eviction Eviction
		reader.Fill(eviction.Recipient[:])
		reader.Fill(eviction.Sender[:])
		if eviction.IsPartial = reader.Bool(); eviction.IsPartial {
			reader.Fill(eviction.LastFingerprint[:])
		}
		evictions = append(evictions, eviction)
	}
	return evictions
}

// GetHistoryKey returns the key of the history entries of sender with the idempotency key of id.
func GetHistoryKey(sender identity.AccountID, id message.ID) archive.Key {
	return archive.Key{Account: sender, Suffix: binary.LittleEndian.Uint64(id[:history.KeyPrefixSize])}
}

// AppendArchivedEntry appends the value of an item of TableHistory.
func AppendArchivedEntry(buffer []byte, entry *history.Entry) []byte {
	buffer = binary.AppendUvarint(append(buffer, entry.ID[history.KeyPrefixSize:]...), entry.Epoch)
	return binary.AppendUvarint(binary.LittleEndian.AppendUint64(buffer, uint64(entry.Deadline)), uint64(entry.Attempts))
}

// DecodeArchivedEntry decodes an item of TableHistory. It does not set Entry.Account.
func DecodeArchivedEntry(item archive.Item) (entry history.Entry, err error) {
	reader := wire.NewReader(item.Value)
	binary.LittleEndian.PutUint64(entry.ID[:], item.Suffix)
	reader.Fill(entry.ID[history.KeyPrefixSize:])
	entry.Epoch, entry.Deadline, entry.Attempts = reader.Uvarint(), int64(reader.Uint64()), uint32(reader.Uvarint())
	return entry, reader.Finish()
}

// GetPairKey returns the key of a pair. Two senders can have the same.
func GetPairKey(name PairName) archive.Key {
	return archive.Key{Account: name.Recipient, Suffix: binary.LittleEndian.Uint64(name.Sender[:])}
}

// ArchivedPair is the value of an item of TablePairs. Its ages are those at the time from which its run's age counts.
type ArchivedPair struct {
	Sender identity.AccountID
	dedup.Snapshot
	// Generation is that of the run of the relay on whose clock each Accepted.KeyValidUntil is.
	Generation uint64
}

// These limits keep an ArchivedPair within archive.MaxValueSize.
const (
	MaxArchivedAccepted     = 256
	MaxArchivedFingerprints = 1024
)

// Append appends the encoding of p. It rounds each KeyValidUntil down to a second.
func (p *ArchivedPair) Append(buffer []byte) []byte {
	for _, field := range [...]uint64{
		p.Generation, uint64(p.Age.IdleSeconds), uint64(p.Age.IncarnationSeconds), uint64(p.Age.Incarnation),
		uint64(p.Released.FormerCount), uint64(len(p.Released.Fingerprints)),
	} {
		buffer = binary.AppendUvarint(buffer, field)
	}
	for _, fingerprint := range p.Released.Fingerprints {
		buffer = binary.LittleEndian.AppendUint32(append(buffer, fingerprint.Hash[:]...), uint32(fingerprint.SavedAt))
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(p.Accepted)))
	for _, accepted := range p.Accepted {
		buffer = binary.AppendUvarint(buffer, uint64(max(0, accepted.KeyValidUntil.Sub(0))/time.Second))
	}
	return appendPair(buffer, p.Sender, &p.State)
}

// Decode decodes value into p, and reuses p's slices.
func (p *ArchivedPair) Decode(value []byte) error {
	reader := wire.NewReader(value)
	p.Generation = reader.Uvarint()
	p.Age = dedup.Age{IdleSeconds: uint32(reader.Uvarint()), IncarnationSeconds: uint32(reader.Uvarint()), Incarnation: protocol.Incarnation(reader.Uvarint())}
	p.Released.FormerCount, p.Released.Fingerprints = int(uint32(reader.Uvarint())&0xffffff), p.Released.Fingerprints[:0]
	for range reader.Count(fingerprintSize) {
		var fingerprint dedup.Fingerprint
		reader.Fill(fingerprint.Hash[:])
		fingerprint.SavedAt = dedup.SaveTime(reader.Uint32())
		p.Released.Fingerprints = append(p.Released.Fingerprints, fingerprint)
	}
	acceptedCount := reader.Count(1)
	validities := reader
	for range acceptedCount {
		reader.Uvarint()
	}
	if p.Sender = readPair(&reader, &p.State, uint8(BaseVersion)); len(p.Accepted) != acceptedCount {
		reader.Fail()
	}
	for index := range p.Accepted {
		p.Accepted[index].KeyValidUntil = clock.Instant(0).Add(time.Duration(validities.Uvarint()) * time.Second)
	}
	return reader.Finish()
}
