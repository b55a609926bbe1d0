package udp

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/counter"
)

// startSocket returns a socket, its loopback endpoint and the datagrams that it receives.
func startSocket(t *testing.T, address string) (*Sender, netip.AddrPort, <-chan Datagram) {
	t.Helper()
	socket, err := Listen(address)
	if err != nil {
		t.Fatal(err)
	}
	sender, err := socket.NewSender(&counter.Set{})
	if err != nil {
		t.Fatal(err)
	}
	received, result := make(chan Datagram, 1024), make(chan error)
	go func() {
		result <- socket.Receive(func(batch []Datagram, _ bool) {
			for _, datagram := range batch {
				received <- Datagram{datagram.Endpoint, bytes.Clone(datagram.Payload)}
			}
		})
	}()
	t.Cleanup(func() {
		socket.Close()
		if err := <-result; !errors.Is(err, net.ErrClosed) {
			t.Errorf("Receive returned %v, expected net.ErrClosed", err)
		}
	})
	return sender, netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), socket.LocalEndpoint().Port()), received
}

func TestBatchesKeepDatagramBoundaries(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", ":0"} {
		sender, source, _ := startSocket(t, address)
		_, destination, received := startSocket(t, address)
		random := rand.New(rand.NewPCG(1, 1))
		for range 50 {
			expectedSizes := map[byte]int{}
			for index := range byte(1 + random.IntN(70)) {
				size := MaxDatagramSize
				if random.IntN(10) == 0 {
					size = 1 + random.IntN(MaxDatagramSize)
				}
				expectedSizes[index] = size
				sender.Commit(destination, copy(sender.Reserve(), bytes.Repeat([]byte{index}, size)))
			}
			sender.Flush()
			for len(expectedSizes) > 0 {
				datagram := awaitDatagram(t, received)
				index := datagram.Payload[0]
				if datagram.Endpoint != source || !bytes.Equal(datagram.Payload, bytes.Repeat([]byte{index}, expectedSizes[index])) {
					t.Fatalf("datagram %d: %d bytes from %s, expected %d from %s", index, len(datagram.Payload), datagram.Endpoint, expectedSizes[index], source)
				}
				delete(expectedSizes, index)
			}
		}
	}
}

func TestRefusedDatagramDoesNotBlockItsBatch(t *testing.T) {
	socket, endpoint, received := startSocket(t, "127.0.0.1:0")
	for _, port := range []uint16{0, 0, endpoint.Port()} {
		socket.Commit(netip.AddrPortFrom(endpoint.Addr(), port), copy(socket.Reserve(), "payload"))
	}
	socket.Flush()
	if datagram := awaitDatagram(t, received); string(datagram.Payload) != "payload" || socket.sendErrors.Value != 2 {
		t.Errorf("received %q with %d send errors, expected 2 errors", datagram.Payload, socket.sendErrors.Value)
	}
}

func awaitDatagram(t *testing.T, received <-chan Datagram) Datagram {
	t.Helper()
	select {
	case datagram := <-received:
		return datagram
	case <-time.After(time.Minute):
		t.Fatal("no datagram arrived")
		return Datagram{}
	}
}

func TestPauseDelaysDatagramsAndLosesNone(t *testing.T) {
	const pause, datagramCount = 5 * time.Millisecond, 60
	socket, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	sender, err := socket.NewSender(&counter.Set{})
	if err != nil {
		t.Fatal(err)
	}
	received, result := make(chan byte, datagramCount), make(chan error)
	go func() {
		var resumesAt time.Time
		result <- socket.Receive(func(batch []Datagram, _ bool) {
			if time.Now().Before(resumesAt) {
				t.Errorf("the handler ran %v before the end of its pause", time.Until(resumesAt))
			}
			if batch[0].Payload[0]%4 != 0 {
				resumesAt = time.Now().Add(pause)
				socket.Pause(pause)
			}
			received <- batch[0].Payload[0]
		})
	}()
	for index := range byte(datagramCount) {
		if index%5 == 0 {
			time.Sleep(3 * pause) // so that a pause ends with an empty socket
		}
		sender.Reserve()[0] = index
		sender.Commit(socket.LocalEndpoint(), 1)
		sender.Flush()
		if actual := <-received; actual != index {
			t.Fatalf("received datagram %d, expected %d", actual, index)
		}
	}
	socket.Close() // during the last pause
	if err := <-result; !errors.Is(err, net.ErrClosed) {
		t.Errorf("Receive returned %v, expected net.ErrClosed", err)
	}
}
