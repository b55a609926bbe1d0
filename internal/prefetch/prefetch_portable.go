//go:build (!amd64 && !arm64) || purego

package prefetch

import "unsafe"

func prefetchElements(unsafe.Pointer, uintptr, unsafe.Pointer, uintptr, int) {}

func prefetchRange(unsafe.Pointer, uintptr) {}
