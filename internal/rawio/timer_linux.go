package rawio

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxDelay fits the 32-bit seconds of the smallest platform.
const maxDelay = 365 * 24 * time.Hour

// Timer calls a function on its own goroutine after a delay. Reset and Close must be serialised.
type Timer struct {
	file       *os.File
	descriptor int
}

// NewTimer returns a stopped timer that calls expire each time it runs out.
func NewTimer(expire func()) (*Timer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	timer := &Timer{os.NewFile(uintptr(descriptor), "timerfd"), descriptor}
	raw, err := timer.file.SyscallConn()
	if err != nil {
		timer.Close()
		return nil, err
	}
	go func() {
		// The callback always waits for the poller again, so other descriptors get their turn even
		// if expire keeps setting a delay of zero. Read returns when the timer is closed.
		_ = raw.Read(func(descriptor uintptr) bool {
			var expirationCount uint64
			if _, _, errno := unix.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(&expirationCount)), 8); errno == 0 {
				expire()
			}
			return false
		})
	}()
	return timer, nil
}

// Reset replaces the running delay. It must not be called after Close.
func (t *Timer) Reset(delay time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(min(max(delay, 1), maxDelay)))} // 0 would disarm it
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(t.descriptor), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}

// Close stops the timer. It may wait for a running call of expire.
func (t *Timer) Close() { t.file.Close() }
