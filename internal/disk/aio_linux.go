package disk

import (
	"os"
	"slices"
	"sync/atomic"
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
	// aioMaxWriteSize bounds the duration of a submission.
	aioMaxWriteSize = 2 << 20
)

// writeQueue submits direct, synchronized writes through Linux AIO, and learns of their completion
// from an eventfd in Go's poller. So no goroutine waits for the disk (journal/durable-writes.md).
type writeQueue struct {
	hasStarted, isSynchronous bool
	submitter                 *aio.Submitter // nil if the kernel has refused the queue, or it is closed
	context                   aio.Context
	eventFile                 *os.File
	slots                     [aioSlotCount]pendingWrite // keeps each buffer alive until its write completes
	requests                  [aioSlotCount]aio.Request
	vectors                   [aioSlotCount][MaxWriteParts]unix.Iovec
	// acquired keeps the descriptor of each request open, because the kernel reuses their numbers.
	acquired [aioSlotCount]atomic.Pointer[cachedFile]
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
	context, err := aio.NewContext(aioSlotCount)
	if err != nil {
		q.eventFile.Close()
		return
	}
	for index := range q.requests {
		q.requests[index] = aio.Request{
			Tag: uint64(index), Command: aio.CommandWriteVector, Flags: aio.FlagEventFD, EventDescriptor: uint32(descriptor),
			Address: uint64(uintptr(unsafe.Pointer(&q.vectors[index]))), Size: MaxWriteParts,
		}
	}
	q.submitter, err = aio.StartSubmitter(context, q.requests[:], func(index int, errno unix.Errno) {
		post(func(now clock.Instant) { q.completeRefusal(now, index, errno) })
	})
	if err != nil {
		context.Close()
		q.eventFile.Close()
		return
	}
	q.context = context
	go q.collectEvents(context, q.submitter, post)
}

// submit reports whether the queue has taken write.
func (q *writeQueue) submit(write pendingWrite) bool {
	if write.file.direct == nil || write.data.getSize() > aioMaxWriteSize {
		return false
	}
	if !q.hasStarted && write.file.info.Size >= aioMinFileSize {
		q.start(write.file.directory.post)
	}
	index := slices.IndexFunc(q.slots[:], func(slot pendingWrite) bool { return slot.done == nil })
	if q.submitter == nil || q.isSynchronous || index < 0 {
		return false
	}
	direct, _ := write.file.direct.acquireCached() // the portable path opens the file, or reports the error
	if direct == nil {
		return false
	}
	q.acquired[index].Store(write.file.direct)
	request, vectors := &q.requests[index], &q.vectors[index]
	for index, part := range write.data {
		vectors[index].Base = unsafe.SliceData(part)
		vectors[index].SetLen(len(part))
	}
	request.Descriptor, request.Offset, request.WriteFlags = uint32(direct.Fd()), write.offset, write.chooseFlags()
	q.slots[index] = write
	q.submitter.Submit(index)
	return true
}

func (q *writeQueue) releaseDescriptor(index int) {
	if file := q.acquired[index].Swap(nil); file != nil {
		file.release()
	}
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
func (q *writeQueue) collectEvents(context aio.Context, submitter *aio.Submitter, post Post) {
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
	submitter.Close()
	for index := range q.acquired {
		q.releaseDescriptor(index)
	}
	context.Close()
	q.eventFile.Close()
}

func (q *writeQueue) countWrites() (count int) {
	for index := range q.slots {
		if q.submitter != nil && q.slots[index].done != nil {
			count++
		}
	}
	return count
}

// awaitWrites takes the events that collectEvents would. If that has some already, it waits for the whole timeout.
func (q *writeQueue) awaitWrites(timeout time.Duration, beginStep func() clock.Instant) {
	var buffer [aioSlotCount]aio.Event
	var events []aio.Event
	if count := q.countWrites(); count > 0 {
		events = q.context.AwaitEvents(buffer[:count], timeout)
	}
	now := beginStep()
	for _, event := range events {
		q.completeWrite(now, event)
	}
}

// completeRefusal gives up the queue on a file system that lacks RWF_NOWAIT. It writes inside io_submit, so
// the submitter would make each log wait for the others' syncs.
func (q *writeQueue) completeRefusal(now clock.Instant, index int, errno unix.Errno) {
	if errno == unix.EOPNOTSUPP {
		q.isSynchronous = true
	}
	q.completeWrite(now, aio.Event{Tag: uint64(index), Result: -int64(unix.EAGAIN)})
}

func (q *writeQueue) completeWrite(now clock.Instant, event aio.Event) {
	q.releaseDescriptor(int(event.Tag))
	write := q.slots[event.Tag]
	q.slots[event.Tag] = pendingWrite{}
	clear(q.vectors[event.Tag][:])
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
	if q.submitter != nil {
		_ = q.eventFile.SetReadDeadline(time.Unix(1, 0)) // an eventfd supports deadlines
	}
	q.submitter, q.hasStarted = nil, true
}
