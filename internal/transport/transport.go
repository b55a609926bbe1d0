// Package transport implements link.Links over datagrams: Noise IK handshakes, AES-GCM packets
// and two reliable, congestion-controlled streams of frames per link. It is a state machine without
// I/O, clock or goroutines. docs/design/transport.md describes the protocol.
package transport

import (
	"cmp"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"net/netip"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/flatmap"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
	"mosaiccommons.example/hypermesh/internal/transport/congestion"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// Transport holds all links of one relay. It is not safe for concurrent use.
type Transport struct {
	self     identity.RelayID
	phase    clock.Phase
	limits   Limits
	logger   *slog.Logger
	random   *rand.ChaCha8
	output   Output
	streams  StreamOutput
	counters counters
	gate     FrameGate

	offeredFeatures link.Features

	multiplexer   Multiplexer // Config.Multiplexer, or protocols
	protocols     soleShard
	reportedPaths ownPaths

	sessions     map[sessionIndex]*session // in every state
	peers        []*session                // indexed by link.Peer; nil where free
	freePeers    []link.Peer
	byTag        map[identity.RelayTag]link.Peer // open links only
	byEndpoint   endpointIndex
	inboundCount int
	timedOut     flatmap.Generations[sessionIndex, hintBackoff]
	bans         map[identity.RelayID]clock.Instant // expiry

	own             ownAddress
	workingFamilies families // in which a direct datagram has been authenticated
	lostFamilies    families // which have worked, and then stopped
	reachedFamilies families // in which UDP or TCP has ever worked
	familyHeardAt   [familyIPv6 + 1]clock.Instant
	sizeTests       [familyIPv6 + 1]sizeTest
	tunnel          tunnel
	clientCount     int // of links with roleClient
	admitTransit    func(now clock.Instant, size int) bool
	versions        versionMonitor

	noise      noiseParameters
	agreements agreementQueue
	dialer     dialer
	listener   listener

	timers         clock.TimerHeap[*session]
	monitor        congestion.Monitor
	savedWindows   map[netip.AddrPort]congestion.Controller // of the links that ended in the latest pause
	nextRevivalAt  clock.Instant                            // see reviveLink
	nextIdlePingAt clock.Instant                            // see pingIdleLinks
	resumingUntil  clock.Instant
	redialingUntil clock.Instant
	flushQueue     []*session // sessions with something to send in the next Advance
	broadcasts     broadcastQueue

	silentCount         int
	skippedWaitingSince clock.Instant // at least the latest waitingSince of the links with hasSkippedProbe

	ciphers      cipherCache
	buffers      bufferPool
	freeSenders  []*sender
	sendBytes    int // queued and unacknowledged bytes of all links
	receiveBytes int // capacity of all reassembly buffers
	ackRanges    [streamCount][maxAckRanges]byteRange
}

var _ link.Links = (*Transport)(nil)

// New returns a Transport without links.
func New(config Config) *Transport {
	t := &Transport{
		self:            identity.RelayID(config.Key.Public()),
		phase:           config.Phase,
		gate:            NewFrameGate(config.Counters),
		own:             ownAddress{configured: wire.UnmapEndpoint(config.Advertise), local: config.LocalEndpoints},
		tunnel:          tunnel{checkAt: clock.Never, refreshBudget: ratelimit.NewBucket(refreshesPerSecond, refreshesPerSecond*refreshInterval.Seconds())},
		offeredFeatures: link.SupportedFeatures &^ config.WithheldFeatures,
		admitTransit:    config.AdmitTransit,
		streams:         config.Streams,
		limits:          config.Limits,
		logger:          cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		random:          config.Random,
		output:          config.Output,
		counters:        registerCounters(config.Counters),
		sessions:        map[sessionIndex]*session{},
		peers:           []*session{link.NoPeer: nil},
		byTag:           map[identity.RelayTag]link.Peer{},
		byEndpoint:      endpointIndex{},
		bans:            map[identity.RelayID]clock.Instant{},
		noise:           newNoiseParameters(config),
		agreements:      agreementQueue{offload: config.Offload, workerLimit: config.Limits.getWorkerLimit()},
		dialer:          newDialer(config.Limits.newDialBucket()),
		listener:        newListener(config.Random, config.Limits.newHandshakeBucket()),
	}
	t.ciphers = newCipherCache(config.Key, &t.limits)
	t.protocols.Dispatcher = link.NewDispatcher(t.counters.framesSkipped)
	t.multiplexer = cmp.Or[Multiplexer](config.Multiplexer, &t.protocols)
	t.own.advertisement = t.makeAdvertisement()
	return t
}

// RaiseLimits replaces Config.Limits with limits that are no lower.
func (t *Transport) RaiseLimits(limits Limits) {
	if limits != t.limits {
		t.limits, t.dialer.rate, t.listener.rate = limits, limits.newDialBucket(), limits.newHandshakeBucket()
		t.agreements.workerLimit = limits.getWorkerLimit()
	}
}

// HandleDatagram processes one datagram, which it overwrites and does not retain.
func (t *Transport) HandleDatagram(now clock.Instant, from netip.AddrPort, datagram []byte) {
	t.receiveDatagram(now, path{endpoint: wire.UnmapEndpoint(from)}, datagram)
}

// HandleStreamDatagram is HandleDatagram for a datagram from a connection of Config.Streams.
func (t *Transport) HandleStreamDatagram(now clock.Instant, from netip.AddrPort, datagram []byte) {
	if t.streams != nil {
		t.receiveDatagram(now, path{endpoint: wire.UnmapEndpoint(from), isStream: true}, datagram)
	}
}

func (t *Transport) receiveDatagram(now clock.Instant, from path, datagram []byte) {
	t.counters.datagramsReceived.Increment()
	t.counters.bytesReceived.Add(len(datagram))
	if hasTunnelHeader(datagram) {
		t.unwrapDatagram(now, from, datagram)
	} else {
		t.dispatchDatagram(now, from, datagram)
	}
}

// dispatchDatagram takes a datagram without the header of a tunnel.
func (t *Transport) dispatchDatagram(now clock.Instant, from path, datagram []byte) {
	reader := wire.NewReader(datagram)
	kind, index := reader.Uint8(), sessionIndex(reader.Uint32())
	switch {
	case kind>>4 != wireVersion && kind != kindHello:
		t.handleOtherVersion(now, from.endpoint, kind, index, &reader)
	case !hasValidSize(kind, len(datagram)):
		t.counters.rejectedMalformed.Increment()
	case kind == kindData:
		t.handleData(now, from, index, datagram)
	case kind == kindHello:
		t.handleHello(now, from, index, &reader)
	case kind == kindCookie:
		t.handleCookie(now, from, index, &reader)
	case kind == kindInitiation:
		t.handleInitiation(now, from, index, datagram)
	case kind == kindResponse:
		t.handleResponse(now, from, index, &reader)
	case kind == kindUnknown:
		t.handleUnknownSession(now, from, index)
	}
}

// Advance runs due timers, sends queued frames and acknowledgements, and starts queued handshakes.
func (t *Transport) Advance(now clock.Instant) {
	t.buffers.releaseLargeBuffers(now)
	t.detectPause(now) // before the late timers run
	t.monitor.ApplyDecay(now)
	for t.timers.Deadline() <= now {
		s := t.timers.PopEarliest()
		switch s.state {
		case stateDialing:
			t.retryHandshake(now, s)
		case stateUnconfirmed:
			t.removeSession(s)
		case stateOpen:
			t.runLinkTimers(now, s)
		}
	}
	if t.tunnel.checkAt <= now {
		t.checkTunnel(now)
	}
	t.runSizeTest(now, familyIPv4)
	t.runSizeTest(now, familyIPv6)
	t.startQueuedHandshakes(now)
	t.agreements.startSteps(now)
	t.queueBroadcastBatch(now)
	for i := 0; i < len(t.flushQueue); i++ { // HandlePeerDown can extend the queue
		s := t.flushQueue[i]
		t.flushQueue[i], s.isFlushQueued = nil, false
		switch s.state {
		case stateOpen:
			t.flushLink(now, s)
			t.scheduleLink(s)
			t.multiplexer.HandleChange(s.peer)
		case stateClosing:
			t.flushLink(now, s)
			t.removeLink(now, s)
		}
	}
	t.flushQueue = t.flushQueue[:0]
	t.reportOwnPaths()
}

// Deadline returns when Advance is next needed.
func (t *Transport) Deadline() clock.Instant {
	if len(t.flushQueue) > 0 || t.agreements.isDue() {
		return 0
	}
	return min(t.timers.Deadline(), t.getDialDeadline(), t.broadcasts.getDeadline(), t.tunnel.checkAt, t.getSizeTestDeadline(familyIPv4), t.getSizeTestDeadline(familyIPv6))
}

// CloseAll sends what the congestion windows allow, tells every peer that its link is closed and
// abandons all handshakes. It calls no Handler: the Transport must not be used afterwards.
func (t *Transport) CloseAll(now clock.Instant) {
	t.multiplexer = &soleShard{link.NewDispatcher(t.counters.framesSkipped)}
	t.dialer.queue, t.agreements.steps = nil, nil
	for _, s := range t.sessions {
		if s.state < stateOpen {
			t.removeSession(s)
		}
	}
	for peer := range t.Peers() {
		t.Close(now, peer, 0)
	}
	t.tunnel.checkAt = clock.Never // the last packets still need the gateway
	t.Advance(now)
}

// beginDatagram reserves output space and writes the prefix that all kinds share.
func (t *Transport) beginDatagram(kind byte, index sessionIndex) []byte {
	return binary.LittleEndian.AppendUint32(append(t.output.Reserve()[:0], kind), uint32(index))
}
