package relay

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"
)

// pushNumbered queues datagram number of the flow with that port. Flows differ only in their ports, and so never collide.
func pushNumbered(queue *inbox, port uint16, number int) {
	payload := binary.LittleEndian.AppendUint32(bytes.Repeat([]byte{1}, 1000), uint32(number))
	queue.push(netip.AddrPortFrom(netip.IPv6Loopback(), port), payload)
}

// drainPorts returns the ports of up to limit datagrams, and checks the order within each flow.
func drainPorts(t *testing.T, queue *inbox, nextNumbers map[uint16]int, limit int) (ports []uint16) {
	t.Helper()
	queue.drain(func(source netip.AddrPort, payload []byte) bool {
		if number := int(binary.LittleEndian.Uint32(payload[1000:])); number != nextNumbers[source.Port()] {
			t.Fatalf("flow %d delivered datagram %d, expected %d", source.Port(), number, nextNumbers[source.Port()])
		}
		nextNumbers[source.Port()]++
		ports = append(ports, source.Port())
		return len(ports) < limit
	})
	return ports
}

func TestSparseFlowPassesAFullInboxAndBusyFlowsShareTheRest(t *testing.T) {
	const busyFlowCount, pushCount, sparsePort = 100, maxInboxCount / 50, 1000
	queue, nextNumbers := newInbox(), map[uint16]int{}
	for number := range pushCount {
		for port := range uint16(busyFlowCount) {
			pushNumbered(queue, port, number)
		}
	}
	receivedCount := len(drainPorts(t, queue, nextNumbers, 5*busyFlowCount))
	for port := range uint16(busyFlowCount) {
		if count := nextNumbers[port]; count < 4 || count > 6 {
			t.Errorf("flow %d had %d of %d turns, expected 4 to 6", port, count, receivedCount)
		}
	}
	pushNumbered(queue, sparsePort, 0)
	if ports := drainPorts(t, queue, nextNumbers, 1); !slices.Equal(ports, []uint16{sparsePort}) {
		t.Errorf("the next datagram is of flow %v, expected the sparse one", ports)
	}
	receivedCount += len(drainPorts(t, queue, nextNumbers, maxInboxCount))
	if droppedCount := queue.takeDroppedCount(); receivedCount+droppedCount != busyFlowCount*pushCount || receivedCount != maxInboxCount/4*3 {
		t.Errorf("%d datagrams arrived and %d were dropped, of %d", receivedCount, droppedCount, busyFlowCount*pushCount)
	}
}

func TestSparseFlowDoesNotStarveABusyOne(t *testing.T) {
	queue, nextNumbers := newInbox(), map[uint16]int{}
	for number := range 100 {
		pushNumbered(queue, 1, number)
	}
	for number := range 100 {
		pushNumbered(queue, 2, number)
		drainPorts(t, queue, nextNumbers, 1)
	}
	if nextNumbers[1] < 45 {
		t.Errorf("the busy flow had %d of 100 turns, expected about half", nextNumbers[1])
	}
}

func TestInboxSignalsOnlyWhileItIsNotPolled(t *testing.T) {
	queue := newInbox()
	queue.setPolled(true)
	pushNumbered(queue, 1, 0)
	if len(queue.arrived) != 0 {
		t.Error("a polled inbox signalled an arrival")
	}
	queue.setPolled(false)
	if len(queue.arrived) != 1 {
		t.Fatal("a datagram that arrived during polling was left without a signal")
	}
	<-queue.arrived
	drainPorts(t, queue, map[uint16]int{}, 2)
	pushNumbered(queue, 1, 1)
	if len(queue.arrived) != 1 {
		t.Error("an arrival in an empty inbox gave no signal")
	}
}
