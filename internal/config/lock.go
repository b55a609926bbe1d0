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
	return file, nil
}
