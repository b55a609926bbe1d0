package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/filelock"
)

// lockDescendants opens the file on which every process of the cluster in directory has a shared lock.
func lockDescendants(directory string, mode filelock.Mode) (*os.File, error) {
	return filelock.Open(filepath.Join(directory, launcherDirectory, "descendants.lock"), os.O_CREATE|os.O_RDWR, 0o600, mode)
}

// startChild starts command with its output appended to logPath. The child and its own children inherit the lock of lockDescendants.
func (c *Cluster) startChild(command *exec.Cmd, logPath string) error {
	log, err := os.OpenFile(logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	lock, err := lockDescendants(c.options.Directory, filelock.Shared)
	if err != nil {
		return err
	}
	defer lock.Close()
	command.Stdout, command.Stderr, command.ExtraFiles, command.SysProcAttr = log, log, []*os.File{lock}, c.watchdog.getRelayAttributes()
	return command.Start()
}

// waitForDescendants returns once no process that descends from startChild is left to write to directory.
// An epoch worker has its own process group, and exits only after it has noticed the exit of its relay.
func waitForDescendants(ctx context.Context, directory string) error {
	ctx, cancel := context.WithTimeout(ctx, stopTimeout)
	defer cancel()
	for {
		lock, err := lockDescendants(directory, filelock.Exclusive)
		if err == nil {
			// Close alone leaves the lock to a child that another goroutine has forked, until its exec.
			return errors.Join(syscall.Flock(int(lock.Fd()), syscall.LOCK_UN), lock.Close())
		} else if !errors.Is(err, filelock.ErrHeld) {
			return err
		} else if !clock.Sleep(ctx, 5*time.Millisecond) {
			return fmt.Errorf("a process of the cluster in %s is still running: %w", directory, context.Cause(ctx))
		}
	}
}
