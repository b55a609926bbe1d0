// Package prefetch starts to load memory into the processor's cache, and does not wait for it.
//
// A load that depends on the previous one takes 400 to 650 ns in a virtual machine with a large heap,
// and one of many independent loads 40 to 70 ns. So code that follows the same pointers for each item
// of a batch should first prefetch one level of pointers at a time, for all items.
package prefetch

import "unsafe"

const (
	// maxElementCount keeps the lines of one call from evicting each other from the level 2 cache.
	maxElementCount = 2048
	// maxSliceSize is the prefix of a Slice that is loaded, in bytes. The processor detects a longer scan by itself.
	maxSliceSize = 512
)

// Elements loads values[index] for the first indexes. Only the low 32 bits of an index count, and an
// index that is out of range is harmless.
func Elements[T any, I ~uint32 | ~uint64](values []T, indexes []I) {
	if len(indexes) > 0 {
		prefetchElements(unsafe.Pointer(unsafe.SliceData(values)), unsafe.Sizeof(values[0]),
			unsafe.Pointer(&indexes[0]), unsafe.Sizeof(indexes[0]), min(len(indexes), maxElementCount))
	}
}

// Object loads all of *object, unless object is nil.
func Object[T any](object *T) {
	if object != nil {
		prefetchRange(unsafe.Pointer(object), unsafe.Sizeof(*object))
	}
}

// Slice loads the first elements of values.
func Slice[T any](values []T) {
	if len(values) > 0 {
		prefetchRange(unsafe.Pointer(&values[0]), min(uintptr(len(values))*unsafe.Sizeof(values[0]), maxSliceSize))
	}
}

// Bytes loads all of data, for a reader that is too slow for the processor to run ahead of, such as a cipher.
func Bytes(data []byte) {
	if len(data) > 0 {
		prefetchRange(unsafe.Pointer(&data[0]), uintptr(len(data)))
	}
}

// String loads the start of text.
func String[T ~string](text T) { Slice(unsafe.Slice(unsafe.StringData(string(text)), len(text))) }
