package mmap

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// MakeHugeSlice is make([]T, count) for a large array that is accessed at random. It asks the kernel
// for transparent huge pages, which avoid most TLB misses. T must not contain pointers.
func MakeHugeSlice[T any](count int) []T {
	values := make([]T, count)
	adviseHugePages(CastSlice[byte](values))
	return values
}

func adviseHugePages(data []byte) {
	if len(data) >= 2*HugePageSize {
		data = data[-uintptr(unsafe.Pointer(&data[0]))%HugePageSize:]
		_ = unix.Madvise(data[:len(data)&^(HugePageSize-1)], unix.MADV_HUGEPAGE) // advisory
	}
}
