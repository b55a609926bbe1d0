package udp

import (
	"errors"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// connection keeps the socket out of Go's poller, which would also wake the process whenever the
// network interface has finished sending a datagram. The poller watches an epoll instance instead,
// which reports only input, and nothing while the socket is polled (journal/relay-runtime.md).
type connection struct {
	batchSender
	batchReceiver
	socketFile, epollFile             *os.File
	socketDescriptor, epollDescriptor int
}

// adoptConnection closes original, also on failure.
func adoptConnection(original *net.UDPConn) (*connection, error) {
	defer original.Close()
	c := &connection{}
	if err := c.openFiles(original); err != nil {
		_ = c.close()
		return nil, err
	}
	socket, _ := c.socketFile.SyscallConn() // fails only for a nil file
	c.batchReceiver.socket = socket
	return c, c.configureSender(socket)
}

func (c *connection) openFiles(original syscall.Conn) error {
	raw, err := original.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) { c.socketDescriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	if err = errors.Join(controlErr, err); err != nil {
		return err
	}
	if c.socketFile, err = wrapDescriptor(c.socketDescriptor, "udp", false); err != nil {
		return err
	}
	if c.epollDescriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return os.NewSyscallError("epoll_create1", err)
	}
	if c.epollFile, err = wrapDescriptor(c.epollDescriptor, "epoll", true); err != nil {
		return err
	}
	_ = unix.SetsockoptInt(c.socketDescriptor, unix.SOL_UDP, unix.UDP_GRO, 1) // absent before Linux 5.0
	return c.setPolled(false)
}

// wrapDescriptor relies on os.NewFile, which adds only a non-blocking descriptor to Go's poller.
func wrapDescriptor(descriptor int, name string, usesPoller bool) (*os.File, error) {
	err := unix.SetNonblock(descriptor, usesPoller)
	return os.NewFile(uintptr(descriptor), name), os.NewSyscallError("fcntl", err)
}

func (c *connection) setPolled(isPolled bool) error {
	operation, event := unix.EPOLL_CTL_ADD, unix.EpollEvent{Events: unix.EPOLLIN}
	if isPolled {
		operation = unix.EPOLL_CTL_DEL
	}
	_, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(c.epollDescriptor), uintptr(operation),
		uintptr(c.socketDescriptor), uintptr(unsafe.Pointer(&event)), 0, 0)
	if errno != 0 {
		return os.NewSyscallError("epoll_ctl", errno)
	}
	return nil
}

func (c *connection) close() error { return errors.Join(c.epollFile.Close(), c.socketFile.Close()) }
