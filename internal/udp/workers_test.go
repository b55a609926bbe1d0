package udp

import (
	"encoding/binary"
	"net/netip"
	"sync"
	"testing"

	"mosaiccommons.example/hypermesh/internal/counter"
)

// orderChecker is a network that refuses every tenth datagram of each destination.
type orderChecker struct {
	t      *testing.T
	mutex  sync.Mutex
	counts map[netip.AddrPort]uint32
}

func (c *orderChecker) SendBatch(datagrams []Datagram) (refusedCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, datagram := range datagrams {
		if number := binary.LittleEndian.Uint32(datagram.Payload); number != c.counts[datagram.Endpoint] {
			c.t.Errorf("%v gets datagram %d, expected %d", datagram.Endpoint, number, c.counts[datagram.Endpoint])
		}
		if c.counts[datagram.Endpoint]++; c.counts[datagram.Endpoint]%10 == 0 {
			refusedCount++
		}
	}
	return refusedCount
}

func TestWorkersKeepTheOrderOfEachDestination(t *testing.T) {
	const destinationCount, datagramCount = 7, 2000 // for each
	network, counters := &orderChecker{t: t, counts: map[netip.AddrPort]uint32{}}, new(counter.Set)
	sender := NewSender(network, counters)
	stop := sender.AddWorkers(NewSender(network, new(counter.Set)), NewSender(network, new(counter.Set)))
	for number := range uint32(datagramCount) {
		for port := range uint16(destinationCount) {
			binary.LittleEndian.PutUint32(sender.Reserve(), number)
			sender.Commit(netip.AddrPortFrom(netip.IPv6Loopback(), port), 4)
		}
		if number%50 < 3 { // short batches follow full ones
			sender.Flush()
		}
	}
	sender.Flush()
	stop()
	for destination, count := range network.counts {
		if count != datagramCount {
			t.Errorf("%v got %d datagrams, expected %d", destination, count, datagramCount)
		}
	}
	if actual, expected := counters.Values()["udp_send_errors"], uint64(destinationCount*datagramCount/10); actual != expected {
		t.Errorf("%d errors were counted, expected %d", actual, expected)
	}
}
