package faulttest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

// Limits of a probe's requests.
const (
	probePrefix    = "probe"
	RequestTimeout = 30 * time.Second
)

func formatProbeHandle(relay int) string { return probePrefix + strconv.Itoa(relay) }

func isProbeHandle(handle string) bool { return strings.HasPrefix(handle, probePrefix) }

// Probe is the client of a relay's probe account. It reads only when a script tells it to, always
// from its last cursor, so a skipped or repeated event shows in checkProbes.
type Probe struct {
	Mesh          *Mesh
	Relay         int
	Handle, Token string
	cursor        string
	Events        []client.Event
	incoming      []*ProbeMessage // in send order
}

// ProbeMessage is a message between probes, which its recipient must see exactly once.
type ProbeMessage struct {
	client.Message
	Sender, Recipient *Probe
	Saved             client.Saved // zero until a relay has confirmed it
}

// GetProbe returns the probe account of a relay.
func (m *Mesh) GetProbe(relay int) *Probe {
	if m.probes[relay] == nil {
		handle := formatProbeHandle(relay)
		m.probes[relay] = &Probe{Mesh: m, Relay: relay, Handle: handle, Token: m.Cluster.Processes[relay].Accounts[handle]}
	}
	return m.probes[relay]
}

// CallAPI makes one request.
func (p *Probe) CallAPI(timeout time.Duration, request func(context.Context, *client.Account) error) error {
	ctx, cancel := context.WithTimeout(p.Mesh.T.Context(), timeout)
	defer cancel()
	return request(ctx, p.Mesh.Cluster.Processes[p.Relay].Client.Account(p.Handle, p.Token))
}

// RepeatRequest repeats request until it succeeds. A permanent refusal fails the test.
func (p *Probe) RepeatRequest(timeout time.Duration, request func(context.Context, *client.Account) error) {
	t := p.Mesh.T
	t.Helper()
	p.Mesh.waitWithTimeout(timeout, func() error {
		t.Helper()
		err := p.CallAPI(RequestTimeout, request)
		if refusal, isRefusal := errors.AsType[*client.Error](err); isRefusal && !refusal.IsTemporary() {
			t.Fatalf("%s: %v", p.Handle, err)
		}
		return err
	})
}

// ComposeMessage returns a new message without submitting it.
func (p *Probe) ComposeMessage(recipient *Probe) *ProbeMessage {
	body := fmt.Sprintf("message %d for %s", len(recipient.incoming), recipient.Handle)
	composed := &ProbeMessage{Message: client.Message{To: recipient.Handle, Body: body, IdempotencyKey: body}, Sender: p, Recipient: recipient}
	recipient.incoming = append(recipient.incoming, composed)
	return composed
}

// SendMessage returns a new message once it is saved.
func (p *Probe) SendMessage(recipient *Probe) *ProbeMessage {
	p.Mesh.T.Helper()
	composed := p.ComposeMessage(recipient)
	composed.SubmitUntilSaved()
	return composed
}

// SubmitOnce makes one attempt to save the message.
func (m *ProbeMessage) SubmitOnce(ctx context.Context, account *client.Account) error {
	saved, err := account.SendOnce(ctx, m.Message)
	if err != nil {
		return err
	}
	if m.Saved.ID != "" && (saved.ID != m.Saved.ID || saved.Epoch != m.Saved.Epoch) {
		m.Sender.Mesh.T.Errorf("%q was saved as %+v, and with the same idempotency key as %+v", m.IdempotencyKey, m.Saved, saved)
	}
	m.Saved = saved
	return nil
}

// SubmitUntilSaved may be called again, as by a client that has lost the reply.
func (m *ProbeMessage) SubmitUntilSaved() {
	m.Sender.Mesh.T.Helper()
	m.Sender.RepeatRequest(ConditionTimeout, m.SubmitOnce)
}

// WaitForDelivery returns once both ends have seen the delivery.
func (m *ProbeMessage) WaitForDelivery() {
	m.Sender.Mesh.T.Helper()
	m.Recipient.WaitForEvent(ConditionTimeout, client.EventMessage, m.Saved.ID)
	m.Sender.WaitForEvent(ConditionTimeout, client.EventDelivered, m.Saved.ID)
}

// ReadEvents reads up to the end of the mailbox.
func (p *Probe) ReadEvents(ctx context.Context, account *client.Account) error {
	for {
		page, err := account.ReadEvents(ctx, client.EventQuery{After: p.cursor})
		if err != nil {
			return err
		}
		if p.Events, p.cursor = append(p.Events, page.Events...), page.Cursor; len(page.Events) == 0 {
			return nil
		}
	}
}

// WaitForEvent returns the probe's event of eventType for the message with id.
func (p *Probe) WaitForEvent(timeout time.Duration, eventType client.EventType, id string) client.Event {
	p.Mesh.T.Helper()
	isExpected := func(event client.Event) bool { return event.Type == eventType && event.ID == id }
	p.RepeatRequest(timeout, func(ctx context.Context, account *client.Account) error {
		if err := p.ReadEvents(ctx, account); err != nil || slices.ContainsFunc(p.Events, isExpected) {
			return err
		}
		status, _ := account.GetMessageStatus(ctx, id) // only a sender has one
		return fmt.Errorf("%s has no %s event for message %s, whose status is %+v", p.Handle, eventType, id, status)
	})
	return p.Events[slices.IndexFunc(p.Events, isExpected)]
}

// AcknowledgeEvents reads and acknowledges the whole mailbox.
func (p *Probe) AcknowledgeEvents() {
	p.Mesh.T.Helper()
	p.RepeatRequest(ConditionTimeout, p.ReadEvents)
	p.RepeatRequest(ConditionTimeout, func(ctx context.Context, account *client.Account) error { return account.Acknowledge(ctx, p.cursor) })
}

// checkProbes checks that each probe saw exactly the messages that were sent to it, in each
// sender's order, with their IDs and in the epochs that they were saved in.
func (m *Mesh) checkProbes() {
	m.T.Helper()
	for _, recipient := range m.probes {
		recipient.AcknowledgeEvents()
		unseen := slices.Clone(recipient.incoming)
		for _, event := range recipient.Events {
			switch event.Type {
			case client.EventDataLoss:
				m.T.Errorf("%s was notified of data loss", recipient.Handle)
			case client.EventMessage:
				unseen = m.matchMessage(unseen, event)
			}
		}
		for _, missing := range unseen {
			m.T.Errorf("%q was never received", missing.IdempotencyKey)
		}
	}
}

// matchMessage removes the message of event from unseen.
func (m *Mesh) matchMessage(unseen []*ProbeMessage, event client.Event) []*ProbeMessage {
	index := slices.IndexFunc(unseen, func(candidate *ProbeMessage) bool { return candidate.Body == event.Body })
	if index < 0 {
		m.T.Errorf("%.40q was received twice, or never sent", event.Body)
		return unseen
	}
	expected := unseen[index]
	if slices.ContainsFunc(unseen[:index], func(earlier *ProbeMessage) bool { return earlier.Sender == expected.Sender }) {
		m.T.Errorf("%q arrived before an earlier message of its sender", expected.IdempotencyKey)
	}
	if event.ID != expected.Saved.ID || event.Epoch != expected.Saved.Epoch {
		m.T.Errorf("%q arrived with ID %s in epoch %d, expected %+v", expected.IdempotencyKey, event.ID, event.Epoch, expected.Saved)
	}
	return slices.Delete(unseen, index, index+1)
}

// SendUntilRefused sends messages of at least minBodySize bytes until one is refused with code.
// That one must never arrive. It returns the others, which the caller must see delivered.
func (p *Probe) SendUntilRefused(recipient *Probe, minBodySize int, code client.Code) (submitted []*ProbeMessage) {
	p.Mesh.T.Helper()
	for deadline := time.Now().Add(ConditionTimeout); time.Now().Before(deadline); {
		composed := p.ComposeMessage(recipient)
		composed.Body += strings.Repeat(".", minBodySize)
		refusal, isRefusal := errors.AsType[*client.Error](p.CallAPI(RequestTimeout, composed.SubmitOnce))
		if isRefusal && refusal.Code != client.CodeUnavailable {
			recipient.incoming = recipient.incoming[:len(recipient.incoming)-1]
		} else {
			submitted = append(submitted, composed)
		}
		if isRefusal && refusal.Code == code && refusal.RetryAfter() > 0 {
			return submitted
		}
	}
	p.Mesh.T.Fatalf("%s submitted %d messages in %v without a refusal with code %s and a retry delay", p.Handle, len(submitted), ConditionTimeout, code)
	return nil
}

// ResubmitAndDeliver submits each message until it is saved, and waits for its delivery.
func ResubmitAndDeliver(messages ...*ProbeMessage) {
	for _, submitted := range messages {
		submitted.Sender.Mesh.T.Helper()
		submitted.SubmitUntilSaved()
		submitted.WaitForDelivery()
	}
}

// DeliverWithoutReceipts resumes the paused recipient of messages, and returns once it has them.
// It leaves a partition in which their senders' relays receive nothing.
func (m *Mesh) DeliverWithoutReceipts(messages ...*ProbeMessage) {
	m.T.Helper()
	var senders []int
	for _, sent := range messages {
		senders = append(senders, sent.Sender.Relay)
	}
	time.Sleep(LocalSyncAllowance)
	m.InjectFault(workload.PartitionOneWay, m.ListRelaysExcept(senders...)...)
	time.Sleep(LocalSyncAllowance)
	m.InjectFault(workload.Resume, messages[0].Recipient.Relay)
	for _, sent := range messages {
		sent.Recipient.WaitForEvent(ConditionTimeout, client.EventMessage, sent.Saved.ID)
	}
}

// LocalSyncAllowance is the time that a relay gets for a step that no client can observe. If it is
// slower, the kill hits an earlier step, which must be as safe.
const LocalSyncAllowance = 300 * time.Millisecond
