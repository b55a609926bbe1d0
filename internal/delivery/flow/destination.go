package flow

import (
	"iter"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// State says what is known about a destination.
//
//	          repeated failures             report of absence
//	StateOpen ────────────────> StateProbing ─────────────────> StateAbsent
//	    ^                          │      ^── return hint, or ──────┘ │
//	    └──────── any answer ──────┴───────── another failure ────────┘
type State uint8

// The states of a Destination.
const (
	// StateOpen sends as far as the windows allow.
	StateOpen State = iota
	// StateProbing sends probes under exponential backoff.
	StateProbing
	// StateAbsent waits for the hint of the recipient's ring neighbour, and probes rarely in case
	// that relay fails or lies.
	StateAbsent
	stateCount
)

// Destination is the state of one recipient. It must not be copied after OpenDestination.
type Destination struct {
	state             State
	flows             list[Flow] // all of them
	home              *home
	homeNode          node[Destination] // in home.destinations
	urgent, scheduled flowQueue         // while it is open
	// isPresumedOpen says that another destination's answer has ended its outage. The next one is then its own, and not its home's.
	isPresumedOpen bool

	queue list[Flow]        // in an outage, the flows that have a request to send
	node  node[Destination] // in a list of due probes, or in probeBudget.waiting
	timer clock.Timer       // runs until the next probe, while queue is not empty

	answeredSentAt clock.Instant // when the latest request that has been answered was sent

	// queueReport is the latest one, unless an answer or a report of no route has followed it.
	queueReport   QueueReport
	queueReportAt clock.Instant

	outage outage // valid unless state is StateOpen
}

// QueueReport says what has become of a request that met a long queue in or before the recipient's relay.
type QueueReport uint8

// The values of QueueReport.
const (
	reportNone    QueueReport = iota
	ReportQueued              // it waits there
	ReportRefused             // it was dropped unopened
)

type outage struct {
	startedAt         clock.Instant
	backoffAt         clock.Instant // startedAt, or the time of the latest return hint
	probedAt, probeAt clock.Instant // of the latest and the next probe
	timeoutAt         clock.Instant // of the latest probe, unless that has failed. An earlier successor would only be a copy.
	absentAt          clock.Instant // of the latest report of absence
	isAudited         bool          // see maxAuditHalvings
	isCrowded         bool          // that report was FailureCrowded
	isHinted          bool          // a return hint has come since probedAt
	hasPermit         bool          // for the next probe; see probeBudget
	probeCount        int           // since backoffAt
	deflection        deflectionSchedule
	hintedFlow        *Flow       // has used the return hint, and the next probe is for another flow
	presenceTimer     clock.Timer // runs in StateAbsent; see presenceSchedule
	index             int         // in outageSet.destinations
}

// State returns the destination's state.
func (d *Destination) State() State { return d.state }

// IsBelievedAbsent reports whether d is in StateAbsent, and is not probed as if that were a lie.
func (d *Destination) IsBelievedAbsent() bool { return d.state == StateAbsent && !d.outage.isAudited }

// NeedsReturnHint reports whether d is in an outage that a working route would end. Behind a recent queue, an early probe would only be a copy.
func (d *Destination) NeedsReturnHint(now clock.Instant) bool {
	return d.state != StateOpen && (d.queueReport != ReportQueued || now.Sub(d.queueReportAt) >= rareProbeInterval)
}

// IsReportedQueued reports whether the latest reply about d said that a request waits in a queue.
func (d *Destination) IsReportedQueued() bool { return d.queueReport == ReportQueued }

// ListFlows yields the flows of d.
func (d *Destination) ListFlows() iter.Seq[*Flow] { return d.flows.listItems() }

// isBusy reports whether the destination's relay is reachable, but has more requests than it can answer.
func (d *Destination) isBusy() bool { return d.queueReport != reportNone }

func (o *outage) getProbeTime() clock.Instant { return max(o.probeAt, o.timeoutAt) }

const (
	// New messages share the queue in front of a recipient, so a backlog adds at most about this to it.
	maxQueueDelay = 150 * time.Millisecond
	// No path is longer, so such a round trip shows a queue that was there before the first sample.
	maxPathRoundTrip = 2 * time.Second
)

// isQueued reports whether sample shows a queue on a path whose shortest round trip is minimum.
func isQueued(sample, minimum time.Duration) bool {
	return sample > min(minimum+maxQueueDelay, maxPathRoundTrip)
}
