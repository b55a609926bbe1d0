package rawio

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	maxDelay      = 365 * 24 * time.Hour // fits the 32-bit seconds of the smallest platform
	maxSuspension = 50 * time.Millisecond
)

// Timer calls a function on its own goroutine after a delay, which includes any time that the
// machine is suspended. Reset and Close must be serialised.
type Timer struct {
	file       *os.File
	descriptor int
	expire     func() (suspend bool)
	suspend    func(descriptor uintptr) unix.Errno // awaitReadable, except in tests

	// Owned by the goroutine that calls expire.
	isSuspending, wasInterrupted bool
	runQueue                     RunQueue
}

// NewTimer returns a stopped timer that calls expire each time it runs out.
//
// If expire has reset the timer it may return true. The timer then lets the runnable goroutines
// run and, if none remains, sleeps until it expires without releasing its processor. With GOMAXPROCS 1 that
// suspends the whole program, so the delay must be short.
func NewTimer(expire func() (suspend bool)) (*Timer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	timer := &Timer{file: os.NewFile(uintptr(descriptor), "timerfd"), descriptor: descriptor, expire: expire, suspend: awaitReadable}
	raw, err := timer.file.SyscallConn()
	if err != nil {
		timer.Close()
		return nil, err
	}
	go func() { _ = raw.Read(timer.handleReadiness) }() // returns when the timer is closed
	return timer, nil
}

// handleReadiness always waits for the poller again, so other descriptors get their turn even if
// expire keeps setting a delay of zero.
//
// The runtime's monitor thread polls every 10 ms until it sees the processor idle, which it never is
// during a suspension. It reveals itself by interrupting a long suspension with SIGURG. The rest of
// that delay and the next one are then spent in the poller, which lets the monitor go back to sleep.
func (t *Timer) handleReadiness(descriptor uintptr) (done bool) {
	var expirationCount uint64
	if _, _, errno := unix.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(&expirationCount)), 8); errno != 0 {
		return false
	}
	if t.isSuspending {
		t.runQueue.Yield() // to the goroutines whose input arrived meanwhile
	}
	t.isSuspending = t.expire()
	if t.isSuspending {
		t.wasInterrupted = t.runQueue.Yield() && !t.wasInterrupted && t.suspend(descriptor) == unix.EINTR
	}
	return false
}

// awaitReadable blocks the thread and its processor.
func awaitReadable(descriptor uintptr) unix.Errno {
	request, timeout := unix.PollFd{Fd: int32(descriptor), Events: unix.POLLIN}, unix.NsecToTimespec(int64(maxSuspension))
	_, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&request)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	return errno
}

// Reset replaces the running delay. It must not be called after Close.
func (t *Timer) Reset(delay time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(min(max(delay, 1), maxDelay)))} // 0 would disarm it
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(t.descriptor), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}

// Close stops the timer. It may wait for a running call of expire.
func (t *Timer) Close() { t.file.Close() }
