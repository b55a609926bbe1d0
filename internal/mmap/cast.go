package mmap

import "unsafe"

// CastSlice reinterprets the memory of values, which must be aligned for To. Neither type may
// contain pointers. The mapped formats are little-endian, like every supported platform.
func CastSlice[To, From any](values []From) []To {
	var to To
	var from From
	if len(values) == 0 {
		return nil
	}
	length := uintptr(len(values)) * unsafe.Sizeof(from) / unsafe.Sizeof(to)
	return unsafe.Slice((*To)(unsafe.Pointer(unsafe.SliceData(values))), length)
}
