package aio

import (
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Submitter submits requests on a thread of its own, because io_submit blocks on a stalled disk.
//
// A goroutine for each request would wake the runtime's monitor thread and move a processor between threads,
// which is a fifth of a quiet relay's CPU (journal/quiet-disk-calls.md). So the runtime takes this thread to be
// in one endless system call, as it does a thread that runs C code. A pipe brings it each request's address.
type Submitter struct {
	context           Context
	requests          []Request
	readEnd, writeEnd int
	done              chan struct{}

	next uintptr // the address of a Request; owned by the thread
}

// StartSubmitter takes at most 512 requests, so that their addresses fit the pipe. It calls refuse, on another
// goroutine, with the index of each one that the kernel does not take.
func StartSubmitter(context Context, requests []Request, refuse func(index int, errno unix.Errno)) (*Submitter, error) {
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("pipe2", err)
	}
	s := &Submitter{context: context, requests: requests, readEnd: ends[0], writeEnd: ends[1], done: make(chan struct{})}
	go func() {
		defer close(s.done)
		for errno := s.submitRequests(); errno != 0; errno = s.submitRequests() {
			refuse(int((s.next-s.getAddress(0))/unsafe.Sizeof(Request{})), errno)
		}
	}()
	return s, nil
}

// Submit returns at once. The request at index must stay unchanged until it has completed or been refused.
func (s *Submitter) Submit(index int) {
	address := s.getAddress(index)
	for errno := unix.EINTR; errno == unix.EINTR; {
		_, _, errno = unix.RawSyscall(unix.SYS_WRITE, uintptr(s.writeEnd), uintptr(unsafe.Pointer(&address)), unsafe.Sizeof(address))
	}
}

func (s *Submitter) getAddress(index int) uintptr { return uintptr(unsafe.Pointer(&s.requests[index])) }

// Close waits until every request has been submitted or refused.
func (s *Submitter) Close() {
	_ = unix.Close(s.writeEnd)
	<-s.done
	_ = unix.Close(s.readEnd)
}

// submitRequests returns the error for s.next, or 0 once the pipe is closed. It runs without a processor,
// and so must neither grow its stack, nor allocate, nor store a pointer.
//
//go:nosplit
//go:norace
func (s *Submitter) submitRequests() (errno unix.Errno) {
	enterBlockingSystemCall()
	for errno == 0 || errno == unix.EINTR {
		var size uintptr
		if size, _, errno = syscall.RawSyscall(unix.SYS_READ, uintptr(s.readEnd), uintptr(unsafe.Pointer(&s.next)), unsafe.Sizeof(s.next)); size == 0 {
			break
		}
		if errno == 0 {
			if _, _, errno = syscall.RawSyscall(unix.SYS_IO_SUBMIT, uintptr(s.context), 1, uintptr(unsafe.Pointer(&s.next))); errno != 0 {
				break
			}
		}
	}
	exitSystemCall()
	return errno
}

// The runtime documents that these two keep their names and signatures (go.dev/issue/67401).

//go:linkname enterBlockingSystemCall runtime.entersyscallblock
func enterBlockingSystemCall()

//go:linkname exitSystemCall runtime.exitsyscall
func exitSystemCall()
