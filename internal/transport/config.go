package transport

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/flynn/noise"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
)

// Output takes the datagrams that HandleDatagram, Advance and CloseAll produce. Advance commits a
// link's datagrams consecutively, all but the last of the same size, so a driver
// can pass them to the kernel as one segmented write.
type Output interface {
	// Reserve returns at least MaxDatagramSize bytes in which to build the next datagram. Until
	// Commit, it returns the same bytes.
	Reserve() []byte
	// Commit sends the first size bytes of the last reservation.
	Commit(to netip.AddrPort, size int)
}

// StreamIdleTimeout ends a connection of a StreamOutput on which nothing arrives. A tunnel has a keepalive every second.
const StreamIdleTimeout = 15 * time.Second

// StreamOutput carries datagrams over TCP, for a relay whose UDP is blocked and for its gateway.
// Those that arrive go to HandleStreamDatagram.
type StreamOutput interface {
	// SendDatagram copies datagram to the connection with endpoint. It opens one if there is none and
	// mayDial is set, and drops datagram if it would have to wait.
	SendDatagram(endpoint netip.AddrPort, datagram []byte, mayDial bool)
	// IsAccepted reports whether the connection with endpoint was opened by the other end. Its port is then not a relay's.
	IsAccepted(endpoint netip.AddrPort) bool
}

// Config holds a Transport's identity and dependencies.
type Config struct {
	Key       *identity.PrivateKey
	NetworkID [32]byte // relays of different networks cannot link
	// Advertise is where peers should dial this relay. If it is zero, they use the source of its datagrams.
	Advertise netip.AddrPort
	// WithheldFeatures are not offered to peers. A relay leaves it zero.
	WithheldFeatures link.Features
	// LocalEndpoints are those at which the socket receives. If peers observe another one, the relay
	// presumes that it is behind NAT. Without any, it never does.
	LocalEndpoints []netip.AddrPort
	// AdmitTransit, if set, charges a datagram that the relay passes on as a gateway, or refuses it.
	AdmitTransit func(now clock.Instant, size int) bool
	Streams      StreamOutput // optional
	Multiplexer  Multiplexer  // optional
	Limits       Limits
	Phase        clock.Phase
	Logger       *slog.Logger // nil discards
	Random       *rand.ChaCha8
	Counters     *counter.Set
	Output       Output
	// Offload, if set, runs work on another goroutine and then done under the driver's serialisation.
	Offload func(work func(), done func(now clock.Instant))
	// KeyAgreement replaces X25519 in simulations, where it would take most of the run time.
	// A relay leaves it nil.
	KeyAgreement noise.DHFunc
}

// Limits bounds a Transport's memory and handshake work.
type Limits struct {
	MaxLinks            int `json:"max_links"`
	MaxInboundLinks     int `json:"max_inbound_links"`
	MaxHandshakes       int `json:"max_handshakes"`        // concurrent, in each direction
	HandshakesPerSecond int `json:"handshakes_per_second"` // in each direction
	MaxQueuedConnects   int `json:"max_queued_connects"`
	MaxBans             int `json:"max_bans"`
	MaxTunnels          int `json:"max_tunnels"`         // relays that this one is the gateway of
	LinkSendBytes       int `json:"link_send_bytes"`     // unacknowledged bytes of one stream of a link
	TotalSendBytes      int `json:"total_send_bytes"`    // the same for all links together
	TotalReceiveBytes   int `json:"total_receive_bytes"` // reassembly buffers of all links
	// MinSilence is the least time after which a peer is reported silent. The first
	// retransmission timeout is at least half of it.
	MinSilence clock.Duration `json:"min_silence"`
	// DialFactor multiplies HandshakesPerSecond for those that this relay starts, and the workers for key agreements.
	// A large relay's start needs that, and no peer can cause it. It is not a setting; 0 counts as 1.
	DialFactor int `json:"-"`
}

// DefaultLimits returns the limits of a typical relay.
func DefaultLimits() Limits {
	return Limits{
		MaxLinks:            16384,
		MaxInboundLinks:     12288,
		MaxHandshakes:       512,
		HandshakesPerSecond: 1000,
		MaxQueuedConnects:   4096,
		MaxBans:             4096,
		MaxTunnels:          16,
		LinkSendBytes:       4 << 20,
		TotalSendBytes:      64 << 20,
		TotalReceiveBytes:   32 << 20,
		MinSilence:          clock.Duration{Duration: 200 * time.Millisecond},
	}
}

// Validate reports the first limit with which links cannot work.
func (l Limits) Validate() error {
	for _, limit := range []struct {
		name           string
		value, minimum int
	}{
		{"max_links", l.MaxLinks, 1},
		{"max_inbound_links", l.MaxInboundLinks, 1},
		{"max_handshakes", l.MaxHandshakes, 1},
		{"handshakes_per_second", l.HandshakesPerSecond, 1},
		{"max_queued_connects", l.MaxQueuedConnects, 1},
		{"max_bans", l.MaxBans, 1},
		{"max_tunnels", l.MaxTunnels, 0},
		{"link_send_bytes", l.LinkSendBytes, link.MaxFrameSize},
		{"total_send_bytes", l.TotalSendBytes, link.MaxFrameSize},
		{"total_receive_bytes", l.TotalReceiveBytes, 4 * link.MaxFrameSize},
	} {
		if limit.value < limit.minimum {
			return fmt.Errorf("%s is %d, expected at least %d", limit.name, limit.value, limit.minimum)
		}
	}
	if l.MinSilence.Duration < 0 || l.MinSilence.Duration >= downTimeout {
		return fmt.Errorf("min_silence is %v, expected at least 0s and less than %v", l.MinSilence, downTimeout)
	}
	return nil
}

// getHandshakeBurst returns how many handshakes may start at one instant, in each direction.
func (l Limits) getHandshakeBurst() float64 { return max(float64(l.HandshakesPerSecond)/8, 2) }

func (l Limits) newHandshakeBucket() ratelimit.Bucket {
	return ratelimit.NewBucket(float64(l.HandshakesPerSecond), l.getHandshakeBurst())
}

func (l Limits) newDialBucket() ratelimit.Bucket {
	l.HandshakesPerSecond *= max(l.DialFactor, 1)
	return l.newHandshakeBucket()
}

func (l Limits) getWorkerLimit() int { return workersPerDialFactor * max(l.DialFactor, 1) }
