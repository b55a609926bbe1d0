package transport

import (
	"math/rand/v2"
	"net/netip"

	"github.com/flynn/noise"

	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// Output takes the datagrams that HandleDatagram, Advance and CloseAll produce. Advance commits a
// link's datagrams consecutively, all but the last of exactly MaxDatagramSize bytes, so a driver
// can pass them to the kernel as one segmented write.
type Output interface {
	// Reserve returns at least MaxDatagramSize bytes in which to build the next datagram.
	Reserve() []byte
	// Commit sends the first size bytes of the last reservation.
	Commit(to netip.AddrPort, size int)
}

// Config holds a Transport's identity and dependencies.
type Config struct {
	Key       *identity.PrivateKey
	NetworkID [32]byte // relays of different networks cannot link
	Limits    Limits
	Random    *rand.ChaCha8
	Counters  *counter.Set
	Output    Output
	// KeyAgreement replaces X25519 in simulations, where it would take most of the run time.
	// A relay leaves it nil.
	KeyAgreement noise.DHFunc
}

// Limits bounds a Transport's memory and handshake work. Every value must be positive.
type Limits struct {
	MaxLinks            int `json:"max_links"`
	MaxInboundLinks     int `json:"max_inbound_links"`
	MaxHandshakes       int `json:"max_handshakes"`        // concurrent, in each direction
	HandshakesPerSecond int `json:"handshakes_per_second"` // in each direction
	MaxQueuedConnects   int `json:"max_queued_connects"`
	MaxBans             int `json:"max_bans"`
	LinkSendBytes       int `json:"link_send_bytes"`     // unacknowledged bytes of one link
	TotalSendBytes      int `json:"total_send_bytes"`    // the same for all links together
	TotalReceiveBytes   int `json:"total_receive_bytes"` // reassembly buffers of all links
	// MinSilenceMillis is the least time after which a peer is reported silent. The first
	// retransmission timeout is at least half of it.
	MinSilenceMillis int `json:"min_silence_ms"`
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
		LinkSendBytes:       4 << 20,
		TotalSendBytes:      64 << 20,
		TotalReceiveBytes:   32 << 20,
		MinSilenceMillis:    200,
	}
}
