package udp

import (
	"fmt"
	"net/netip"

	"mosaiccommons.example/hypermesh/internal/counter"
)

const sendBatchSize = 128

// Sender queues datagrams for a Socket. The caller serialises its methods, but the Senders of one
// Socket are independent.
type Sender struct {
	batches    BatchSender
	queued     datagramBatch // committed and not yet flushed
	sendErrors *counter.Counter
}

// NewSender returns a Sender that counts its errors in counters.
func (s *Socket) NewSender(counters *counter.Set) (*Sender, error) {
	batches, err := newBatchSender(s)
	if err != nil {
		return nil, fmt.Errorf("configure UDP socket %s: %w", s.LocalEndpoint(), err)
	}
	return NewSender(batches, counters), nil
}

// BatchSender is the network below a Sender.
type BatchSender interface {
	// SendBatch must not retain the payloads, which are adjacent in memory.
	SendBatch(datagrams []Datagram) (refusedCount int)
}

// NewSender returns a Sender that passes its datagrams to batches, and counts its errors in counters.
func NewSender(batches BatchSender, counters *counter.Set) *Sender {
	return &Sender{batches: batches, sendErrors: counters.Register("udp_send_errors")}
}

// Reserve returns the buffer in which to build the next datagram.
func (s *Sender) Reserve() []byte {
	if len(s.queued.datagrams) == sendBatchSize {
		s.Flush()
	}
	return s.queued.reserveBuffer()
}

// Commit queues the first size bytes of the reserved buffer for destination.
func (s *Sender) Commit(destination netip.AddrPort, size int) {
	s.queued.addDatagram(destination, size)
}

// Flush sends the queued datagrams. Those that the kernel refuses are counted and dropped,
// as the network might drop them.
func (s *Sender) Flush() {
	if len(s.queued.datagrams) > 0 {
		s.sendErrors.Add(s.queued.sendTo(s.batches))
	}
}

// datagramBatch holds up to sendBatchSize datagrams.
type datagramBatch struct {
	datagrams []Datagram
	payloads  []byte // back to back
}

func (b *datagramBatch) reserveBuffer() []byte {
	if b.payloads == nil {
		b.payloads = make([]byte, 0, sendBatchSize*MaxDatagramSize)
	}
	start := len(b.payloads)
	return b.payloads[start : start+MaxDatagramSize : start+MaxDatagramSize]
}

func (b *datagramBatch) addDatagram(destination netip.AddrPort, size int) {
	start := len(b.payloads)
	b.payloads = b.payloads[:start+size]
	b.datagrams = append(b.datagrams, Datagram{destination, b.payloads[start:]})
}

// sendTo empties the batch.
func (b *datagramBatch) sendTo(network BatchSender) (refusedCount int) {
	refusedCount = network.SendBatch(b.datagrams)
	b.datagrams, b.payloads = b.datagrams[:0], b.payloads[:0]
	return refusedCount
}
