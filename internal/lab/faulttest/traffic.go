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

// ObservedMessage is what the clients have seen of one row of the trace.
type ObservedMessage struct {
	recipient               workload.Account
	Source, Destination     int // relays
	ScheduledAt, ReceivedAt time.Duration
	isSaved, isReceived     bool
	refusalCause            string
}

// MessageFilter selects rows of the trace.
type MessageFilter func(*ObservedMessage) bool

// SelectAll is the MessageFilter of all messages.
func SelectAll(*ObservedMessage) bool { return true }

// SelectWithin selects the messages whose two relays are both in one of groups.
func SelectWithin(groups ...[]int) MessageFilter {
	return func(observed *ObservedMessage) bool {
		return slices.ContainsFunc(groups, func(relays []int) bool {
			return slices.Contains(relays, observed.Source) && slices.Contains(relays, observed.Destination)
		})
	}
}

// ReadMessages returns the selected rows of the history so far.
func (m *Mesh) ReadMessages(isSelected MessageFilter) (messages []ObservedMessage) {
	RequireNoError(m.T, m.FlushHistory())
	file, err := os.Open(m.historyPath)
	RequireNoError(m.T, err)
	defer file.Close()
	reader, err := history.NewReader(file)
	RequireNoError(m.T, err)
	err = reader.VisitRecords(func(record *history.Record) error {
		switch homes := m.Load.Homes; record.Kind {
		case history.KindSend:
			messages = append(messages, ObservedMessage{
				recipient: record.Peer, Source: int(homes[record.Account]), Destination: int(homes[record.Peer]), ScheduledAt: record.Time,
			})
		case history.KindSaved:
			messages[record.Message].isSaved = true
		case history.KindRefused:
			messages[record.Message].refusalCause = record.Text
		case history.KindReceived:
			if record.Message == history.NoNumber {
				return fmt.Errorf("account %d received a message that nobody sent", record.Account)
			}
			messages[record.Message].isReceived, messages[record.Message].ReceivedAt = true, record.Time
		}
		return nil
	})
	if !errors.Is(err, history.ErrTruncated) { // the run has not ended
		RequireNoError(m.T, err)
	}
	return slices.DeleteFunc(messages, func(observed ObservedMessage) bool { return !isSelected(&observed) })
}

// WaitForDelivery waits until the recipients have seen every selected message that was scheduled
// before offset end and saved. It returns when they saw the last one.
func (m *Mesh) WaitForDelivery(end time.Duration, isSelected MessageFilter) (lastReceivedAt time.Duration) {
	m.T.Helper()
	m.WaitUntil(func() error {
		for _, observed := range m.ReadMessages(isSelected) {
			if observed.ScheduledAt >= end {
				break
			}
			if observed.isSaved && !observed.isReceived {
				return fmt.Errorf("a saved message has not arrived: %+v", observed)
			}
			lastReceivedAt = max(lastReceivedAt, observed.ReceivedAt)
		}
		return nil
	})
	return lastReceivedAt
}

// RequireProgress checks that the selected conversations work while the current faults last: new
// messages arrive, and so do all that were saved before them.
func (m *Mesh) RequireProgress(isSelected MessageFilter) {
	m.T.Helper()
	const minMessageCount = 20
	start := m.GetOffset()
	m.WaitUntil(func() error {
		received := m.ReadMessages(func(observed *ObservedMessage) bool {
			return observed.ScheduledAt > start && observed.isReceived && isSelected(observed)
		})
		if len(received) < minMessageCount {
			return fmt.Errorf("%d new messages arrived, expected at least %d", len(received), minMessageCount)
		}
		return nil
	})
	m.WaitForDelivery(m.GetOffset(), isSelected)
}

// CountRefusals returns the number of selected messages by the cause of their refusal.
func (m *Mesh) CountRefusals(isSelected MessageFilter) map[string]int {
	counts := map[string]int{}
	for _, observed := range m.ReadMessages(isSelected) {
		if observed.refusalCause != "" {
			counts[observed.refusalCause]++
		}
	}
	return counts
}

// RequireBacklogDelivery waits for every message that is saved by now. In the full form that may
// take timeout at most.
func (m *Mesh) RequireBacklogDelivery(timeout time.Duration) {
	m.T.Helper()
	start := m.GetOffset()
	duration := m.WaitForDelivery(start, SelectAll) - start
	if m.T.Logf("the waiting messages arrived within %v", duration.Round(time.Millisecond)); duration > timeout && *IsFull {
		m.T.Errorf("expected at most %v", timeout)
	}
}
