// Package prefetch overlaps a cache miss with other work. A relay's caches are cold after every
// sleep, and a miss then takes as long as sealing a short packet (journal/cold-caches.md).
package prefetch

import "unsafe"

// StartLoad starts to load *pointer into the caches, and has no other effect. pointer may be nil.
func StartLoad[T any](pointer *T) {
	loadRange(uintptr(unsafe.Pointer(pointer)), unsafe.Sizeof(*pointer))
}
