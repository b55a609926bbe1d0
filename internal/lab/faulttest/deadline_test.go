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

func (m *probeMessage) retryAfterFailure() {
	t := m.sender.mesh.t
	t.Helper()
	m.sender.repeatRequest(conditionTimeout, func(ctx context.Context, account *client.Account) error {
		saved, err := account.RetryMessage(ctx, m.saved.ID)
		if err == nil && saved.ID != m.saved.ID {
			t.Errorf("the retry of message %s has ID %s", m.saved.ID, saved.ID)
		}
		return err
	})
}

// requireFinalDelivery checks the failure notice or, if its outcome is unknown, the settlement.
func (m *probeMessage) requireFinalDelivery(expected client.Delivery) {
	t := m.sender.mesh.t
	t.Helper()
	event := m.sender.waitForEvent(conditionTimeout, client.EventFailed, m.saved.ID)
	if event.Delivery == client.DeliveryUnknown {
		event = m.sender.waitForEvent(conditionTimeout, client.EventSettled, m.saved.ID)
	}
	if event.Delivery != expected {
		t.Errorf("the %s event of %q has delivery %q, expected %q", event.Type, m.Body, event.Delivery, expected)
	}
}

func TestFailureNoticeSettlementAndRetry(t *testing.T) {
	t.Parallel()
	limits := selectByForm([]string{"delivery.message_timeout=20s"}, nil)
	scenario{hostedShare: 0.99, limits: limits, allowsFailures: true}.runScript(t, func(m *mesh) {
		recipient, start := m.getProbe(3), time.Now()
		// Two messages arrive, but their receipts are lost.
		m.injectFault(workload.Pause, recipient.relay)
		arrived, retriedEarly := m.getProbe(4).sendMessage(recipient), m.getProbe(5).sendMessage(recipient)
		m.deliverWithoutReceipts(arrived, retriedEarly)
		m.injectFault(workload.Kill, recipient.relay)
		m.injectFault(workload.Heal)
		undelivered := m.getProbe(6).sendMessage(recipient)
		unhosted := m.getProbe(7).sendMessage(&probe{handle: m.load.Handles[slices.Index(m.load.Homes, workload.NoRelay)]})

		// A notice depends neither on the process that saved the message nor on any peer.
		extendFault(2 * time.Minute)
		m.restartRelays(undelivered.sender.relay)
		extendFault(2 * time.Minute)
		m.injectFault(workload.Partition, unhosted.sender.relay)
		for _, sent := range []*probeMessage{arrived, retriedEarly, undelivered, unhosted} {
			event := sent.sender.waitForEvent(history.NoticeDeadline-time.Since(start), client.EventFailed, sent.saved.ID)
			t.Logf("%q failed within %v: reason %s, delivery %s", sent.Body, time.Since(start).Round(time.Second), event.Reason, event.Delivery)
		}
		m.injectFault(workload.Heal)
		extendFault(40 * time.Second) // the history's deadline passes for other messages too

		retriedEarly.retryAfterFailure()
		m.restartRelays(recipient.relay)
		restartedAt := time.Now()
		arrived.requireFinalDelivery(client.DeliveryYes)
		undelivered.requireFinalDelivery(client.DeliveryNo)
		t.Logf("outcomes were settled %v after the recipient returned", time.Since(restartedAt).Round(time.Second))
		undelivered.retryAfterFailure()
		undelivered.waitForDelivery()
		retriedEarly.waitForDelivery()
	})
}
