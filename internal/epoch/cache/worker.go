package cache

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// WorkerSubcommand is the hidden subcommand of hypermesh that calls RunWorker.
const WorkerSubcommand = "epoch-worker"

// workerNiceness gives a worker a tenth of a contended core: forwarding comes first, and an epoch
// still completes on a saturated machine.
const workerNiceness = 10

// workerGCPercent keeps the peak memory near the live size. Collections are cheap, because the heap
// is a few large arrays without pointers.
const workerGCPercent = 5

// maxMissedHeartbeats is how many of the relay's own ticks may pass without a byte from its worker.
// Counting ticks spares a worker that was suspended together with the relay.
const maxMissedHeartbeats = 60

// FindWorkerCommand returns the Cache.WorkerCommand of a hypermesh process. It must not be used in
// another executable, such as a test.
func FindWorkerCommand() ([]string, error) {
	if runtime.GOOS == "linux" {
		// This path still names the running version after an upgrade has replaced the file.
		return []string{"/proc/self/exe", WorkerSubcommand}, nil
	}
	executable, err := os.Executable()
	return []string{executable, WorkerSubcommand}, err
}

// RunWorker executes the task on input, and writes a byte to output every heartbeatInterval. It returns early at the end of input, when the relay has
// exited; the process must then exit too.
func RunWorker(ctx context.Context, input io.Reader, output io.Writer) error {
	var received task
	if err := json.NewDecoder(input).Decode(&received); err != nil {
		return fmt.Errorf("read task: %w", err)
	}
	disableHugePages()
	debug.SetGCPercent(workerGCPercent)
	if !received.embedsBase() {
		runtime.GOMAXPROCS(1) // the work is serial, and idle threads would spend a quarter more on collections
	}
	result := make(chan error, 2)
	go func() { result <- received.execute(ctx) }()
	go func() {
		_, _ = io.Copy(io.Discard, input)
		result <- errors.New("the relay has exited")
	}()
	heartbeats := time.Tick(heartbeatInterval)
	for {
		select {
		case err := <-result:
			return err
		case <-heartbeats:
			_, _ = output.Write([]byte{0}) // the relay's exit ends input too
		}
	}
}

// workerWatchdog receives a worker's heartbeats.
type workerWatchdog struct{ missedCount atomic.Int32 }

func (w *workerWatchdog) Write(heartbeats []byte) (int, error) {
	w.missedCount.Store(0)
	return len(heartbeats), nil
}

// watchHeartbeats calls cancel once they have stopped. It returns when ctx ends.
func (w *workerWatchdog) watchHeartbeats(ctx context.Context, cancel context.CancelCauseFunc) {
	for clock.Sleep(ctx, heartbeatInterval) {
		if w.missedCount.Add(1) > maxMissedHeartbeats {
			cancel(fmt.Errorf("no heartbeat for %s", maxMissedHeartbeats*heartbeatInterval))
		}
	}
}

// runTask executes a task in a child process, whose memory and CPU time are then not the relay's.
func (c Cache) runTask(ctx context.Context, t task) error {
	t.Cache = c
	if len(c.WorkerCommand) == 0 {
		return t.execute(ctx)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var watchdog workerWatchdog
	go watchdog.watchHeartbeats(ctx, cancel)
	command := exec.CommandContext(ctx, c.WorkerCommand[0], c.WorkerCommand[1:]...)
	command.Args[0] = os.Args[0]
	command.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool {
		name, _, _ := strings.Cut(variable, "=")
		return name == "GOMAXPROCS" || name == "GOMEMLIMIT" || name == "GOGC" // tuned for the relay
	})
	// Linux keeps a priority per thread. That of a process group covers all of its threads.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	var diagnostics bytes.Buffer
	command.Stdout, command.Stderr = &watchdog, &diagnostics
	input, err := command.StdinPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return fmt.Errorf("start worker: %w", err)
	}
	if !c.IsUrgent {
		_ = unix.Setpriority(unix.PRIO_PGRP, command.Process.Pid, workerNiceness) // fails if already lower
	}
	raiseOOMScore(command.Process.Pid)
	_ = json.NewEncoder(input).Encode(t) // Wait reports an early exit
	if err := command.Wait(); err != nil {
		if bytes.Contains(diagnostics.Bytes(), []byte("SIGBUS")) { // the runtime's report of a failed read of a mapping
			c.RemoveUnreadableFiles(ctx)
		}
		return fmt.Errorf("%s worker: %w: %.500s", t.Kind, cmp.Or(context.Cause(ctx), err), bytes.TrimSpace(diagnostics.Bytes()))
	}
	return nil
}
