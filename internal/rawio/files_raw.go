//go:build linux && (amd64 || arm64)

package rawio

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ReadFileSystemStatus is unix.Statfs for a file system that answers from memory.
func ReadFileSystemStatus(path Path, status *unix.Statfs_t) error {
	_, _, errno := unix.RawSyscall(unix.SYS_STATFS, uintptr(path.getPointer()), uintptr(unsafe.Pointer(status)), 0)
	return convertErrno(errno)
}

// TruncateFile is unix.Truncate for a memory file system.
func TruncateFile(path Path, size int64) error {
	_, _, errno := unix.RawSyscall(unix.SYS_TRUNCATE, uintptr(path.getPointer()), uintptr(size), 0)
	return convertErrno(errno)
}

// OverwriteFile writes data at the start of file, which must be on a memory file system and stay open meanwhile.
func OverwriteFile(file *os.File, data []byte) error {
	size, _, errno := unix.RawSyscall6(unix.SYS_PWRITE64, file.Fd(), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), 0, 0, 0)
	if errno == 0 && int(size) == len(data) {
		return nil
	}
	_, err := file.WriteAt(data, 0) // it retries after EINTR, and reports any other error
	return err
}

// ReadOwner returns the owner and the mode of a file on a memory file system. It follows no symbolic link.
func ReadOwner(path Path) (userID int, mode uint32, err error) {
	var status unix.Statx_t
	workingDirectory := unix.AT_FDCWD
	_, _, errno := unix.RawSyscall6(unix.SYS_STATX, uintptr(workingDirectory), uintptr(path.getPointer()),
		unix.AT_SYMLINK_NOFOLLOW, unix.STATX_TYPE|unix.STATX_UID, uintptr(unsafe.Pointer(&status)), 0)
	return int(status.Uid), uint32(status.Mode), convertErrno(errno)
}

func (p Path) getPointer() unsafe.Pointer { return unsafe.Pointer(unsafe.StringData(p.terminated)) }

func convertErrno(errno unix.Errno) error {
	if errno != 0 {
		return errno
	}
	return nil
}
