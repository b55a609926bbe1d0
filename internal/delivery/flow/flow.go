package flow

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

const (
	// maxUrgentBytes is what one sender may have in flight outside the windows. A flow may hold no more of
	// it than is free. So a stalled recipient leaves half to the others, and a burst puts under a second
	// of the slowest link, 5 Mbit/s, in front of one recipient.
	maxUrgentBytes = 1 << 20
	// For urgentDuration after a new message, its flow may send urgent requests: the message itself, its
	// first retries and probes, or a short backlog that it cannot overtake.
	minUrgentRequests, urgentRequestsPerMessage = 8, 3
	urgentDuration                              = 2 * time.Second
)

// Sender is the state of one hosted account. The zero value is ready for use.
type Sender struct{ urgentBytes int64 }

// Flow is the requests from one Sender to one Destination. It must not be copied after OpenFlow.
type Flow struct {
	correlationID uint64
	sender        *Sender
	destination   *Destination
	node          node[Flow] // in Controller.urgent, Controller.awaited or Destination.queue while it has a request to send

	urgentBytes, scheduledBytes int64 // in flight
	urgentUntil, awaitedUntil   clock.Instant
	urgentCredit                int32  // requests
	awaitedBytes                int32  // see RecordAwaitedBacklog
	ticketSerial                uint16 // see ReleaseAll
	failureCount                uint8  // since its last answer
}

// CorrelationID returns the value that was passed to OpenFlow.
func (f *Flow) CorrelationID() uint64 { return f.correlationID }

// IsStalled reports whether the flow's requests keep failing.
func (f *Flow) IsStalled() bool {
	return f.destination.state != StateOpen || f.failureCount >= maxFailureCount
}

func (f *Flow) isUrgent(now clock.Instant) bool {
	return f.urgentCredit > 0 && now < f.urgentUntil && f.urgentBytes < maxUrgentBytes-f.sender.urgentBytes
}
