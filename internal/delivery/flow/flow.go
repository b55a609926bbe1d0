package flow

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

const (
	// maxUrgentBytes is what one sender may have in flight in urgent requests. A flow may hold no more of
	// it than is free. So a stalled recipient leaves half to the others, and a burst puts under a second
	// of the slowest link, 5 Mbit/s, in front of one recipient.
	maxUrgentBytes = 1 << 20
	// A new message lets its flow send urgent requests: the message itself and its first retries. In an outage
	// that lasts for urgentDuration, and covers the first probes.
	minUrgentRequests, urgentRequestsPerMessage = 8, 3
	urgentDuration                              = 2 * time.Second
	// A new message cannot overtake its pair's backlog, so one of up to maxAwaitedCount messages is awaited:
	// awaitedTurnBytes of it are urgent too, and leave in one turn.
	maxAwaitedCount, awaitedTurnBytes = 64, 64 << 10
)

// Sender is the state of one hosted account. The zero value is ready for use.
type Sender struct{ urgentBytes int64 }

// Flow is the requests from one Sender to one Destination. It must not be copied after OpenFlow.
type Flow struct {
	correlationID uint64
	sender        *Sender
	destination   *Destination
	node          node[Flow] // in a queue of its destination while it has a request to send
	siblingNode   node[Flow] // in Destination.flows

	urgentBytes, scheduledBytes int64 // in flight
	urgentUntil                 clock.Instant
	queuedAt                    clock.Instant // when node joined its list
	joinedLength                int32         // of that list at queuedAt
	urgentCredit                int32         // requests
	awaitedBytes                int32         // what remains of its backlog's turn
	ticketSerial                uint16        // see ReleaseAll
	hasTurn                     bool          // from an urgent grant until the next Enqueue or Dequeue
	failureCount                uint8         // since its last answer
}

// CorrelationID returns the value that was passed to OpenFlow.
func (f *Flow) CorrelationID() uint64 { return f.correlationID }

// IsStalled reports whether the flow's requests keep failing.
func (f *Flow) IsStalled() bool {
	return f.destination.state != StateOpen || f.failureCount >= maxFailureCount
}

// isUrgent does not depend on the time while the destination is open, so a wait for credit costs no priority.
func (f *Flow) isUrgent(now clock.Instant) bool {
	isRecent := now < f.urgentUntil || !f.IsStalled()
	return f.urgentCredit+f.awaitedBytes > 0 && isRecent && f.urgentBytes < maxUrgentBytes-f.sender.urgentBytes
}

func (f *Flow) expireUrgency(now clock.Instant) {
	if now >= f.urgentUntil {
		f.urgentCredit, f.awaitedBytes = 0, 0
	}
}
