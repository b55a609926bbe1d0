package hostmemory

import (
	"math/bits"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

const (
	// A relay with fewer than minHugeHeapAccounts has a heap that the TLB nearly covers, and that huge pages would inflate.
	minHugeHeapAccounts = 4096
	// hugeHeapPerAccount is address space, not memory. A busy relay's heap peaks at about 6 KiB an account in
	// its first minute, and its history and pairs then grow for an hour.
	hugeHeapPerAccount = 32 << 10
	// hugeHeapChunkSize bounds what is touched: the runtime clears all of an object that overlaps used memory.
	hugeHeapChunkSize = 16 << 20
)

// ReserveHugeHeap has the Go heap grow into transparent huge pages, which make a cache miss about a third cheaper.
// See journal/memory-latency.md.
//
// The runtime never asks for them, and each range that it maps starts without the request. But it unmaps
// nothing, so a request for large objects, which are never touched, outlasts those objects.
func ReserveHugeHeap(accountCount int) {
	if accountCount < minHugeHeapAccounts || bits.UintSize < 64 {
		return
	}
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	chunks := make([][]byte, limitReservation(accountCount*hugeHeapPerAccount)/hugeHeapChunkSize)
	for index := range chunks {
		chunks[index] = make([]byte, hugeHeapChunkSize)
		_ = unix.Madvise(chunks[index], unix.MADV_HUGEPAGE) // advisory
	}
	clear(chunks)
	debug.FreeOSMemory() // or the chunks would count towards the next collection's goal
}

// limitReservation returns how much of size the heap can safely map, in bytes. The runtime would abort if a
// limit on address space or on overcommit refused it.
func limitReservation(size int) int {
	var machine unix.Sysinfo_t
	if unix.Sysinfo(&machine) != nil {
		return 0
	}
	size = min(size, int(machine.Totalram)*int(machine.Unit)/2, int(debug.SetMemoryLimit(-1)/2))
	trial, err := unix.Mmap(-1, 0, 2*size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return 0
	}
	_ = unix.Munmap(trial) // fails only for an invalid range
	return size
}
