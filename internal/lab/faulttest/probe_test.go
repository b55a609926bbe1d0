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
)

const (
	probePrefix    = "probe"
	requestTimeout = 30 * time.Second
)

func formatProbeHandle(relay int) string { return probePrefix + strconv.Itoa(relay) }

func isProbeHandle(handle string) bool { return strings.HasPrefix(handle, probePrefix) }

// probe is the client of a relay's probe account. It reads only when a script tells it to, always
// from its last cursor, so a skipped or repeated event shows in checkProbes.
type probe struct {
	mesh          *mesh
	relay         int
	handle, token string
	cursor        string
	events        []client.Event
	incoming      []*probeMessage // in send order
}

// probeMessage is a message between probes, which its recipient must see exactly once.
type probeMessage struct {
	client.Message
	sender, recipient *probe
	saved             client.Saved // zero until a relay has confirmed it
}

func (m *mesh) getProbe(relay int) *probe {
	if m.probes[relay] == nil {
		handle := formatProbeHandle(relay)
		m.probes[relay] = &probe{mesh: m, relay: relay, handle: handle, token: m.cluster.Processes[relay].Accounts[handle]}
	}
	return m.probes[relay]
}

// callAPI makes one request.
func (p *probe) callAPI(timeout time.Duration, request func(context.Context, *client.Account) error) error {
	ctx, cancel := context.WithTimeout(p.mesh.t.Context(), timeout)
	defer cancel()
	return request(ctx, p.mesh.cluster.Processes[p.relay].Client.Account(p.handle, p.token))
}

// repeatRequest repeats request until it succeeds. A permanent refusal fails the test.
func (p *probe) repeatRequest(timeout time.Duration, request func(context.Context, *client.Account) error) {
	t := p.mesh.t
	t.Helper()
	p.mesh.waitWithTimeout(timeout, func() error {
		t.Helper()
		err := p.callAPI(requestTimeout, request)
		if refusal, isRefusal := errors.AsType[*client.Error](err); isRefusal && !refusal.IsTemporary() {
			t.Fatalf("%s: %v", p.handle, err)
		}
		return err
	})
}

func (p *probe) composeMessage(recipient *probe) *probeMessage {
	body := fmt.Sprintf("message %d for %s", len(recipient.incoming), recipient.handle)
	composed := &probeMessage{Message: client.Message{To: recipient.handle, Body: body, IdempotencyKey: body}, sender: p, recipient: recipient}
	recipient.incoming = append(recipient.incoming, composed)
	return composed
}

// sendMessage returns a new message once it is saved.
func (p *probe) sendMessage(recipient *probe) *probeMessage {
	p.mesh.t.Helper()
	composed := p.composeMessage(recipient)
	composed.submitUntilSaved()
	return composed
}

func (m *probeMessage) submitOnce(ctx context.Context, account *client.Account) error {
	saved, err := account.SendOnce(ctx, m.Message)
	if err != nil {
		return err
	}
	if m.saved.ID != "" && (saved.ID != m.saved.ID || saved.Epoch != m.saved.Epoch) {
		m.sender.mesh.t.Errorf("%q was saved as %+v, and with the same idempotency key as %+v", m.IdempotencyKey, m.saved, saved)
	}
	m.saved = saved
	return nil
}

// submitUntilSaved may be called again, as by a client that has lost the reply.
func (m *probeMessage) submitUntilSaved() {
	m.sender.mesh.t.Helper()
	m.sender.repeatRequest(conditionTimeout, m.submitOnce)
}

// waitForDelivery returns once both ends have seen the delivery.
func (m *probeMessage) waitForDelivery() {
	m.sender.mesh.t.Helper()
	m.recipient.waitForEvent(conditionTimeout, client.EventMessage, m.saved.ID)
	m.sender.waitForEvent(conditionTimeout, client.EventDelivered, m.saved.ID)
}

// readEvents reads up to the end of the mailbox.
func (p *probe) readEvents(ctx context.Context, account *client.Account) error {
	for {
		page, err := account.ReadEvents(ctx, client.EventQuery{After: p.cursor})
		if err != nil {
			return err
		}
		if p.events, p.cursor = append(p.events, page.Events...), page.Cursor; len(page.Events) == 0 {
			return nil
		}
	}
}

func (p *probe) waitForEvent(timeout time.Duration, eventType client.EventType, id string) client.Event {
	p.mesh.t.Helper()
	isExpected := func(event client.Event) bool { return event.Type == eventType && event.ID == id }
	p.repeatRequest(timeout, func(ctx context.Context, account *client.Account) error {
		if err := p.readEvents(ctx, account); err != nil || slices.ContainsFunc(p.events, isExpected) {
			return err
		}
		status, _ := account.GetMessageStatus(ctx, id) // only a sender has one
		return fmt.Errorf("%s has no %s event for message %s, whose status is %+v", p.handle, eventType, id, status)
	})
	return p.events[slices.IndexFunc(p.events, isExpected)]
}

// acknowledgeEvents reads and acknowledges the whole mailbox.
func (p *probe) acknowledgeEvents() {
	p.mesh.t.Helper()
	p.repeatRequest(conditionTimeout, p.readEvents)
	p.repeatRequest(conditionTimeout, func(ctx context.Context, account *client.Account) error { return account.Acknowledge(ctx, p.cursor) })
}

// checkProbes checks that each probe saw exactly the messages that were sent to it, in each
// sender's order, with their IDs and in the epochs that they were saved in.
func (m *mesh) checkProbes() {
	m.t.Helper()
	for _, recipient := range m.probes {
		recipient.acknowledgeEvents()
		unseen := slices.Clone(recipient.incoming)
		for _, event := range recipient.events {
			switch event.Type {
			case client.EventDataLoss:
				m.t.Errorf("%s was notified of data loss", recipient.handle)
			case client.EventMessage:
				unseen = m.matchMessage(unseen, event)
			}
		}
		for _, missing := range unseen {
			m.t.Errorf("%q was never received", missing.IdempotencyKey)
		}
	}
}

// matchMessage removes the message of event from unseen.
func (m *mesh) matchMessage(unseen []*probeMessage, event client.Event) []*probeMessage {
	index := slices.IndexFunc(unseen, func(candidate *probeMessage) bool { return candidate.Body == event.Body })
	if index < 0 {
		m.t.Errorf("%.40q was received twice, or never sent", event.Body)
		return unseen
	}
	expected := unseen[index]
	if slices.ContainsFunc(unseen[:index], func(earlier *probeMessage) bool { return earlier.sender == expected.sender }) {
		m.t.Errorf("%q arrived before an earlier message of its sender", expected.IdempotencyKey)
	}
	if event.ID != expected.saved.ID || event.Epoch != expected.saved.Epoch {
		m.t.Errorf("%q arrived with ID %s in epoch %d, expected %+v", expected.IdempotencyKey, event.ID, event.Epoch, expected.saved)
	}
	return slices.Delete(unseen, index, index+1)
}

// sendUntilRefused sends messages of at least minBodySize bytes until one is refused with code.
// That one must never arrive. It returns the others, which the caller must see delivered.
func (p *probe) sendUntilRefused(recipient *probe, minBodySize int, code client.Code) (submitted []*probeMessage) {
	p.mesh.t.Helper()
	for deadline := time.Now().Add(conditionTimeout); time.Now().Before(deadline); {
		composed := p.composeMessage(recipient)
		composed.Body += strings.Repeat(".", minBodySize)
		refusal, isRefusal := errors.AsType[*client.Error](p.callAPI(requestTimeout, composed.submitOnce))
		if isRefusal && refusal.Code != client.CodeUnavailable {
			recipient.incoming = recipient.incoming[:len(recipient.incoming)-1]
		} else {
			submitted = append(submitted, composed)
		}
		if isRefusal && refusal.Code == code && refusal.RetryAfter() > 0 {
			return submitted
		}
	}
	p.mesh.t.Fatalf("%s submitted %d messages in %v without a refusal with code %s and a retry delay", p.handle, len(submitted), conditionTimeout, code)
	return nil
}

func resubmitAndDeliver(messages ...*probeMessage) {
	for _, submitted := range messages {
		submitted.sender.mesh.t.Helper()
		submitted.submitUntilSaved()
		submitted.waitForDelivery()
	}
}
