package relay

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/store"
)

// sharedMemoryDirectory is a memory file system, which no restore of a disk includes.
const sharedMemoryDirectory = "/dev/shm"

// volatileMarks implements replica.VolatileMarks. A position is the size of a sparse file in directory, which takes
// no page. The zero value stores nothing.
type volatileMarks struct{ directory string }

// openVolatileMarks returns the zero value with an error.
func openVolatileMarks(parent string) (volatileMarks, error) {
	if _, err := os.Stat(parent); errors.Is(err, fs.ErrNotExist) {
		parent = os.TempDir()
	}
	directory := filepath.Join(parent, fmt.Sprint("hypermesh-", os.Geteuid()))
	if err := os.Mkdir(directory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return volatileMarks{}, err
	}
	info, err := os.Lstat(directory)
	if err != nil {
		return volatileMarks{}, err
	}
	if status, _ := info.Sys().(*syscall.Stat_t); !info.IsDir() || status == nil || int(status.Uid) != os.Geteuid() {
		return volatileMarks{}, fmt.Errorf("%s is not a directory of user %d", directory, os.Geteuid())
	}
	return volatileMarks{directory}, nil
}

func (m volatileMarks) getPath(relay identity.RelayID) string {
	return filepath.Join(m.directory, relay.String())
}

// GetPosition implements replica.VolatileMarks.
func (m volatileMarks) GetPosition(relay identity.RelayID) store.Position {
	info, err := os.Stat(m.getPath(relay))
	if err != nil || m.directory == "" {
		return 0
	}
	return store.Position(info.Size())
}

// SetPosition implements replica.VolatileMarks.
func (m volatileMarks) SetPosition(relay identity.RelayID, position store.Position) {
	if m.directory == "" {
		return
	}
	path := m.getPath(relay)
	err := os.Truncate(path, int64(position))
	if errors.Is(err, fs.ErrNotExist) && position > 0 {
		err = cmp.Or(os.WriteFile(path, nil, 0o600), os.Truncate(path, int64(position)))
	}
	if err != nil || position == 0 {
		_ = os.Remove(path) // an outdated mark would hide a rollback
	}
}
