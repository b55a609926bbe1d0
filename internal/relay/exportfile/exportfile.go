// Package exportfile defines the file that moves an account between relays:
//
//	"hypermesh account 2\n"  frame(header JSON)  frame(piece)...  frame(empty)
//
// A frame is a payload's length and CRC-32C, each 4 bytes little-endian, then the payload.
// The pieces are those of message.Mover. The file holds private keys and messages in clear.
package exportfile

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// Version 1 has no lineage, and pieces of version 1.
const magic, magicVersion1 = "hypermesh account 2\n", "hypermesh account 1\n"

// Header names the account and holds its keys.
type Header struct {
	Network     graph.Hash          `json:"network"`
	ID          identity.AccountID  `json:"id"`
	Handle      string              `json:"handle"`
	Seeds       []config.SecretSeed `json:"seeds"` // oldest first
	Lineage     identity.Lineage    `json:"lineage,omitzero"`
	MoveCounter uint32              `json:"move_counter"` // at the new home
	Destination identity.RelayTag   `json:"destination"`  // no other relay imports the file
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

type frameHeader struct{ Length, Checksum uint32 }

func computeChecksum(payload []byte) uint32 {
	return crc32.Checksum(payload, crc32.MakeTable(crc32.Castagnoli))
}

// WriteHeader starts a file.
func WriteHeader(output io.Writer, header Header) error {
	encoded, err := json.Marshal(header)
	if err != nil {
		return err
	}
	if _, err := io.WriteString(output, magic); err != nil {
		return err
	}
	return WritePiece(output, encoded)
}

// WritePiece appends a piece. An empty piece ends the file.
func WritePiece(output io.Writer, piece []byte) error {
	err := binary.Write(output, binary.LittleEndian, frameHeader{uint32(len(piece)), computeChecksum(piece)})
	if err == nil {
		_, err = output.Write(piece)
	}
	return err
}

// ReadHeader reads the start of a file.
func ReadHeader(input io.Reader) (header Header, err error) {
	var prefix [len(magic)]byte
	if _, err := io.ReadFull(input, prefix[:]); err != nil || string(prefix[:]) != magic && string(prefix[:]) != magicVersion1 {
		return header, errors.New("the file is not an account export of format version 1 or 2")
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
func ReadPiece(input io.Reader) ([]byte, error) {
	var frame frameHeader
	err := binary.Read(input, binary.LittleEndian, &frame)
	if frame.Length > message.MaxExportPieceSize {
		return nil, fmt.Errorf("the export is damaged: a frame has length %d, the limit is %d", frame.Length, message.MaxExportPieceSize)
	}
	piece := make([]byte, frame.Length)
	if err == nil {
		_, err = io.ReadFull(input, piece)
	}
	if err != nil {
		return nil, fmt.Errorf("the export is truncated: %w", err)
	}
	if computeChecksum(piece) != frame.Checksum {
		return nil, errors.New("the export is damaged: a frame's checksum does not match")
	}
	return piece, nil
}
