package disk

import (
	"os"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"mosaiccommons.example/hypermesh/internal/clock"
)

const (
	// aioSlotCount is small because all processes of a machine share fs.aio-max-nr slots.
	aioSlotCount = 8
	// aioMinWriteCount spares a directory that is seldom written its own queue.
	aioMinWriteCount = 32
	// aioMaxWriteSize bounds the time that a submission spends under the driver's mutex.
	aioMaxWriteSize = 2 << 20

	aioCommandWrite = 1
	aioFlagEventFD  = 1
)

// aioRequest is the kernel's struct iocb on a little-endian machine.
type aioRequest struct {
	slotIndex              uint64
	_, writeFlags          uint32
	command, _             uint16
	descriptor             uint32
	address, size          uint64
	offset, _              int64
	flags, eventDescriptor uint32
}

// aioEvent is the kernel's struct io_event.
type aioEvent struct {
	slotIndex, _ uint64
	result, _    int64
}

// writeQueue submits direct, synchronized writes through Linux AIO, and learns of their completion
// from an eventfd in Go's poller. It makes only raw system calls that do not block, so a write
// neither hands the processor to another thread nor wakes the runtime's monitor thread. That is
// most of the cost of a sync on a quiet relay (journal/durable-writes.md).
type writeQueue struct {
	writeCount int
	context    uintptr // zero if there is none
	eventFile  *os.File
	slots      [aioSlotCount]pendingWrite // keeps each buffer alive until its write completes
	request    aioRequest
}

// openDirect returns a descriptor for durable writes that bypass the page cache, or nil if the file
// system has none.
func openDirect(path string) *os.File {
	file, _ := os.OpenFile(path, os.O_WRONLY|unix.O_DIRECT|unix.O_DSYNC, 0)
	return file
}

// start leaves the queue unusable if the kernel refuses. Writes then take the portable path.
func (q *writeQueue) start(post Post) {
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return
	}
	q.eventFile = os.NewFile(uintptr(descriptor), "eventfd")
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, aioSlotCount, uintptr(unsafe.Pointer(&q.context)), 0); errno != 0 {
		q.eventFile.Close()
		return
	}
	q.request = aioRequest{command: aioCommandWrite, writeFlags: unix.RWF_NOWAIT, flags: aioFlagEventFD, eventDescriptor: uint32(descriptor)}
	go q.collectEvents(q.context, post)
}

// submit reports whether the kernel has taken write.
func (q *writeQueue) submit(write pendingWrite) bool {
	if write.file.direct == nil || write.file.isClosed || len(write.data) > aioMaxWriteSize {
		return false
	}
	if q.writeCount < aioMinWriteCount {
		if q.writeCount++; q.writeCount == aioMinWriteCount {
			q.start(write.file.directory.post)
		}
	}
	index := slices.IndexFunc(q.slots[:], func(slot pendingWrite) bool { return slot.done == nil })
	if q.context == 0 || index < 0 {
		return false
	}
	request := &q.request
	request.slotIndex, request.descriptor, request.offset = uint64(index), uint32(write.file.direct.Fd()), write.offset
	request.address, request.size = uint64(uintptr(unsafe.Pointer(unsafe.SliceData(write.data)))), uint64(len(write.data))
	if count, _, _ := unix.RawSyscall(unix.SYS_IO_SUBMIT, q.context, 1, uintptr(unsafe.Pointer(&request))); count != 1 {
		return false
	}
	q.slots[index] = write
	return true
}

// collectEvents never reads the eventfd: the poller is edge-triggered, and every completion is an edge.
func (q *writeQueue) collectEvents(context uintptr, post Post) {
	var events [aioSlotCount]aioEvent
	var count uintptr
	complete := func(now clock.Instant) {
		for _, event := range events[:count] {
			q.completeWrite(now, event)
		}
	}
	connection, _ := q.eventFile.SyscallConn() // fails only for a nil file
	_ = connection.Read(func(uintptr) bool {   // returns when close sets the deadline
		var timeout unix.Timespec
		errno := unix.EINTR
		for errno == unix.EINTR {
			count, _, errno = unix.RawSyscall6(unix.SYS_IO_GETEVENTS, context, 0, aioSlotCount,
				uintptr(unsafe.Pointer(&events)), uintptr(unsafe.Pointer(&timeout)), 0)
		}
		if errno == 0 && count > 0 {
			post(complete)
		}
		return false
	})
	_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, context, 0, 0) // waits for the writes in progress
	q.eventFile.Close()
}

func (q *writeQueue) completeWrite(now clock.Instant, event aioEvent) {
	write := q.slots[event.slotIndex]
	q.slots[event.slotIndex] = pendingWrite{}
	switch errno := unix.Errno(-event.result); {
	case event.result == int64(len(write.data)):
		write.done(now, nil)
	case event.result >= 0 || errno == unix.EAGAIN || errno == unix.EINTR || errno == unix.EINVAL || errno == unix.EOPNOTSUPP:
		go write.run() // it was short, would have blocked, or is not supported
	default:
		write.done(now, classifyError(&os.PathError{Op: "write", Path: write.file.file.Name(), Err: errno}))
	}
}

func (q *writeQueue) close() {
	if q.context != 0 {
		_ = q.eventFile.SetReadDeadline(time.Unix(1, 0)) // an eventfd supports deadlines
	}
	q.context, q.writeCount = 0, aioMinWriteCount
}
