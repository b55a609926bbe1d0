package simnet

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/transport"
)

const (
	// socketBufferSize is the number of datagrams that a paused host retains.
	socketBufferSize = 256
	// maxAdvancesPerInstant turns a Deadline that never moves into a panic instead of a hang.
	maxAdvancesPerInstant = 100_000
)

// StartTime is the calendar time at StartInstant, on a host without clock skew.
var StartTime = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// Machine is a state machine with timers.
type Machine interface {
	Advance(now clock.Instant)
	Deadline() clock.Instant
}

// Process is what a Host runs.
type Process interface {
	Machine
	HandleDatagram(now clock.Instant, from netip.AddrPort, datagram []byte)
}

// Host is a virtual machine with one UDP socket. It implements transport.Output.
type Host struct {
	Index     int
	Endpoint  netip.AddrPort // changed by ChangeEndpoint only
	ClockSkew time.Duration  // added to Wall
	Uplink    Uplink
	// DropsWhilePaused makes Pause a suspend of the machine, whose socket buffers nothing.
	DropsWhilePaused bool

	network         *Network
	timeline        *timeline   // the network's, unless that is parallel
	bottleneck      *Bottleneck // its hosts share one timeline
	exchange        exchange
	random          *rand.Rand
	access          Access
	streamHeardAt   map[netip.AddrPort]clock.Instant // of its accepted TCP connections
	dialQueues      map[netip.AddrPort][][]byte      // of its TCP connections that are being set up
	mappings        map[netip.AddrPort]mapping       // of its router, by remote endpoint
	side            int
	receivesFromAll bool // also from other sides
	process         Process
	incarnation     int // rises on Kill, which cancels the actions scheduled before it
	isPaused        bool
	deferred        []func() // events that arrived while paused

	wakeAt       clock.Instant // of the earliest wake-up in the event queue
	advancedAt   clock.Instant
	advanceCount int // at advancedAt

	burst       burst
	burstJitter time.Duration
	reservation [transport.MaxDatagramSize]byte
}

// burst identifies consecutive datagrams, which jitter does not reorder.
type burst struct {
	at clock.Instant
	to *Host
}

// AddHost adds a host that runs nothing until Start.
func (n *Network) AddHost() *Host {
	host := &Host{Index: len(n.hosts), network: n, timeline: n.newHostTimeline(), random: rand.New(rand.NewPCG(n.Random.Uint64(), 0)), wakeAt: clock.Never}
	host.streamHeardAt = map[netip.AddrPort]clock.Instant{}
	n.hosts = append(n.hosts, host)
	n.AddBottleneck(host)
	host.ChangeEndpoint()
	return host
}

// ChangeEndpoint gives the host an unused IP address. Datagrams to its former one are lost.
func (h *Host) ChangeEndpoint() {
	byEndpoint := h.network.byEndpoint
	if h.Endpoint.IsValid() {
		byEndpoint[h.Endpoint] = nil
	}
	number := len(byEndpoint) + 1
	h.Endpoint = netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(number >> 16), byte(number >> 8), byte(number)}), listenPort)
	byEndpoint[h.Endpoint] = h
}

// Now returns the virtual time.
func (h *Host) Now() clock.Instant { return h.timeline.now }

// Wall is the host's clock.Wall.
func (h *Host) Wall(instant clock.Instant) time.Time {
	return StartTime.Add(instant.Sub(StartInstant) + h.ClockSkew)
}

// Start runs process on a host that is new or was killed.
func (h *Host) Start(process Process) {
	h.process = process
	h.Poll()
}

// Kill drops the host's process without notice to its peers, and cancels its scheduled actions.
func (h *Host) Kill() {
	h.process, h.isPaused, h.deferred = nil, false, nil
	h.incarnation++
}

// IsRunning reports whether the host has a process that is not paused.
func (h *Host) IsRunning() bool { return h.process != nil && !h.isPaused }

// Pause suspends the process, as SIGSTOP does.
func (h *Host) Pause() { h.isPaused = h.process != nil }

// Resume undoes Pause. The process then receives the datagrams that its socket buffered.
func (h *Host) Resume() {
	h.isPaused = false
	for _, action := range h.deferred {
		h.After(0, action)
	}
	h.deferred = nil
	h.Poll()
}

// After schedules action as part of the host's process: Pause defers it and Kill cancels it.
// It must call into no other host.
func (h *Host) After(delay time.Duration, action func()) {
	incarnation := h.incarnation
	h.timeline.events.push(h.Now().Add(delay), func() {
		if h.incarnation == incarnation {
			h.runOrDefer(action)
		}
	})
}

// RunAt schedules action outside the host's process, so Pause and Kill do not affect it. It must
// call into no other host.
func (h *Host) RunAt(instant clock.Instant, action func()) { h.timeline.events.push(instant, action) }

// NewRandom is like Network.NewRandom, but a process in a parallel network may call it.
func (h *Host) NewRandom() *rand.ChaCha8 { return rand.NewChaCha8(drawSeed(h.random)) }

// Offload runs work and then done after 0.1 to 1 ms. It is the Offload dependency of state machines.
func (h *Host) Offload(work func(), done func(now clock.Instant)) {
	h.After(100*time.Microsecond+h.drawDelay(900*time.Microsecond), func() {
		work()
		done(h.Now())
	})
}

func (h *Host) runOrDefer(action func()) {
	if h.isPaused {
		h.deferred = append(h.deferred, action)
		return
	}
	action()
	h.Poll()
}

// Poll schedules the process's next Advance. The network calls it after every event of this host.
func (h *Host) Poll() {
	if !h.IsRunning() {
		return
	}
	if deadline := max(h.process.Deadline(), h.Now()); deadline < h.wakeAt {
		h.wakeAt = deadline
		h.timeline.events.push(deadline, h.advanceProcess)
	}
}

func (h *Host) advanceProcess() {
	now := h.Now()
	if now < h.wakeAt {
		return
	}
	h.wakeAt = clock.Never
	if h.IsRunning() && h.process.Deadline() <= now {
		if h.advancedAt != now {
			h.advancedAt, h.advanceCount = now, 0
		}
		h.advanceCount++
		if h.advanceCount > maxAdvancesPerInstant {
			panic(fmt.Sprintf("simnet: Deadline of host %d is still due after %d calls of Advance", h.Index, maxAdvancesPerInstant))
		}
		h.process.Advance(now)
	}
	h.Poll()
}

// Reserve implements transport.Output.
func (h *Host) Reserve() []byte { return h.reservation[:] }

// Commit implements transport.Output.
func (h *Host) Commit(to netip.AddrPort, size int) { h.SendDatagram(to, h.reservation[:size]) }

// SendDatagram sends a copy of datagram, subject to the network's conditions.
func (h *Host) SendDatagram(to netip.AddrPort, datagram []byte) {
	n := h.network
	target := n.findHostByAddress(to)
	from, canLeave := h.mapSource(to)
	queueDelay, isAdmitted := h.bottleneck.admitDatagram(h.Now())
	uplinkDelay, hasLeftUplink := h.Uplink.AdmitDatagram(h.Now(), len(datagram))
	if n.Filter != nil && !n.Filter(h, to, datagram) || !isAdmitted || !hasLeftUplink || !canLeave || target == nil || !n.IsReachable(h, target) {
		return
	}
	conditions := n.getConditions(h, target)
	if current := (burst{h.Now(), target}); current != h.burst {
		h.burst, h.burstJitter = current, h.drawDelay(conditions.Jitter)
	}
	delay, maxExtraDelay := queueDelay+uplinkDelay+conditions.Latency+h.burstJitter, conditions.Latency+10*time.Millisecond
	if h.random.Float64() < conditions.ReorderRate {
		delay += h.drawDelay(maxExtraDelay)
	}
	if h.random.Float64() >= conditions.LossRate {
		h.scheduleArrival(target, from, to, delay, datagram)
	}
	if h.random.Float64() < conditions.DuplicationRate {
		h.scheduleArrival(target, from, to, delay+h.drawDelay(maxExtraDelay), datagram)
	}
}

func (h *Host) scheduleArrival(target *Host, from, to netip.AddrPort, delay time.Duration, datagram []byte) {
	payload := slices.Clone(datagram)
	h.postEvent(target, delay, func() {
		if !target.admitsDatagram(from, to) {
			return
		}
		if queueDelay, isAdmitted := target.bottleneck.admitDatagram(target.Now()); queueDelay > 0 {
			target.RunAt(target.Now().Add(queueDelay), func() { target.receiveDatagram(from, payload) })
		} else if isAdmitted {
			target.receiveDatagram(from, payload)
		}
	})
}

func (h *Host) receiveDatagram(from netip.AddrPort, datagram []byte) {
	if h.process != nil && len(h.deferred) < socketBufferSize && (!h.isPaused || !h.DropsWhilePaused) {
		h.runOrDefer(func() { h.process.HandleDatagram(h.Now(), from, datagram) })
	}
}

func (h *Host) drawDelay(limit time.Duration) time.Duration {
	return time.Duration(h.random.Int64N(int64(limit) + 1))
}
