// Package linkconn carries byte streams, as net.Conn, on a link's bulk stream. They reach a relay that accepts
// no TCP connection, on whatever path its link has.
//
// A frame is link.ProtocolConnection, a kind, and the connection's ID as a varint. A data frame then has up to
// chunkSize bytes. An end may send windowSize of them, and one more for each credit frame that it gets.
package linkconn

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	chunkSize = 17 << 10 // holds a TLS record
	// windowSize gives 3 MB/s at 80 ms, and bounds the bytes ahead of a log's records on the same link.
	windowSize     = 16
	maxConnections = 16
	// maxInboundPerPeer leaves space for one connection that is closing.
	maxInboundPerPeer = 2
	// creditTimeout frees the connection of a peer that has stopped reading.
	creditTimeout = 30 * time.Second
)

const (
	frameOpen = iota
	frameData
	frameCredit
	frameClose
)

// ErrNoLink reports that there is no link to the relay, or that too many connections are open.
var ErrNoLink = errors.New("no link can carry a connection to the relay")

// connectionKey has an even id if this end dialled. The other end knows the connection as id^1.
type connectionKey struct {
	peer link.Peer
	id   uint64
}

// connection is the far end of the pipe that a caller uses.
type connection struct {
	key      connectionKey
	pipe     net.Conn
	received chan []byte   // closed when the connection is removed
	credits  chan struct{} // likewise
}

// Multiplexer holds the connections of one node, and is its link.Handler for link.ProtocolConnection.
type Multiplexer struct {
	ctx      context.Context
	links    link.Links
	post     func(func(now clock.Instant))
	listener *Listener

	// The mutex of post guards these.
	connections map[connectionKey]*connection
	lastID      uint64
}

// New returns a Multiplexer whose connections end with ctx. post runs a function under the mutex of links before
// it returns, unless the node has stopped. The connections that peers open go to listener.
func New(ctx context.Context, links link.Links, post func(func(now clock.Instant)), listener *Listener) *Multiplexer {
	return &Multiplexer{ctx: ctx, links: links, post: post, listener: listener, connections: map[connectionKey]*connection{}}
}

// Dial opens a connection to a linked relay. The caller must not hold the mutex of post.
func (m *Multiplexer) Dial(relay identity.RelayID) (opened net.Conn, err error) {
	err = ErrNoLink
	m.post(func(now clock.Instant) {
		m.lastID += 2
		key := connectionKey{m.links.FindByTag(relay.Tag()), m.lastID}
		if key.peer != link.NoPeer && len(m.connections) < maxConnections && m.sendFrame(now, key, frameOpen, nil) {
			opened, err = m.addConnection(key), nil
		}
	})
	return opened, err
}

func (m *Multiplexer) sendFrame(now clock.Instant, key connectionKey, kind byte, data []byte) bool {
	frame := binary.AppendUvarint([]byte{byte(link.ProtocolConnection), kind}, key.id^1)
	return m.links.SendBulk(now, key.peer, append(frame, data...))
}

func (m *Multiplexer) addConnection(key connectionKey) net.Conn {
	near, far := net.Pipe()
	c := &connection{key: key, pipe: far, received: make(chan []byte, windowSize), credits: make(chan struct{}, windowSize)}
	for range windowSize {
		c.credits <- struct{}{}
	}
	m.connections[key] = c
	go m.copyToLink(c)
	go m.copyFromLink(c)
	return near
}

// removeConnection lets the caller read what has arrived, and then ends the pipe.
func (m *Multiplexer) removeConnection(c *connection) {
	delete(m.connections, c.key)
	close(c.received)
	close(c.credits)
}

func (m *Multiplexer) closeConnection(now clock.Instant, c *connection) {
	m.sendFrame(now, c.key, frameClose, nil)
	m.removeConnection(c)
}

// postFrame does nothing once c is removed. It closes c if the link's buffer is full.
func (m *Multiplexer) postFrame(c *connection, kind byte, data []byte) {
	m.post(func(now clock.Instant) {
		if m.connections[c.key] == c && (kind == frameClose || !m.sendFrame(now, c.key, kind, data)) {
			m.closeConnection(now, c)
		}
	})
}

// copyToLink reads before it waits for a credit, so that it notices the end of the pipe.
func (m *Multiplexer) copyToLink(c *connection) {
	defer m.postFrame(c, frameClose, nil)
	buffer := make([]byte, chunkSize)
	for {
		size, err := c.pipe.Read(buffer)
		if err != nil || !m.waitForCredit(c) {
			return
		}
		m.postFrame(c, frameData, buffer[:size])
	}
}

func (m *Multiplexer) waitForCredit(c *connection) bool {
	ctx, cancel := context.WithTimeout(m.ctx, creditTimeout)
	defer cancel()
	select {
	case <-c.credits: // or c is removed, and postFrame discards the data
		return true
	case <-ctx.Done():
		return false
	}
}

func (m *Multiplexer) copyFromLink(c *connection) {
	defer c.pipe.Close()
	for {
		select {
		case <-m.ctx.Done():
			return
		case data, isOpen := <-c.received:
			if !isOpen {
				return
			}
			_, _ = c.pipe.Write(data) // copyToLink handles a pipe that the caller has closed
			m.postFrame(c, frameCredit, nil)
		}
	}
}

// HandleFrame implements link.Handler. It closes a connection whose peer breaks a limit.
func (m *Multiplexer) HandleFrame(now clock.Instant, peer link.Peer, frame []byte) {
	reader := wire.NewReader(frame[1:])
	kind, key := reader.Uint8(), connectionKey{peer, reader.Uvarint()}
	data, c := reader.Rest(), m.connections[key]
	switch {
	case reader.Err() != nil, kind > frameClose: // a later release may add kinds
	case c == nil && kind == frameOpen:
		m.acceptConnection(now, key)
	case c == nil:
	case kind == frameData && len(data) <= chunkSize && len(c.received) < windowSize:
		c.received <- bytes.Clone(data)
	case kind == frameCredit && len(c.credits) < windowSize:
		c.credits <- struct{}{}
	case kind == frameClose:
		m.removeConnection(c)
	default:
		m.closeConnection(now, c)
	}
}

// acceptConnection leaves half of the connections for Dial.
func (m *Multiplexer) acceptConnection(now clock.Instant, key connectionKey) {
	peerCount := 0
	for other := range m.connections {
		if other.peer == key.peer && other.id%2 == 1 {
			peerCount++
		}
	}
	if key.id%2 == 0 || len(m.connections) >= maxConnections/2 || peerCount >= maxInboundPerPeer {
		m.sendFrame(now, key, frameClose, nil)
		return
	}
	m.listener.offerConnection(m.addConnection(key))
}

// HandlePeerDown implements link.Handler.
func (m *Multiplexer) HandlePeerDown(_ clock.Instant, peer link.Peer) {
	for key, c := range m.connections {
		if key.peer == peer {
			m.removeConnection(c)
		}
	}
}

// HandlePeerUp implements link.Handler.
func (*Multiplexer) HandlePeerUp(clock.Instant, link.Peer) {}

// HandlePeerSilent implements link.Handler.
func (*Multiplexer) HandlePeerSilent(clock.Instant, link.Peer, bool) {}
