package api

import (
	"math"

	"golang.org/x/sys/unix"
)

// readMemoryLimit returns the machine's memory in bytes.
func readMemoryLimit() uint64 {
	size, err := unix.SysctlUint64("hw.memsize")
	if err != nil {
		return math.MaxUint64
	}
	return size
}
