// Package exportframe is the framing of an account's export, whose contents package exportfile defines.
// It depends only on the standard library, so that the client can validate a download.
package exportframe

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
)

// MaxPayloadSize is the size limit of a frame's payload, in bytes.
const MaxPayloadSize = 256 << 10

// No checksum covers the magic, so there is no version 3: one flipped bit would turn it into 1 or 2.
const magic = "hypermesh account 4\n"

// Version 1 has no lineage, and pieces of version 1. Version 2 has fewer kinds of record.
var readableMagics = []string{"hypermesh account 1\n", "hypermesh account 2\n", magic}

type frameHeader struct{ Length, Checksum uint32 }

func computeChecksum(payload []byte) uint32 {
	return crc32.Checksum(payload, crc32.MakeTable(crc32.Castagnoli))
}

// WriteMagic starts a file.
func WriteMagic(output io.Writer) error {
	_, err := io.WriteString(output, magic)
	return err
}

// ReadMagic validates the start of a file.
func ReadMagic(input io.Reader) error {
	var prefix [len(magic)]byte
	if _, err := io.ReadFull(input, prefix[:]); err != nil || !slices.Contains(readableMagics, string(prefix[:])) {
		return errors.New("the file is not an account export of format version 1, 2 or 4")
	}
	return nil
}

// WriteFrame appends a frame. An empty one ends the file.
func WriteFrame(output io.Writer, piece []byte) error {
	err := binary.Write(output, binary.LittleEndian, frameHeader{uint32(len(piece)), computeChecksum(piece)})
	if err == nil {
		_, err = output.Write(piece)
	}
	return err
}

// ReadFrame returns the payload of the next frame.
func ReadFrame(input io.Reader) ([]byte, error) {
	var frame frameHeader
	err := binary.Read(input, binary.LittleEndian, &frame)
	if frame.Length > MaxPayloadSize {
		return nil, fmt.Errorf("the export is damaged: a frame has length %d, the limit is %d", frame.Length, MaxPayloadSize)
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

// SkipFrames validates the remaining frames of input, including the end frame.
func SkipFrames(input io.Reader) error {
	for {
		if payload, err := ReadFrame(input); err != nil || len(payload) == 0 {
			return err
		}
	}
}
