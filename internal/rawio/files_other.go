//go:build !(linux && (amd64 || arm64))

package rawio

import (
	"os"

	"golang.org/x/sys/unix"
)

// ReadFileSystemStatus is unix.Statfs.
func ReadFileSystemStatus(path Path, status *unix.Statfs_t) error {
	return unix.Statfs(path.String(), status)
}

// TruncateFile is unix.Truncate.
func TruncateFile(path Path, size int64) error { return unix.Truncate(path.String(), size) }

// OverwriteFile writes data at the start of file.
func OverwriteFile(file *os.File, data []byte) error {
	_, err := file.WriteAt(data, 0)
	return err
}

// ReadOwner returns the owner and the mode of a file. It follows no symbolic link.
func ReadOwner(path Path) (userID int, mode uint32, err error) {
	var status unix.Stat_t
	err = unix.Lstat(path.String(), &status)
	return int(status.Uid), uint32(status.Mode), err
}
