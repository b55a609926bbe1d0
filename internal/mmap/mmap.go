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

// Region is the content of a mapped file. The file must not be modified while it is mapped;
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
