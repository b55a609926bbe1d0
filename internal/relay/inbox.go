package relay

import (
	"hash/maphash"
	"net/netip"
	"sync"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/transport"
)

const (
	// An inbox holds up to maxInboxCount datagrams. In its last quarter it takes only those of flows
	// that have fewer than shortFlowCount.
	maxInboxCount, shortFlowCount = 16384, 4
	maxSpareDatagrams             = 1024
	inboxFlowCount                = 4096
)

// inbox passes datagrams to a shard without waiting for its mutex.
//
// It is a flow queue as in RFC 8290, where a flow is one session of one peer. Flows take turns, and one
// that had nothing queued goes first. So when a shard is overloaded, the delay falls on the peers that
// send the most, whose links then slow down, and not on a replica's acknowledgement or a handshake.
type inbox struct {
	arrived chan struct{} // has room for one signal

	mutex        sync.Mutex
	flows        []inboxFlow // by hash; nil until the first datagram
	newFlows     deque.Deque[*inboxFlow]
	oldFlows     deque.Deque[*inboxFlow]
	spare        []*queuedDatagram
	count        int
	droppedCount int
	isPolled     bool // the driver batches, so an arrival need not wake it
}

type inboxFlow struct {
	first, last *queuedDatagram
	count       int
	credit      int  // bytes that remain of its turn
	isListed    bool // in newFlows or oldFlows
}

type queuedDatagram struct {
	next   *queuedDatagram
	source netip.AddrPort
	size   int
	buffer [transport.MaxDatagramSize]byte
}

func newInbox() *inbox { return &inbox{arrived: make(chan struct{}, 1)} }

var flowSeed = maphash.MakeSeed()

// hashFlow takes the session from the five bytes that start every datagram. Shards share an endpoint.
func hashFlow(source netip.AddrPort, payload []byte) uint64 {
	var prefix [5]byte
	copy(prefix[:], payload)
	return maphash.Comparable(flowSeed, prefix) + uint64(source.Port())
}

func (i *inbox) push(source netip.AddrPort, payload []byte) {
	hash := hashFlow(source, payload)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.flows == nil {
		i.flows = make([]inboxFlow, inboxFlowCount)
	}
	flow := &i.flows[hash%inboxFlowCount]
	if i.count == maxInboxCount || i.count >= maxInboxCount/4*3 && flow.count >= shortFlowCount || len(payload) > transport.MaxDatagramSize {
		i.droppedCount++
		return
	}
	datagram := i.allocateDatagram()
	datagram.next, datagram.source, datagram.size = nil, source, copy(datagram.buffer[:], payload)
	if flow.count == 0 {
		flow.first = datagram
	} else {
		flow.last.next = datagram
	}
	flow.last = datagram
	flow.count++
	i.count++
	if !flow.isListed {
		flow.isListed, flow.credit = true, transport.MaxDatagramSize
		i.newFlows.PushBack(flow)
	}
	if i.count == 1 && !i.isPolled {
		i.signalArrival()
	}
}

func (i *inbox) allocateDatagram() *queuedDatagram {
	last := len(i.spare) - 1
	if last < 0 {
		return new(queuedDatagram)
	}
	datagram := i.spare[last]
	i.spare = i.spare[:last]
	return datagram
}

// pop returns the next datagram, or nil. It takes back previous, its last result, if that is not nil.
func (i *inbox) pop(previous *queuedDatagram) *queuedDatagram {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if previous != nil && len(i.spare) < maxSpareDatagrams {
		i.spare = append(i.spare, previous)
	}
	for i.newFlows.Len()+i.oldFlows.Len() > 0 {
		list := &i.oldFlows
		if i.newFlows.Len() > 0 {
			list = &i.newFlows
		}
		switch flow := list.Front(); {
		case flow.count == 0 && list == &i.oldFlows:
			list.PopFront().isListed = false
		case flow.count == 0 || flow.credit <= 0: // an empty new flow waits one round too, or it could starve the others
			flow.credit = min(flow.credit, 0) + transport.MaxDatagramSize
			i.oldFlows.PushBack(list.PopFront())
		default:
			i.count--
			return flow.popDatagram()
		}
	}
	return nil
}

func (f *inboxFlow) popDatagram() *queuedDatagram {
	datagram := f.first
	f.first, datagram.next = datagram.next, nil
	f.count--
	f.credit -= datagram.size
	return datagram
}

// drain passes datagrams to handle until that returns false, and reports whether some may remain.
func (i *inbox) drain(handle func(source netip.AddrPort, payload []byte) (takesMore bool)) (hasMore bool) {
	for datagram := i.pop(nil); datagram != nil; datagram = i.pop(datagram) {
		if !handle(datagram.source, datagram.buffer[:datagram.size]) {
			return true
		}
	}
	return false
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
	if i.count > 0 && !isPolled {
		i.signalArrival()
	}
}

// takeDroppedCount returns the number of datagrams that were dropped since the last call.
func (i *inbox) takeDroppedCount() (count int) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	count, i.droppedCount = i.droppedCount, 0
	return count
}
