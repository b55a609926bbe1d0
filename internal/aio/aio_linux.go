package aio

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Values of Request.Command and Request.Flags.
const (
	commandSync        = 2
	commandSyncData    = 3
	CommandWriteVector = 8
	FlagEventFD        = 1
)

// Request is the kernel's struct iocb on a little-endian machine.
type Request struct {
	Tag                    uint64
	_, WriteFlags          uint32
	Command, _             uint16
	Descriptor             uint32
	Address, Size          uint64
	Offset, _              int64
	Flags, EventDescriptor uint32
}

// Event is the kernel's struct io_event. A negative Result is an error number.
type Event struct {
	Tag, _    uint64
	Result, _ int64
}

// Context is a kernel queue of requests. The zero value is none.
type Context uintptr

// NewContext takes slotCount of the fs.aio-max-nr slots that all processes of a machine share.
func NewContext(slotCount int) (context Context, err error) {
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, uintptr(slotCount), uintptr(unsafe.Pointer(&context)), 0); errno != 0 {
		return 0, os.NewSyscallError("io_setup", errno)
	}
	return context, nil
}

// Submit reports whether the kernel has taken request. A write can block on a stalled disk, even with RWF_NOWAIT; see Submitter.
func (c Context) Submit(request *Request) bool {
	count, _, _ := unix.Syscall(unix.SYS_IO_SUBMIT, uintptr(c), 1, uintptr(unsafe.Pointer(&request)))
	return count == 1
}

// PollEvents returns the prefix of events that it has filled, and never waits. It makes a raw system call.
func (c Context) PollEvents(events []Event) []Event {
	for {
		var timeout unix.Timespec
		count, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, uintptr(c), 1, uintptr(len(events)),
			uintptr(unsafe.Pointer(&events[0])), uintptr(unsafe.Pointer(&timeout)), 0)
		if errno != unix.EINTR {
			return events[:max(int(count), 0)]
		}
	}
}

// AwaitEvents is PollEvents, but waits up to timeout until it can fill events. It keeps its processor meanwhile.
func (c Context) AwaitEvents(events []Event, timeout time.Duration) []Event {
	converted := unix.NsecToTimespec(int64(max(timeout, 0)))
	count, _, _ := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, uintptr(c), uintptr(len(events)), uintptr(len(events)),
		uintptr(unsafe.Pointer(&events[0])), uintptr(unsafe.Pointer(&converted)), 0)
	return events[:max(int(count), 0)]
}

// awaitResult blocks until the only request in progress completes.
func (c Context) awaitResult() (result int64, errno unix.Errno) {
	var event Event
	for errno = unix.EINTR; errno == unix.EINTR; {
		var count uintptr
		count, _, errno = unix.Syscall6(unix.SYS_IO_GETEVENTS, uintptr(c), 1, 1, uintptr(unsafe.Pointer(&event)), 0, 0)
		if count == 0 {
			errno = unix.EINTR
		}
	}
	return event.Result, errno
}

// Close waits for the requests in progress.
func (c Context) Close() { _, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, uintptr(c), 0, 0) }
