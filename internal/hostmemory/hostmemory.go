// Package hostmemory finds out how much memory the process may use, and keeps the Go heap within it.
package hostmemory

import (
	"cmp"
	"io/fs"
	"math"
	"os"
	"path"
	"runtime/debug"
	"strconv"
	"strings"
	"syscall"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// runtimePercent of the limit is for the Go runtime. The rest is left for socket buffers, mapped epochs and the worker.
const runtimePercent = 80

// ReadLimit returns the least of the machine's memory, the limits of the process's cgroup (version 1 or 2)
// and RLIMIT_DATA, in bytes.
func ReadLimit() uint64 {
	limit := uint64(math.MaxInt64)
	for _, readSource := range []memlimit.Provider{memlimit.FromSystem, memlimit.FromCgroup, readHighLimit, readDataLimit} {
		if sourceLimit, err := readSource(); err == nil && sourceLimit > 0 { // an error means that the source has no limit
			limit = min(limit, sourceLimit)
		}
	}
	return limit
}

func readHighLimit() (uint64, error) { return findHighLimit(os.DirFS("/")) }

// findHighLimit returns the least memory.high of the process's cgroup and its ancestors, above which the kernel throttles it, or 0.
func findHighLimit(root fs.FS) (limit uint64, err error) {
	memberships, err := fs.ReadFile(root, "proc/self/cgroup")
	_, unified, hasUnified := strings.Cut("\n"+string(memberships), "\n0::")
	cgroup, _, _ := strings.Cut(unified, "\n")
	for cgroup = path.Clean("/" + cgroup); hasUnified; cgroup, hasUnified = path.Dir(cgroup), cgroup != "/" {
		text, _ := fs.ReadFile(root, path.Join("sys/fs/cgroup", cgroup, "memory.high")) // it is absent or "max" without a limit
		if value, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil {
			limit = min(cmp.Or(limit, value), value)
		}
	}
	return limit, err
}

func readDataLimit() (uint64, error) {
	var limit syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_DATA, &limit)
	return limit.Cur, err
}

// SetRuntimeLimit makes the garbage collector run more often as the heap approaches ReadLimit, instead of letting it
// double until the kernel kills the process. It leaves the limit alone if the environment sets GOMEMLIMIT.
func SetRuntimeLimit() {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(ReadLimit() / 100 * runtimePercent))
	}
}
