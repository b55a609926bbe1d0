package sim

import (
	"errors"
	"math"
	"slices"
	"strconv"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/lab/history"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/message"
)

const (
	repeatInterval   = time.Second
	acknowledgeDelay = 5 * time.Second
	pageSize         = 16
)

// client uses one account through message.Service. Its timers run inside the relay's process, so
// a kill cancels them and a pause delays them, as it would a blocked request.
type client struct {
	relay          *relay
	groupShard     *groupShard // nil unless the account is a group's
	account        workload.Account
	handle         string
	id             identity.AccountID
	profile        ClientProfile
	cursor         message.Cursor
	sends          []*send               // without a definite reply, in trace order
	retries        []deliveryName        // failed messages whose retry is not confirmed yet
	retryable      map[message.ID]bool   // known to be saved for one recipient, and not retried yet
	refusedRetries map[deliveryName]bool // whose last answer was CodeOverloaded
	// noticeDueAt has, for each saved send of a slow reader, the end of history.NoticeDeadline, and Never after its notice.
	noticeDueAt map[deliveryName]clock.Instant

	history           []keptEvent // see checkHistory
	hasDeletedHistory bool
	failureCount      int // of failed events that it has read

	isMoving bool // from the export of its account to the import
	moves    []finishedMove

	connection connection
}

// connection is the state that a client loses with its relay's process.
type connection struct {
	session                message.Session
	watched                *delivery.Engine // of the shard that notifies the client of events
	isOpen                 bool
	isReadScheduled        bool
	isAcknowledgeScheduled bool
}

type send struct {
	number       history.Number
	attemptCount int
	isWaiting    bool // for a reply, or for repeatInterval
}

func (w *world) addClient(account workload.Account) {
	if home := w.plan.Workload.Homes[account]; home != workload.NoRelay && w.clients[account] == nil {
		w.startClient(account, w.relays[home])
	}
}

func (w *world) startClient(account workload.Account, home *relay) *client {
	c := &client{relay: home, account: account, handle: w.plan.Workload.Handles[account], profile: getProfile(w.plan.Clients, int(account))}
	for _, content := range w.plan.Epochs {
		if index, found := content.Snapshot.FindHandle(c.handle); found {
			c.id = content.Snapshot.ID(index)
		}
	}
	if c.profile.ReadDelay > 0 {
		c.noticeDueAt = map[deliveryName]clock.Instant{}
	}
	if c.profile.RetriesFailed {
		c.retryable, c.refusedRetries = map[message.ID]bool{}, map[deliveryName]bool{}
	}
	if w.clients[account] = c; home.machine != nil {
		c.groupShard = home.machine.group.findShard(c.id)
		c.groupShard.clients = append(c.groupShard.clients, c)
	} else {
		home.clients = append(home.clients, c)
	}
	return c
}

// scheduleInput runs action after delay, in the process of the relay that is then the account's home.
func (c *client) scheduleInput(delay time.Duration, action func(now clock.Instant)) {
	home := c.relay
	if c.groupShard != nil {
		if t := c.groupShard.home; t != nil { // otherwise openSession resumes all work
			home.scheduleInput(delay, t.guard(action))
		}
		return
	}
	home.scheduleInput(delay, func(now clock.Instant) {
		if c.relay == home {
			action(now)
		} else if c.connection.isOpen { // otherwise the new home has stopped, and openSession resumes all work
			c.scheduleInput(0, action)
		}
	})
}

// getEngine returns that of the shard which has the account at present.
func (c *client) getEngine() *delivery.Engine {
	if c.groupShard != nil {
		return c.groupShard.home.node.Delivery
	}
	return c.relay.findNode(c.handle).Delivery
}

// followAccount watches the account's present shard, as a stream of the API does after a rebalance.
func (c *client) followAccount() error {
	engine := c.getEngine()
	if engine == c.connection.watched || !c.connection.isOpen {
		return nil
	}
	if err := engine.Watch(c.connection.session, c); err != nil {
		return err
	}
	c.connection.watched.Unwatch(c.connection.session, c)
	c.connection.watched = engine
	return nil
}

// NotifyOfEvents implements message.Watcher. A former home may call it while the present one is down.
func (c *client) NotifyOfEvents() {
	if c.connection.isOpen {
		c.scheduleRead()
	}
}

func (c *client) openSession(now clock.Instant) {
	service := c.getEngine()
	session, err := service.Authenticate(c.handle, message.HashToken(c.handle))
	if err == nil {
		err = service.Watch(session, c)
	}
	if err != nil { // the account may be in no epoch that the relay holds yet
		c.scheduleInput(pollInterval, c.openSession)
		return
	}
	c.connection = connection{session: session, watched: service, isOpen: true}
	c.enableHistory(now)
	c.scheduleRead()
	c.submitSends(now)
	for _, name := range c.retries {
		c.scheduleRetry(name)
	}
}

func (c *client) handleDisconnect() {
	c.connection = connection{}
	for _, s := range slices.Clone(c.sends) {
		s.isWaiting = false
		if !c.profile.RepeatsUnconfirmed {
			c.abandonSend(s, "relay_down", s.attemptCount == 0)
		}
	}
}

// enqueueSend runs at the scheduled time of a row, whatever the state of the relay's process.
func (c *client) enqueueSend(number history.Number) {
	s := &send{number: number}
	if !c.connection.isOpen && !c.profile.WaitsForRelay {
		c.abandonSend(s, "relay_down", true)
		return
	}
	if c.sends = append(c.sends, s); c.connection.isOpen {
		c.scheduleInput(0, c.submitSends)
	}
}

// submitSends pipelines first attempts. A repeated send blocks the later ones, since it can be
// refused and they must not overtake it.
func (c *client) submitSends(now clock.Instant) {
	for _, s := range slices.Clone(c.sends) {
		if !s.isWaiting {
			c.submitSend(now, s)
		}
		if s.attemptCount > 1 {
			return
		}
	}
}

func (c *client) buildSubmission(number history.Number) *message.Submission {
	load := c.relay.world.plan.Workload
	submission := &message.Submission{To: load.Handles[load.Trace[number].Recipient], Content: history.BuildMessageContent(nil, load, int(number))}
	for _, handle := range load.ListRecipients(int(number)) {
		submission.Addressees = append(submission.Addressees, message.Addressee{To: handle})
	}
	submission.AutoRetry = c.relay.world.plan.hasAutoRetry(number)
	if c.profile.RepeatsUnconfirmed {
		submission.IdempotencyKey = strconv.Itoa(int(number))
	}
	return submission
}

func (c *client) submitSend(now clock.Instant, s *send) {
	submission := c.buildSubmission(s.number)
	if submission.AutoRetry {
		c.relay.RunShared(func() {
			for number := range c.relay.world.recorder.ListRows(s.number) {
				c.relay.world.checker.recordAutoRetrySend(number)
			}
		})
	}
	s.attemptCount++
	s.isWaiting = true
	engine := c.getEngine()
	engine.Submit(now, c.connection.session, submission, func(saved message.Saved, err error) {
		if c.groupShard == nil || engine == c.connection.watched { // or the client has left a paused leader
			c.handleReply(s, saved, err)
		}
	})
	if since := c.relay.isolatedSince; since != 0 && now.Sub(since) > isolationTimeout && s.attemptCount == 1 && slices.Contains(c.sends, s) {
		c.relay.reportViolation("P5: relay %d accepted message %d after %v without a peer", c.relay.Index, s.number, now.Sub(since))
	}
}

func (c *client) handleReply(s *send, saved message.Saved, err error) {
	w, code := c.relay.world, getCode(err)
	c.relay.logger.Debug("reply", "message", s.number, "to_relay", w.plan.Workload.Homes[w.plan.Workload.Trace[s.number].Recipient],
		"id", saved.ID, "epoch", saved.Epoch, "error", err)
	switch {
	case err == nil:
		c.removeSend(s)
		for number := range w.recorder.ListRows(s.number) {
			if name := w.nameRow(saved.ID, number); c.noticeDueAt != nil && c.noticeDueAt[name] == 0 {
				c.noticeDueAt[name] = c.relay.Now().Add(history.NoticeDeadline)
			}
			c.relay.recordObservation(func(offset time.Duration) { w.recordSaved(offset, number, saved, s.attemptCount > 1) })
		}
		c.scheduleReissue(saved.ID, 70, (*client).requestCancel)
		if c.profile.RepeatsUnconfirmed {
			c.scheduleRepetition(s.number, saved.ID)
		}
	case c.profile.RepeatsUnconfirmed && (code == message.CodeUnavailable || s.attemptCount > 1 && code.IsTemporary()):
		c.scheduleInput(repeatInterval, func(now clock.Instant) {
			s.isWaiting = false
			c.submitSends(now)
		})
		return
	default:
		c.abandonSend(s, string(code), code != message.CodeUnavailable && s.attemptCount == 1)
	}
	if s.attemptCount > 1 {
		c.scheduleInput(0, c.submitSends)
	}
}

func (c *client) removeSend(s *send) {
	c.sends = slices.DeleteFunc(c.sends, func(other *send) bool { return other == s })
}

func (c *client) abandonSend(s *send, cause string, isCertainlyUnsent bool) {
	c.removeSend(s)
	for number := range c.relay.world.recorder.ListRows(s.number) {
		c.relay.recordObservation(func(offset time.Duration) { c.relay.world.recordUnsaved(offset, number, cause, isCertainlyUnsent) })
	}
}

func (c *client) scheduleRead() {
	if c.connection.isReadScheduled {
		return
	}
	c.connection.isReadScheduled = true
	delay := c.profile.ReadDelay
	if w := c.relay.world; w.plan.QuietAt > 0 { // the liveness checks time the relays, not the clients
		delay = min(delay, max(w.plan.QuietAt-w.getOffset(c.relay.Now()), 0))
	}
	for _, dueAt := range c.noticeDueAt { // and so does the check of late notices
		delay = min(delay, max(dueAt.Sub(c.relay.Now())-time.Second, 0))
	}
	c.scheduleInput(delay, c.readEvents)
}

// readEvents continues from the client's cursor, which must stay valid through every fault.
func (c *client) readEvents(clock.Instant) {
	c.connection.isReadScheduled = false
	if err := c.followAccount(); err != nil {
		c.repeatOrReport("Watch", err, c.readEvents)
		return
	}
	for eventCount := pageSize; eventCount == pageSize; {
		var page message.Page
		cursor, err := c.getEngine().ReadEvents(c.connection.session, c.cursor, pageSize, &page)
		if err != nil {
			c.repeatOrReport("ReadEvents", err, c.readEvents)
			return
		}
		c.cursor, eventCount = cursor, len(page.Events)
		for index := range page.Events {
			c.handleEvent(&page.Events[index])
		}
	}
}

// countUnreadFailures returns the number of failed events that the relay would show now. It does not move the cursor.
func (c *client) countUnreadFailures() (failureCount int) {
	if !c.connection.isOpen {
		return 0
	}
	var page message.Page
	_, _ = c.getEngine().ReadEvents(c.connection.session, c.cursor, math.MaxInt, &page) // a refusal leaves page empty
	for _, event := range page.Events {
		if event.Type == message.EventFailed {
			failureCount++
		}
	}
	return failureCount
}

func (c *client) handleEvent(event *message.Event) {
	c.relay.logger.Debug("event", "account", c.account, "type", event.Type, "id", event.ID, "epoch", event.Epoch,
		"outcome", event.Outcome, "reason", event.Reason)
	c.relay.recordObservation(func(offset time.Duration) { c.relay.world.recordEvent(offset, c.account, event) })
	c.recordKeptEvent(event)
	name := c.relay.world.nameDelivery(c.account, event)
	if event.Type == message.EventSent && c.profile.RetriesFailed && event.NamedRecipients == nil {
		c.retryable[event.ID] = true
	}
	if c.noticeDueAt != nil && (event.Type == message.EventDelivered || event.Type == message.EventFailed) {
		c.noticeDueAt[name] = clock.Never
	}
	if event.Type == message.EventFailed || event.Type == message.EventSettled {
		c.scheduleReissue(event.ID, 40, (*client).requestRetry)
	}
	isOverdue := !event.RetryUntil.IsZero()
	if isOverdue && c.profile.CancelsOverdue && event.ID[1]%4 == 0 {
		c.scheduleCancel(event.ID)
	}
	if event.Type == message.EventFailed && !isOverdue && c.retryable[event.ID] {
		c.retryable[event.ID], c.retries = false, append(c.retries, name)
		c.relay.RunShared(func() { c.relay.world.checker.recordRetry(c, name, event) })
		c.scheduleRetry(name)
	}
	if !c.connection.isAcknowledgeScheduled {
		c.connection.isAcknowledgeScheduled = true
		c.scheduleInput(acknowledgeDelay, c.acknowledgeEvents)
	}
}

func (c *client) acknowledgeEvents(now clock.Instant) {
	c.connection.isAcknowledgeScheduled = false
	c.getEngine().Acknowledge(now, c.connection.session, c.cursor, func(err error) {
		c.repeatOrReport("Acknowledge", err, c.acknowledgeEvents)
	})
}

// scheduleRetry waits up to 13 s, so that retries race with the settlement of unknown outcomes.
func (c *client) scheduleRetry(name deliveryName) {
	id := name.id
	c.scheduleInput(time.Duration(id[0])*50*time.Millisecond, func(now clock.Instant) {
		c.relay.RunShared(func() { c.relay.world.checker.getMessage(name).isRetrySubmitted = true })
		c.getEngine().Retry(now, c.connection.session, id, func(_ message.Saved, err error) {
			c.relay.logger.Debug("retry", "id", id, "error", err)
			if getCode(err) == message.CodeNotFound {
				c.relay.RunShared(func() { c.relay.world.recordUnknownRetry(name) })
				err = nil
			}
			if c.refusedRetries[name] = getCode(err) == message.CodeOverloaded; err == nil {
				c.retries = slices.DeleteFunc(c.retries, func(other deliveryName) bool { return other == name })
				c.relay.RunShared(c.relay.world.recordConfirmedRetry)
			}
			c.repeatOrReport("Retry", err, func(clock.Instant) { c.scheduleRetry(name) })
		})
	})
}

// scheduleCancel waits up to 4 minutes, so that some cancellations race with the recipient's return.
func (c *client) scheduleCancel(id message.ID) {
	c.scheduleInput(time.Duration(id[0])*time.Second, func(now clock.Instant) {
		c.relay.RunShared(func() { c.relay.world.checker.cancelled[id] = true })
		c.getEngine().Cancel(now, c.connection.session, id, func(err error) { c.relay.logger.Debug("cancel", "id", id, "error", err) })
	})
}

// repeatOrReport handles the result of a request that a relay may refuse only temporarily.
func (c *client) repeatOrReport(request string, err error, repeat func(clock.Instant)) {
	if code := getCode(err); code.IsTemporary() || code == message.CodeForbidden && c.isMoving {
		c.scheduleInput(repeatInterval, repeat)
	} else if err != nil {
		c.relay.reportViolation("P7: %s of account %d on relay %d: %v", request, c.account, c.relay.Index, err)
	}
}

func getCode(err error) message.Code {
	if refusal, ok := errors.AsType[*message.Refusal](err); ok {
		return refusal.Code
	}
	return ""
}
