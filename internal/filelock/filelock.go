// Package filelock takes advisory file locks, which end with the process that holds them.
package filelock

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// Mode is the kind of a lock.
type Mode int

// The kinds of lock.
const (
	Shared    Mode = unix.LOCK_SH
	Exclusive Mode = unix.LOCK_EX
)

// ErrHeld reports that another open file holds a conflicting lock.
var ErrHeld error = unix.EWOULDBLOCK

// Open is os.OpenFile followed by a lock that does not block. Closing the file releases the lock.
// NFS grants an exclusive lock only on a file that is open for writing, so there a read-only flags opens it for both.
func Open(path string, flags int, permissions fs.FileMode, mode Mode) (*os.File, error) {
	file, err := openAndLock(path, flags, permissions, mode)
	if errors.Is(err, unix.EBADF) && flags&unix.O_ACCMODE == os.O_RDONLY {
		if file, err = openAndLock(path, flags|os.O_RDWR, permissions, mode); err != nil {
			err = fmt.Errorf("this file system locks only writable files: %w", err)
		}
	}
	return file, err
}

// lockDescriptor is a variable so that tests can emulate NFS.
var lockDescriptor = unix.Flock

func openAndLock(path string, flags int, permissions fs.FileMode, mode Mode) (*os.File, error) {
	file, err := os.OpenFile(path, flags, permissions)
	if err != nil {
		return nil, err
	}
	if err := lockDescriptor(int(file.Fd()), int(mode)|unix.LOCK_NB); err != nil {
		file.Close()
		return nil, &fs.PathError{Op: "lock", Path: path, Err: err}
	}
	return file, nil
}
