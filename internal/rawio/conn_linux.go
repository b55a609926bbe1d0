package rawio

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxRawWriteSize sends bulk output through ordinary system calls. They wake the monitor thread,
// which then preempts a goroutine that never blocks.
const maxRawWriteSize = 128 << 10

// WrapListener makes the TCP connections of listener use raw system calls.
func WrapListener(listener net.Listener) net.Listener { return rawListener{listener} }

type rawListener struct{ net.Listener }

func (l rawListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return WrapConnection(accepted), nil
}

// WrapConnection makes an open TCP connection use raw system calls. It returns any other unchanged.
func WrapConnection(opened net.Conn) net.Conn {
	tcp, isTCP := opened.(*net.TCPConn)
	if !isTCP {
		return opened
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return opened
	}
	return &connection{tcp, newTransfer("read", unix.SYS_READ, raw.Read), newTransfer("write", unix.SYS_WRITE, raw.Write)}
}

type connection struct {
	*net.TCPConn
	reading, writing *transfer
}

func (c *connection) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	c.reading.mutex.Lock()
	defer c.reading.mutex.Unlock()
	size, err := c.reading.run(buffer)
	if size == 0 && err == nil {
		err = io.EOF
	}
	return size, err
}

func (c *connection) Write(buffer []byte) (written int, err error) {
	c.writing.mutex.Lock()
	defer c.writing.mutex.Unlock()
	if len(buffer) > maxRawWriteSize {
		return c.TCPConn.Write(buffer)
	}
	for written < len(buffer) && err == nil {
		var size int
		size, err = c.writing.run(buffer[written:])
		written += size
	}
	return written, err
}

// transfer is one direction of a non-blocking descriptor. The argument and results of attempt
// are fields, so that run allocates no closure.
type transfer struct {
	mutex   sync.Mutex
	name    string
	poll    func(attempt func(descriptor uintptr) bool) error
	attempt func(descriptor uintptr) bool
	buffer  []byte
	size    uintptr
	errno   syscall.Errno
}

func newTransfer(name string, trap uintptr, poll func(func(uintptr) bool) error) *transfer {
	t := &transfer{name: name, poll: poll}
	t.attempt = func(descriptor uintptr) bool {
		for t.errno = unix.EINTR; t.errno == unix.EINTR; {
			t.size, _, t.errno = unix.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(&t.buffer[0])), uintptr(len(t.buffer)))
		}
		return t.errno != unix.EAGAIN
	}
	return t
}

// run waits until it can transfer a prefix of buffer, which must not be empty.
func (t *transfer) run(buffer []byte) (int, error) {
	t.buffer = buffer
	err := t.poll(t.attempt)
	t.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case t.errno != 0:
		return 0, &net.OpError{Op: t.name, Err: os.NewSyscallError(t.name, t.errno)}
	}
	return int(t.size), nil
}
