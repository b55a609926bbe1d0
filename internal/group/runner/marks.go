package runner

import (
	"encoding/binary"
	"os"

	"mosaiccommons.example/hypermesh/internal/group"
	"mosaiccommons.example/hypermesh/internal/rawio"
	"mosaiccommons.example/hypermesh/internal/store"
)

const markSize = 16

// MarkFile is a group.MarkStore in a file system that a reboot empties. If the file is deleted, the next start counts as a reboot.
type MarkFile struct{ file *os.File }

// OpenMarkFile creates the file if it does not exist.
func OpenMarkFile(path string) (*MarkFile, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	return &MarkFile{file}, err
}

// LoadMark implements group.MarkStore.
func (m *MarkFile) LoadMark() group.Mark {
	var encoded [markSize]byte
	if _, err := m.file.ReadAt(encoded[:], 0); err != nil {
		return group.Mark{}
	}
	return group.Mark{Timeline: binary.LittleEndian.Uint64(encoded[:]), Synced: store.Position(binary.LittleEndian.Uint64(encoded[8:]))}
}

// StoreMark implements group.MarkStore.
func (m *MarkFile) StoreMark(mark group.Mark) {
	var encoded [markSize]byte
	binary.LittleEndian.PutUint64(encoded[:], mark.Timeline)
	binary.LittleEndian.PutUint64(encoded[8:], uint64(mark.Synced))
	if rawio.OverwriteFile(m.file, encoded[:]) != nil {
		_ = os.Remove(m.file.Name()) // an outdated mark would hide a rollback
	}
}

// Close keeps the mark for the next process.
func (m *MarkFile) Close() error { return m.file.Close() }

// Remove deletes the file of a member that has left its log.
func (m *MarkFile) Remove() { _ = os.Remove(m.file.Name()) } // a file that remains costs 16 bytes until the next boot
