// Package relaytest runs whole relays in the virtual time of testing/synctest. A test drives them through the real
// HTTP API and command line, over connections in memory, and injects faults below relay.Platform:
//
//	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
//		relays, users := mesh.Start(4)
//		relays[1].Kill()
//		saved := users[0].Send(users[1], "hello")
//		time.Sleep(time.Minute)
//		relays[1].Start()
//		users[0].WaitForState(saved.ID, client.StateDelivered)
//	})
//
// Time advances only while every goroutine waits, so computing takes no time and a test's timing does not depend on
// the machine's load. Keys and scheduling are random, so runs differ. A method without an error result ends the test
// if it fails; the log of all relays is then printed.
//
// A goroutine that waits for a sync.Mutex stops virtual time. So code that a relay runs must not hold one while it
// waits for a commit, a peer or a timer.
package relaytest

import (
	"fmt"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// frozenTimeout is the real time that one virtual second may take.
const frozenTimeout = time.Minute

// bubbleLabelPattern matches the end of the first line of a goroutine's stack trace.
var bubbleLabelPattern = regexp.MustCompile(`synctest bubble \d+\]`)

// Run calls test with an empty mesh, in parallel with other tests.
func Run(t *testing.T, test func(t *testing.T, mesh *Mesh)) {
	t.Parallel()
	directory, realTime := createDirectory(t), time.Now()
	var virtualSeconds atomic.Int64
	finished := make(chan struct{})
	defer close(finished)
	go watchVirtualTime(t.Name(), &virtualSeconds, finished)
	var bubbleLabel string
	defer func() { reportBlockedGoroutines(t, recover(), bubbleLabel) }()
	synctest.Test(t, func(t *testing.T) {
		bubbleLabel = bubbleLabelPattern.FindString(string(debug.Stack()))
		time.Sleep(time.Until(realTime)) // from the year 2000, so that the times of files are not in the future
		go func() {
			for clock.Sleep(t.Context(), time.Second) {
				virtualSeconds.Add(1)
			}
		}()
		mesh := newMesh(t, directory)
		defer mesh.close()
		defer reportFailure(t)
		test(t, mesh)
	})
}

// reportBlockedGoroutines takes the panic with which synctest reports goroutines that outlive their bubble, and fails only t.
func reportBlockedGoroutines(t *testing.T, recovered any, bubbleLabel string) {
	if err, isError := recovered.(error); isError && strings.HasPrefix(err.Error(), "deadlock:") {
		buffer := make([]byte, 64<<20)
		stacks := strings.Split(string(buffer[:runtime.Stack(buffer, true)]), "\n\n")
		stacks = slices.DeleteFunc(stacks, func(stack string) bool { return !strings.Contains(stack, bubbleLabel) })
		t.Errorf("%v:\n%s", err, strings.Join(stacks, "\n\n"))
	} else if recovered != nil {
		panic(recovered)
	}
}

// RunTable calls test for each of cases, in a subtest with a mesh of its own.
func RunTable[Case any](t *testing.T, cases map[string]Case, test func(t *testing.T, mesh *Mesh, current Case)) {
	t.Parallel()
	for name, current := range cases {
		t.Run(name, func(t *testing.T) { Run(t, func(t *testing.T, mesh *Mesh) { test(t, mesh, current) }) })
	}
}

// createDirectory prefers a memory file system, because the account store and the epoch cache sync their files.
func createDirectory(t *testing.T) string {
	const memoryFileSystem, minFreeBytes = "/dev/shm", 1 << 30
	var status unix.Statfs_t
	if unix.Statfs(memoryFileSystem, &status) != nil || status.Bavail*uint64(status.Bsize) < minFreeBytes {
		return t.TempDir()
	}
	directory, err := os.MkdirTemp(memoryFileSystem, "relaytest-")
	if err != nil {
		return t.TempDir()
	}
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	return directory
}

// watchVirtualTime runs in real time, and panics if virtualSeconds stops growing.
func watchVirtualTime(testName string, virtualSeconds *atomic.Int64, finished <-chan struct{}) {
	for previous := int64(-1); previous != virtualSeconds.Load(); {
		previous = virtualSeconds.Load()
		select {
		case <-finished:
			return
		case <-time.After(frozenTimeout):
		}
	}
	debug.SetTraceback("all")
	panic(fmt.Sprintf("%s: virtual time has not advanced for %v; look for a goroutine in sync.Mutex.Lock, or one that spins", testName, frozenTimeout))
}
