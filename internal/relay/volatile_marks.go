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
	"mosaiccommons.example/hypermesh/internal/group/runner"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/rawio"
	"mosaiccommons.example/hypermesh/internal/store"
)

const (
	// sharedMemoryDirectory is a memory file system, which no restore of a disk includes.
	sharedMemoryDirectory = "/dev/shm"
	// markRepairInterval bounds how long an idle relay's marks stay deleted. A crash meanwhile counts as a reboot, which is safe.
	markRepairInterval = 5 * time.Second
)

// volatileMarks implements replica.VolatileMarks. A position is the size of a sparse file in directory, which takes no page.
// It also keeps the mark of a group's member.
//
// The files can vanish at any time: logind deletes a user's at logout (RemoveIPC). Anyone can then create
// the directory, so each access checks its owner.
type volatileMarks struct {
	directory rawio.Path
	userID    int

	mutex      sync.Mutex
	marks      map[identity.RelayID]*volatileMark // that this process has set, except to 0
	memberMark *runner.MarkFile                   // may be nil
}

type volatileMark struct {
	path     rawio.Path
	position store.Position
}

func newVolatileMarks(parent string) *volatileMarks {
	if _, err := os.Stat(parent); errors.Is(err, fs.ErrNotExist) {
		parent = os.TempDir()
	}
	directory := filepath.Join(parent, fmt.Sprint("hypermesh-", os.Geteuid()))
	return &volatileMarks{directory: rawio.NewPath(directory), userID: os.Geteuid(), marks: map[identity.RelayID]*volatileMark{}}
}

// ensureDirectory returns nil if the directory exists afterwards, and belongs to this user.
func (m *volatileMarks) ensureDirectory() error {
	owner, mode, err := rawio.ReadOwner(m.directory)
	if errors.Is(err, fs.ErrNotExist) {
		if err := os.Mkdir(m.directory.String(), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		owner, mode, err = rawio.ReadOwner(m.directory)
	}
	if err != nil {
		return &os.PathError{Op: "lstat", Path: m.directory.String(), Err: err}
	}
	if mode&syscall.S_IFMT != syscall.S_IFDIR || owner != m.userID {
		return fmt.Errorf("%s is not a directory of user %d", m.directory, m.userID)
	}
	return nil
}

func (m *volatileMarks) getPath(relay identity.RelayID) string {
	return filepath.Join(m.directory.String(), relay.String())
}

// openMemberMark precedes repairMarks. suffix names the log and the member.
func (m *volatileMarks) openMemberMark(relay identity.RelayID, suffix string) (_ *runner.MarkFile, err error) {
	if err = m.ensureDirectory(); err == nil {
		m.memberMark, err = runner.OpenMarkFile(m.getPath(relay) + suffix)
	}
	return m.memberMark, err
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
	mark := m.marks[relay]
	if mark == nil {
		mark = &volatileMark{path: rawio.NewPath(m.getPath(relay))}
		m.marks[relay] = mark
	}
	if mark.position = position; position == 0 {
		delete(m.marks, relay)
	}
	m.writeMarkLocked(mark)
}

func (m *volatileMarks) writeMarkLocked(mark *volatileMark) {
	if m.ensureDirectory() != nil {
		return
	}
	err := rawio.TruncateFile(mark.path, int64(mark.position))
	if errors.Is(err, fs.ErrNotExist) && mark.position > 0 {
		err = cmp.Or(os.WriteFile(mark.path.String(), nil, 0o600), rawio.TruncateFile(mark.path, int64(mark.position)))
	}
	if err != nil || mark.position == 0 {
		_ = os.Remove(mark.path.String()) // an outdated mark would hide a rollback
	}
}

// repairMarks writes the marks that have been deleted again, until ctx ends.
func (m *volatileMarks) repairMarks(ctx context.Context) {
	defer m.repairMemberMark() // a planned restart must not need all other voters
	for clock.Sleep(ctx, markRepairInterval) {
		m.mutex.Lock()
		for _, mark := range m.marks {
			if _, _, err := rawio.ReadOwner(mark.path); err != nil {
				m.writeMarkLocked(mark)
			}
		}
		m.mutex.Unlock()
		m.repairMemberMark()
	}
}

func (m *volatileMarks) repairMemberMark() {
	if m.memberMark != nil && m.ensureDirectory() == nil {
		m.memberMark.Repair()
	}
}
