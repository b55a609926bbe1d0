package disk

import (
	"os"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"mosaiccommons.example/hypermesh/internal/aio"
	"mosaiccommons.example/hypermesh/internal/clock"
)

const (
	// aioSlotCount is small because all processes of a machine share fs.aio-max-nr slots.
	aioSlotCount = 8
	// The queue starts with the first write to a file of aioMinFileSize bytes or more, such as a log
	// segment. A directory of small registers is seldom written, and needs none.
	aioMinFileSize = 64 << 10
	// aioMaxWriteSize bounds the time that a submission spends under the driver's mutex.
	aioMaxWriteSize = 2 << 20
)

// writeQueue submits direct, synchronized writes through Linux AIO, and learns of their completion
// from an eventfd in Go's poller. It makes only raw system calls that seldom block, so a write
// neither hands the processor to another thread nor wakes the runtime's monitor thread. That is
// most of the cost of a sync on a quiet relay (journal/durable-writes.md).
type writeQueue struct {
	hasStarted bool
	context    aio.Context
	eventFile  *os.File
	slots      [aioSlotCount]pendingWrite // keeps each buffer alive until its write completes
	request    aio.Request
	vectors    [MaxWriteParts]unix.Iovec
}

// openDirect returns a descriptor for writes that bypass the page cache, or nil if the file
// system has none.
func (d *OS) openDirect(path string) *cachedFile {
	file := d.descriptors.newFile(path, os.O_WRONLY|unix.O_DIRECT)
	if file.use(func(*os.File) error { return nil }) != nil {
		return nil
	}
	return file
}

// start leaves the queue unusable if the kernel refuses. Writes then take the portable path.
func (q *writeQueue) start(post Post) {
	q.hasStarted = true
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return
	}
	q.eventFile = os.NewFile(uintptr(descriptor), "eventfd")
	if q.context, err = aio.NewContext(aioSlotCount); err != nil {
		q.eventFile.Close()
		return
	}
	q.request = aio.Request{Command: aio.CommandWriteVector, Flags: aio.FlagEventFD, EventDescriptor: uint32(descriptor)}
	go q.collectEvents(q.context, post)
}

// submit reports whether the kernel has taken write.
func (q *writeQueue) submit(write pendingWrite) bool {
	if write.file.direct == nil || write.data.getSize() > aioMaxWriteSize {
		return false
	}
	if !q.hasStarted && write.file.info.Size >= aioMinFileSize {
		q.start(write.file.directory.post)
	}
	index := slices.IndexFunc(q.slots[:], func(slot pendingWrite) bool { return slot.done == nil })
	if q.context == 0 || index < 0 {
		return false
	}
	direct, err := write.file.direct.acquire()
	if err != nil {
		return false
	}
	defer write.file.direct.release() // the kernel holds the file until the write completes
	request := &q.request
	request.Tag, request.Descriptor, request.Offset = uint64(index), uint32(direct.Fd()), write.offset
	for index, part := range write.data {
		q.vectors[index].Base = unsafe.SliceData(part)
		q.vectors[index].SetLen(len(part))
	}
	defer clear(q.vectors[:])
	request.Address, request.Size = uint64(uintptr(unsafe.Pointer(&q.vectors))), MaxWriteParts
	request.WriteFlags = write.chooseFlags()
	if !q.context.Submit(request) {
		return false
	}
	q.slots[index] = write
	return true
}

// chooseFlags omits RWF_NOWAIT from a write that spans written and unwritten blocks, which ext4 of
// Linux 6.18 would refuse. Its submission blocks while the device's queue is full (journal/busy-logs.md).
func (w pendingWrite) chooseFlags() uint32 {
	if w.offset < w.file.writtenEnd && w.file.writtenEnd < w.getEnd() {
		return unix.RWF_DSYNC
	}
	return unix.RWF_DSYNC | unix.RWF_NOWAIT
}

// collectEvents never reads the eventfd: the poller is edge-triggered, and every completion is an edge.
func (q *writeQueue) collectEvents(context aio.Context, post Post) {
	events := make([]aio.Event, aioSlotCount)
	complete := func(now clock.Instant) {
		for _, event := range events {
			q.completeWrite(now, event)
		}
	}
	connection, _ := q.eventFile.SyscallConn() // fails only for a nil file
	_ = connection.Read(func(uintptr) bool {   // returns when close sets the deadline
		events = context.PollEvents(events[:aioSlotCount])
		if len(events) > 0 {
			post(complete)
		}
		return false
	})
	context.Close()
	q.eventFile.Close()
}

func (q *writeQueue) completeWrite(now clock.Instant, event aio.Event) {
	write := q.slots[event.Tag]
	q.slots[event.Tag] = pendingWrite{}
	errno := unix.Errno(-event.Result)
	switch {
	case event.Result == int64(write.data.getSize()):
		write.done(now, nil)
	case event.Result >= 0 || errno == unix.EAGAIN || errno == unix.EINTR || errno == unix.EINVAL || errno == unix.EOPNOTSUPP:
		go write.run() // it was short, would have blocked, or is not supported
	default:
		write.done(now, classifyError(&os.PathError{Op: "write", Path: write.file.file.path, Err: errno}))
	}
}

func (q *writeQueue) close() {
	if q.context != 0 {
		_ = q.eventFile.SetReadDeadline(time.Unix(1, 0)) // an eventfd supports deadlines
	}
	q.context, q.hasStarted = 0, true
}
