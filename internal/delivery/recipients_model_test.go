package delivery_test

import (
	"cmp"
	"slices"
	"strconv"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/message"
)

// trackedList is what clients know about one message to several recipients.
type trackedList struct {
	submission *message.Submission
	from       *user
	recipients []*user
	request    *result
	engine     *delivery.Engine // that request went to
	retriedID  message.ID       // unless it is zero, request is a retry
	isOrdered  bool             // it was saved by its first request, and never retried
	isReceived map[*user]bool
	outcomes   map[string]message.Outcome // the latest that the sender saw, by handle
}

// listModel has the faults of model, and clients that send to several recipients.
type listModel struct {
	*model
	lists, unconfirmedLists []*trackedList
	listsByID               map[message.ID]*trackedList
}

func TestPromisesHoldUnderRandomFaultsWithSeveralRecipients(t *testing.T) {
	for seed := range uint64(*seedCount / 4) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			m := &listModel{model: &model{lastReceived: map[[2]*user]int{}}, listsByID: map[message.ID]*trackedList{}}
			m.world = newWorld(t, seed, 3, 8, func(limits *delivery.Limits) {
				limits.MessageTimeout.Duration, limits.CompactionSlackBytes = modelTimeout, 4<<10
				if seed%3 == 0 {
					setAgedLimits(limits)
				}
			})
			if m.hasFollowers = seed%4 < 2; seed%2 == 0 {
				m.restartRelays()
			}
			if seed%5 < 3 { // moves make them stale
				m.enableShortcuts()
			}
			m.jitter, m.replicaDelay = 60*time.Millisecond, time.Duration(1+m.random.IntN(150))*time.Millisecond
			m.lossRate, m.duplicationRate = m.random.Float64()*0.2, m.random.Float64()*0.2
			for range 600 {
				m.injectFault()
				m.sendList()
				m.runAndRead(time.Duration(m.random.ExpFloat64() * float64(300*time.Millisecond)))
			}
			m.healRelays()
			m.checkLists()
		})
	}
}

func (m *listModel) sendList() {
	from := m.users[m.random.IntN(len(m.users))]
	if from.home.engine == nil {
		return
	}
	var recipients []*user
	for _, index := range m.random.Perm(len(m.users))[:2+m.random.IntN(len(m.users)-1)] {
		recipients = append(recipients, m.users[index])
	}
	if len(m.lists)%4 == 0 { // a list that is long enough to be stored once, and recurs
		recipients = m.users
	}
	m.submitList(from, recipients)
	if earlier := m.lists[max(0, len(m.lists)-1-m.random.IntN(100))]; earlier.from.home.engine != nil && !earlier.request.ID.IsZero() && m.random.IntN(4) == 0 {
		m.retryList(earlier)
	}
}

func (m *listModel) submitList(from *user, recipients []*user) *trackedList {
	tracked := &trackedList{from: from, recipients: recipients, engine: from.home.engine, isOrdered: true, isReceived: map[*user]bool{}, outcomes: map[string]message.Outcome{}}
	tracked.submission = newListSubmission(strconv.Itoa(len(m.lists)), tracked.recipients...)
	tracked.submission.AutoRetry, m.lists = m.random.IntN(4) == 0, append(m.lists, tracked)
	if tracked.request = from.submit(tracked.submission); tracked.request.err == nil {
		m.unconfirmedLists = append(m.unconfirmedLists, tracked)
	}
	from.home.engine.Acknowledge(m.now, from.session, from.cursor, func(error) {})
	return tracked
}

// retryList takes a message whose latest request was confirmed.
func (m *listModel) retryList(earlier *trackedList) {
	earlier.isOrdered, earlier.retriedID, earlier.engine = false, earlier.request.ID, earlier.from.home.engine
	earlier.request, m.unconfirmedLists = earlier.from.retry(earlier.retriedID), append(m.unconfirmedLists, earlier)
}

func (m *listModel) runAndRead(duration time.Duration) {
	m.runFor(duration)
	m.unconfirmedLists = slices.DeleteFunc(m.unconfirmedLists, func(tracked *trackedList) bool {
		if tracked.request.isDone && tracked.request.err == nil {
			m.bindListID(tracked, tracked.request.ID)
			return true
		}
		if engine := tracked.from.home.engine; engine != nil && (tracked.request.isDone || engine != tracked.engine) {
			if tracked.engine, tracked.isOrdered = engine, false; tracked.retriedID.IsZero() {
				tracked.request = tracked.from.submit(tracked.submission)
			} else { // a crash can lose a retry whose notice was shown
				tracked.request = tracked.from.retry(tracked.retriedID)
			}
		}
		return false
	})
	for _, reader := range m.users {
		if reader.home.engine != nil {
			for _, event := range reader.readNewEvents() {
				m.checkListEvent(reader, &event)
			}
		}
	}
}

func (m *listModel) bindListID(tracked *trackedList, id message.ID) {
	for other, known := range m.listsByID {
		if known == tracked {
			expectEqual(m.t, "ID of a message", id, other)
		}
	}
	m.listsByID[id] = tracked
}

func (m *listModel) checkListEvent(reader *user, event *message.Event) {
	number, err := strconv.Atoi(string(event.Body))
	if err == nil {
		m.bindListID(m.lists[number], event.ID)
		expectEqual(m.t, "number of recipients", event.Recipients.Len(), len(m.lists[number].recipients))
	}
	switch tracked := m.listsByID[event.ID]; {
	case tracked == nil: // a notice can overtake the sent event of an unconfirmed message
		expectEqual(m.t, "outcome of an unknown message", event.Outcome, message.OutcomeUnknown)
	case event.Type == message.EventMessage:
		if tracked.isReceived[reader] || !slices.Contains(tracked.recipients, reader) || event.Peer != tracked.from.handle {
			m.t.Fatalf("%s received message %d again, without being its recipient, or from the wrong sender %s", reader.handle, number, event.Peer)
		}
		tracked.isReceived[reader] = true
		if pair := [2]*user{tracked.from, reader}; tracked.isOrdered {
			expectBetween(m.t, "number of the next message of a pair", number, m.lastReceived[pair], len(m.lists))
			m.lastReceived[pair] = number
		}
	case event.Type != message.EventSent:
		expectEqual(m.t, "presence of an outcome after a delivery", tracked.outcomes[event.Peer] == message.OutcomeYes, false)
		tracked.outcomes[event.Peer] = cmp.Or(event.Outcome, message.OutcomeYes)
	}
}

func (m *listModel) healRelays() {
	m.lossRate, m.duplicationRate = 0, 0
	for _, relay := range m.relays {
		if relay.isCutOff, relay.log.isFull = false, false; relay.engine == nil {
			relay.start()
		}
		relay.log.resumeReplica()
	}
	for range 40 {
		m.runAndRead(5 * time.Second)
	}
}

func (m *listModel) checkLists() {
	expectEqual(m.t, "number of unconfirmed requests", len(m.unconfirmedLists), 0)
	receivedCount := 0
	for number, tracked := range m.lists {
		for _, recipient := range tracked.recipients {
			expected := message.OutcomeNo
			if tracked.request.err != nil {
				expected = "" // a refusal promises that nothing is sent
			}
			if tracked.isReceived[recipient] {
				expected = message.OutcomeYes
				receivedCount++
			}
			expectEqual(m.t, "final outcome of message "+strconv.Itoa(number)+" for "+recipient.handle, tracked.outcomes[recipient.handle], expected)
		}
	}
	expectBetween(m.t, "number of received messages", receivedCount, len(m.lists), len(m.lists)*len(m.users))
}
