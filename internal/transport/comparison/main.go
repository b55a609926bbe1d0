//go:build linux

// Command comparison measures a server's CPU time per frame and memory per link on loopback, for
// this transport and for TCP with TLS 1.3. A frame has 500 bytes and gets an 80-byte reply.
//
//	GOMAXPROCS=1 comparison udp|tls LINKS OUTSTANDING   (OUTSTANDING 0: one frame every 5 ms)
package main

import (
	"bufio"
	crand "crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"sync"
	"syscall"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/transport"
	"mosaiccommons.example/hypermesh/internal/udp"
)

var (
	start   = time.Now()
	request = append([]byte{1}, make([]byte, 499)...)
	reply   = request[:80]
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type driver struct {
	mutex     sync.Mutex
	socket    *udp.Socket
	transport *transport.Transport
	timer     *time.Timer
	onFrame   func(clock.Instant, link.Peer)
	isUp      chan bool
}

func (d *driver) HandlePeerUp(clock.Instant, link.Peer)                   { d.isUp <- true }
func (d *driver) HandlePeerSilent(clock.Instant, link.Peer, bool)         {}
func (d *driver) HandlePeerDown(clock.Instant, link.Peer)                 {}
func (d *driver) HandleFrame(now clock.Instant, peer link.Peer, _ []byte) { d.onFrame(now, peer) }

func (d *driver) runBatch(action func(clock.Instant)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := clock.Instant(time.Since(start))
	action(now)
	if d.transport.Deadline() <= now {
		d.transport.Advance(now)
	}
	d.socket.Flush()
	d.timer.Reset(d.transport.Deadline().Sub(now))
}

func newDriver(onFrame func(clock.Instant, link.Peer)) *driver {
	key, counters := identity.GeneratePrivateKey(), new(counter.Set)
	d := &driver{socket: requireValue(udp.Listen("127.0.0.1:0", counters)), onFrame: onFrame, isUp: make(chan bool, 4096)}
	d.transport = transport.New(transport.Config{Key: key, Limits: transport.DefaultLimits(), Random: rand.NewChaCha8(key.Seed()), Counters: counters, Output: d.socket})
	d.transport.Register(link.ProtocolForward, d)
	d.timer = time.AfterFunc(time.Hour, func() { d.runBatch(func(clock.Instant) {}) })
	go func() {
		_ = d.socket.Receive(func(batch []udp.Datagram) {
			d.runBatch(func(now clock.Instant) {
				for _, datagram := range batch {
					d.transport.HandleDatagram(now, datagram.Endpoint, datagram.Payload)
				}
			})
		})
	}()
	return d
}

func newTLSConfig() *tls.Config {
	key, template := identity.GeneratePrivateKey().Ed25519(), &x509.Certificate{}
	certificate := requireValue(x509.CreateCertificate(crand.Reader, template, template, key.Public(), key))
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}, InsecureSkipVerify: true,
		ClientAuth: tls.RequireAnyClientCert, CurvePreferences: []tls.CurveID{tls.X25519}, SessionTicketsDisabled: true,
	}
}

func serveConnection(connection net.Conn, bufferSize int) {
	buffer, pendingSize := make([]byte, bufferSize), 0
	for {
		size, err := connection.Read(buffer)
		if err != nil {
			return
		}
		pendingSize += size
		if frameCount := pendingSize / len(request); frameCount > 0 {
			pendingSize %= len(request)
			_, _ = connection.Write(buffer[:frameCount*len(reply)])
		}
	}
}

// runServer prints its endpoint, then its CPU time and live memory for each line of input.
func runServer(kind string, linkCount int) {
	if kind == "udp" {
		var d *driver
		d = newDriver(func(now clock.Instant, peer link.Peer) { d.transport.SendUnreliable(now, peer, reply) })
		fmt.Println(d.socket.LocalEndpoint())
	} else {
		listener := requireValue(tls.Listen("tcp", "127.0.0.1:0", newTLSConfig()))
		fmt.Println(listener.Addr())
		go func() {
			for {
				go serveConnection(requireValue(listener.Accept()), max(1024, 65536/linkCount))
			}
		}()
	}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		var usage syscall.Rusage
		var memory runtime.MemStats
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		if lines.Text() == "memory" {
			runtime.GC()
			runtime.ReadMemStats(&memory)
		}
		fmt.Println(usage.Utime.Nano()+usage.Stime.Nano(), memory.HeapAlloc+memory.StackInuse)
	}
}

// openLink returns a function that sends frameCount frames.
func openLink(kind, endpoint string, replies chan bool) func(frameCount int) {
	if kind == "udp" {
		d := newDriver(func(clock.Instant, link.Peer) { replies <- true })
		d.runBatch(func(now clock.Instant) {
			d.transport.Connect(now, netip.MustParseAddrPort(endpoint), identity.RelayID{})
		})
		<-d.isUp
		return func(frameCount int) {
			d.runBatch(func(now clock.Instant) {
				for range frameCount {
					d.transport.Send(now, 1, request)
				}
			})
		}
	}
	connection := requireValue(tls.Dial("tcp", endpoint, newTLSConfig()))
	go func() {
		for reader := bufio.NewReader(connection); ; replies <- true {
			if _, err := reader.Discard(len(reply)); err != nil {
				return
			}
		}
	}()
	return func(frameCount int) { requireValue(connection.Write(make([]byte, frameCount*len(request)))) }
}

func main() {
	kind, linkCount, outstanding := os.Args[1], requireValue(strconv.Atoi(os.Args[2])), requireValue(strconv.Atoi(os.Args[3]))
	if len(os.Args) > 4 {
		runServer(kind, linkCount)
		return
	}
	server := exec.Command(os.Args[0], append(os.Args[1:], "server")...)
	input, output := requireValue(server.StdinPipe()), requireValue(server.StdoutPipe())
	requireValue(0, server.Start())
	var endpoint string
	requireValue(fmt.Fscanln(output, &endpoint))
	queryServer := func(line string) (nanoseconds, memoryBytes int) {
		requireValue(io.WriteString(input, line+"\n"))
		requireValue(fmt.Fscanln(output, &nanoseconds, &memoryBytes))
		return nanoseconds, memoryBytes
	}
	_, initialMemory := queryServer("memory")
	replies, links := make(chan bool, 1<<16), make([]func(int), linkCount)
	for i := range links {
		links[i] = openLink(kind, endpoint, replies)
	}
	time.Sleep(100 * time.Millisecond)
	initialCPU, _ := queryServer("cpu")
	frameCount, credit := 0, max(outstanding, 1)
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); frameCount += credit {
		if outstanding == 0 {
			time.Sleep(5 * time.Millisecond)
		}
		if linkCount == 1 {
			links[0](credit)
		} else {
			for range credit {
				links[rand.IntN(linkCount)](1)
			}
		}
		for credit = 0; credit == 0 || len(replies) > 0; credit++ {
			<-replies
		}
	}
	finalCPU, finalMemory := queryServer("memory")
	fmt.Printf("%s links=%d outstanding=%d: %d frames/s, server %.2f µs/frame, %d bytes/link\n", kind, linkCount, outstanding,
		frameCount/3, float64(finalCPU-initialCPU)/1000/float64(frameCount), (finalMemory-initialMemory)/linkCount)
}
