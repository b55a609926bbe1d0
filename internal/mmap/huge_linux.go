package mmap

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePageSize = 2 << 20

// MakeHugeSlice is make([]T, count) for a large array that is accessed at random. It asks the kernel
// for transparent huge pages, which avoid most TLB misses. T must not contain pointers.
func MakeHugeSlice[T any](count int) []T {
	values := make([]T, count)
	if data := CastSlice[byte](values); len(data) >= 2*hugePageSize {
		data = data[-uintptr(unsafe.Pointer(&data[0]))%hugePageSize:]
		_ = unix.Madvise(data[:len(data)&^(hugePageSize-1)], unix.MADV_HUGEPAGE) // advisory
	}
	return values
}
