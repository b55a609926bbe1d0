//go:build (amd64 || arm64) && !purego

package prefetch

import "unsafe"

// prefetchElements requires a positive count.
//
//go:noescape
func prefetchElements(values unsafe.Pointer, valueSize uintptr, indexes unsafe.Pointer, indexSize uintptr, count int)

//go:noescape
func prefetchRange(start unsafe.Pointer, size uintptr)
