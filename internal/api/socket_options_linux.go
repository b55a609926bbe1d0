package api

import (
	"time"

	"golang.org/x/sys/unix"
)

// peerCloseEvent is the event of poll(2) for a socket whose peer has closed it.
const peerCloseEvent = unix.POLLRDHUP

// setRetransmissionTimeout makes the kernel close a connection whose data stays unacknowledged for timeout.
func setRetransmissionTimeout(descriptor int, timeout time.Duration) error {
	return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}
