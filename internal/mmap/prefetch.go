package mmap

import "unsafe"

// maxPrefetchCount keeps the lines of one call from evicting each other from the level 2 cache.
const maxPrefetchCount = 2048

// Prefetch starts to load values[index] into the cache for the first indexes, and does not wait.
// Far more prefetches than loads can be in flight. Only the low 32 bits of an index count, and an
// index that is out of range is harmless.
func Prefetch[T any, I ~uint32 | ~uint64](values []T, indexes []I) {
	if len(indexes) > 0 {
		prefetchElements(unsafe.Pointer(unsafe.SliceData(values)), unsafe.Sizeof(values[0]),
			unsafe.Pointer(&indexes[0]), unsafe.Sizeof(indexes[0]), min(len(indexes), maxPrefetchCount))
	}
}
