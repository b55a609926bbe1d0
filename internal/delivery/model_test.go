package delivery_test

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"math"
	"slices"
	"strconv"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/store"
)

var seedCount = flag.Int("seeds", 40, "number of seeds for TestPromisesHoldUnderRandomFaults")

const modelTimeout = 20 * time.Second

// From firstAutoRetrySeed on, every other message has auto-retry.
const firstAutoRetrySeed = 1 << 32

// trackedMessage is what clients know about one message.
type trackedMessage struct {
	body     string
	from, to *user
	id       message.ID
	request  *result          // the latest Submit or Retry
	engine   *delivery.Engine // that request went to
	savedAt  clock.Instant

	// A client's submissions keep their order unless it repeats one that was refused or failed.
	number      int
	isReordered bool
	// Every message, reordered or not, must arrive in the turn of one of the sends that its relay took.
	turns      []int
	takenAt    clock.Instant   // of the latest of those sends
	takenSkews []time.Duration // from the last saved one on, since a crash can lose the later ones
	firstEvent int             // index of the sender's first event after it

	isRetrying, isReceived, hasOutcome bool
	outcome                            message.Outcome // the latest that the sender saw
	retryCount, noCount, lostCount     int
}

// model drives random clients and faults, and checks the promises from what the clients see.
type model struct {
	*world
	messages      []*trackedMessage
	unconfirmed   []*trackedMessage
	byID          map[message.ID]*trackedMessage
	lastReceived  map[[2]*user]int
	lastTurn      map[[2]*user]int
	usesAutoRetry bool
	turnCount     int
	reportedIDs   []message.ID // reported as delivered, and not yet read by the recipient
}

func TestPromisesHoldUnderRandomFaults(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			checkModelSeed(t, seed)
			if seed%2 == 0 {
				checkModelSeed(t, firstAutoRetrySeed+seed/2)
			}
		})
	}
}

func TestPromisesHoldUnderRandomFaultsWithFollowersAndAgedLimits(t *testing.T) {
	for seed := range uint64(*seedCount / 2) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			runModel(t, seed, 1, func(w *world) {
				w.hasFollowers = seed%2 == 0
				if seed%3 == 2 {
					setAgedLimits(&w.limits)
				}
				w.restartRelays()
			})
		})
	}
}

// With 2956, 3619 and 4530 a notice once came late. See journal/bugs/tests/failing-delivery-seed.md.
func TestPromisesHoldWithRegressionSeeds(t *testing.T) {
	for _, seed := range []uint64{2956, firstAutoRetrySeed + 2956/2, 3619, 4530, firstAutoRetrySeed + 4530/2} {
		checkModelSeed(t, seed)
	}
}

func TestSameSeedGivesSameLog(t *testing.T) {
	first, second := runModel(t, 7, 0), runModel(t, 7, 0)
	for index, relay := range first.relays {
		if !slices.EqualFunc(relay.log.records, second.relays[index].log.records, func(a, b lateRecord) bool { return bytes.Equal(a.data, b.data) }) {
			t.Fatalf("the logs of relay %d differ between two runs of one seed", index)
		}
	}
}

func checkModelSeed(t *testing.T, seed uint64) {
	runModel(t, seed, 0)
	runModel(t, seed, 2)
}

// runModel gives stableBootCount relays one boot ID for the whole run. The others reboot at every start.
func runModel(t *testing.T, seed uint64, stableBootCount uint32, options ...func(*world)) *model {
	m := &model{byID: map[message.ID]*trackedMessage{}, lastReceived: map[[2]*user]int{}, lastTurn: map[[2]*user]int{}}
	m.usesAutoRetry = seed >= firstAutoRetrySeed
	m.world = newWorld(t, seed, 3, 3+int(seed%4), func(limits *delivery.Limits) {
		limits.MessageTimeout.Duration, limits.CompactionSlackBytes = modelTimeout, 4<<10
		if seed%3 == 0 {
			limits.WindowBytes, limits.EarlyBytes, limits.MailboxBytes = 4<<10, 4<<10, 400<<10
		}
	})
	for index := range stableBootCount {
		m.relays[index].setBootID(index + 1)
	}
	for _, applyOption := range options {
		applyOption(m.world)
	}
	m.jitter, m.replicaDelay = 60*time.Millisecond, time.Duration(1+m.random.IntN(150))*time.Millisecond
	m.lossRate, m.duplicationRate = m.random.Float64()*0.2, m.random.Float64()*0.2
	for step := range 1200 {
		m.injectFault()
		m.repeatUnconfirmed()
		m.actAsClient()
		m.runFor(time.Duration(m.random.ExpFloat64() * float64(150*time.Millisecond)))
		m.readAllEvents()
		m.checkDeadlines()
		if reader := m.users[step/5%len(m.users)]; step%5 == 0 && reader.home.engine != nil {
			reader.checkSecondRead()
		}
	}
	m.healAndCheckOutcomes()
	return m
}

func (m *model) injectFault() {
	relay := m.relays[m.random.IntN(len(m.relays))]
	switch choice := m.random.IntN(400); {
	case relay.engine == nil:
		if choice < 40 {
			relay.start()
		}
	case choice < 10:
		// Any prefix that includes the committed records can survive.
		relay.log.committed += store.Position(m.random.Uint64N(uint64(relay.log.end-relay.log.committed) + 1))
		m.inspectLostRecords(relay)
		relay.crash()
	case choice < 18:
		relay.isCutOff = !relay.isCutOff && choice < 14
	case choice < 22:
		relay.log.isReplicaStalled = true
	case choice < 34:
		relay.log.resumeReplica()
	case choice < 50:
		relay.log.isFull = choice < 36
	case choice < 52:
		relay.clockSkew = time.Duration(m.random.IntN(1200)-600) * time.Second
	case choice < 54:
		if m.changeEpoch(epochtest.Change{Add: []string{fmt.Sprint("new", m.now)}}); len(m.epochs) > 3 {
			m.removeOldestEpoch()
		}
	case choice < 57:
		moved := m.users[m.random.IntN(len(m.users))]
		if old := moved.home; old != relay && old.engine != nil && !old.log.isReplicaStalled && !relay.log.isReplicaStalled && !relay.log.isFull {
			moved.moveTo(relay)
			moved.movedAt = m.now
		}
	}
}

// inspectLostRecords marks the messages whose records a crash is about to lose. Later messages have
// passed one that failed unconfirmed, so repeating it amounts to a retry.
func (m *model) inspectLostRecords(relay *testRelay) {
	for index, logged := range relay.log.records {
		var stored record.Record
		m.check(stored.Decode(logged.data))
		if relay.log.positions[index] < relay.log.committed || stored.Kind != record.KindEvent || stored.Event.Type != record.TypeSent || stored.Event.FanOut.IsShared() {
			continue
		}
		content, err := protocol.DecodeContent(stored.Event.Content)
		m.check(err)
		number, err := strconv.Atoi(string(content.Body))
		m.check(err)
		tracked := m.messages[number]
		if event := &stored.Event; event.Roles&record.RoleState != 0 && event.Outcome == record.OutcomePending && event.RemainingTime == 0 { // it is no copy
			tracked.lostCount++
			tracked.takenSkews = tracked.takenSkews[:len(tracked.takenSkews)-1] // a repetition confirms an earlier send
			m.checkSaved(tracked)
		}
		if tracked.savedAt == 0 {
			status, _ := relay.engine.GetStatus(tracked.from.session, stored.Event.ID)
			tracked.isReordered = tracked.isReordered || status.State == message.StateFailed
		}
	}
}

func (m *model) checkSaved(tracked *trackedMessage) {
	if tracked.isReceived && tracked.lostCount >= len(tracked.turns) {
		m.t.Fatalf("message %s was received, although its sender has lost all %d sends of it", tracked.body, len(tracked.turns))
	}
}

func (m *model) sendRequest(tracked *trackedMessage) {
	home := tracked.from.home
	pendingCount := home.engine.Status().PendingMessages
	if tracked.engine = home.engine; tracked.isRetrying {
		tracked.request = tracked.from.retry(tracked.id)
		tracked.retryCount++
	} else if m.usesAutoRetry && tracked.number%2 == 0 {
		tracked.request = tracked.from.sendWithAutoRetry(tracked.to, tracked.body)
	} else {
		tracked.request = tracked.from.send(tracked.to, tracked.body)
	}
	if home.engine.Status().PendingMessages > pendingCount {
		m.turnCount++
		tracked.turns, tracked.hasOutcome = append(tracked.turns, m.turnCount), false
		tracked.takenAt, tracked.takenSkews, tracked.firstEvent = m.now, append(tracked.takenSkews, home.clockSkew), len(tracked.from.events)
	}
}

// repeatUnconfirmed repeats, in order, the requests whose outcome is unknown.
func (m *model) repeatUnconfirmed() {
	m.unconfirmed = slices.DeleteFunc(m.unconfirmed, func(tracked *trackedMessage) bool {
		if tracked.request.isDone && tracked.request.err == nil {
			m.bindID(tracked, tracked.request.ID)
			tracked.savedAt, tracked.isRetrying = m.now, false
			tracked.takenSkews = tracked.takenSkews[max(len(tracked.takenSkews)-1, 0):]
			return true
		}
		if engine := tracked.from.home.engine; engine != nil && (tracked.request.isDone || engine != tracked.engine) {
			m.sendRequest(tracked)
			tracked.isReordered = tracked.isReordered || tracked.request.err != nil
		}
		return false
	})
}

func (m *model) actAsClient() {
	from, to := m.users[m.random.IntN(len(m.users))], m.users[m.random.IntN(len(m.users))]
	if from.home.engine == nil {
		return
	}
	for range m.random.IntN(4) {
		tracked := &trackedMessage{body: strconv.Itoa(len(m.messages)), number: len(m.messages) + 1, from: from, to: to}
		m.messages = append(m.messages, tracked)
		if m.sendRequest(tracked); tracked.request.err != nil {
			tracked.outcome, tracked.noCount = message.OutcomeNo, 1 // a refusal promises that nothing is sent
		} else {
			m.unconfirmed = append(m.unconfirmed, tracked)
		}
	}
	if m.random.IntN(10) == 0 {
		from.home.engine.Acknowledge(m.now, from.session, from.cursor, func(error) {})
	}
}

func (m *model) bindID(tracked *trackedMessage, id message.ID) {
	if !tracked.id.IsZero() {
		expectEqual(m.t, "ID of message "+tracked.body, id, tracked.id)
	}
	tracked.id, m.byID[id] = id, tracked
}

func (m *model) readAllEvents() {
	for _, reader := range m.users {
		if reader.home.engine != nil {
			for _, event := range reader.readNewEvents() {
				m.checkEvent(reader, &event)
			}
		}
	}
	m.checkReportedMessages()
}

// checkReportedMessages requires that a message is readable once it is reported as delivered,
// unless its recipient's relay is down.
func (m *model) checkReportedMessages() {
	m.reportedIDs = slices.DeleteFunc(m.reportedIDs, func(id message.ID) bool {
		tracked := m.byID[id]
		if tracked != nil && tracked.to.home.engine != nil {
			expectEqual(m.t, "reception of reported message "+tracked.body, tracked.isReceived, true)
		}
		return tracked != nil && tracked.isReceived
	})
}

func (m *model) checkEvent(reader *user, event *message.Event) {
	if number, err := strconv.Atoi(string(event.Body)); err == nil {
		m.bindID(m.messages[number], event.ID)
	}
	switch tracked := m.byID[event.ID]; {
	case tracked == nil: // a notice can overtake the sent event of an unconfirmed message
		expectEqual(m.t, "outcome of an unknown message", event.Outcome, message.OutcomeUnknown)
	case event.Type == message.EventMessage:
		m.checkReceived(reader, tracked, event)
	case event.Type != message.EventSent:
		m.checkOutcome(tracked, event)
	}
}

func (m *model) checkReceived(reader *user, tracked *trackedMessage, event *message.Event) {
	if tracked.isReceived || tracked.to != reader || event.Peer != tracked.from.handle {
		m.t.Fatalf("%s received message %+v again, or from the wrong sender %s", reader.handle, tracked, event.Peer)
	}
	tracked.isReceived = true
	m.checkSaved(tracked)
	pair := [2]*user{tracked.from, reader}
	index, _ := slices.BinarySearch(tracked.turns, m.lastTurn[pair])
	if index == len(tracked.turns) {
		m.t.Fatalf("message %s, taken in turns %v, arrived after turn %d", tracked.body, tracked.turns, m.lastTurn[pair])
	}
	if m.lastTurn[pair] = tracked.turns[index]; !tracked.isReordered {
		expectBetween(m.t, "number of the next message of a pair", tracked.number, m.lastReceived[pair], math.MaxInt)
		m.lastReceived[pair] = tracked.number
	}
}

func (m *model) checkOutcome(tracked *trackedMessage, event *message.Event) {
	if tracked.outcome == message.OutcomeYes {
		m.t.Fatalf("message %s has a %s event after it was delivered", tracked.body, event.Type)
	}
	expectEqual(m.t, "failure as forgotten of message "+tracked.body, event.Reason == "forgotten", false)
	tracked.hasOutcome, tracked.outcome = true, cmp.Or(event.Outcome, message.OutcomeYes)
	if tracked.outcome == message.OutcomeYes {
		m.reportedIDs = append(m.reportedIDs, event.ID)
	}
	if tracked.outcome == message.OutcomeNo {
		tracked.noCount++
	}
	if tracked.outcome != message.OutcomeYes && tracked.savedAt != 0 && !tracked.isRetrying && m.lossRate > 0 && m.random.IntN(4) == 0 {
		tracked.isRetrying, tracked.isReordered = true, true
		m.sendRequest(tracked)
		m.unconfirmed = append(m.unconfirmed, tracked)
	}
}

// computeDeadline returns when the latest send of a message must have an outcome. A relay that was
// down then gets the notice margin from its start. After a move, or a reboot with a stepped clock,
// the message's age is unknown, and the notice is due five margins after that event.
func (t *trackedMessage) computeDeadline() clock.Instant {
	home, allowance := t.from.home, modelTimeout/10
	hasStepped := slices.ContainsFunc(t.takenSkews, func(skew time.Duration) bool { return skew != home.startSkew })
	if hasStepped && home.bootID == 0 || t.from.movedAt >= t.takenAt {
		allowance *= 5
	}
	return max(t.takenAt.Add(modelTimeout), max(home.startedAt, t.from.movedAt).Add(allowance))
}

// checkDeadlines requires a delivered or failed event by the deadline.
func (m *model) checkDeadlines() {
	for _, tracked := range m.messages {
		if tracked.savedAt == 0 || tracked.hasOutcome || tracked.isRetrying || tracked.from.home.engine == nil || m.now <= tracked.computeDeadline() {
			continue
		}
		tracked.hasOutcome = slices.ContainsFunc(tracked.from.events[tracked.firstEvent:], func(event message.Event) bool {
			return event.ID == tracked.id && (event.Type == message.EventFailed || event.Type == message.EventDelivered)
		})
		expectEqual(m.t, "presence of an outcome at the deadline of message "+tracked.body, tracked.hasOutcome, true)
	}
}

func (m *model) healAndCheckOutcomes() {
	m.lossRate, m.duplicationRate = 0, 0
	for _, relay := range m.relays {
		if relay.isCutOff, relay.log.isFull = false, false; relay.engine == nil {
			relay.start()
		}
		relay.log.resumeReplica()
	}
	for range 40 {
		m.repeatUnconfirmed()
		m.runFor(5 * time.Second)
		m.readAllEvents()
		for _, reader := range m.users {
			reader.acknowledge()
		}
	}
	expectEqual(m.t, "number of unconfirmed requests", len(m.unconfirmed), 0)
	expectEqual(m.t, "number of reported messages that were not received", len(m.reportedIDs), 0)
	receivedCount := 0
	for _, tracked := range m.messages {
		expected := message.OutcomeNo
		if tracked.isReceived {
			expected = message.OutcomeYes
			receivedCount++
			expectBetween(m.t, `number of "no" outcomes of received message `+tracked.body, tracked.noCount, 0, tracked.retryCount)
		}
		expectEqual(m.t, "final outcome of message "+tracked.body, tracked.outcome, expected)
	}
	expectBetween(m.t, "number of received messages", receivedCount, len(m.messages)/10, len(m.messages))
	for _, relay := range m.relays {
		status := relay.engine.Status()
		expectEqual(m.t, "pending messages and destinations", [2]int{status.PendingMessages, status.Destinations}, [2]int{})
		expectEqual(m.t, "HasMessagesInFlight", relay.engine.HasMessagesInFlight(), false)
		expectEqual(m.t, "Deadline of an idle Engine", relay.engine.Deadline(), clock.Never)
		relay.restart()
		expectEqual(m.t, "mailbox bytes after a restart", relay.engine.Status().MailboxBytes, status.MailboxBytes)
		expectEqual(m.t, "failed messages after a restart", relay.engine.Status().FailedMessages, status.FailedMessages)
	}
}
