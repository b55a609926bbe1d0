package api

import (
	"math"
	"os"
	"path"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// readMemoryLimit returns the least of the machine's memory and the limits of the process's cgroup
// (version 2) and its ancestors, in bytes.
func readMemoryLimit() uint64 {
	limit := uint64(math.MaxUint64)
	var machine unix.Sysinfo_t
	if unix.Sysinfo(&machine) == nil {
		limit = uint64(machine.Totalram) * uint64(machine.Unit) //nolint:unconvert // Totalram has 32 bits on 386
	}
	membership, _ := os.ReadFile("/proc/self/cgroup") // without the file, only the root group is read
	_, group, _ := strings.Cut(string(membership), "0::")
	for group = path.Join("/", strings.TrimSpace(group)); ; group = path.Dir(group) {
		text, _ := os.ReadFile(path.Join("/sys/fs/cgroup", group, "memory.max")) // absent, or "max", if there is no limit
		if groupLimit, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil {
			limit = min(limit, groupLimit)
		}
		if group == "/" {
			return limit
		}
	}
}
