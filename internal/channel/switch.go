package channel

import (
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/transport"
)

// MaxPortCount is the number of shards that a process can serve at once.
const MaxPortCount = 32

// Config holds the identity and dependencies of a Switch.
type Config struct {
	// Transport has the key of the process. Its Multiplexer is ignored.
	Transport transport.Config
	// HandleUnknownShard, if set, is told of each initiation for a shard that neither this process nor a peer serves.
	HandleUnknownShard func(identity.RelayTag)
}

// Switch owns the Transport of a process, and connects its links to the Ports. Its driver calls it in steps, like any state
// machine. It has a mutex nevertheless, for the few calls of a Port that cannot wait in a queue.
type Switch struct {
	mutex     sync.Mutex
	self      identity.RelayID
	transport *transport.Transport
	router    router
	limits    transport.Limits // of one Port
	nextSlot  slot

	// For the Ports.
	summary       summaryCell
	deferredBytes atomic.Int64 // of all links
}

type counters struct{ opened, superseded, unknownShard, malformed *counter.Counter }

// NewSwitch returns a Switch without Ports.
func NewSwitch(config Config) *Switch {
	s, set := &Switch{self: identity.RelayID(config.Transport.Key.Public()), limits: config.Transport.Limits, nextSlot: firstSlot + 1}, config.Transport.Counters
	s.router = router{
		owner: s, handleUnknownShard: config.HandleUnknownShard,
		shards: map[identity.RelayTag]*remoteShard{}, awaitedEndpoints: map[netip.AddrPort]portSet{},
		counters: counters{
			opened: set.Register("channel_opened"), superseded: set.Register("channel_shards_superseded"),
			unknownShard: set.RegisterCause("channel_frames_rejected", "unknown_shard"), malformed: set.RegisterCause("channel_frames_rejected", "malformed"),
		},
	}
	config.Transport.Multiplexer = &s.router
	if offload := config.Transport.Offload; offload != nil {
		config.Transport.Offload = func(work func(), done func(clock.Instant)) {
			offload(work, func(now clock.Instant) { s.UseTransport(func(*transport.Transport) { done(now) }) })
		}
	}
	s.transport = transport.New(config.Transport)
	s.router.transport = s.transport
	s.publishSummary()
	return s
}

// Attachment describes a shard that this process serves.
type Attachment struct {
	Key *identity.PrivateKey
	// Term orders the processes that serve one shard in turn. Peers use the one with the highest.
	Term             uint64
	WithheldFeatures link.Features
	Counters         *counter.Set
	// Peers are shards that the caller is going to greet. Channels open at once to those that a link serves, at this end only.
	// The announcement on such a link shares the datagram of the first frame, so the caller sets the pace and the order.
	Peers []identity.RelayID
	// SignalInput, if set, is called on any goroutine when the Port gets input after having none. It must not block.
	SignalInput func()
}

// Attach announces a shard on all links, and opens its channels to the other Ports. The shard with the process's own
// key must be attached before the first step, and for good. The caller keeps to MaxPortCount.
func (s *Switch) Attach(now clock.Instant, attachment Attachment) *Port {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	port := newPort(s, attachment)
	if port.id != s.self {
		port.slot = s.nextSlot
		port.announcementFrame = port.encodeAnnouncement(attachment.Key, s.self)
		s.nextSlot++
	}
	for _, sibling := range s.router.ports {
		connectSiblings(s.self, port, sibling)
	}
	s.router.addPort(now, port, attachment.Peers)
	s.applyLimits()
	return port
}

// Detach withdraws a shard from all links, after the frames that it has sent. Its Port must not be used afterwards.
func (s *Switch) Detach(now clock.Instant, port *Port) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.executeRecords(now, port)
	s.router.removePort(now, port)
	for _, c := range port.siblings {
		c.twin.port.siblings = slices.DeleteFunc(c.twin.port.siblings, func(other *channel) bool { return other == c.twin })
		c.twin.port.pushInput(c.twin, recordDown, nil)
	}
	port.discardInput()
}

// applyLimits gives the Transport a Port's buffers once for each Port.
func (s *Switch) applyLimits() {
	limits := s.limits
	limits.TotalSendBytes *= len(s.router.ports)
	limits.TotalReceiveBytes *= len(s.router.ports)
	s.transport.RaiseLimits(limits)
	s.publishSummary()
}

// UseTransport calls use under the mutex. The driver calls Advance afterwards, unless use only reads.
func (s *Switch) UseTransport(use func(*transport.Transport)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	use(s.transport)
}

// HandleDatagram processes one datagram, and overwrites it.
func (s *Switch) HandleDatagram(now clock.Instant, from netip.AddrPort, datagram []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.transport.HandleDatagram(now, from, datagram)
}

// Advance executes what the Ports have queued, and then advances the Transport.
func (s *Switch) Advance(now clock.Instant) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.transport.DetectResume(now) // before a frame moves the late timers
	for _, port := range s.router.ports {
		s.executeRecords(now, port)
	}
	if s.transport.Deadline() <= now {
		s.transport.Advance(now)
	}
	s.publishSummary()
}

// Deadline returns when Advance is next needed.
func (s *Switch) Deadline() clock.Instant {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if slices.ContainsFunc(s.router.ports, (*Port).HasOutput) {
		return 0
	}
	return s.transport.Deadline()
}

// CloseAll sends what the Ports have queued, and closes every link. The Switch must not be advanced afterwards.
func (s *Switch) CloseAll(now clock.Instant) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, port := range s.router.ports {
		s.executeRecords(now, port)
	}
	s.transport.CloseAll(now)
}
