package udp

import (
	"bytes"
	"net/netip"
	"testing"
)

// Every address of 127.0.0.0/8 is local, and the kernel would reply from 127.0.0.1.
func TestReplyComesFromTheAddressThatThePeerWroteTo(t *testing.T) {
	server, serverEndpoint, requests := startSocket(t, ":0")
	client, _, replies := startSocket(t, "127.0.0.1:0")
	for _, address := range []string{"127.0.0.2", "127.0.0.3", "127.0.0.1"} {
		destination := netip.AddrPortFrom(netip.MustParseAddr(address), serverEndpoint.Port())
		client.Commit(destination, copy(client.Reserve(), "request"))
		client.Flush()
		request := awaitDatagram(t, requests)
		const segmentCount = 3
		for range segmentCount {
			server.Commit(request.Endpoint, copy(server.Reserve(), bytes.Repeat([]byte{1}, 100)))
		}
		server.Flush()
		for range segmentCount {
			if reply := awaitDatagram(t, replies); reply.Endpoint != destination || len(reply.Payload) != 100 {
				t.Fatalf("%d bytes came from %s, expected 100 from %s", len(reply.Payload), reply.Endpoint, destination)
			}
		}
	}
}

func TestRemovedLocalAddressIsForgotten(t *testing.T) {
	server, _, _ := startSocket(t, ":0")
	_, clientEndpoint, received := startSocket(t, "127.0.0.1:0")
	server.batches.(*batchSender).sources.recordSource(clientEndpoint, netip.MustParseAddr("192.0.2.1"))
	server.Commit(clientEndpoint, copy(server.Reserve(), "payload"))
	server.Flush()
	if datagram := awaitDatagram(t, received); string(datagram.Payload) != "payload" {
		t.Fatalf("received %q", datagram.Payload)
	}
}

func TestSourceTableIsBounded(t *testing.T) {
	var table sourceTable
	local := netip.IPv6Loopback()
	active := netip.AddrPortFrom(local, 1)
	for number := range 3 * sourceGenerationSize {
		if number%(sourceGenerationSize/2) == 0 {
			table.recordSource(active, local)
		}
		table.recordSource(netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(number >> 16)}), uint16(number)), local)
		if table.findSource(active) != local || len(table.current)+len(table.previous) > 2*sourceGenerationSize {
			t.Fatalf("after %d endpoints the table has %d and %d entries", number, len(table.current), len(table.previous))
		}
	}
}
