package disk

import (
	"os"
	"time"

	"golang.org/x/sys/unix"

	"mosaiccommons.example/hypermesh/internal/clock"
)

func disableAccessTime(*os.File) {}

func disableReadAhead(*os.File) {}

func allocateSpace(file *os.File, size int64) error { return writeZeros(file, size) }

func readInfo(file *os.File) (Info, error) {
	var status unix.Stat_t
	err := unix.Fstat(int(file.Fd()), &status)
	return Info{
		Size:       status.Size,
		CreationID: hashValues(status.Ino, status.Btim.Nano()),
		ChangeID:   hashValues(status.Ino, status.Ctim.Nano()),
	}, os.NewSyscallError("fstat", err)
}

func isLocalFileSystem(*unix.Statfs_t) bool { return false }

func readBootID() (string, error) { return unix.Sysctl("kern.bootsessionuuid") }

func (*OS) openDirect(string) *cachedFile { return nil }

// writeQueue takes no writes here, so each one runs on its own goroutine.
type writeQueue struct{}

func (writeQueue) submit(pendingWrite) bool { return false }

func (writeQueue) countWrites() int { return 0 }

func (writeQueue) awaitWrites(_ time.Duration, beginStep func() clock.Instant) { beginStep() }

func (writeQueue) close() {}

// adviseRead does nothing, because the kernel's read-ahead is on.
func adviseRead(*os.File, int64, int) {}

// isInPageCache returns true, because macOS cannot tell.
func isInPageCache(*os.File, int64, int) bool { return true }

func countAvailableBytes(status *unix.Statfs_t) int64 {
	return int64(status.Bavail * uint64(status.Bsize))
}

// IsBootIDReplaced reports whether a container has a boot ID of its own, which only Linux allows.
func IsBootIDReplaced() bool { return false }
