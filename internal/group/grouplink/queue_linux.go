package grouplink

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A connection has a queue if over maxUnsentBytes wait in its socket, or its round trip exceeds twice the shortest by maxQueueingDelay.
const (
	maxUnsentBytes   = 32 << 10
	maxQueueingDelay = 50 * time.Millisecond
)

// hasQueue reports whether the data of a TCP connection waits for the network. It asks the kernel, because a round trip
// between two processes also shows their lack of CPU time, which a slower catch-up would prolong.
func hasQueue(connection net.Conn) (isQueued bool) {
	socket, isSocket := connection.(syscall.Conn)
	if !isSocket {
		return false
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // it fails once the link has ended
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				roundTrip, shortest := time.Duration(info.Rtt)*time.Microsecond, time.Duration(info.Min_rtt)*time.Microsecond
				isQueued = info.Notsent_bytes > maxUnsentBytes || roundTrip > 2*shortest+maxQueueingDelay
			}
		})
	}
	return isQueued
}
