package rawio

import (
	"crypto/rand"
	"math"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// ReadSuspendedTime returns how long the machine has been suspended since it booted.
func ReadSuspendedTime() time.Duration {
	var running, total unix.Timespec
	_, _ = unix.ClockGettime(unix.CLOCK_UPTIME_RAW, &running), unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &total)
	return time.Duration(total.Nano() - running.Nano())
}

// ReadUptime returns the time since the machine booted, including any suspend.
func ReadUptime() time.Duration {
	var total unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &total)
	return time.Duration(total.Nano())
}

// ReadRawUptime returns ReadUptime, which no NTP client slews.
func ReadRawUptime() time.Duration { return ReadUptime() }

// ReadSeed returns random bytes from the kernel.
func ReadSeed() (seed [32]byte) {
	_, _ = rand.Read(seed[:]) // documented never to fail
	return seed
}

// WrapListener returns listener.
func WrapListener(listener net.Listener) net.Listener { return listener }

// WrapConnection returns opened.
func WrapConnection(opened net.Conn) net.Conn { return opened }

// Timer calls a function on its own goroutine after a delay. Reset and Close must be serialised.
type Timer struct{ timer *time.Timer }

// NewTimer returns a stopped timer that calls expire each time it runs out.
// The result of expire has an effect only on Linux.
func NewTimer(expire func() (suspend bool)) (*Timer, error) {
	return &Timer{time.AfterFunc(math.MaxInt64, func() { expire() })}, nil
}

// Reset replaces the running delay. It must not be called after Close.
func (t *Timer) Reset(delay time.Duration) { t.timer.Reset(delay) }

// Close stops the timer.
func (t *Timer) Close() { t.timer.Stop() }
