//go:build !(linux && (amd64 || arm64))

package rawio

import "golang.org/x/sys/unix"

// ReadFileSystemStatus is unix.Statfs.
func ReadFileSystemStatus(path string, status *unix.Statfs_t) error { return unix.Statfs(path, status) }
