//go:build linux && (amd64 || arm64)

package rawio

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// ReadFileSystemStatus is unix.Statfs as a raw system call. A local file system answers from memory.
func ReadFileSystemStatus(path string, status *unix.Statfs_t) error {
	name, err := unix.BytePtrFromString(path)
	if err != nil {
		return err
	}
	if _, _, errno := unix.RawSyscall(unix.SYS_STATFS, uintptr(unsafe.Pointer(name)), uintptr(unsafe.Pointer(status)), 0); errno != 0 {
		return errno
	}
	return nil
}
