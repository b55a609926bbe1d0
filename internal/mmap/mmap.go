// Package mmap maps immutable files read-only, so that processes on one machine share their pages.
package mmap

import (
	"fmt"
	"math"
	"os"

	"golang.org/x/sys/unix"
)

// HugePageSize is the size of the pages that MakeHugeSlice requests.
const HugePageSize = 2 << 20

// Region is the content of a mapped file, or a result of Reserve. The file must not be modified while it is mapped;
// it may be renamed over or removed.
type Region []byte

// Open maps the whole file at path. An empty file gives an empty Region.
func Open(path string) (Region, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	switch {
	case err != nil:
		return nil, err
	case !info.Mode().IsRegular():
		return nil, fmt.Errorf("%s is not a regular file", path)
	case info.Size() == 0:
		return nil, nil
	case info.Size() > math.MaxInt:
		return nil, fmt.Errorf("%s has %d bytes, more than this platform can map", path, info.Size())
	}
	data, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	return data, nil
}

// Reserve returns size zero bytes that no file backs, in huge pages if the system has them. A page takes memory only
// from its first use until Close, which a slice of the Go heap does not promise. ReleasePages would erase it.
func Reserve(size int) (Region, error) {
	data, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("reserve %d bytes of memory: %w", size, err)
	}
	adviseHugePages(data)
	return data, nil
}

// ReleasePages removes the region from the resident set. Later reads fault the pages in again.
func (r Region) ReleasePages() {
	if len(r) > 0 {
		_ = unix.Madvise(r, unix.MADV_DONTNEED) // advisory
	}
}

// Close unmaps the region. Every slice of it becomes invalid.
func (r Region) Close() error {
	if len(r) == 0 {
		return nil
	}
	return unix.Munmap(r)
}
