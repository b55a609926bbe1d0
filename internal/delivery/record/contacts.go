package record

import (
	"encoding/binary"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// Relation is what an account has decided about another.
type Relation uint8

// The values of Relation.
const (
	RelationNone Relation = iota
	RelationBlocked
	RelationAllowed
	relationLimit
)

// PeerPrefix is the first half of an account's ID. IDs are hashes, so no one can choose the prefix of another account.
type PeerPrefix uint64

// NewPeerPrefix returns the prefix of id.
func NewPeerPrefix(id identity.AccountID) PeerPrefix {
	return PeerPrefix(binary.LittleEndian.Uint64(id[:]))
}

// PeerListName selects one of an account's lists of recent peers.
type PeerListName uint8

// The values of PeerListName.
const (
	ListWrittenTo PeerListName = iota // the strangers that the account has written to
	ListRequests                      // the sender of each message that it has accepted as a request
	PeerListCount
)

// MaxPeerListLength is the limit on PeerListChange.KeptCount.
const MaxPeerListLength = 2048

// PeerListChange appends Peers to a list, and then keeps its last KeptCount entries. With KeptCount equal to the number of
// Peers, it replaces the list.
type PeerListChange struct {
	List      PeerListName
	KeptCount int
	Peers     []PeerPrefix
}

func (c *PeerListChange) append(buffer []byte) []byte {
	buffer = binary.AppendUvarint(append(buffer, byte(c.List)), uint64(c.KeptCount))
	for _, peer := range c.Peers {
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(peer))
	}
	return buffer
}

func (c *PeerListChange) read(reader *wire.Reader) {
	c.List, c.KeptCount, c.Peers = readEnum(reader, PeerListCount), int(min(reader.Uvarint(), MaxPeerListLength)), c.Peers[:0]
	for reader.Len() > 0 {
		c.Peers = append(c.Peers, PeerPrefix(reader.Uint64()))
	}
}

// MaxOperatorBlocks is the limit on the length of Record.OperatorBlocks.
const MaxOperatorBlocks = 2000

func appendAccountIDs(buffer []byte, ids []identity.AccountID) []byte {
	for _, id := range ids {
		buffer = append(buffer, id[:]...)
	}
	return buffer
}

func readAccountIDs(reader *wire.Reader) (ids []identity.AccountID) {
	for reader.Len() > 0 {
		ids = append(ids, identity.AccountID{})
		reader.Fill(ids[len(ids)-1][:])
	}
	return ids
}
