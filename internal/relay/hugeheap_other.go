//go:build !linux

package relay

// reserveHugeHeap does nothing. Only Linux offers transparent huge pages.
func reserveHugeHeap(int) {}
