package udp

import (
	"cmp"
	"net"
	"os"
	"slices"
	"time"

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
			if errno == unix.EAGAIN {
				errno = 0
			}
			return errno != 0 || s.pause > 0
		}
		hasMore = count == receiveBatchSize
		if hasMore {
			wakeMonitorThread()
		}
		handle(receiver.splitMessages(count), hasMore)
		receiver.prepareHeaders(count)
		return hasMore || s.pause > 0
	}
	for err == nil && errno == 0 {
		if err = s.awaitDatagrams(receiveBatch); err == nil && s.pause > 0 {
			err = s.receiveUnpolled(func(descriptor uintptr) {
				for receiveBatch(descriptor); hasMore; {
					receiveBatch(descriptor)
				}
			})
		}
	}
	if err == nil {
		err = &net.OpError{Op: "recvmmsg", Net: "udp", Err: errno}
	}
	return err
}

// receiveUnpolled calls receive after each pause, for as long as that pauses again.
func (s *Socket) receiveUnpolled(receive func(descriptor uintptr)) error {
	s.connection.Close()
	for pause := s.pause; s.pause > 0 || s.rejoinPoller() != nil; {
		pause, s.pause = cmp.Or(s.pause, pause), 0
		time.Sleep(pause)
		if s.raw.Control(receive) != nil {
			return net.ErrClosed
		}
	}
	return nil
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
