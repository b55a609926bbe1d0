package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/config"
)

const (
	probeTimeout = 5 * time.Second
	logTailSize  = 2000
)

// Process controls the successive processes of one relay, or of one machine of a group. It is safe for concurrent use.
type Process struct {
	*Relay
	*Machine
	Client   *client.Client // of the relay; the machines of a group share one
	CPUs     string         // if not empty, Start confines the relay to this taskset list
	Niceness int            // Start adds it to the launcher's own

	cluster       *Cluster
	machineClient *client.Client // nil unless the relay is a group

	mutex      sync.Mutex
	current    *incarnation // nil before the first start
	startCount int
	pastUsage  Usage // of the incarnations that have exited
}

// incarnation is one run of a relay's command.
type incarnation struct {
	process    *os.Process
	exited     chan struct{}
	exitState  string // empty while it runs
	isStopping bool   // the launcher ended it
	usage      Usage  // the latest sample
}

// getMachineClient returns a client whose health checks concern this process.
func (p *Process) getMachineClient() *client.Client { return cmp.Or(p.machineClient, p.Client) }

func (p *Process) isRunningLocked() bool { return p.current != nil && p.current.exitState == "" }

// IsRunning reports whether the relay has a process, which may be paused.
func (p *Process) IsRunning() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isRunningLocked()
}

// StartCount returns the number of times that this launcher started the relay.
func (p *Process) StartCount() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.startCount
}

// Start starts the relay unless it is running.
func (p *Process) Start() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isRunningLocked() {
		return nil
	}
	command := p.buildCommand()
	if err := p.cluster.startChild(command, p.LogFile); err != nil {
		return fmt.Errorf("start relay %d: %w", p.Index, err)
	}
	p.startCount++
	p.PID, p.current = command.Process.Pid, &incarnation{process: command.Process, exited: make(chan struct{})}
	go p.awaitExit(command, p.current)
	return nil
}

func (p *Process) buildCommand() *exec.Cmd {
	arguments := p.Command
	if p.CPUs != "" {
		arguments = append([]string{"taskset", "--cpu-list", p.CPUs}, arguments...)
	}
	if p.Niceness != 0 {
		arguments = append([]string{"nice", "-n", fmt.Sprint(p.Niceness)}, arguments...)
	}
	return exec.Command(arguments[0], arguments[1:]...)
}

func (p *Process) awaitExit(command *exec.Cmd, run *incarnation) {
	_ = command.Wait() // ProcessState has the outcome
	state := command.ProcessState
	p.mutex.Lock()
	run.exitState = state.String()
	// The kernel's total includes the children that the process waited for.
	p.pastUsage.RelayCPU += max(state.UserTime()+state.SystemTime()-run.usage.EmbeddingCPU, run.usage.RelayCPU)
	p.pastUsage.EmbeddingCPU += run.usage.EmbeddingCPU
	p.pastUsage.SystemCPU += run.usage.SystemCPU
	isCrash := !run.isStopping
	p.mutex.Unlock()
	close(run.exited)
	if isCrash && p.cluster.options.HandleCrash != nil {
		p.cluster.options.HandleCrash(p, p.describeExit(run))
	}
}

func (p *Process) describeExit(run *incarnation) error {
	return fmt.Errorf("relay %d exited (%s); the end of %s is:\n%s", p.Index, run.exitState, p.LogFile, readTail(p.LogFile))
}

func readTail(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, _ = file.Seek(-logTailSize, io.SeekEnd) // a shorter file stays at its start
	tail, _ := io.ReadAll(file)
	return strings.TrimSpace(string(tail))
}

// Signal sends a signal to the relay, if it is running. An exit after SIGTERM or SIGKILL is not a crash.
func (p *Process) Signal(signal syscall.Signal) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isRunningLocked() {
		return
	}
	if signal == syscall.SIGTERM || signal == syscall.SIGKILL {
		p.current.isStopping = true
		p.current.sampleUsage()
	}
	_ = p.current.process.Signal(signal) // it fails only if the process has just exited
}

// WaitExit returns when the relay has no process.
func (p *Process) WaitExit() {
	if run := p.getIncarnation(); run != nil {
		<-run.exited
	}
}

func (p *Process) getIncarnation() *incarnation {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.current
}

// WaitReady polls the relay's current process until it accepts sends. It fails if that process exits.
func (p *Process) WaitReady(ctx context.Context) error {
	run := p.getIncarnation()
	if run == nil {
		return fmt.Errorf("relay %d was not started", p.Index)
	}
	reason := errors.New("no reply")
	for interval := 20 * time.Millisecond; ; interval = min(interval*5/4, 500*time.Millisecond) {
		select {
		case <-run.exited:
			return p.describeExit(run)
		case <-ctx.Done():
			return fmt.Errorf("relay %d is not ready (%w): %w; its log is %s", p.Index, context.Cause(ctx), reason, p.LogFile)
		case <-time.After(interval):
		}
		probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
		err := p.getMachineClient().CheckReady(probeContext)
		cancel()
		if err == nil {
			return nil
		} else if ctx.Err() == nil {
			reason = err
		}
	}
}

// UpdateConditions changes the faults that the relay injects into itself. They take effect at its
// next start, or after Signal(config.ConditionsSignal).
func (m *Machine) UpdateConditions(change func(*config.Conditions)) error {
	conditions, err := m.KeysDirectory.ReadConditions()
	if err != nil {
		return err
	}
	change(&conditions)
	return m.KeysDirectory.WriteConditions(conditions)
}

// countReplicasPerShard counts those that are caught up. It returns 0 if the relay does not answer.
func (p *Process) countReplicasPerShard(ctx context.Context) (count int) {
	status, _ := p.QueryStatus(ctx)
	for _, replica := range status.Replicas {
		if replica.State == "caught_up" {
			count++
		}
	}
	return count / max(len(status.Shards), 1)
}
