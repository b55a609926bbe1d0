package cli

import (
	"bytes"
	"io"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

const (
	maxQueuedWrites = 4096
	flushTimeout    = 2 * time.Second
)

// QueueOutput keeps a closed or stalled reader of the command's output from ending or blocking the
// process. Once standard error accepts data after writes were dropped, reportDropped gets it and their count.
func QueueOutput(command *cobra.Command, reportDropped func(output io.Writer, count int64)) {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // writes then fail with EPIPE
	root := command.Root()
	root.SetOut(newQueuedWriter(root.OutOrStdout(), func(io.Writer, int64) {}))
	root.SetErr(newQueuedWriter(root.ErrOrStderr(), reportDropped))
}

// flushOutput waits up to flushTimeout for each writer that QueueOutput installed.
func flushOutput(root *cobra.Command) {
	for _, output := range []io.Writer{root.OutOrStdout(), root.ErrOrStderr()} {
		if queued, ok := output.(*queuedWriter); ok {
			queued.flushQueue(flushTimeout)
		}
	}
}

// queuedWriter writes on its own goroutine, and drops writes while maxQueuedWrites wait.
type queuedWriter struct {
	output       io.Writer
	tasks        chan func()
	droppedCount atomic.Int64
}

func newQueuedWriter(output io.Writer, reportDropped func(io.Writer, int64)) *queuedWriter {
	w := &queuedWriter{output: output, tasks: make(chan func(), maxQueuedWrites)}
	go func() {
		for runTask := range w.tasks {
			runTask()
			if count := w.droppedCount.Swap(0); count > 0 {
				reportDropped(output, count)
			}
		}
	}()
	return w
}

// Write never blocks or fails.
func (w *queuedWriter) Write(data []byte) (int, error) {
	data = bytes.Clone(data)
	select {
	case w.tasks <- func() { _, _ = w.output.Write(data) }: // there is no other place to report an error
	default:
		w.droppedCount.Add(1)
	}
	return len(data), nil
}

func (w *queuedWriter) flushQueue(timeout time.Duration) {
	flushed, expired := make(chan struct{}), time.After(timeout)
	select {
	case w.tasks <- func() { close(flushed) }:
	case <-expired:
		return
	}
	select {
	case <-flushed:
	case <-expired:
	}
}
