package udp

import (
	"errors"
	"net"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// polling lets a socket leave Go's poller. While a descriptor is in it, every datagram wakes a thread, even if no goroutine
// waits. Only closing a descriptor removes it, so the socket has a second one, which is never in the poller.
type polling struct {
	unpolled *os.File

	mutex    sync.Mutex // guards the Socket's connection, which is closed while the socket is not polled
	isClosed bool
}

// openRaw returns the descriptor for calls that never wait.
func (s *Socket) openRaw() (syscall.RawConn, error) {
	polled, err := s.connection.SyscallConn()
	if err != nil {
		return nil, err
	}
	controlErr := polled.Control(func(descriptor uintptr) {
		var duplicate int
		if duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0); err == nil {
			err = unix.SetNonblock(duplicate, false) // or NewFile would add it to the poller
			s.unpolled = os.NewFile(uintptr(duplicate), "udp")
			err = errors.Join(err, unix.SetNonblock(duplicate, true))
		}
	})
	if err := errors.Join(controlErr, err); err != nil {
		return nil, err
	}
	return s.unpolled.SyscallConn()
}

// awaitDatagrams calls receive whenever datagrams have arrived, until it returns true.
func (s *Socket) awaitDatagrams(receive func(descriptor uintptr) (isDone bool)) error {
	polled, err := s.connection.SyscallConn()
	if err != nil {
		return err
	}
	return polled.Read(receive)
}

// rejoinPoller fails if the process has no descriptor left, or the socket is closed.
func (s *Socket) rejoinPoller() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return net.ErrClosed
	}
	connection, err := net.FilePacketConn(s.unpolled)
	if err == nil {
		s.connection = connection.(*net.UDPConn)
	}
	return err
}

// Close closes the socket, which makes Receive return net.ErrClosed.
func (s *Socket) Close() error {
	s.mutex.Lock()
	s.isClosed = true
	connection := s.connection
	s.mutex.Unlock()
	connection.Close()
	return s.unpolled.Close()
}
