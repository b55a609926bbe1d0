package cache

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/filelock"
	"mosaiccommons.example/hypermesh/internal/smallfile"
)

const (
	lockSuffix   = ".lock"
	markerSuffix = ".verified"
	// markerLifetime is how long one verification of a file serves every process.
	markerLifetime    = 2 * time.Minute
	heartbeatInterval = time.Second
	// heartbeatTimeout is how long waiters tolerate a lock holder that is suspended.
	heartbeatTimeout = 8 * time.Second
	minPollInterval  = 5 * time.Millisecond
	maxPollInterval  = 250 * time.Millisecond
)

// ensureFile returns once the file at path is marked as verified. Normally only one of the callers
// on the machine runs produce, which must verify or replace the file and mark it. Files are replaced
// atomically by identical content, so the lock saves work but is not needed for correctness.
func ensureFile(ctx context.Context, path string, produce func() error) error {
	return ensure(ctx, path, func() bool { return isVerified(path) }, produce)
}

// ensure is ensureFile for any condition. path only names the lock.
func ensure(ctx context.Context, path string, isDone func() bool, produce func() error) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	watcher := lockWatcher{path: path + lockSuffix}
	for interval := minPollInterval; !isDone(); interval = min(2*interval, maxPollInterval) {
		lock, err := filelock.Open(watcher.path, os.O_CREATE|os.O_RDWR, fileMode, filelock.Exclusive)
		if err == nil {
			return produceLocked(lock, isDone, produce)
		} else if !errors.Is(err, filelock.ErrHeld) {
			return produce() // intact files stay usable on a full or read-only disk
		}
		watcher.removeIfStale()
		if !clock.Sleep(ctx, interval) {
			return ctx.Err()
		}
	}
	return nil
}

func produceLocked(lock *os.File, isDone func() bool, produce func() error) error {
	defer lock.Close()
	if isDone() {
		return nil
	}
	result := make(chan error, 1)
	go func() { result <- produce() }()
	heartbeats := time.Tick(heartbeatInterval)
	for {
		_ = os.Chtimes(lock.Name(), time.Time{}, time.Now()) // without it, another process repeats the work
		select {
		case err := <-result:
			return err
		case <-heartbeats:
		}
	}
}

// lockWatcher detects a lock whose holder has stopped its heartbeat, by the waiter's monotonic clock.
type lockWatcher struct {
	path      string
	observed  fs.FileInfo
	changedAt time.Time
}

// removeIfStale unlinks a stale lock file. The waiters then compete for a new one, so that one of
// them takes over rather than all.
func (w *lockWatcher) removeIfStale() {
	current, err := os.Stat(w.path)
	switch {
	case err != nil:
	case !os.SameFile(current, w.observed) || !current.ModTime().Equal(w.observed.ModTime()):
		w.observed, w.changedAt = current, time.Now()
	case time.Since(w.changedAt) > heartbeatTimeout:
		_ = os.Remove(w.path) // another waiter may have been first
	}
}

// markVerified records that the file at path is intact now. If that fails, as on a full disk,
// the only consequence is another verification.
func markVerified(path string) {
	_ = os.WriteFile(path+markerSuffix, []byte(describeFile(path)), fileMode)
}

// isVerified reports whether the file was verified recently and has not been touched since.
func isVerified(path string) bool {
	marker, err := os.Stat(path + markerSuffix)
	if err != nil || time.Since(marker.ModTime()).Abs() > markerLifetime {
		return false
	}
	description, _ := smallfile.Read(path + markerSuffix)
	return len(description) > 0 && string(description) == describeFile(path)
}

// describeFile returns a text that changes when the file is written to, replaced or restored from
// a backup. It is empty if the file does not exist.
func describeFile(path string) string {
	var status unix.Stat_t
	if unix.Stat(path, &status) != nil {
		return ""
	}
	return fmt.Sprintln(status.Ino, status.Size, status.Mtim.Nano(), status.Ctim.Nano())
}
