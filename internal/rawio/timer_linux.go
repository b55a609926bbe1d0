package rawio

import (
	"os"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	maxDelay      = 365 * 24 * time.Hour // fits the 32-bit seconds of the smallest platform
	maxSuspension = 50 * time.Millisecond
)

// Timer calls a function on its own goroutine after a delay. Reset and Close must be serialised.
type Timer struct {
	file       *os.File
	descriptor int
}

// NewTimer returns a stopped timer that calls expire each time it runs out.
//
// If expire has reset the timer it may return true. The timer then lets the runnable goroutines
// run, and sleeps until it expires without releasing its processor. With GOMAXPROCS 1 that
// suspends the whole program, so the delay must be short.
func NewTimer(expire func() (suspend bool)) (*Timer, error) {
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
		suspended := false
		_ = raw.Read(func(descriptor uintptr) bool {
			var expirationCount uint64
			if _, _, errno := unix.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(&expirationCount)), 8); errno != 0 {
				return false
			}
			if suspended {
				runtime.Gosched() // to the goroutines whose input arrived meanwhile
			}
			if suspended = expire(); suspended {
				runtime.Gosched()
				awaitReadable(descriptor)
			}
			return false
		})
	}()
	return timer, nil
}

// awaitReadable blocks the thread and its processor. It defers SIGURG, with which the runtime would
// preempt it after 10 ms. Any other signal ends the wait early.
func awaitReadable(descriptor uintptr) {
	signalMask := uint64(1) << (unix.SIGURG - 1)
	request, timeout := unix.PollFd{Fd: int32(descriptor), Events: unix.POLLIN}, unix.NsecToTimespec(int64(maxSuspension))
	_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&request)), 1, uintptr(unsafe.Pointer(&timeout)),
		uintptr(unsafe.Pointer(&signalMask)), unsafe.Sizeof(signalMask), 0)
}

// Reset replaces the running delay. It must not be called after Close.
func (t *Timer) Reset(delay time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(min(max(delay, 1), maxDelay)))} // 0 would disarm it
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(t.descriptor), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}

// Close stops the timer. It may wait for a running call of expire.
func (t *Timer) Close() { t.file.Close() }
