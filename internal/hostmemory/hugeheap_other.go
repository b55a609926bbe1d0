//go:build !linux

package hostmemory

// ReserveHugeHeap does nothing. Only Linux offers transparent huge pages.
func ReserveHugeHeap(int) {}
