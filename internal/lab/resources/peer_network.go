package resources

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"

	"golang.org/x/net/ipv4"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/embed"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/udp"
)

const (
	peerSocketCount      = 16
	peerSocketBufferSize = 4 << 20
	firstPeerAddress     = 127<<24 | 64<<16
)

// peerNetwork runs relays inside this process. Each has its own loopback address, and they share a few
// sockets, so their number is not limited by descriptors. A datagram between two of them skips the kernel.
type peerNetwork struct {
	// These fields are set before the first peer starts.
	network   epoch.Network
	bootstrap []netip.AddrPort
	limits    node.Limits
	epochs    map[graph.Hash]embeddedSnapshot
	logCount  int // the later peers take no part in replication, so they route but can save nothing

	clock        *peerClock
	sockets      []*ipv4.PacketConn
	ports        []uint16               // of sockets
	peers        []atomic.Pointer[peer] // nil from startedCount on
	startedCount int
	isClosed     atomic.Bool
}

type embeddedSnapshot struct {
	snapshot  *graph.Snapshot
	addresses *embed.Table
}

func embedSnapshot(ctx context.Context, snapshot *graph.Snapshot) (embeddedSnapshot, error) {
	addresses, err := embed.Compute(ctx, snapshot, embed.Options{})
	return embeddedSnapshot{snapshot, addresses}, err
}

// openPeerNetwork returns a network with endpoints for peerCount peers, which can load any of snapshots.
func openPeerNetwork(peerCount int, limits node.Limits, snapshots ...embeddedSnapshot) (*peerNetwork, error) {
	n := &peerNetwork{clock: newPeerClock(), limits: limits, logCount: peerCount, epochs: map[graph.Hash]embeddedSnapshot{}, peers: make([]atomic.Pointer[peer], peerCount)}
	for _, embedded := range snapshots {
		n.epochs[embedded.snapshot.Hash()] = embedded
	}
	for range peerSocketCount {
		socket, err := net.ListenUDP("udp4", nil)
		if err == nil {
			n.sockets, n.ports = append(n.sockets, ipv4.NewPacketConn(socket)), append(n.ports, socket.LocalAddr().(*net.UDPAddr).AddrPort().Port())
			err = errors.Join(socket.SetReadBuffer(peerSocketBufferSize), n.sockets[len(n.sockets)-1].SetControlMessage(ipv4.FlagDst, true))
		}
		if err != nil {
			n.Close()
			return nil, fmt.Errorf("open a socket for the peers: %w", err)
		}
	}
	go n.clock.run(&n.isClosed)
	for _, socket := range n.sockets {
		go n.receiveDatagrams(socket)
	}
	return n, nil
}

// Close stops all peers at once. One by one, the rest would repair their rings around each.
func (n *peerNetwork) Close() {
	n.isClosed.Store(true)
	for _, socket := range n.sockets {
		socket.Close()
	}
}

func (n *peerNetwork) getEndpoint(index int) netip.AddrPort {
	var address [4]byte
	binary.BigEndian.PutUint32(address[:], uint32(firstPeerAddress+index))
	return netip.AddrPortFrom(netip.AddrFrom4(address), n.ports[index%peerSocketCount])
}

// deliverDatagram copies datagram to the peer at address, if that has started. It reports whether address is a peer's.
func (n *peerNetwork) deliverDatagram(source netip.AddrPort, address, datagram []byte) (isPeer bool) {
	if len(address) != net.IPv4len {
		return false
	}
	index := binary.BigEndian.Uint32(address) - firstPeerAddress
	if index >= uint32(len(n.peers)) {
		return false
	}
	if receiver := n.peers[index].Load(); receiver != nil {
		receiver.queueDatagram(udp.Datagram{Endpoint: source, Payload: slices.Clone(datagram)})
	}
	return true
}

// receiveDatagrams drops what is not addressed to a peer, and so all that comes from another machine.
func (n *peerNetwork) receiveDatagrams(socket *ipv4.PacketConn) {
	for buffer := make([]byte, udp.MaxDatagramSize); ; {
		size, control, source, err := socket.ReadFrom(buffer)
		if err != nil {
			return
		} else if control != nil {
			n.deliverDatagram(source.(*net.UDPAddr).AddrPort(), control.Dst.To4(), buffer[:size])
		}
	}
}

func (n *peerNetwork) sendDatagram(senderIndex int, destination netip.AddrPort, datagram []byte) {
	if source := n.getEndpoint(senderIndex); !n.deliverDatagram(source, destination.Addr().AsSlice(), datagram) {
		control := &ipv4.ControlMessage{Src: source.Addr().AsSlice()}
		_, _ = n.sockets[senderIndex%peerSocketCount].WriteTo(datagram, control, net.UDPAddrFromAddrPort(destination)) // the transport retransmits
	}
}

// joinPeers starts a peer for each element of accounts that has none, in that order and at most concurrency at a time. It returns
// once all have joined and confirmed epochCount epochs.
func (n *peerNetwork) joinPeers(ctx context.Context, snapshot *graph.Snapshot, accounts [][]graph.Index, concurrency, epochCount int, reportProgress func(joinedCount int)) error {
	var joining []*peer
	for n.startedCount < len(accounts) || len(joining) > 0 {
		for ; n.startedCount < len(accounts) && len(joining) < concurrency; n.startedCount++ {
			started, err := startPeer(n, n.startedCount, snapshot, accounts[n.startedCount])
			if err != nil {
				return err
			}
			joining = append(joining, started)
		}
		if !clock.Sleep(ctx, sampleInterval) {
			return fmt.Errorf("%d of %d peers have joined: %w", n.startedCount-len(joining), len(accounts), context.Cause(ctx))
		}
		joining = slices.DeleteFunc(joining, func(started *peer) bool { return started.isJoined(epochCount) })
		reportProgress(n.startedCount - len(joining))
	}
	return nil
}
