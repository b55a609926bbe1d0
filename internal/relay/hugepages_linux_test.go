package relay

import (
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"mosaiccommons.example/hypermesh/internal/mmap"
)

func TestListDenseRegionsOmitsMostlyUnusedMemory(t *testing.T) {
	memory, err := unix.Mmap(-1, 0, 3*mmap.HugePageSize, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(memory) }()
	regions := memory[mmap.HugePageSize-uintptr(unsafe.Pointer(&memory[0]))%mmap.HugePageSize:][:2*mmap.HugePageSize]
	if err := unix.Mprotect(regions, unix.PROT_READ|unix.PROT_WRITE); err != nil {
		t.Fatal(err)
	}
	_ = unix.Madvise(regions, unix.MADV_NOHUGEPAGE) // fails on a kernel without huge pages
	for index := range mmap.HugePageSize * 5 / 4 {
		regions[index] = 1
	}
	listed, first := listDenseRegions(), uintptr(unsafe.Pointer(&regions[0]))
	if !slices.Contains(listed, first) || slices.Contains(listed, first+mmap.HugePageSize) {
		t.Errorf("listDenseRegions returned %x, expected %x and not the following region", listed, first)
	}
}
