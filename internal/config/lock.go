package config

import (
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// ErrLocked reports that another process, normally the running relay, holds a keys directory.
var ErrLocked = errors.New("the directory is in use by a running relay")

// Lock takes the directory for this process until the result is closed or the process ends.
func (d Directory) Lock() (io.Closer, error) {
	file, err := os.OpenFile(d.Resolve(LockFile), os.O_CREATE|os.O_RDWR, privateMode)
	if err != nil {
		return nil, err
	}
	if err = unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		file.Close()
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, fmt.Errorf("lock %s: %w", d, err)
	}
	// The process ID is advisory, and a full disk must not prevent a start. Its width is fixed so
	// that it replaces the previous one.
	_, _ = fmt.Fprintf(file, "%10d\n", os.Getpid())
	return file, nil
}

// FindLockHolder returns the ID of the process that holds the directory, or 0 if none does.
func (d Directory) FindLockHolder() int {
	file, err := os.Open(d.Resolve(LockFile))
	if err != nil {
		return 0
	}
	defer file.Close()
	// A probe holds the lock briefly, which would fail a starting relay, so a stale ID skips it.
	var pid int
	if _, err := fmt.Fscan(file, &pid); err != nil || pid <= 0 || errors.Is(unix.Kill(pid, 0), unix.ESRCH) ||
		!errors.Is(unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK) {
		return 0
	}
	return pid
}
