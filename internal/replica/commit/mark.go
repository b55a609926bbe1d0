package commit

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/store"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	// MarkFileName is the file in the keys directory that has the committed position.
	MarkFileName      = "replication.committed"
	commitMarkVersion = 1
	commitMarkSize    = 1 + 8 + 8 + crc32.Size
	// markInterval is the time within which the mark follows a commit that does not wait for it.
	markInterval = 5 * time.Second
)

// commitMark is a committed position in the keys directory. It is never synced: a power loss leaves an earlier
// value, and the start after one waits for the primary anyway.
//
// The volatile mark has every commit, and reveals a data directory that was rolled back by even one. So a commit
// waits for this mark only if there are no volatile marks, or if it is the first under a newly saved membership.
// A second volatile mark repeats this one, and thereby reveals a keys directory that was rolled back across that commit.
type commitMark struct {
	file           disk.File // nil until the file exists
	encoded        [commitMarkSize]byte
	writtenEnd     store.Position // of the last write of this run that has finished
	pendingEnd     store.Position // of the write in progress, or 0
	requiredBeyond store.Position // commits wait for their marks until writtenEnd exceeds it
	dueAt          clock.Instant
}

func (m *commitMark) openFile(keys disk.Directory) error {
	switch file, err := keys.Open(MarkFileName); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case file.Info().Size < disk.BlockSize: // its creation was interrupted
		file.Close()
	default:
		m.file = file
		_, _ = file.ReadAt(m.encoded[:], 0) // an unreadable mark fails its checksum
	}
	return nil
}

// createFile creates the file if it is missing. A full disk postpones that to the next start.
func (m *commitMark) createFile(keys disk.Directory, done func(error)) {
	if m.file != nil {
		return
	}
	keys.Create(MarkFileName, disk.BlockSize, func(_ clock.Instant, file disk.File, err error) {
		m.file = file
		if !errors.Is(err, disk.ErrFull) {
			done(err)
		}
	})
}

func (m *commitMark) closeFile() {
	if m.file != nil {
		m.file.Close()
	}
}

// getPosition returns 0 unless the mark is valid and was written in expectedTerm.
func (m *commitMark) getPosition(expectedTerm protocol.Term) store.Position {
	reader := wire.NewReader(m.encoded[:])
	version, markTerm, position := reader.Uint8(), protocol.Term(reader.Uint64()), store.Position(reader.Uint64())
	if version != commitMarkVersion || markTerm != expectedTerm || reader.Uint32() != crc32.ChecksumIEEE(m.encoded[:commitMarkSize-crc32.Size]) {
		return 0
	}
	return position
}

func (m *commitMark) setPosition(currentTerm protocol.Term, position store.Position) {
	encoded := binary.LittleEndian.AppendUint64(append(m.encoded[:0], commitMarkVersion), uint64(currentTerm))
	encoded = binary.LittleEndian.AppendUint64(encoded, uint64(position))
	binary.LittleEndian.PutUint32(m.encoded[len(encoded):], crc32.ChecksumIEEE(encoded))
}
