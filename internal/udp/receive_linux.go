package udp

import (
	"cmp"
	"net"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	receiveBatchSize = 32
	// maxCoalescedSize holds the datagrams that the kernel merges into one message (GRO).
	maxCoalescedSize = 64 << 10
)

type batchReceiver struct {
	headers   [receiveBatchSize]messageHeader
	slots     [receiveBatchSize]messageSlot
	memory    []byte
	sources   *sourceTable
	datagrams []Datagram
}

// Receive passes batches of datagrams to handle until the socket is closed.
// A batch is valid only during the call. If hasMore is true, another call follows without a wait.
func (s *Socket) Receive(handle func(batch []Datagram, hasMore bool)) error {
	// Mapped outside the heap, the buffers cost only the pages that datagrams touch.
	memory, err := unix.Mmap(-1, 0, receiveBatchSize*maxCoalescedSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return os.NewSyscallError("mmap", err)
	}
	defer func() { _ = unix.Munmap(memory) }()
	receiver := &batchReceiver{memory: memory, sources: &s.sources}
	receiver.prepareHeaders(receiveBatchSize)
	var errno unix.Errno
	// Returning false waits for the poller. A short batch emptied the socket, so no further call
	// is spent on learning that.
	hasMore := false
	receiveBatch := func(descriptor uintptr) bool {
		var count int
		count, errno = transferMessages(unix.SYS_RECVMMSG, descriptor, receiver.headers[:])
		if errno != 0 {
			if hasMore {
				hasMore = false
				handle(nil, false)
			}
			return errno != unix.EAGAIN
		}
		hasMore = count == receiveBatchSize
		if hasMore {
			wakeMonitorThread()
		}
		handle(receiver.splitMessages(count), hasMore)
		receiver.prepareHeaders(count)
		return hasMore
	}
	for err == nil {
		if err = s.raw.Read(receiveBatch); err == nil && errno != 0 {
			err = &net.OpError{Op: "recvmmsg", Net: "udp", Err: errno}
		}
	}
	return err
}

// wakeMonitorThread makes an ordinary system call. While the socket has a backlog, Receive never blocks
// and its other calls are raw. On one processor, only the runtime's monitor thread then polls the other
// descriptors and preempts it, and that thread sleeps for up to a minute once the process has been idle.
func wakeMonitorThread() { _, _, _ = unix.Syscall(unix.SYS_GETPID, 0, 0, 0) }

func (r *batchReceiver) getBuffer(index int) []byte {
	return r.memory[index*maxCoalescedSize:][:maxCoalescedSize]
}

// prepareHeaders resets the first count headers, whose lengths the kernel overwrites.
func (r *batchReceiver) prepareHeaders(count int) {
	for index := range count {
		r.headers[index] = r.slots[index].makeHeader(r.getBuffer(index))
		r.headers[index].SetControllen(len(r.slots[index].control.bytes))
	}
}

func (r *batchReceiver) splitMessages(count int) []Datagram {
	r.datagrams = r.datagrams[:0]
	for index, header := range r.headers[:count] {
		slot := &r.slots[index]
		source := slot.address.decode()
		segmentSize, local := parseControl(slot.control.bytes[:header.Controllen])
		if local.IsValid() {
			r.sources.recordSource(source, local)
		}
		for payload := range slices.Chunk(r.getBuffer(index)[:header.size], cmp.Or(segmentSize, maxCoalescedSize)) {
			r.datagrams = append(r.datagrams, Datagram{source, payload})
		}
	}
	return r.datagrams
}
