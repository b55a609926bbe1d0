package relay

import (
	"bytes"
	"net/netip"
	"testing"
)

func TestInboxKeepsOrderAndDropsBeyondItsLimit(t *testing.T) {
	const payloadSize, pushCount = 1000, 2 * maxInboxBytes / 1000
	queue := newInbox()
	for range 3 {
		for index := range pushCount {
			queue.push(netip.AddrPortFrom(netip.IPv6Loopback(), uint16(index)), bytes.Repeat([]byte{byte(index)}, payloadSize))
		}
		receivedCount := 0
		droppedCount := queue.drain(func(source netip.AddrPort, payload []byte) {
			if int(source.Port()) != receivedCount || !bytes.Equal(payload, bytes.Repeat([]byte{byte(receivedCount)}, payloadSize)) {
				t.Fatalf("datagram %d has source %s or a wrong payload", receivedCount, source)
			}
			receivedCount++
		})
		if receivedCount+droppedCount != pushCount || receivedCount*payloadSize > maxInboxBytes || receivedCount < pushCount/3 {
			t.Errorf("%d datagrams arrived and %d were dropped, of %d", receivedCount, droppedCount, pushCount)
		}
	}
}

func TestInboxSignalsOnlyWhileItIsNotPolled(t *testing.T) {
	queue := newInbox()
	queue.setPolled(true)
	queue.push(netip.AddrPort{}, []byte("first"))
	if len(queue.arrived) != 0 {
		t.Error("a polled inbox signalled an arrival")
	}
	queue.setPolled(false)
	if len(queue.arrived) != 1 {
		t.Fatal("a datagram that arrived during polling was left without a signal")
	}
	<-queue.arrived
	queue.drain(func(netip.AddrPort, []byte) {})
	queue.push(netip.AddrPort{}, []byte("second"))
	if len(queue.arrived) != 1 {
		t.Error("an arrival in an empty inbox gave no signal")
	}
}
