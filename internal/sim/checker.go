package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/lab/history"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/message"
)

const (
	// recoveryTimeout is the time from Plan.QuietAt by which every relay is ready and every waiting
	// message has arrived. From then on, no send is refused and each arrives within deliveryTimeout.
	recoveryTimeout = 30 * time.Second
	deliveryTimeout = 5 * time.Second
	// minMessageLifetime is how long a relay keeps trying a saved message, at least.
	minMessageLifetime = 255 * time.Second
	// isolationTimeout is the time after which a relay that reaches no peer must refuse sends.
	isolationTimeout = 20 * time.Second
	maxViolations    = 10
)

// checker makes the checks that package history cannot: liveness, retried messages and the
// relays' own state.
type checker struct {
	messages         map[deliveryName]*messageState
	cancelled        map[message.ID]bool
	saved            []*messageState // in order of their replies
	retried          []*messageState
	tokens           []*issuedToken
	ledger           retryLedger
	violations       []string
	retryNoticeDueAt clock.Instant // of the retry that a relay has confirmed last
	// Beyond Limits.FailedMessages, the oldest failures end as forgotten. The history expects a settlement of each.
	failureCount, forgottenCount int
	appendedBytes                uint64 // at the end; see measureAppendedBytes
	// autoRetrySends holds the sends that their relay may repeat in a later epoch.
	autoRetrySends map[history.Number]*autoRetrySend
}

type autoRetrySend struct {
	firstEpoch, savedEpoch, receivedEpoch uint64 // 0 until observed
}

// deliveryName tells the deliveries of a message to several recipients apart.
type deliveryName struct {
	id        message.ID
	recipient workload.Account
}

func (w *world) nameRow(id message.ID, number history.Number) deliveryName {
	return deliveryName{id, w.plan.Workload.Trace[number].Recipient}
}

// nameDelivery returns what an event of account is about. The sent event of a list has no recipient.
func (w *world) nameDelivery(account workload.Account, event *message.Event) deliveryName {
	if event.Type == message.EventMessage {
		return deliveryName{event.ID, account}
	}
	return deliveryName{event.ID, w.plan.Workload.FindAccount(event.Peer)}
}

// messageState is what is known about one delivery.
type messageState struct {
	id                  message.ID
	number              history.Number
	retrier             *client
	savedAt, receivedAt time.Duration
	scheduledAt         time.Duration // 0 until its sent event
	receiveCount        int
	outcome             message.Outcome // in the sender's latest notice

	hasAutoRetry bool
	isForgotten  bool
	isAbandoned  bool // its last notice has the reason forgotten
	isDropped    bool // beyond Limits.FailedMessages, before its retry was saved
	isOverdue    bool // a failure notice has had retry_until
	isLate       bool // it has arrived in a later epoch than it was saved in

	// A retry starts a second life, with another epoch and position in the pair's order. The history
	// covers only the first.
	isRetried          bool
	isRetrySubmitted   bool
	hasRetryNotice     bool // a delivered or failed event followed the submission of the retry
	isPendingInHistory bool
	isRecipientHosted  bool
}

func newChecker() checker {
	return checker{
		messages: map[deliveryName]*messageState{}, cancelled: map[message.ID]bool{}, autoRetrySends: map[history.Number]*autoRetrySend{},
		ledger: retryLedger{messages: map[message.ID]*ledgerMessage{}, deliveries: map[deliveryName]*ledgerDelivery{}},
	}
}

func (c *checker) recordAutoRetrySend(number history.Number) {
	if c.autoRetrySends[number] == nil {
		c.autoRetrySends[number] = &autoRetrySend{}
	}
}

// reconcileEpoch returns the epoch to record for a reply or event, which the history requires to
// be the same for all of one message. There is one exception: an automatic retry uses the active
// epoch, for which checkMessages requires the notice.
func (c *checker) reconcileEpoch(m *messageState, number history.Number, observed uint64, isReception bool) uint64 {
	s := c.autoRetrySends[number]
	if s == nil {
		return observed
	}
	own := &s.savedEpoch
	if isReception {
		own = &s.receivedEpoch
	}
	s.firstEpoch, *own = cmp.Or(s.firstEpoch, observed), cmp.Or(*own, observed)
	m.isLate = s.savedEpoch != 0 && s.receivedEpoch > s.savedEpoch
	if *own == observed && m.isLate {
		return s.firstEpoch
	}
	return observed
}

func (c *checker) addViolation(format string, arguments ...any) {
	if len(c.violations) < maxViolations {
		c.violations = append(c.violations, fmt.Sprintf(format, arguments...))
	}
}

func (c *checker) getMessage(name deliveryName) *messageState {
	if c.messages[name] == nil {
		c.messages[name] = &messageState{id: name.id}
	}
	return c.messages[name]
}

func (c *checker) recordRetry(retrier *client, name deliveryName, failure *message.Event) {
	m := c.getMessage(name)
	m.retrier, m.isRetried, m.isPendingInHistory = retrier, true, failure.Outcome == message.OutcomeUnknown && m.isRecipientHosted
	c.retried = append(c.retried, m)
}

// hasDroppedFailures reports whether the home of sender has had more failures than it keeps for their status and retry.
func (w *world) hasDroppedFailures(sender *client) bool {
	failureCount := 0
	for _, c := range w.clients {
		if c != nil && c.groupShard == sender.groupShard && (c.groupShard != nil || c.relay == sender.relay) {
			failureCount += c.failureCount + c.countUnreadFailures()
		}
	}
	return failureCount > w.plan.Limits.Delivery.FailedMessages
}

// recordUnknownRetry follows the answer that the relay does not know a failed message.
func (w *world) recordUnknownRetry(name deliveryName) {
	m := w.checker.getMessage(name)
	if m.isDropped = w.hasDroppedFailures(m.retrier); !m.isDropped {
		w.checker.addViolation("P7: the relay does not know failed message %s at its retry", name.id)
	}
}

func (w *world) recordSaved(offset time.Duration, number history.Number, saved message.Saved, isRepeated bool) {
	if w.recordLedgerReply(offset, number, saved.ID) {
		return
	}
	m := w.checker.getMessage(w.nameRow(saved.ID, number))
	if m.isRetried { // a repeated send was answered after the retry, so the reply describes the second life
		return
	}
	saved.Epoch = w.checker.reconcileEpoch(m, number, saved.Epoch, false)
	w.recorder.RecordSaved(offset, number, saved)
	sender := w.clients[w.plan.Workload.Trace[number].Sender].relay
	// The reply to a repeated send comes later than the save that its deadline refers to.
	remaining := saved.Deadline.Sub(sender.Wall(w.traceStart.Add(offset)))
	m.number, m.savedAt = number, offset
	attemptedUntil := offset + remaining - w.plan.Limits.Delivery.MessageTimeout.Duration + minMessageLifetime
	if isRepeated && sender.machine != nil { // the deadline is on the calendar of whichever machine has saved it, and no save precedes the row
		skew := sender.machine.group.findLargestSkew() - sender.ClockSkew
		attemptedUntil = max(attemptedUntil-skew, min(attemptedUntil, w.plan.Workload.Trace[number].Offset()+minMessageLifetime))
	}
	if w.isDeliverable(number) && (attemptedUntil >= w.getArrivalDeadline(m) || w.plan.hasAutoRetry(number)) {
		w.checker.saved = append(w.checker.saved, m)
	}
}

func (w *world) getArrivalDeadline(m *messageState) time.Duration {
	return max(m.savedAt+deliveryTimeout, w.plan.QuietAt+recoveryTimeout)
}

func (w *world) isDeliverable(number history.Number) bool {
	return w.plan.QuietAt > 0 && w.clients[w.plan.Workload.Trace[number].Recipient] != nil
}

func (w *world) recordUnsaved(offset time.Duration, number history.Number, cause string, isCertainlyUnsent bool) {
	if isCertainlyUnsent {
		w.recorder.RecordRefused(offset, number, cause)
	} else {
		w.recorder.RecordUnconfirmed(offset, number, cause)
	}
	if w.isDeliverable(number) && offset > w.plan.QuietAt+recoveryTimeout {
		w.checker.addViolation("liveness: message %d was refused as %s %v after the last fault", number, cause, offset-w.plan.QuietAt)
	}
}

// recordSentEvent takes the event for each delivery of its message.
func (w *world) recordSentEvent(offset time.Duration, event *message.Event) {
	for number := range w.recorder.ListRows(w.recorder.IdentifyContent(&event.Content)) {
		m := w.checker.getMessage(w.nameRow(event.ID, number))
		if m.scheduledAt, m.hasAutoRetry = w.plan.Workload.Trace[number].Offset(), event.AutoRetry; !m.isRetried {
			w.recorder.RecordSaved(offset, number, message.Saved{ID: event.ID, Epoch: w.checker.reconcileEpoch(m, number, event.Epoch, false)})
		}
	}
}

func (w *world) recordEvent(offset time.Duration, account workload.Account, event *message.Event) {
	if w.recordLedgerEvent(account, event) {
		return
	}
	m := w.checker.getMessage(w.nameDelivery(account, event))
	switch event.Type {
	case message.EventDataLoss:
		w.checker.addViolation("P7: account %d was notified of data loss at %v", account, offset)
	case message.EventMessage:
		m.receiveCount++
		m.receivedAt = offset
		if m.isRetried && !m.isRetrySubmitted && m.outcome == message.OutcomeNo {
			w.checker.addViolation("P1: message %s arrived between a notice with delivery \"no\" and its retry", m.id)
		}
	case message.EventSent:
		w.recordSentEvent(offset, event)
		return
	case message.EventDelivered:
		m.outcome = message.OutcomeYes
	case message.EventFailed, message.EventSettled:
		recipient := w.plan.Workload.FindAccount(event.Peer)
		m.isRecipientHosted = m.isRecipientHosted || recipient != workload.NoAccount && w.clients[recipient] != nil
		if !event.RetryUntil.IsZero() && m.scheduledAt != 0 && !m.hasAutoRetry && !w.mayLackAge(account, m.scheduledAt, offset) {
			w.checker.addViolation("P1: message %s has a provisional notice at %v, although its relay knows its age", m.id, offset)
		}
		if event.Type == message.EventFailed {
			w.clients[account].failureCount++
		}
		if event.Type == message.EventFailed && m.outcome == "" {
			w.checker.failureCount++
		} else if event.Reason == record.ReasonForgotten.String() && m.isRecipientHosted && !m.isRetried && !m.isForgotten {
			m.isForgotten = true
			w.checker.forgottenCount++
		}
		m.isAbandoned = event.Reason == record.ReasonForgotten.String()
		m.outcome, m.isOverdue = event.Outcome, m.isOverdue || !event.RetryUntil.IsZero()
	}
	if m.isRetrySubmitted && (event.Type == message.EventDelivered || event.Type == message.EventFailed) {
		m.hasRetryNotice = true
	}
	if !m.isRetried {
		event.Epoch = w.checker.reconcileEpoch(m, w.recorder.IdentifyDelivery(&event.Content, account), event.Epoch, event.Type == message.EventMessage)
		w.recorder.RecordEvent(offset, account, event)
	}
}

// mayLackAge reports whether the relay of sender may give a provisional notice at offset for a message that was
// scheduled at scheduledAt: it has rebooted since, its calendar clock has stepped, the account has moved, or its group has lost its clock.
func (w *world) mayLackAge(sender workload.Account, scheduledAt, offset time.Duration) bool {
	home, isSince := w.clients[sender].relay, func(at time.Duration) bool { return scheduledAt <= at && at <= offset }
	if s := w.clients[sender].groupShard; s != nil {
		return slices.ContainsFunc(s.newClocks, isSince)
	}
	return home.bootedAt >= scheduledAt ||
		slices.ContainsFunc(w.clients[sender].moves, func(move finishedMove) bool { return isSince(move.plannedAt) && isSince(move.importedAt) }) ||
		slices.ContainsFunc(w.plan.ClockSteps, func(step ClockStep) bool { return step.Relay == home.Index && isSince(step.Offset) })
}

func (w *world) recordConfirmedRetry() {
	w.checker.retryNoticeDueAt = w.network.Now().Add(history.NoticeDeadline)
}

// countPendingMessages returns the number of messages whose senders still expect a notice.
func (w *world) countPendingMessages() int {
	count := w.recorder.PendingCount() - min(w.checker.forgottenCount, max(0, w.checker.failureCount-w.plan.Limits.Delivery.FailedMessages))
	for _, m := range w.checker.retried {
		if m.isPendingInHistory {
			count--
		}
	}
	return count + w.countPendingRetries() + w.checker.ledger.countUndelivered()
}

func (w *world) countPendingRetries() (count int) {
	for _, m := range w.checker.retried {
		if !w.hasRetryEnded(m) {
			count++
		}
	}
	return count
}

// hasRetryEnded reports whether the status of a retried message is final and matches its notices, and a slow recipient has read it.
func (w *world) hasRetryEnded(m *messageState) bool {
	c := m.retrier
	isUnread := m.outcome == message.OutcomeYes && m.receiveCount == 0 // its recipient may be a slow reader
	isQueued := slices.ContainsFunc(c.retries, func(name deliveryName) bool { return name.id == m.id })
	if isQueued || !c.connection.isOpen || c.connection.isReadScheduled || isUnread {
		return false
	}
	if m.isDropped {
		return m.outcome != message.OutcomeUnknown || m.isAbandoned || !m.isRecipientHosted
	}
	status, err := c.getEngine().GetStatus(c.connection.session, m.id)
	if getCode(err) == message.CodeNotFound && m.hasRetryNotice && w.hasDroppedFailures(c) {
		return m.outcome == message.OutcomeNo
	}
	if err == nil && status.State == message.StateFailed {
		return status.Outcome == m.outcome && (m.outcome != message.OutcomeUnknown || !m.isRecipientHosted)
	}
	return err == nil && status.State == message.StateDelivered && m.outcome == message.OutcomeYes
}

// checkMessages runs at the end.
func (w *world) checkMessages() {
	for _, m := range w.checker.retried {
		isUnsettled := m.isDropped && m.outcome == message.OutcomeUnknown
		if m.receiveCount > 1 || (m.receiveCount == 1) != (m.outcome == message.OutcomeYes) && !isUnsettled {
			w.checker.addViolation("P2: retried message %s was received %d times, and its last notice says %q", m.id, m.receiveCount, m.outcome)
		}
		if !m.hasRetryNotice && !m.isDropped && m.outcome != message.OutcomeYes {
			w.checker.addViolation("P1: the retry of message %s was neither delivered nor reported as failed", m.id)
		}
	}
	for _, m := range w.checker.saved {
		if m.isLate && !m.isOverdue {
			w.checker.addViolation("P4: message %d (%s) arrived in a later epoch without a failure notice", m.number, m.id)
		}
		if w.checker.cancelled[m.id] {
			continue
		}
		if deadline := w.getArrivalDeadline(m); m.receiveCount == 0 || m.receivedAt > deadline {
			w.checker.addViolation("liveness: message %d (%s), saved at %v, had not arrived by %v; arrival: %v",
				m.number, m.id, m.savedAt, deadline, m.receivedAt)
		}
		if m.savedAt < w.plan.QuietAt {
			w.result.RecoverySeconds = max(w.result.RecoverySeconds, (m.receivedAt - w.plan.QuietAt).Seconds())
		}
	}
}

// checkRelaysReady runs when every relay should have recovered.
func (w *world) checkRelaysReady() {
	w.checkGroups()
	for _, r := range w.relays {
		if r.node == nil {
			w.checker.addViolation("liveness: relay %d is down", r.Index)
		} else if err := r.checkReady(w.network.Now()); err != nil {
			var summaries []string
			for _, s := range r.running {
				summaries = append(summaries, s.node.Replicator.Status().Summary)
			}
			w.checker.addViolation("liveness: relay %d is not ready at %v: %v; replication: %q", r.Index, w.getOffset(w.network.Now()), err, summaries)
		}
	}
}

// forbiddenCounters count events that need a hostile peer or a fault outside the model. A late
// record means that a relay answered before it had caught up.
var forbiddenCounters = []string{
	"replica_late_records", "replica_frames_rejected.forged", "replica_frames_rejected.malformed",
	"delivery_packets_rejected.malformed", "delivery_packets_rejected.unauthentic",
	"epoch_digest_mismatches", "epoch_forks_seen", "epoch_frames_rejected.malformed",
	"forward_dropped.forged_path", "forward_dropped.malformed",
	"overlay_peers_banned", "overlay_rejected.malformed", "link_closed.violation",
}

func (c *checker) checkCounters(counts map[string]uint64) {
	for _, key := range forbiddenCounters {
		if count, isRegistered := counts[key]; count > 0 || !isRegistered {
			c.addViolation("counter %s is %d (registered: %t), expected 0", key, count, isRegistered)
		}
	}
}

// measureAppendedBytes returns how much the logs of all running shards and of the groups have ever taken.
func (w *world) measureAppendedBytes() (byteCount uint64) {
	for _, r := range w.relays {
		for _, s := range r.running {
			end, _ := s.node.Delivery.GetLogEnds()
			byteCount += end
		}
	}
	for _, g := range w.groups {
		for _, s := range g.shards {
			var end uint64
			for _, present := range s.listMembers() {
				if present.term != nil {
					end = max(end, uint64(present.term.log.End()))
				}
			}
			byteCount += end
		}
	}
	return byteCount
}

// checkWriteAmplification compares what compaction has copied with all else that the logs have taken.
func (c *checker) checkWriteAmplification(copiedBytes uint64) {
	const maxFactor = 8
	if otherBytes := c.appendedBytes - min(c.appendedBytes, copiedBytes); copiedBytes > maxFactor*otherBytes {
		c.addViolation("compaction has copied %d bytes, expected at most %d times the %d other bytes", copiedBytes, maxFactor, otherBytes)
	}
}

// checkReplays checks every shard of every relay, and every leader and follower of a group.
func (w *world) checkReplays() {
	for _, r := range w.relays {
		r.checkReplay()
		for checked := range r.machine.listMembers() {
			checked.term.checkReplay()
		}
	}
}

// checkReplay compares the durable state of each running shard with replays of its log. An injected disk fault can
// prevent the replay, which the relay's next start then has to handle.
func (r *relay) checkReplay() {
	for _, s := range r.running {
		if s.node.Err() != nil {
			continue
		}
		if err := s.node.Delivery.CheckReplay(r.world.network.Now()); errors.Is(err, state.ErrDiverged) || err != nil && !r.isDamaged {
			r.reportViolation("replay: shard %d of relay %d: %v", s.index, r.Index, err)
		}
	}
}
