package mmap

import (
	"runtime"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// CollapseCode asks the kernel to map the program's code with huge pages, and may block on the disk. A process that
// often sleeps starts each wake-up with an empty TLB, and under virtualization each miss walks two page tables.
// The pages stay in the page cache, where all processes of the program share them.
//
// It returns the number of bytes mapped, which is 0 unless the kernel and the program's file system support that.
func CollapseCode() (byteCount int) {
	start, end := findCode()
	start, end = (start+HugePageSize-1)&^(HugePageSize-1), end&^(HugePageSize-1)
	if start >= end {
		return 0
	}
	if _, _, errno := unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_COLLAPSE); errno != 0 {
		return 0
	}
	return int(end - start)
}

// findCode returns the mapping that contains this function, or an empty range without /proc.
func findCode() (start, end uintptr) {
	process, err := procfs.Self()
	if err != nil {
		return 0, 0
	}
	address, _, _, _ := runtime.Caller(0)
	mappings, _ := process.ProcMaps() // nil after an error
	for _, mapping := range mappings {
		if mapping.StartAddr <= address && address < mapping.EndAddr {
			return mapping.StartAddr, mapping.EndAddr
		}
	}
	return 0, 0
}
