package udp

import (
	"encoding/binary"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	receiveBatchSize = 32
	maxPolledBatches = 256 // more than the socket buffer holds, yet a flood cannot keep Poll from returning
	// maxCoalescedSize holds the datagrams that the kernel merges into one message (GRO).
	maxCoalescedSize = 64 << 10
)

type batchReceiver struct {
	socket syscall.RawConn

	mutex     sync.Mutex       // guards the other fields
	handle    func([]Datagram) // nil unless receive is running
	memory    []byte
	datagrams []Datagram

	// The results of readMessages are fields, so that receiveBatch allocates no closure.
	readFunc  func(descriptor uintptr)
	readCount int
	errno     unix.Errno

	headers [receiveBatchSize]messageHeader
	slots   [receiveBatchSize]messageSlot
}

func (c *connection) receive(handle func([]Datagram)) error {
	// Mapped outside the heap, the buffers cost only the pages that datagrams touch.
	memory, err := unix.Mmap(-1, 0, receiveBatchSize*maxCoalescedSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return os.NewSyscallError("mmap", err)
	}
	defer func() { _ = unix.Munmap(memory) }()
	c.setHandler(handle, memory)
	defer c.setHandler(nil, memory)
	// Returning false waits for the poller. A short batch emptied the socket, so no further call
	// is spent on learning that.
	receiveBatch := func(uintptr) (hasMore bool) {
		hasMore, err = c.receiveBatch()
		return hasMore || err != nil
	}
	epoll, _ := c.epollFile.SyscallConn() // fails only for a nil file
	for err == nil {
		if epoll.Read(receiveBatch) != nil {
			return net.ErrClosed
		}
	}
	return err
}

func (r *batchReceiver) setHandler(handle func([]Datagram), memory []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.handle, r.memory, r.readFunc = handle, memory, r.readMessages
	r.prepareHeaders(receiveBatchSize)
}

func (r *batchReceiver) poll() error {
	for range maxPolledBatches {
		if hasMore, err := r.receiveBatch(); !hasMore {
			return err
		}
	}
	return nil
}

func (r *batchReceiver) receiveBatch() (hasMore bool, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case r.handle == nil || r.socket.Control(r.readFunc) != nil || r.errno == unix.EAGAIN:
		return false, nil
	case r.errno != 0:
		return false, &net.OpError{Op: "recvmmsg", Net: "udp", Err: r.errno}
	}
	r.handle(r.splitMessages(r.readCount))
	r.prepareHeaders(r.readCount)
	return r.readCount == receiveBatchSize, nil
}

func (r *batchReceiver) readMessages(descriptor uintptr) {
	r.readCount, r.errno = transferMessages(unix.SYS_RECVMMSG, descriptor, r.headers[:])
}

func (r *batchReceiver) getBuffer(index int) []byte {
	return r.memory[index*maxCoalescedSize:][:maxCoalescedSize]
}

// prepareHeaders resets the first count headers, whose lengths the kernel overwrites.
func (r *batchReceiver) prepareHeaders(count int) {
	for index := range count {
		r.headers[index] = r.slots[index].makeHeader(r.getBuffer(index))
		r.headers[index].SetControllen(unix.CmsgSpace(4))
	}
}

func (r *batchReceiver) splitMessages(count int) []Datagram {
	r.datagrams = r.datagrams[:0]
	for index, header := range r.headers[:count] {
		slot, segmentSize := &r.slots[index], header.size
		if header.Controllen > 0 && slot.control.Level == unix.SOL_UDP && slot.control.Type == unix.UDP_GRO {
			segmentSize = binary.NativeEndian.Uint32(slot.control.segmentSize[:])
		}
		source := slot.address.decode()
		for payload := range slices.Chunk(r.getBuffer(index)[:header.size], max(int(segmentSize), 1)) {
			r.datagrams = append(r.datagrams, Datagram{source, payload})
		}
	}
	return r.datagrams
}
