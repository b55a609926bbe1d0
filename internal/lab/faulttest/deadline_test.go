package faulttest

import (
	"context"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/lab/history"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

func (m *ProbeMessage) retryAfterFailure() {
	t := m.Sender.Mesh.T
	t.Helper()
	m.Sender.RepeatRequest(ConditionTimeout, func(ctx context.Context, account *client.Account) error {
		saved, err := account.RetryMessage(ctx, m.Saved.ID)
		if err == nil && saved.ID != m.Saved.ID {
			t.Errorf("the retry of message %s has ID %s", m.Saved.ID, saved.ID)
		}
		return err
	})
}

// requireFinalDelivery checks the failure notice or, if its outcome is unknown, the settlement.
func (m *ProbeMessage) requireFinalDelivery(expected client.Delivery) {
	t := m.Sender.Mesh.T
	t.Helper()
	event := m.Sender.WaitForEvent(ConditionTimeout, client.EventFailed, m.Saved.ID)
	if event.Delivery == client.DeliveryUnknown {
		event = m.Sender.WaitForEvent(ConditionTimeout, client.EventSettled, m.Saved.ID)
	}
	if event.Delivery != expected {
		t.Errorf("the %s event of %q has delivery %q, expected %q", event.Type, m.Body, event.Delivery, expected)
	}
}

func TestFailureNoticeSettlementAndRetry(t *testing.T) {
	t.Parallel()
	limits := SelectByForm([]string{"delivery.message_timeout=20s"}, nil)
	Scenario{HostedShare: 0.99, Limits: limits, AllowsFailures: true}.RunScript(t, func(m *Mesh) {
		recipient, start := m.GetProbe(3), time.Now()
		// Two messages arrive, but their receipts are lost.
		m.InjectFault(workload.Pause, recipient.Relay)
		arrived, retriedEarly := m.GetProbe(4).SendMessage(recipient), m.GetProbe(5).SendMessage(recipient)
		m.DeliverWithoutReceipts(arrived, retriedEarly)
		m.InjectFault(workload.Kill, recipient.Relay)
		m.InjectFault(workload.Heal)
		undelivered := m.GetProbe(6).SendMessage(recipient)
		unhosted := m.GetProbe(7).SendMessage(&Probe{Handle: m.Load.Handles[slices.Index(m.Load.Homes, workload.NoRelay)]})

		// A notice depends neither on the process that saved the message nor on any peer.
		ExtendFault(2 * time.Minute)
		m.RestartRelays(undelivered.Sender.Relay)
		ExtendFault(2 * time.Minute)
		m.InjectFault(workload.Partition, unhosted.Sender.Relay)
		for _, sent := range []*ProbeMessage{arrived, retriedEarly, undelivered, unhosted} {
			event := sent.Sender.WaitForEvent(history.NoticeDeadline-time.Since(start), client.EventFailed, sent.Saved.ID)
			t.Logf("%q failed within %v: reason %s, delivery %s", sent.Body, time.Since(start).Round(time.Second), event.Reason, event.Delivery)
		}
		m.InjectFault(workload.Heal)
		ExtendFault(40 * time.Second) // the history's deadline passes for other messages too

		retriedEarly.retryAfterFailure()
		m.RestartRelays(recipient.Relay)
		restartedAt := time.Now()
		arrived.requireFinalDelivery(client.DeliveryYes)
		undelivered.requireFinalDelivery(client.DeliveryNo)
		t.Logf("outcomes were settled %v after the recipient returned", time.Since(restartedAt).Round(time.Second))
		undelivered.retryAfterFailure()
		undelivered.WaitForDelivery()
		retriedEarly.WaitForDelivery()
	})
}
