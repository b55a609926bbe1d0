package cache

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// startWriteback waits for the previous call's writes, and starts those of the file's dirty pages.
// A later sync does not repeat an error that it returns.
func startWriteback(file *os.File) error {
	err := unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, unix.EPERM) { // in a sandbox without the call
		return nil
	}
	return os.NewSyscallError("sync_file_range", err)
}
