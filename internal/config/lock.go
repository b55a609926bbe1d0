package config

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"mosaiccommons.example/hypermesh/internal/filelock"
	"mosaiccommons.example/hypermesh/internal/smallfile"
)

// ErrLocked reports that another process, normally the running relay, holds a keys directory.
var ErrLocked = errors.New("the directory is in use by a running relay")

// Lock takes the directory for this process until the result is closed or the process ends.
func (d Directory) Lock() (io.Closer, error) {
	file, err := filelock.Open(d.Resolve(LockFile), os.O_CREATE|os.O_RDWR, privateMode, filelock.Exclusive)
	if errors.Is(err, filelock.ErrHeld) {
		return nil, fmt.Errorf("lock %s: %w", d, ErrLocked)
	} else if err != nil {
		return nil, err
	}
	// The process ID is advisory, and a full disk must not prevent a start. Its width is fixed so
	// that it replaces the previous one.
	_, _ = fmt.Fprintf(file, "%10d\n", os.Getpid())
	return file, nil
}

// FindLockHolder returns the ID of the process that holds the directory, or 0 if none does.
func (d Directory) FindLockHolder() int {
	text, _ := smallfile.Read(d.Resolve(LockFile)) // a missing file has no process ID
	// A probe holds the lock briefly, which would fail a starting relay, so a stale ID skips it.
	pid, err := strconv.Atoi(strings.TrimSpace(string(text)))
	if err != nil || pid <= 0 || errors.Is(unix.Kill(pid, 0), unix.ESRCH) {
		return 0
	}
	probe, err := filelock.Open(d.Resolve(LockFile), os.O_RDONLY, 0, filelock.Shared)
	if errors.Is(err, filelock.ErrHeld) {
		return pid
	} else if err == nil {
		probe.Close()
	}
	return 0
}
