package disk

import (
	"os"
	"slices"
	"sync"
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
// from an eventfd in Go's poller. So no thread waits for a working disk (journal/durable-writes.md).
// A submission blocks on a stalled one, and therefore runs on its own goroutine.
type writeQueue struct {
	hasStarted bool
	context    aio.Context
	eventFile  *os.File
	slots      [aioSlotCount]pendingWrite // keeps each buffer alive until its write completes
	request    aio.Request
	vectors    [aioSlotCount][MaxWriteParts]unix.Iovec
	// submissions delays closing the context and the eventfd, whose numbers the kernel reuses.
	submissions sync.WaitGroup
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

// submit reports whether the queue has taken write.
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
	request, vectors, context := q.request, &q.vectors[index], q.context
	for index, part := range write.data {
		vectors[index].Base = unsafe.SliceData(part)
		vectors[index].SetLen(len(part))
	}
	request.Tag, request.Offset, request.WriteFlags = uint64(index), write.offset, write.chooseFlags()
	request.Address, request.Size = uint64(uintptr(unsafe.Pointer(vectors))), MaxWriteParts
	q.slots[index] = write
	q.submissions.Go(func() {
		if !write.file.submitRequest(context, &request) {
			refusal := aio.Event{Tag: request.Tag, Result: -int64(unix.EAGAIN)}
			write.file.directory.post(func(now clock.Instant) { q.completeWrite(now, refusal) })
		}
	})
	return true
}

// submitRequest reports whether the kernel has taken request. The kernel then holds the file until the write completes.
func (f *osFile) submitRequest(context aio.Context, request *aio.Request) (isSubmitted bool) {
	_ = f.direct.modifyFile(func(direct *os.File) error { // the blocking path reports an error
		request.Descriptor = uint32(direct.Fd())
		isSubmitted = context.Submit(request)
		return nil
	})
	return isSubmitted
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
	q.submissions.Wait()
	context.Close()
	q.eventFile.Close()
}

func (q *writeQueue) completeWrite(now clock.Instant, event aio.Event) {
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
	if q.context != 0 {
		_ = q.eventFile.SetReadDeadline(time.Unix(1, 0)) // an eventfd supports deadlines
	}
	q.context, q.hasStarted = 0, true
}
