package faulttest

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/lab/history"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

// observedMessage is what the clients have seen of one row of the trace.
type observedMessage struct {
	recipient               workload.Account
	source, destination     int // relays
	scheduledAt, receivedAt time.Duration
	isSaved, isReceived     bool
	refusalCause            string
}

// messageFilter selects rows of the trace.
type messageFilter func(*observedMessage) bool

func selectAll(*observedMessage) bool { return true }

// selectWithin selects the messages whose two relays are both in one of groups.
func selectWithin(groups ...[]int) messageFilter {
	return func(observed *observedMessage) bool {
		return slices.ContainsFunc(groups, func(relays []int) bool {
			return slices.Contains(relays, observed.source) && slices.Contains(relays, observed.destination)
		})
	}
}

// readMessages returns the selected rows of the history so far.
func (m *mesh) readMessages(isSelected messageFilter) (messages []observedMessage) {
	requireNoError(m.t, m.FlushHistory())
	file, err := os.Open(m.historyPath)
	requireNoError(m.t, err)
	defer file.Close()
	reader, err := history.NewReader(file)
	requireNoError(m.t, err)
	err = reader.VisitRecords(func(record *history.Record) error {
		switch homes := m.load.Homes; record.Kind {
		case history.KindSend:
			messages = append(messages, observedMessage{
				recipient: record.Peer, source: int(homes[record.Account]), destination: int(homes[record.Peer]), scheduledAt: record.Time,
			})
		case history.KindSaved:
			messages[record.Message].isSaved = true
		case history.KindRefused:
			messages[record.Message].refusalCause = record.Text
		case history.KindReceived:
			if record.Message == history.NoNumber {
				return fmt.Errorf("account %d received a message that nobody sent", record.Account)
			}
			messages[record.Message].isReceived, messages[record.Message].receivedAt = true, record.Time
		}
		return nil
	})
	if !errors.Is(err, history.ErrTruncated) { // the run has not ended
		requireNoError(m.t, err)
	}
	return slices.DeleteFunc(messages, func(observed observedMessage) bool { return !isSelected(&observed) })
}

// waitForDelivery waits until the recipients have seen every selected message that was scheduled
// before offset end and saved. It returns when they saw the last one.
func (m *mesh) waitForDelivery(end time.Duration, isSelected messageFilter) (lastReceivedAt time.Duration) {
	m.t.Helper()
	m.waitUntil(func() error {
		for _, observed := range m.readMessages(isSelected) {
			if observed.scheduledAt >= end {
				break
			}
			if observed.isSaved && !observed.isReceived {
				return fmt.Errorf("a saved message has not arrived: %+v", observed)
			}
			lastReceivedAt = max(lastReceivedAt, observed.receivedAt)
		}
		return nil
	})
	return lastReceivedAt
}

// requireProgress checks that the selected conversations work while the current faults last: new
// messages arrive, and so do all that were saved before them.
func (m *mesh) requireProgress(isSelected messageFilter) {
	m.t.Helper()
	const minMessageCount = 20
	start := m.GetOffset()
	m.waitUntil(func() error {
		received := m.readMessages(func(observed *observedMessage) bool {
			return observed.scheduledAt > start && observed.isReceived && isSelected(observed)
		})
		if len(received) < minMessageCount {
			return fmt.Errorf("%d new messages arrived, expected at least %d", len(received), minMessageCount)
		}
		return nil
	})
	m.waitForDelivery(m.GetOffset(), isSelected)
}

// countRefusals returns the number of selected messages by the cause of their refusal.
func (m *mesh) countRefusals(isSelected messageFilter) map[string]int {
	counts := map[string]int{}
	for _, observed := range m.readMessages(isSelected) {
		if observed.refusalCause != "" {
			counts[observed.refusalCause]++
		}
	}
	return counts
}
