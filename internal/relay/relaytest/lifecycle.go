package relaytest

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync/atomic"
	"testing/synctest"
	"time"

	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/relay"
)

// rebootUptime is the time from a boot to the first possible start of a relay.
const rebootUptime = time.Second

// run is one call of relay.Run.
type run struct {
	process   *process
	terminate context.CancelFunc // as SIGTERM does
	signals   atomic.Pointer[chan<- os.Signal]
	exited    chan struct{}
	// These are valid once exited is closed.
	err             error
	isErrorExpected bool
}

func (r *run) hasExited() bool { return isClosed(r.exited) }

func (r *run) hasUnexpectedError() bool { return r.hasExited() && r.err != nil && !r.isErrorExpected }

func (r *run) watchSignals(signals chan<- os.Signal) (stop func()) {
	r.signals.Store(&signals)
	return func() { r.signals.Store(nil) }
}

func (r *run) sendSignal(signal os.Signal) {
	if signals := r.signals.Load(); signals != nil {
		*signals <- signal
	}
}

// IsRunning reports whether the relay has a process, which may be paused.
func (r *Relay) IsRunning() bool { return r.run != nil && !r.run.hasExited() }

// Start starts a process, and waits until it serves the API or has exited. The relay need not be ready then.
// An exit with an error fails the test, unless the test calls WaitForExit.
func (r *Relay) Start() {
	if r.IsRunning() {
		Failf("%s is running, expected it to be stopped before Start", r)
	} else if r.run != nil && r.run.hasUnexpectedError() {
		Failf("%s has exited: %v", r, r.run.err)
	}
	r.mesh.Logf("%s: start", r)
	Check(os.MkdirAll(r.Memory.Path, 0o700))
	current := &run{process: r.machine.newProcess(), exited: make(chan struct{})}
	var ctx context.Context
	ctx, current.terminate = context.WithCancel(context.WithoutCancel(current.process.newContext()))
	r.run = current
	if token, err := r.getDirectory().ReadAdminToken(); err == nil { // a machine replaces it when it leaves its group
		r.Admin = r.Client.Admin(token)
	}
	go func() {
		defer close(current.exited)
		current.err = relay.Run(ctx, r.newPlatform(current), r.getDirectory(), r.newLogger(current.process))
		current.process.kill()
	}()
	WaitUntil(fmt.Sprint(r, " serves its API"), func() bool { return !r.IsRunning() || r.Client.CheckHealth(r.mesh.t.Context()) == nil })
}

func (r *Relay) newPlatform(current *run) relay.Platform {
	p := current.process
	return relay.Platform{
		Clock: p, Network: p, VolatileDirectory: r.Memory.Path, WatchConditions: current.watchSignals,
		IsBootIDReplaced: r.IsBootIDReplaced,
		OpenDirectory: func(path string, post disk.Post) (disk.Directory, func(), error) {
			device := r.Data
			if strings.HasPrefix(path, r.Keys.Path) {
				device = r.Keys
			}
			return &directory{device, p, path, post}, func() {}, os.MkdirAll(path, 0o700)
		},
	}
}

func (r *Relay) newLogger(p *process) *slog.Logger {
	omitTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Attr{}
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(logWriter{r, p}, &slog.HandlerOptions{ReplaceAttr: omitTime}))
}

// logWriter takes the log lines of a process until it is killed.
type logWriter struct {
	relay   *Relay
	process *process
}

func (w logWriter) Write(line []byte) (int, error) {
	if w.process.isKilled() {
		return len(line), nil
	}
	w.relay.mesh.Logf("%s: %s", w.relay, line[:len(line)-1])
	return w.relay.log.Write(line)
}

// Stop ends the process as SIGTERM does, and waits for its exit.
func (r *Relay) Stop() {
	r.mesh.Logf("%s: stop", r)
	r.Resume()
	r.run.terminate()
	Check(r.WaitForExit())
}

// Restart stops the relay if it runs, starts it, and waits until it is ready.
func (r *Relay) Restart() {
	if r.IsRunning() {
		r.Stop()
	}
	r.Start()
	r.WaitUntilReady()
}

// WaitForExit returns the error with which the process exits, or has exited.
func (r *Relay) WaitForExit() error {
	select {
	case <-r.run.exited:
	case <-time.After(DefaultTimeout):
		Failf("timeout after %v: expected that %s exits", DefaultTimeout, r)
	}
	r.run.isErrorExpected = true
	return r.run.err
}

// Kill ends the process, if there is one, as SIGKILL does.
func (r *Relay) Kill() {
	if synctest.Wait(); !r.IsRunning() {
		return
	}
	r.mesh.Logf("%s: kill", r)
	// The goroutines still run to their end. Their changes to the files outside the Platform are undone.
	keys, memory := r.Keys.BackUp(), r.Memory.BackUp()
	r.run.process.kill()
	r.Resume()
	_ = r.WaitForExit() // the error is that of the closed socket
	synctest.Wait()
	keys.RestoreInPlace()
	memory.RestoreInPlace()
}

// Reboot stops the relay if it runs, and restarts its machine. It does not start the relay.
func (r *Relay) Reboot() {
	if r.IsRunning() {
		r.Stop()
	}
	r.mesh.Logf("%s: boot", r)
	r.Keys.syncWrites()
	r.Data.syncWrites()
	r.Memory.Wipe()
	r.machine.boot(rebootUptime)
}

// LosePower is Kill, the loss of all unsynced writes, and Reboot.
func (r *Relay) LosePower() {
	r.Kill()
	r.Keys.undoUnsyncedWrites()
	r.Data.undoUnsyncedWrites()
	r.Reboot()
}

// ChangeAddress gives the machine of a stopped relay an address that no peer knows. It replaces Client and Admin.
func (r *Relay) ChangeAddress() {
	address := r.mesh.network.allocateAddress()
	r.machine.mutex.Lock()
	r.machine.address = address
	r.machine.mutex.Unlock()
	r.connectClients()
}

// Pause stops the process as SIGSTOP does, until Resume. The timeouts of its HTTP servers still run.
func (r *Relay) Pause() {
	synctest.Wait()
	r.mesh.Logf("%s: pause", r)
	r.run.process.pause()
}

// Resume ends a Pause.
func (r *Relay) Resume() { r.run.process.resume(false) }

// Suspend suspends the machine for duration, and returns when it has resumed.
func (r *Relay) Suspend(duration time.Duration) {
	r.Pause()
	time.Sleep(duration)
	r.run.process.resume(true)
}
