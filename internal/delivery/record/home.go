package record

import (
	"encoding/binary"

	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// Limits of Credentials, which keep a record below MaxSize.
const (
	MaxKeys       = 400
	MaxDepartures = 256
)

// Phase says whether this relay is an account's home.
type Phase uint8

// The phases of an account. Outside PhaseActive it neither sends, receives nor serves clients.
const (
	PhaseActive Phase = iota
	PhaseImporting
	PhaseExported
	PhaseDiscarded  // its keys and data are deleted, after an export or instead of one
	PhaseSuperseded // a later state exists elsewhere, and this one is kept until the operator decides
	phaseLimit
)

// Home is an account's relation to this relay.
type Home struct {
	Lineage     identity.Lineage
	MoveCounter uint32
	Phase       Phase
	Destination identity.RelayTag // stored only if HasDestination
}

// HasDestination reports whether the account's data is here, and Destination names the relay that takes over.
func (h Home) HasDestination() bool { return h.Phase == PhaseExported || h.Phase == PhaseSuperseded }

// Departure is the last move counter that an earlier lineage of an account had on this relay.
type Departure struct {
	Lineage     identity.Lineage
	MoveCounter uint32
}

// Credentials is all that the keys directory holds about an account, so the log can rebuild that
// directory. An export has none.
type Credentials struct {
	Keys          []*identity.PrivateKey // oldest first
	InitialTokens []message.TokenHash
	Handle        string // see identity.Account; empty before version 3
	Departures    []Departure
}

func (r *Record) appendHome(buffer []byte) []byte {
	buffer = r.Freed.Append(append(binary.LittleEndian.AppendUint32(buffer, r.Home.MoveCounter), byte(r.Home.Phase)))
	if r.Home.HasDestination() {
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(r.Home.Destination))
	}
	if r.Credentials == nil {
		return buffer
	}
	buffer = binary.AppendUvarint(binary.LittleEndian.AppendUint32(buffer, uint32(r.Home.Lineage)), uint64(len(r.Credentials.Keys)))
	for _, key := range r.Credentials.Keys {
		buffer = append(buffer, key.Ed25519()...)
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(r.Credentials.InitialTokens)))
	for _, token := range r.Credentials.InitialTokens {
		buffer = append(buffer, token[:]...)
	}
	buffer = wire.AppendBytes(buffer, r.Credentials.Handle)
	for _, departure := range r.Credentials.Departures {
		buffer = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(buffer, uint32(departure.Lineage)), departure.MoveCounter)
	}
	return buffer
}

func (r *Record) readHome(reader *wire.Reader, found uint8) {
	r.Home, r.Credentials = Home{MoveCounter: reader.Uint32(), Phase: readEnum(reader, phaseLimit)}, nil
	r.Freed = protocol.ReadSequence(reader)
	if r.Home.HasDestination() {
		r.Home.Destination = identity.RelayTag(reader.Uint64())
	}
	if reader.Len() == 0 {
		return
	}
	read := &Credentials{}
	r.Home.Lineage, r.Credentials = identity.Lineage(reader.Uint32()), read
	for range reader.Count(identity.KeyPairSize) {
		read.Keys = append(read.Keys, identity.RestorePrivateKey([identity.KeyPairSize]byte(reader.Next(identity.KeyPairSize))))
	}
	for range reader.Count(len(message.TokenHash{})) {
		read.InitialTokens = append(read.InitialTokens, message.TokenHash(reader.Next(len(message.TokenHash{}))))
	}
	if found > 2 {
		read.Handle = string(reader.Bytes())
	}
	for reader.Len() > 0 {
		read.Departures = append(read.Departures, Departure{identity.Lineage(reader.Uint32()), reader.Uint32()})
	}
}
