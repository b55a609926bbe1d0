package hostmemory

import (
	"fmt"
	"math/bits"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"github.com/prometheus/procfs"
)

// findMappingFlags returns the line VmFlags of the mapping that contains address.
func findMappingFlags(t *testing.T, address uintptr) string {
	t.Helper()
	mappings, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	isInside := false
	for line := range strings.Lines(string(mappings)) {
		var start, end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &start, &end); err == nil {
			isInside = start <= address && address < end
		} else if isInside && strings.HasPrefix(line, "VmFlags:") {
			return line
		}
	}
	return ""
}

func readOwnStatus() (procfs.ProcStatus, error) {
	self, err := procfs.Self()
	if err != nil {
		return procfs.ProcStatus{}, err
	}
	return self.NewStatus()
}

// The test needs a fresh heap, so it runs in a process of its own.
func TestHeapOfALargeRelayGrowsIntoHugePages(t *testing.T) {
	const childVariable = "HYPERMESH_TEST_FRESH_HEAP"
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil || bits.UintSize < 64 {
		t.Skip("the platform has no transparent huge pages, or too little address space")
	}
	if os.Getenv(childVariable) == "" {
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1")
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	runtime.KeepAlive(make([]byte, 1<<20))
	runtime.GC() // leaves used memory at the end of the heap
	ReserveHugeHeap(8 * minHugeHeapAccounts)
	if status, err := readOwnStatus(); err != nil || status.VmHWM > 256<<20 {
		t.Errorf("the peak of resident memory is %d bytes with error %v, expected the reservation not to be touched", status.VmHWM, err)
	}
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	if memory.NextGC > 32<<20 {
		t.Errorf("the next collection is at %d bytes, expected the reservation not to count", memory.NextGC)
	}
	later := make([]byte, 32<<20)
	if flags := findMappingFlags(t, uintptr(unsafe.Pointer(&later[len(later)/2]))); !strings.Contains(flags, " hg") {
		t.Errorf("a later object has %q, expected the flag hg", flags)
	}
}
