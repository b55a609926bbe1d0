//go:build (amd64 || arm64) && !purego

package mmap

import "unsafe"

// prefetchElements requires a positive count.
//
//go:noescape
func prefetchElements(values unsafe.Pointer, valueSize uintptr, indexes unsafe.Pointer, indexSize uintptr, count int)
