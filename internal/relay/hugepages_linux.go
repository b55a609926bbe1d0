package relay

import (
	"context"
	"math/rand/v2"
	"os"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/mmap"
)

const (
	// maxCollapsedSize applies to each mapping. It covers the code and the start of the heap, whose
	// addresses the runtime uses first and releases last.
	maxCollapsedSize = 64 << 20

	firstCollapseInterval = time.Second
	maxCollapseInterval   = 5 * time.Minute
	// One region can take 5 ms, for which a relay with one processor handles no input.
	regionInterval         = 50 * time.Millisecond
	congestionPollInterval = 2 * time.Second
)

// maintainHugePages moves the process's code and heap into huge pages until ctx ends. A relay
// starts every wake-up with an empty TLB, and under virtualization each miss walks two cold page
// tables (journal/quiet-relay-cpu.md).
func (d *driver) maintainHugePages(ctx context.Context) {
	for interval := firstCollapseInterval; clock.Sleep(ctx, interval/2+rand.N(interval)); interval = min(2*interval, maxCollapseInterval) {
		for _, address := range listDenseRegions() {
			for d.isCongested() {
				if !clock.Sleep(ctx, congestionPollInterval) {
					return
				}
			}
			// Unlike MADV_HUGEPAGE, this lets the runtime release the memory again. It fails before Linux 6.1.
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, mmap.HugePageSize, unix.MADV_COLLAPSE)
			if !clock.Sleep(ctx, regionInterval) {
				return
			}
		}
	}
}

func (d *driver) isCongested() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.node.Transport.GetCongestion(d.readClock()).IsPresent()
}

// listDenseRegions returns the addresses of the aligned regions of mmap.HugePageSize bytes, near the
// start of private mappings, that are at least half resident. It returns nil without /proc.
func listDenseRegions() (addresses []uintptr) {
	process, err := procfs.Self()
	if err != nil {
		return nil
	}
	mappings, _ := process.ProcMaps()
	for _, mapping := range mappings {
		if !mapping.Perms.Private || !mapping.Perms.Read {
			continue
		}
		start := (mapping.StartAddr + mmap.HugePageSize - 1) / mmap.HugePageSize
		for index := start; index < min(mapping.EndAddr/mmap.HugePageSize, start+maxCollapsedSize/mmap.HugePageSize); index++ {
			if isHalfResident(index * mmap.HugePageSize) {
				addresses = append(addresses, index*mmap.HugePageSize)
			}
		}
	}
	return addresses
}

func isHalfResident(address uintptr) bool {
	pages := make([]byte, mmap.HugePageSize/os.Getpagesize())
	// After an error, pages shows none as resident.
	_, _, _ = unix.Syscall(unix.SYS_MINCORE, address, mmap.HugePageSize, uintptr(unsafe.Pointer(&pages[0])))
	residentCount := 0
	for _, page := range pages {
		residentCount += int(page & 1)
	}
	return 2*residentCount >= len(pages)
}
