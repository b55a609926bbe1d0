package cache

import (
	"bytes"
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
	"syscall"

	"golang.org/x/sys/unix"
)

// WorkerSubcommand is the hidden subcommand of hypermesh that calls RunWorker.
const WorkerSubcommand = "epoch-worker"

// workerNiceness gives a worker a tenth of a contended core: forwarding comes first, and an epoch
// still completes on a saturated machine.
const workerNiceness = 10

// workerGCPercent keeps the peak memory near the live size. Collections are cheap, because the heap
// is a few large arrays without pointers.
const workerGCPercent = 5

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

// RunWorker executes the task on input. It returns early at the end of input, when the relay has
// exited; the process must then exit too.
func RunWorker(ctx context.Context, input io.Reader) error {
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
	return <-result
}

// runTask executes a task in a child process, whose memory and CPU time are then not the relay's.
func (c Cache) runTask(ctx context.Context, t task) error {
	t.Cache = c
	if len(c.WorkerCommand) == 0 {
		return t.execute(ctx)
	}
	command := exec.CommandContext(ctx, c.WorkerCommand[0], c.WorkerCommand[1:]...)
	command.Args[0] = os.Args[0]
	command.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool {
		name, _, _ := strings.Cut(variable, "=")
		return name == "GOMAXPROCS" || name == "GOMEMLIMIT" || name == "GOGC" // tuned for the relay
	})
	// Linux keeps a priority per thread. That of a process group covers all of its threads.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	var diagnostics bytes.Buffer
	command.Stderr = &diagnostics
	input, err := command.StdinPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return fmt.Errorf("start worker: %w", err)
	}
	_ = unix.Setpriority(unix.PRIO_PGRP, command.Process.Pid, workerNiceness) // fails if already lower
	_ = json.NewEncoder(input).Encode(t)                                      // Wait reports an early exit
	if err := command.Wait(); err != nil {
		return fmt.Errorf("%s worker: %w: %.500s", t.Kind, err, bytes.TrimSpace(diagnostics.Bytes()))
	}
	return nil
}
