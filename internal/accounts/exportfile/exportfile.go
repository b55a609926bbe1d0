// Package exportfile defines the file that moves an account between relays:
//
//	"hypermesh account 4\n"  frame(header JSON)  frame(piece)...  frame(empty)
//
// A frame is a payload's length and CRC-32C, each 4 bytes little-endian, then the payload.
// The pieces are those of message.Mover. The file holds private keys and messages in clear.
package exportfile

import (
	"encoding/json"
	"errors"
	"io"

	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/exportframe"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// Header names the account and holds its keys.
type Header struct {
	Network     graph.Hash          `json:"network"`
	ID          identity.AccountID  `json:"id"`
	Handle      string              `json:"handle"`
	Seeds       []config.SecretSeed `json:"seeds"` // oldest first
	Lineage     identity.Lineage    `json:"lineage,omitzero"`
	MoveCounter uint32              `json:"move_counter"` // at the new home
	Destination identity.RelayTag   `json:"destination"`  // no other relay imports the file
	// CancellationRequestCount is the number of redirects that had asked Destination to cancel its import of this export. They do not bar this file.
	CancellationRequestCount uint32 `json:"renunciation_count,omitzero"`
	// IsCancellation marks an export that Destination wrote itself. Another home can use the same move counter.
	IsCancellation bool `json:"cancellation,omitzero"`
}

// GetExport returns the export that h describes.
func (h *Header) GetExport() message.Export {
	return message.Export{Lineage: h.Lineage, MoveCounter: h.MoveCounter}
}

// ListSeeds returns Header.Seeds for keys.
func ListSeeds(keys []*identity.PrivateKey) []config.SecretSeed {
	seeds := make([]config.SecretSeed, len(keys))
	for index, key := range keys {
		seeds[index] = config.SecretSeed(key.Seed())
	}
	return seeds
}

// DeriveKeys is the inverse of ListSeeds.
func (h *Header) DeriveKeys() []*identity.PrivateKey {
	keys := make([]*identity.PrivateKey, len(h.Seeds))
	for index, seed := range h.Seeds {
		keys[index] = identity.NewPrivateKey(identity.Seed(seed))
	}
	return keys
}

// WriteHeader starts a file.
func WriteHeader(output io.Writer, header Header) error {
	encoded, err := json.Marshal(header)
	if err != nil {
		return err
	}
	if err := exportframe.WriteMagic(output); err != nil {
		return err
	}
	return WritePiece(output, encoded)
}

// WritePiece appends a piece. An empty piece ends the file.
func WritePiece(output io.Writer, piece []byte) error { return exportframe.WriteFrame(output, piece) }

// ReadHeader reads the start of a file.
func ReadHeader(input io.Reader) (header Header, err error) {
	if err := exportframe.ReadMagic(input); err != nil {
		return header, err
	}
	encoded, err := ReadPiece(input)
	if err != nil {
		return header, err
	}
	if config.DecodeStrict(encoded, &header) != nil || len(header.Seeds) == 0 {
		return Header{}, errors.New("the export's header is malformed")
	}
	return header, graph.ValidateHandle(header.Handle)
}

// ReadPiece reads the next piece. An empty piece marks the end of the file.
func ReadPiece(input io.Reader) ([]byte, error) { return exportframe.ReadFrame(input) }
