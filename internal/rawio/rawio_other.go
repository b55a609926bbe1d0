//go:build !linux

package rawio

import (
	"math"
	"net"
	"time"
)

// WrapListener returns listener.
func WrapListener(listener net.Listener) net.Listener { return listener }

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
