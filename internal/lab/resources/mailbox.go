package resources

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/lab/graphgen"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

const (
	senderRelayCount = 3
	senderCount      = 999
)

// MailboxOptions configures MeasureMailbox.
type MailboxOptions struct {
	Cluster      cluster.Options
	MessageCount int
	IdleDuration time.Duration // after the mailbox is filled, and again after it is emptied
}

// mailboxExperiment has one account on the measured relay, and its senders on the other relays.
type mailboxExperiment struct {
	*experiment
	messageCount int
	recipient    client.AccountCursor
	lastCursor   string
}

// MeasureMailbox fills one mailbox, restarts its relay, restores it from a replica and empties it.
// It fails unless every message can be read once and in order after each of the first three.
func MeasureMailbox(ctx context.Context, options MailboxOptions) (*Report, error) {
	if options.MessageCount < 1 || options.IdleDuration < 0 {
		return nil, fmt.Errorf("message count %d must be positive and idle duration %v must not be negative", options.MessageCount, options.IdleDuration)
	}
	snapshot, err := generateSnapshot(graphgen.Config{AccountCount: senderCount + 1})
	if err != nil {
		return nil, err
	}
	var placement workload.Placement
	placement.HostAccount(snapshot.Handle(0), 0)
	for _, account := range listAccounts(snapshot)[1:] {
		placement.HostAccount(snapshot.Handle(account), 1+int(account)%senderRelayCount)
	}
	return runExperiment(ctx, options.Cluster, snapshot, &placement, func(ctx context.Context, e *experiment) error {
		if err := e.startRelays(ctx, e.cluster.Processes...); err != nil {
			return err
		}
		handle := snapshot.Handle(0)
		m := &mailboxExperiment{experiment: e, messageCount: options.MessageCount, recipient: client.AccountCursor{Account: handle, Token: e.relay.Accounts[handle]}}
		read, idle := plannedStep{"read", m.readMailbox}, planIdleStep(options.IdleDuration)
		return e.measureSteps(ctx, []plannedStep{
			{"fill", m.fillMailbox}, idle, read, {"restart", m.restartRelay}, read, {"restore", m.restoreRelay}, read,
			{"acknowledge", func(ctx context.Context) error { return openAnyAccount(e.relay).Acknowledge(ctx, m.lastCursor) }}, idle,
		})
	})
}

var bodyPadding = strings.Repeat("x", bodySize)

// formatBody returns the body of a sender's message with that number.
func formatBody(number int) string {
	digits := strconv.Itoa(number)
	return digits + bodyPadding[len(digits):]
}

func (m *mailboxExperiment) fillMailbox(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for index, relay := range m.cluster.Processes[1:] {
		count, sender := (m.messageCount+index)/senderRelayCount, openAnyAccount(relay).NewSender()
		defer sender.Close()
		group.Go(func() error { return consumeEvents(ctx, relay, count) })
		group.Go(func() error {
			handles := slices.Sorted(maps.Keys(relay.Accounts))
			for number := range count {
				from, content := handles[number%len(handles)], client.Message{To: m.recipient.Account, Body: formatBody(number / len(handles))}
				if _, err := sender.Enqueue(ctx, client.SendRequest{From: from, Token: relay.Accounts[from], Message: content}); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func (m *mailboxExperiment) readMailbox(ctx context.Context) error {
	if status, err := m.relay.QueryStatus(ctx); err != nil {
		return err
	} else if status.UnacknowledgedEvents != m.messageCount {
		return fmt.Errorf("the mailbox has %d events, expected %d", status.UnacknowledgedEvents, m.messageCount)
	}
	stream, err := openAnyAccount(m.relay).OpenEventStream(ctx)
	if err != nil {
		return err
	}
	defer stream.Close()
	if err := stream.Subscribe(m.recipient); err != nil {
		return err
	}
	var event client.Event
	counts := map[string]int{} // by sender
	for range m.messageCount {
		if err := stream.Receive(&event); err != nil {
			return err
		}
		if event.Type != client.EventMessage || event.Body != formatBody(counts[event.From]) {
			return fmt.Errorf("read the event %+v, expected message %d of its sender", event, counts[event.From])
		}
		counts[event.From]++
	}
	m.lastCursor = event.Cursor
	return nil
}

func (m *mailboxExperiment) restoreRelay(ctx context.Context) error {
	m.killRelay()
	if err := os.RemoveAll(m.relay.DataDirectory); err != nil {
		return err
	}
	return m.startRelays(ctx, m.relay)
}
