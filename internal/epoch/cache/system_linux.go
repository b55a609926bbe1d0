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

// disableHugePages costs a worker up to a sixth of its speed. The kernel may clear a huge page
// without preemption, which stalls a relay on the same core (journal/epoch-change-cost.md).
func disableHugePages() {
	_ = unix.Prctl(unix.PR_SET_THP_DISABLE, 1, 0, 0, 0) // advisory
}
