// Package epoch defines epochs and their signed manifests, and the state machine that spreads
// manifests and decides which epochs a relay holds and which one is active.
package epoch

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/embed"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// Hash names an epoch. It is the SHA-256 of the signed part of the epoch's manifest.
type Hash [32]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText encodes the hash as hexadecimal.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText decodes a hexadecimal hash.
func (h *Hash) UnmarshalText(text []byte) error { return identity.DecodeHex(h[:], text, "hash") }

// Tag returns the prefix that names the epoch in packets.
func (h Hash) Tag() Tag { return Tag(binary.BigEndian.Uint64(h[:])) }

// Tag is the first 8 bytes of a Hash.
type Tag uint64

func (t Tag) String() string { return fmt.Sprintf("%016x", uint64(t)) }

// Epoch is one geometry: a snapshot and the addresses computed from it. It is immutable.
type Epoch struct {
	Number    uint64 // the first epoch of a network is 1
	Hash      Hash
	Tag       Tag
	Snapshot  *graph.Snapshot
	Addresses *embed.Table
}

// Observer follows the set of epochs that a relay holds.
type Observer interface {
	// AddEpoch reports that the addresses of added exist. Epochs are added in any order: a relay
	// that catches up adds the newest first, and never activates the older ones.
	AddEpoch(now clock.Instant, added *Epoch)
	// ActivateEpoch reports that new messages are pinned to active, which was added before.
	// Number rises from call to call.
	ActivateEpoch(now clock.Instant, active *Epoch)
	// RemoveEpoch reports that the memory of removed, which is not active, is about to be unmapped.
	RemoveEpoch(now clock.Instant, removed *Epoch)
}
