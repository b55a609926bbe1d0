package api

import (
	"time"

	"golang.org/x/sys/unix"
)

// setRetransmissionTimeout makes the kernel close a connection whose data stays unacknowledged for timeout.
func setRetransmissionTimeout(descriptor int, timeout time.Duration) error {
	return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, int(timeout.Seconds()))
}
