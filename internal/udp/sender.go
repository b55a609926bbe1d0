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
	buffer     []byte     // payloads of queued, back to back
	queued     []Datagram // committed and not yet flushed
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
	return &Sender{batches: batches, buffer: make([]byte, 0, sendBatchSize*MaxDatagramSize), sendErrors: counters.Register("udp_send_errors")}
}

// Reserve returns the buffer in which to build the next datagram.
func (s *Sender) Reserve() []byte {
	if len(s.queued) == sendBatchSize {
		s.Flush()
	}
	start := len(s.buffer)
	return s.buffer[start : start+MaxDatagramSize : start+MaxDatagramSize]
}

// Commit queues the first size bytes of the reserved buffer for destination.
func (s *Sender) Commit(destination netip.AddrPort, size int) {
	start := len(s.buffer)
	s.buffer = s.buffer[:start+size]
	s.queued = append(s.queued, Datagram{destination, s.buffer[start:]})
}

// Flush sends the queued datagrams. Those that the kernel refuses are counted and dropped,
// as the network might drop them.
func (s *Sender) Flush() {
	if len(s.queued) > 0 {
		s.sendErrors.Add(s.batches.SendBatch(s.queued))
		s.queued, s.buffer = s.queued[:0], s.buffer[:0]
	}
}
