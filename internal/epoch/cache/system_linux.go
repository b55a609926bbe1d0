package cache

import (
	"errors"
	"fmt"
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

// raiseOOMScore makes a worker the kernel's first choice when memory runs out. By size alone, that
// would be a large relay, which serves accounts, while a worker's task can be repeated.
func raiseOOMScore(processID int) {
	_ = os.WriteFile(fmt.Sprintf("/proc/%d/oom_score_adj", processID), []byte("1000"), 0) // advisory
}
