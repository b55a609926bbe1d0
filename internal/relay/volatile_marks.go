package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/store"
)

const (
	// sharedMemoryDirectory is a memory file system, which no restore of a disk includes.
	sharedMemoryDirectory = "/dev/shm"
	// markRepairInterval bounds how long an idle relay's marks stay deleted. A crash meanwhile counts as a reboot, which is safe.
	markRepairInterval = 5 * time.Second
)

// volatileMarks implements replica.VolatileMarks. A position is the size of a sparse file in directory, which takes no page.
//
// The files can vanish at any time: logind deletes a user's at logout (RemoveIPC). Anyone can then create
// the directory, so each access checks its owner.
type volatileMarks struct {
	directory string

	mutex     sync.Mutex
	positions map[identity.RelayID]store.Position // that this process has set, except 0
}

func newVolatileMarks(parent string) *volatileMarks {
	if _, err := os.Stat(parent); errors.Is(err, fs.ErrNotExist) {
		parent = os.TempDir()
	}
	return &volatileMarks{directory: filepath.Join(parent, fmt.Sprint("hypermesh-", os.Geteuid())), positions: map[identity.RelayID]store.Position{}}
}

// ensureDirectory returns nil if the directory exists afterwards, and belongs to this user.
func (m *volatileMarks) ensureDirectory() error {
	info, err := os.Lstat(m.directory)
	if errors.Is(err, fs.ErrNotExist) {
		if err := os.Mkdir(m.directory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		info, err = os.Lstat(m.directory)
	}
	if err != nil {
		return err
	}
	if status, _ := info.Sys().(*syscall.Stat_t); !info.IsDir() || status == nil || int(status.Uid) != os.Geteuid() {
		return fmt.Errorf("%s is not a directory of user %d", m.directory, os.Geteuid())
	}
	return nil
}

func (m *volatileMarks) getPath(relay identity.RelayID) string {
	return filepath.Join(m.directory, relay.String())
}

// GetPosition implements replica.VolatileMarks.
func (m *volatileMarks) GetPosition(relay identity.RelayID) store.Position {
	if m.ensureDirectory() != nil {
		return 0
	}
	info, err := os.Stat(m.getPath(relay))
	if err != nil {
		return 0
	}
	return store.Position(info.Size())
}

// SetPosition implements replica.VolatileMarks.
func (m *volatileMarks) SetPosition(relay identity.RelayID, position store.Position) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.positions[relay] = position; position == 0 {
		delete(m.positions, relay)
	}
	m.writeMarkLocked(relay, position)
}

func (m *volatileMarks) writeMarkLocked(relay identity.RelayID, position store.Position) {
	if m.ensureDirectory() != nil {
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

// repairMarks writes the marks that have been deleted again, until ctx ends.
func (m *volatileMarks) repairMarks(ctx context.Context) {
	for clock.Sleep(ctx, markRepairInterval) {
		m.mutex.Lock()
		for relay, position := range m.positions {
			if _, err := os.Lstat(m.getPath(relay)); err != nil {
				m.writeMarkLocked(relay, position)
			}
		}
		m.mutex.Unlock()
	}
}
