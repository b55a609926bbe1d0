package history

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// A history file is fileMagic, a version byte and a sequence of blocks. A block is its payload's
// length and CRC-32C, 4 bytes each, then the payload. The first payload is the Header, and every
// other holds whole records.
const (
	fileMagic       = "meshlab history\n"
	fileVersion     = 3 // versions 2 and 3 each add fields at the end of the header
	blockHeaderSize = 8
	maxBlockSize    = 1 << 28
	targetBlockSize = 1 << 18
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// ErrTruncated reports a history whose writer stopped before the end of the run.
var ErrTruncated = errors.New("history is truncated: it has no end record")

// sealBlock fills in the first blockHeaderSize bytes of block, which precede its payload.
func sealBlock(block []byte) []byte {
	payload := block[blockHeaderSize:]
	binary.LittleEndian.PutUint32(block, uint32(len(payload)))
	binary.LittleEndian.PutUint32(block[4:], crc32.Checksum(payload, checksumTable))
	return block
}

func appendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func readBounded(reader *wire.Reader, limit uint64) uint64 {
	value := reader.Uvarint()
	if value > limit {
		reader.Fail()
		return 0
	}
	return value
}

func encodePreamble(header *Header) []byte {
	block := appendUvarints(make([]byte, blockHeaderSize), uint64(header.RelayCount),
		uint64(header.Shard.Count), uint64(header.Shard.Index), uint64(len(header.Homes)))
	for _, home := range header.Homes {
		block = binary.AppendUvarint(block, uint64(home+1))
	}
	block = appendUvarints(block, uint64(header.Shard.DedicatedCount), uint64(header.Shard.Width), uint64(header.Shard.GroupCount))
	for _, shard := range header.ClientShards {
		block = binary.AppendUvarint(block, uint64(shard))
	}
	return slices.Concat([]byte(fileMagic), []byte{fileVersion}, sealBlock(block))
}

func decodeHeader(payload []byte) (Header, error) {
	reader := wire.NewReader(payload)
	header := Header{RelayCount: int(readBounded(&reader, workload.MaxRelays))}
	header.Shard.Count = int(readBounded(&reader, workload.MaxRelays))
	header.Shard.Index = int(readBounded(&reader, uint64(max(header.Shard.Count-1, 0))))
	header.Homes = make([]int32, reader.Count(1))
	for account := range header.Homes {
		header.Homes[account] = int32(readBounded(&reader, uint64(header.RelayCount))) - 1
	}
	if reader.Len() > 0 { // version 1 ends here
		header.Shard.DedicatedCount = int(readBounded(&reader, uint64(max(header.Shard.Count-1, 0))))
	}
	if reader.Len() > 0 { // version 2 ends here
		header.Shard.Width = int(readBounded(&reader, uint64(header.Shard.Count)))
		header.Shard.GroupCount = int(readBounded(&reader, workload.MaxRelays))
	}
	for account := 0; header.Shard.GetWidth() > 1 && account < len(header.Homes); account++ {
		header.ClientShards = append(header.ClientShards, int32(readBounded(&reader, uint64(header.Shard.Count-1))))
	}
	return header, reader.Finish()
}

// A record is its kind (with flagBit), its time in microseconds, a bit mask of the fields that
// are not zero, and those fields in the order of their bits. The numeric fields take the low bits.
const (
	flagBit           = 0x80
	numericFieldCount = 5
	hasID             = 1 << numericFieldCount
	hasText           = hasID << 1
	hasRelays         = hasID << 2
)

var numericFieldLimits = [numericFieldCount]uint64{math.MaxUint32, math.MaxUint32, math.MaxUint32, math.MaxUint64, math.MaxUint64}

func appendRecord(buffer []byte, record *Record) []byte {
	kind := byte(record.Kind)
	if record.Flag {
		kind |= flagBit
	}
	buffer = binary.AppendUvarint(append(buffer, kind), uint64(record.Time/time.Microsecond))
	maskOffset := len(buffer)
	buffer = append(buffer, 0)
	for bit, value := range [numericFieldCount]uint64{
		uint64(record.Message), uint64(record.Account), uint64(record.Peer), record.Epoch, record.Value,
	} {
		if value != 0 {
			buffer[maskOffset] |= 1 << bit
			buffer = binary.AppendUvarint(buffer, value)
		}
	}
	if record.ID != 0 {
		buffer[maskOffset] |= hasID
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(record.ID))
	}
	if record.Text != "" {
		buffer[maskOffset] |= hasText
		buffer = wire.AppendBytes(buffer, record.Text)
	}
	if len(record.Relays) > 0 {
		buffer[maskOffset] |= hasRelays
		buffer = binary.AppendUvarint(buffer, uint64(len(record.Relays)))
		for _, relay := range record.Relays {
			buffer = binary.AppendUvarint(buffer, uint64(relay))
		}
	}
	return buffer
}

func decodeRecord(reader *wire.Reader) Record {
	kind := reader.Uint8()
	elapsed := time.Duration(readBounded(reader, uint64(maxTime/time.Microsecond))) * time.Microsecond
	mask := reader.Uint8()
	var values [numericFieldCount]uint64
	for bit := range values {
		if mask&(1<<bit) != 0 {
			values[bit] = readBounded(reader, numericFieldLimits[bit])
		}
	}
	record := Record{
		Kind: Kind(kind &^ flagBit), Flag: kind&flagBit != 0, Time: elapsed, Message: Number(values[0]),
		Account: workload.Account(values[1]), Peer: workload.Account(values[2]), Epoch: values[3], Value: values[4],
	}
	if mask&hasID != 0 {
		record.ID = Fingerprint(reader.Uint64())
	}
	if mask&hasText != 0 {
		record.Text = string(reader.Bytes())
	}
	if mask&hasRelays != 0 {
		for range reader.Count(1) {
			record.Relays = append(record.Relays, int(readBounded(reader, workload.MaxRelays)))
		}
	}
	return record
}

// Reader decodes a history file.
type Reader struct {
	Header Header

	source    *bufio.Reader
	validSize int64 // bytes up to the end of the last complete block
}

// NewReader reads the header of a history.
func NewReader(source io.Reader) (*Reader, error) {
	reader := &Reader{source: bufio.NewReaderSize(source, targetBlockSize)}
	preamble := make([]byte, len(fileMagic)+1)
	if _, err := io.ReadFull(reader.source, preamble); err != nil || string(preamble[:len(fileMagic)]) != fileMagic {
		return nil, errors.New("not a meshlab history file")
	}
	if version := preamble[len(fileMagic)]; version < 1 || version > fileVersion {
		return nil, fmt.Errorf("history has version %d; this program reads versions 1 to %d", version, fileVersion)
	}
	reader.validSize = int64(len(preamble))
	payload, err := reader.readBlock()
	if err == nil {
		reader.Header, err = decodeHeader(payload)
	}
	if err != nil {
		return nil, fmt.Errorf("read history header: %w", err)
	}
	return reader, nil
}

func (r *Reader) readBlock() ([]byte, error) {
	var header [blockHeaderSize]byte
	if _, err := io.ReadFull(r.source, header[:]); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, ErrTruncated
	} else if err != nil {
		return nil, err
	}
	size := int64(binary.LittleEndian.Uint32(header[:]))
	if size > maxBlockSize {
		return nil, fmt.Errorf("block at byte %d has size %d, over the limit of %d", r.validSize, size, maxBlockSize)
	}
	payload, err := io.ReadAll(io.LimitReader(r.source, size))
	switch {
	case err != nil:
		return nil, err
	case int64(len(payload)) < size:
		return nil, ErrTruncated
	case crc32.Checksum(payload, checksumTable) != binary.LittleEndian.Uint32(header[4:]):
		return nil, fmt.Errorf("block at byte %d has a wrong checksum", r.validSize)
	}
	r.validSize += blockHeaderSize + size
	return payload, nil
}

// VisitRecords calls visit for each record up to the end record. If there is none, it returns
// ErrTruncated after the last complete block.
func (r *Reader) VisitRecords(visit func(*Record) error) error {
	var record Record
	for record.Kind != KindEnd {
		offset := r.validSize
		payload, err := r.readBlock()
		if err != nil {
			return err
		}
		for reader := wire.NewReader(payload); reader.Len() > 0; {
			record = decodeRecord(&reader)
			if err = reader.Err(); err == nil {
				err = visit(&record)
			}
			if err != nil {
				return fmt.Errorf("block at byte %d: %w", offset, err)
			}
		}
	}
	if _, err := r.source.Peek(1); err == nil {
		return fmt.Errorf("data follows the end record at byte %d", r.validSize)
	}
	return nil
}

// Check reads a complete history and returns its report.
func Check(source io.Reader) (*Report, error) {
	reader, err := NewReader(source)
	if err != nil {
		return nil, err
	}
	if reader.Header.Shard.Count > 1 {
		return nil, fmt.Errorf("history covers only shard %s; merge the summaries of all shards instead", &reader.Header.Shard)
	}
	state := newLedger(reader.Header)
	if err := reader.VisitRecords(state.apply); err != nil {
		return nil, err
	}
	return Merge([]*Summary{state.summarize()})
}
