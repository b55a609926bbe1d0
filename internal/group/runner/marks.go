package runner

import (
	"encoding/binary"
	"os"
	"sync"

	"mosaiccommons.example/hypermesh/internal/group"
	"mosaiccommons.example/hypermesh/internal/rawio"
	"mosaiccommons.example/hypermesh/internal/store"
)

const markSize = 16

// MarkFile is a group.MarkStore in a file system that a reboot empties. If the file is deleted, a start before Repair counts as a reboot.
type MarkFile struct {
	path string

	mutex sync.Mutex
	file  *os.File // nil after Close
	mark  group.Mark
}

// OpenMarkFile creates the file if it does not exist.
func OpenMarkFile(path string) (*MarkFile, error) {
	file, err := openFile(path)
	if err != nil {
		return nil, err
	}
	return &MarkFile{path: path, file: file, mark: readMark(file)}, nil
}

func openFile(path string) (*os.File, error) { return os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600) }

// LoadMark implements group.MarkStore.
func (m *MarkFile) LoadMark() group.Mark {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.mark
}

func readMark(file *os.File) group.Mark {
	var encoded [markSize]byte
	if _, err := file.ReadAt(encoded[:], 0); err != nil {
		return group.Mark{}
	}
	return group.Mark{Timeline: binary.LittleEndian.Uint64(encoded[:]), Synced: store.Position(binary.LittleEndian.Uint64(encoded[8:]))}
}

// StoreMark implements group.MarkStore.
func (m *MarkFile) StoreMark(mark group.Mark) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.mark = mark
	m.writeMarkLocked()
}

// Repair creates the file again if it has been deleted.
func (m *MarkFile) Repair() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if _, err := os.Lstat(m.path); err == nil || m.file == nil {
		return
	}
	if created, err := openFile(m.path); err == nil {
		m.file.Close()
		m.file = created
		m.writeMarkLocked()
	}
}

func (m *MarkFile) writeMarkLocked() {
	var encoded [markSize]byte
	binary.LittleEndian.PutUint64(encoded[:], m.mark.Timeline)
	binary.LittleEndian.PutUint64(encoded[8:], uint64(m.mark.Synced))
	if rawio.OverwriteFile(m.file, encoded[:]) != nil {
		_ = os.Remove(m.path) // an outdated mark would hide a rollback
	}
}

// Close keeps the mark for the next process.
func (m *MarkFile) Close() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	defer func() { m.file = nil }()
	return m.file.Close()
}

// Remove follows Close. It deletes the file of a member that has left its log.
func (m *MarkFile) Remove() { _ = os.Remove(m.path) } // a file that remains costs 16 bytes until the next boot
