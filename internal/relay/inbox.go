package relay

import (
	"net/netip"
	"sync"
)

// maxInboxBytes is twice a shard's share of a full socket buffer, so a pause overflows the socket first.
const (
	maxInboxBytes = 8 << 20
	// datagramOverhead is charged for each datagram beside its payload.
	datagramOverhead = 48
)

// datagramQueue holds copies of datagrams.
type datagramQueue struct {
	headers      []datagramHeader
	payloads     []byte // back to back
	droppedCount int
}

type datagramHeader struct {
	source netip.AddrPort
	size   int
}

// inbox passes datagrams to a shard without waiting for its mutex. It drops what exceeds
// maxInboxBytes, as a socket would.
type inbox struct {
	arrived chan struct{} // has room for one signal

	mutex    sync.Mutex
	queue    datagramQueue
	isPolled bool // the driver batches, so an arrival need not wake it

	spare datagramQueue // guarded by the driver's mutex
}

func newInbox() *inbox { return &inbox{arrived: make(chan struct{}, 1)} }

func (i *inbox) push(source netip.AddrPort, payload []byte) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	queue := &i.queue
	if len(queue.payloads)+len(payload)+datagramOverhead*len(queue.headers) > maxInboxBytes {
		queue.droppedCount++
		return
	}
	queue.headers = append(queue.headers, datagramHeader{source, len(payload)})
	queue.payloads = append(queue.payloads, payload...)
	if len(queue.headers) == 1 && !i.isPolled {
		i.signalArrival()
	}
}

func (i *inbox) signalArrival() {
	select {
	case i.arrived <- struct{}{}:
	default:
	}
}

func (i *inbox) setPolled(isPolled bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.isPolled = isPolled
	if len(i.queue.headers) > 0 && !isPolled {
		i.signalArrival()
	}
}

// drain passes each queued datagram to handle, in order, and returns the number that were dropped
// since the last call. The caller holds the driver's mutex.
func (i *inbox) drain(handle func(source netip.AddrPort, payload []byte)) (droppedCount int) {
	i.mutex.Lock()
	taken := i.queue
	i.queue = datagramQueue{headers: i.spare.headers[:0], payloads: i.spare.payloads[:0]}
	i.mutex.Unlock()
	rest := taken.payloads
	for _, header := range taken.headers {
		handle(header.source, rest[:header.size:header.size])
		rest = rest[header.size:]
	}
	i.spare = taken
	return taken.droppedCount
}
