//go:build (!amd64 && !arm64) || purego

package mmap

import "unsafe"

func prefetchElements(unsafe.Pointer, uintptr, unsafe.Pointer, uintptr, int) {}
