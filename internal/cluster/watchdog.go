package cluster

import (
	"fmt"
	"io"
	"os/exec"
	"syscall"
)

// watchdogScript kills its own process group when its standard input ends. SIGHUP is ignored
// because the kernel sends it to an orphaned group that has a paused member.
const watchdogScript = `trap '' HUP; read line; kill -s KILL 0`

// watchdog leads the process group of the relays and their children. The launcher holds the only
// write end of its input, so the group dies with the launcher, even after SIGKILL.
type watchdog struct {
	command *exec.Cmd
	input   io.Closer
}

func startWatchdog() (*watchdog, error) {
	command := exec.Command("/bin/sh", "-c", watchdogScript)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, err := command.StdinPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("start the relays' watchdog: %w", err)
	}
	return &watchdog{command, input}, nil
}

// getRelayAttributes puts a relay in the watchdog's group or, without a watchdog, in a new session.
func (w *watchdog) getRelayAttributes() *syscall.SysProcAttr {
	if w == nil {
		return &syscall.SysProcAttr{Setsid: true}
	}
	return &syscall.SysProcAttr{Setpgid: true, Pgid: w.command.Process.Pid}
}

// killGroup ends whatever is left of the group.
func (w *watchdog) killGroup() {
	if w != nil {
		w.input.Close()
		_ = w.command.Wait() // it always dies of its own signal
	}
}
