package history

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

const (
	// NoticeDeadline is the time within which a saved message is delivered or reported as failed.
	NoticeDeadline = 5 * time.Minute

	// noticeWindow is the time that a relay and its client get to reconnect and pass a notice. Only a relay
	// that is down this close to the end of NoticeDeadline is excused: the passed deadline is then the notice.
	noticeWindow = 5 * time.Second

	// eligibilityHorizon limits which faults excuse a slow message. A message counts toward latency
	// unless one of its home relays was down or cut off from the other between its scheduled send
	// and its outcome. A fault that starts later than this after the send is no excuse.
	eligibilityHorizon = time.Second
)

// Second describes the messages that were scheduled in one second of the trace.
type Second struct {
	Sent     int       `json:"sent"`
	Received int       `json:"received"`
	Latency  Histogram `json:"latency"` // of the eligible messages
	// These count all messages, eligible or not.
	Within1s  int `json:"within_1s"`
	Within15s int `json:"within_15s"`
}

// Summary is the part of a report that one shard can compute. Each message's latency and hops
// are in the summary of its recipient's shard.
type Summary struct {
	Shard         workload.Shard `json:"shard"`
	Outgoing      []Flow         `json:"outgoing"` // by the recipient's shard
	Incoming      []Flow         `json:"incoming"` // by the sender's shard
	Violations    Violations     `json:"violations"`
	RefusalCauses map[string]int `json:"refusal_causes"`
	Seconds       []Second       `json:"seconds"`
	SaveLatency   Histogram      `json:"save_latency"`
	Hops          Counts         `json:"hops"`
	StrangerHops  Counts         `json:"stranger_hops"`
	Epochs        map[uint32]int `json:"epochs"`
	LastReceive   time.Duration  `json:"last_receive_ns"`

	// These cover the messages between two relays that continue a conversation.
	ContinuationHops    Counts    `json:"continuation_hops"`
	ContinuationLatency Histogram `json:"continuation_latency"`

	// LastRecipientLatency has one value for each message to several recipients.
	LastRecipientLatency Histogram `json:"last_recipient_latency"`

	// BacklogDelay is, for each message that waited through a fault, the time from its end to the arrival.
	BacklogDelay Histogram `json:"backlog_delay"`

	// HotMessages is the number of messages for the shard's busiest recipient, and BesideHot the
	// latency of the messages for the other accounts of its relay.
	HotMessages int       `json:"hot_messages"`
	BesideHot   Histogram `json:"beside_hot"`

	Phases PhaseSummary `json:"phases"`

	// describe names the message at an offset of the flow inside this shard. It is not stored.
	describe func(offset int) string
}

func (l *ledger) summarize() *Summary {
	summary := &Summary{
		Shard: l.header.Shard, RefusalCauses: l.refusalCauses, Epochs: map[uint32]int{}, LastReceive: l.lastReceive,
	}
	if l.header.Shard.Count <= 1 {
		summary.describe = func(offset int) string { return l.describe(Number(offset)) }
	}
	hot := l.findBusiestRecipient(summary)
	shardCount, pairs := max(l.header.Shard.Count, 1), workload.PairHistory{}
	outgoing, incoming := make([]flowBuilder, shardCount), make([]flowBuilder, shardCount)
	for number := range Number(l.entryCount) {
		e := l.getEntry(number)
		if l.header.isObserved(e.sender) {
			l.claimUnmatched(e, e.id)
			l.checkSenderView(number, e)
			outgoing[l.header.locateClient(e.recipient)].add(e, l.selectFlowGroup(e), e.getSenderState())
			if e.has(flagSaved) && l.availability.isUp(l.header.Homes[e.sender], e.getScheduledOffset(), e.getScheduledOffset()+eligibilityHorizon) {
				summary.SaveLatency.add(e.replyDelay, true)
			}
		}
		if e.has(flagListed) && !e.has(flagSameMessage) {
			l.measureList(summary, number)
		}
		isContinuation := pairs.RecordSend(workload.Send{OffsetMS: e.scheduledMS, Sender: e.sender, Recipient: e.recipient})
		if l.header.isObserved(e.recipient) {
			incoming[l.header.locateClient(e.sender)].add(e, l.selectFlowGroup(e), e.getRecipientState())
			l.measure(summary, e, hot)
			if isContinuation {
				l.measureContinuation(summary, e)
			}
		}
	}
	for shard := range shardCount {
		summary.Outgoing = append(summary.Outgoing, outgoing[shard].build())
		summary.Incoming = append(summary.Incoming, incoming[shard].build())
	}
	l.measurePhases(summary)
	l.checkOrder()
	summary.Violations = l.violations
	return summary
}

func (l *ledger) findBusiestRecipient(summary *Summary) workload.Account {
	counts := make([]int, len(l.header.Homes)+1) // one more, so that there is always a maximum
	for number := range Number(l.entryCount) {
		if recipient := l.getEntry(number).recipient; l.header.isObserved(recipient) {
			counts[recipient]++
		}
	}
	summary.HotMessages = slices.Max(counts)
	return workload.Account(slices.Index(counts, summary.HotMessages))
}

// checkSenderView counts the violations that the sender's observations alone prove.
func (l *ledger) checkSenderView(number Number, e *entry) {
	v := &l.violations
	if e.notices&noticeYes != 0 && e.notices&noticeNo != 0 {
		v.add(&v.FalseNo, "%s was reported both as delivered and as not delivered", l.describe(number))
	}
	if e.has(flagRefused) && e.getSenderState() != stateRefused {
		v.add(&v.RefusedDelivered, "%s was refused and also saved", l.describe(number))
	}
	limit := e.replyDelay.getDuration() + NoticeDeadline
	if !e.has(flagSaved) || e.notices == 0 || e.noticeDelay.getDuration() <= limit {
		return
	}
	deadline := e.getScheduledOffset() + limit
	if l.availability.isUp(l.header.Homes[e.sender], deadline-noticeWindow, deadline) {
		v.add(&v.LateNotices, "%s got its first notice after %v", l.describe(number), e.noticeDelay.getDuration())
	}
}

// measure adds the latency and the hops of a message to summary.
func (l *ledger) measure(summary *Summary, e *entry, hot workload.Account) {
	index := int(e.scheduledMS / 1000)
	for len(summary.Seconds) <= index {
		summary.Seconds = append(summary.Seconds, Second{})
	}
	second := &summary.Seconds[index]
	second.Sent++
	if e.has(flagReceived) {
		second.Received++
		if delay := e.receiveDelay.getDuration(); delay <= 15*time.Second {
			if second.Within15s++; delay <= time.Second {
				second.Within1s++
			}
		}
		summary.Epochs[e.epoch]++
		summary.Hops.add(int(e.hops), 1)
		if e.has(flagStranger) {
			summary.StrangerHops.add(int(e.hops), 1)
		}
		l.measureBacklog(summary, e)
	}
	if l.isEligible(e) {
		second.Latency.add(e.receiveDelay, e.hasFiniteLatency())
		if homes := l.header.Homes; e.recipient != hot && homes[e.recipient] == homes[hot] {
			summary.BesideHot.add(e.receiveDelay, e.hasFiniteLatency())
		}
	}
}

func (l *ledger) measureBacklog(summary *Summary, e *entry) {
	receivedAt := e.getScheduledOffset() + e.receiveDelay.getDuration()
	if end := l.availability.findReconnection(l.header.Homes[e.sender], l.header.Homes[e.recipient], receivedAt); end > e.getScheduledOffset() {
		summary.BacklogDelay.add(e.receiveDelay-e.measureDelay(end), true)
	}
}

func (l *ledger) measureContinuation(summary *Summary, e *entry) {
	if l.header.Homes[e.sender] == l.header.Homes[e.recipient] || !l.isEligible(e) {
		return
	}
	summary.ContinuationLatency.add(e.receiveDelay, e.hasFiniteLatency())
	if e.has(flagReceived) {
		summary.ContinuationHops.add(int(e.hops), 1)
	}
}

func (e *entry) hasFiniteLatency() bool { return e.has(flagReceived) && e.notices&noticeFailed == 0 }

// isEligible reports whether a message counts toward latency; see eligibilityHorizon.
func (l *ledger) isEligible(e *entry) bool {
	exposure := eligibilityHorizon
	if e.hasFiniteLatency() {
		exposure = min(exposure, e.receiveDelay.getDuration())
	} else if e.has(flagRefused) {
		exposure = min(exposure, e.replyDelay.getDuration())
	}
	return l.availability.areConnected(l.header.Homes[e.sender], l.header.Homes[e.recipient], e.getScheduledOffset(), e.getScheduledOffset()+exposure)
}

// MeasureRelayLatency returns the latency of the eligible messages from or to relay that were
// scheduled from offset start up to, but excluding, offset end.
func (r *Recorder) MeasureRelayLatency(relay int, start, end time.Duration) *Histogram {
	l, latency := r.ledger, &Histogram{}
	for number := range Number(l.entryCount) {
		e := l.getEntry(number)
		involvesRelay := int(l.header.Homes[e.sender]) == relay || int(l.header.Homes[e.recipient]) == relay
		if offset := e.getScheduledOffset(); involvesRelay && start <= offset && offset < end && l.isEligible(e) {
			latency.add(e.receiveDelay, e.hasFiniteLatency())
		}
	}
	return latency
}

// checkOrder counts the messages that arrived after a later message of the same pair. It links each
// recipient's messages from last to first, which takes 4 bytes a message and no map of pairs.
func (l *ledger) checkOrder() {
	latest := slices.Repeat([]Number{NoNumber}, len(l.header.Homes))
	previous := make([]Number, l.entryCount)
	for number := range Number(l.entryCount) {
		if e := l.getEntry(number); e.has(flagReceived) {
			previous[number], latest[e.recipient] = latest[e.recipient], number
		}
	}
	type pairState struct {
		recipient     workload.Account
		earliestOrder uint32 // among the pair's later messages
	}
	bySender := slices.Repeat([]pairState{{recipient: workload.NoAccount}}, len(l.header.Homes))
	for _, number := range latest {
		for ; number != NoNumber; number = previous[number] {
			e := l.getEntry(number)
			if pair := &bySender[e.sender]; pair.recipient == e.recipient && e.receiveOrder > pair.earliestOrder {
				l.violations.add(&l.violations.Reordered, "%s arrived after a later message of its pair", l.describe(number))
			} else {
				*pair = pairState{e.recipient, e.receiveOrder}
			}
		}
	}
}
