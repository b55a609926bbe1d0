package bundle

import (
	"encoding/binary"
	"math"

	"mosaiccommons.example/hypermesh/internal/wire"
)

// A patch stands for a record that differs little from its base, an earlier record of the bundle that is not a patch. Its
// size prefix is MaxRecordSize plus its own size. Each run copies bytes from the same offset of the base, and adds others:
//
//	offset of the base (2) | runs, each: copied count (1) | added count (1) | added bytes
//
// Only the caller chooses a base. Otherwise an entry's size would tell a replica how much two accounts' records have in common.

const (
	maxPatchedSize = math.MaxUint8 // of the record, so that each count fits its byte
	runHeaderSize  = 2
)

// AppendSimilar is AppendRecord, but stores record as a patch if it resembles the one at similarOffset of encoded.
func AppendSimilar(encoded, record []byte, similarOffset int) []byte {
	baseOffset := similarOffset
	base, isPatch, err := getItem(encoded, baseOffset)
	if isPatch && err == nil {
		baseOffset, base, err = getBase(encoded, base)
	}
	if err != nil || len(record) > maxPatchedSize {
		return AppendRecord(encoded, record)
	}
	start := len(encoded)
	encoded = appendRuns(binary.LittleEndian.AppendUint16(append(encoded, 0, 0), uint16(baseOffset)), base, record)
	size := len(encoded) - start - PrefixSize
	if size >= len(record) {
		return AppendRecord(encoded[:start], record)
	}
	binary.LittleEndian.PutUint16(encoded[start:], uint16(MaxRecordSize+size))
	return encoded
}

func appendRuns(patch, base, record []byte) []byte {
	commonSize := min(len(base), len(record))
	countEqual := func(start int) int {
		end := start
		for end < commonSize && base[end] == record[end] {
			end++
		}
		return end - start
	}
	for start := 0; start < len(record); {
		added := start + countEqual(start)
		end := added
		for end < len(record) && countEqual(end) <= runHeaderSize {
			end++
		}
		patch = append(append(patch, byte(added-start), byte(end-added)), record[added:end]...)
		start = end
	}
	return patch
}

func getBase(encoded, patch []byte) (offset int, base []byte, err error) {
	if len(patch) < PrefixSize {
		return 0, nil, wire.ErrMalformed
	}
	offset = int(binary.LittleEndian.Uint16(patch))
	base, isPatch, err := getItem(encoded, offset)
	if isPatch {
		err = wire.ErrMalformed
	}
	return offset, base, err
}

// applyPatch returns the record of patch in buffer's memory. earlier is the bundle up to the patch.
func applyPatch(buffer, earlier, patch []byte) ([]byte, error) {
	_, base, err := getBase(earlier, patch)
	if err != nil {
		return nil, err
	}
	record, runs := buffer[:0], patch[PrefixSize:]
	for len(runs) >= runHeaderSize {
		copiedEnd, runSize := len(record)+int(runs[0]), runHeaderSize+int(runs[1])
		if copiedEnd > len(base) || runSize > len(runs) {
			break
		}
		record, runs = append(append(record, base[len(record):copiedEnd]...), runs[runHeaderSize:runSize]...), runs[runSize:]
	}
	if len(runs) > 0 {
		return nil, wire.ErrMalformed
	}
	return record, nil
}
