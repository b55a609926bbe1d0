package disk

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"mosaiccommons.example/hypermesh/internal/rawio"
)

const (
	// measurementLifetime limits a busy log to a hundred statfs calls a second.
	measurementLifetime = 10 * time.Millisecond
	// measurementTimeout is the longest that a caller, who holds the driver's mutex, waits for one.
	measurementTimeout = 20 * time.Millisecond
)

// spaceMeter measures a file system's free space on another goroutine, because statfs on NFS and FUSE waits for
// a server. While that is slow, callers get the last result without waiting.
type spaceMeter struct {
	measure func() (freeBytes int64, err error)

	mutex     sync.Mutex
	freeBytes int64
	err       error
	expiresAt time.Time
	isSlow    bool // the last measurement exceeded measurementTimeout
	isPending bool
}

// newSpaceMeter waits for the first measurement.
func newSpaceMeter(measure func() (int64, error)) *spaceMeter {
	m := &spaceMeter{measure: measure}
	m.updateResult()
	return m
}

// updateResult blocks for as long as the file system does.
func (m *spaceMeter) updateResult() {
	startedAt := time.Now()
	freeBytes, err := m.measure()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// Of two concurrent measurements, the one that started later counts.
	if expiresAt := startedAt.Add(measurementLifetime); !expiresAt.Before(m.expiresAt) {
		m.freeBytes, m.err, m.expiresAt = freeBytes, err, expiresAt
	}
	m.isSlow = time.Since(startedAt) > measurementTimeout
}

func (m *spaceMeter) getFreeBytes() (int64, error) {
	if done := m.startMeasurement(); done != nil {
		select {
		case <-done:
		case <-time.After(measurementTimeout):
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.freeBytes, m.err
}

// startMeasurement returns nil unless it has started one that is worth waiting for.
func (m *spaceMeter) startMeasurement() <-chan struct{} {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isPending || time.Now().Before(m.expiresAt) {
		return nil
	}
	m.isPending = true
	done := make(chan struct{})
	go func() {
		defer close(done)
		m.updateResult()
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.isPending = false
	}()
	if m.isSlow {
		return nil
	}
	return done
}

// spaceSource is the implementation of Directory.FreeBytes.
type spaceSource interface {
	getFreeBytes() (int64, error)
	// updateResult makes getFreeBytes reflect what has been allocated so far. It may block.
	updateResult()
}

func newSpaceSource(path string) spaceSource {
	var status unix.Statfs_t
	if unix.Statfs(path, &status) == nil && isLocalFileSystem(&status) {
		return localSpace{rawio.NewPath(path)}
	}
	return newSpaceMeter(func() (int64, error) {
		var status unix.Statfs_t
		err := unix.Statfs(path, &status)
		return countAvailableBytes(&status), wrapStatfsError(path, err)
	})
}

// localSpace asks a file system that answers from memory. That wakes no thread, whereas a spaceMeter wakes three.
type localSpace struct{ path rawio.Path }

func (s localSpace) getFreeBytes() (int64, error) {
	var status unix.Statfs_t
	err := rawio.ReadFileSystemStatus(s.path, &status)
	return countAvailableBytes(&status), wrapStatfsError(s.path.String(), err)
}

func (localSpace) updateResult() {}

func wrapStatfsError(path string, err error) error {
	if err != nil {
		return &os.PathError{Op: "statfs", Path: path, Err: err}
	}
	return nil
}
