package accountstore

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"mosaiccommons.example/hypermesh/internal/identity"
)

// The file is magic followed by frames. An account's last frame is its state.
//
//	account ID (16) | payload size (4) | CRC-32C of the payload (4) | CRC-32C of those three (4) | payload
//
// An empty payload deletes the account. Frames that share a sync are a batch, of which a power loss can leave any parts.
// So all but its first have continuationFlag in their size, and damage is a torn append unless a later batch starts.
const (
	magic            = "hypermesh accounts 2\n"
	magicVersion1    = "hypermesh accounts 1\n" // it has no continuationFlag
	continuationFlag = 1 << 31
	// maxBatchSize bounds a batch of several frames, so that the start of the next one is within scanBufferSize.
	maxBatchSize   = scanBufferSize - headerSize
	scanBufferSize = 64 << 10
	headerSize     = 28
	maxPayloadSize = 1 << 20
	// erasedByte overwrites the payloads of a deleted account. It is not 0, which a torn write leaves.
	erasedByte = 0xee
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type header struct {
	id                    identity.AccountID
	payloadSize, checksum uint32
	isContinuation        bool
}

func appendFrame(buffer []byte, id identity.AccountID, payload []byte, isContinuation bool) []byte {
	start, size := len(buffer), uint32(len(payload))
	if isContinuation {
		size |= continuationFlag
	}
	buffer = binary.LittleEndian.AppendUint32(append(buffer, id[:]...), size)
	buffer = binary.LittleEndian.AppendUint32(buffer, crc32.Checksum(payload, castagnoli))
	buffer = binary.LittleEndian.AppendUint32(buffer, crc32.Checksum(buffer[start:], castagnoli))
	return append(buffer, payload...)
}

func parseHeader(data []byte) (parsed header, isValid bool) {
	if len(data) < headerSize || crc32.Checksum(data[:24], castagnoli) != binary.LittleEndian.Uint32(data[24:]) {
		return header{}, false
	}
	size := binary.LittleEndian.Uint32(data[16:])
	parsed = header{identity.AccountID(data), size &^ continuationFlag, binary.LittleEndian.Uint32(data[20:]), size&continuationFlag != 0}
	return parsed, parsed.payloadSize <= maxPayloadSize
}

type frameState uint8

const (
	frameLive     frameState = iota
	frameDeletion            // the payload is empty
	frameErased              // the payload was overwritten after a deletion
	frameDamaged             // the payload does not match its checksum
)

func (h header) classifyPayload(payload []byte) frameState {
	switch {
	case len(payload) == 0:
		return frameDeletion
	case crc32.Checksum(payload, castagnoli) == h.checksum:
		return frameLive
	case bytes.Count(payload, []byte{erasedByte}) == len(payload):
		return frameErased
	}
	return frameDamaged
}

// frame is a frame of the file. Its payload is valid until the next one is read.
type frame struct {
	id      identity.AccountID
	offset  int64
	state   frameState
	payload []byte
}

// scanFrames calls visit for each frame, and returns the offset at which the last one ends. What
// follows that offset is an append that a crash or a concurrent copy cut short.
func scanFrames(input io.Reader, visit func(frame) error) (end int64, err error) {
	reader := bufio.NewReaderSize(input, scanBufferSize)
	if prefix, err := reader.Peek(len(magic)); string(prefix) != magic && string(prefix) != magicVersion1 {
		return 0, errors.Join(errors.New("the file is not an account store of format version 1 or 2"), ignoreEOF(err))
	}
	_, _ = reader.Discard(len(magic)) // Peek has buffered it
	var buffer []byte
	for end = int64(len(magic)); ; {
		prefix, _ := reader.Peek(headerSize) // checkTail reports a read error
		parsed, isValid := parseHeader(prefix)
		if !isValid {
			return end, checkTail(reader, end)
		}
		size := headerSize + int64(parsed.payloadSize)
		buffer = slices.Grow(buffer[:0], int(size))[:size]
		if _, err := io.ReadFull(reader, buffer); err != nil {
			return end, ignoreEOF(err)
		}
		payload := buffer[headerSize:]
		state := parsed.classifyPayload(payload)
		if state == frameDamaged {
			if following, _ := reader.Peek(scanBufferSize); !containsBatchStart(following) {
				return end, checkTail(reader, end+size)
			}
		}
		if err := visit(frame{parsed.id, end, state, payload}); err != nil {
			return end, err
		}
		end += size
	}
}

// checkTail fails unless the rest of the file, which follows damage, can be one torn append.
func checkTail(reader io.Reader, offset int64) error {
	tail, err := io.ReadAll(io.LimitReader(reader, headerSize+maxPayloadSize+1))
	if len(tail) > headerSize+maxPayloadSize || containsBatchStart(tail) {
		return fmt.Errorf("the frame header at offset %d is damaged; restore the keys directory from a backup", offset)
	}
	return err
}

func containsBatchStart(data []byte) bool {
	for start := range data {
		if parsed, isValid := parseHeader(data[start:]); isValid && !parsed.isContinuation {
			return true
		}
	}
	return false
}

func ignoreEOF(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil
	}
	return err
}
