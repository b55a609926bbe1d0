package faulttest

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

func (p *probe) expectRefusal(expected client.Code, request func(context.Context, *client.Account) error) {
	p.mesh.t.Helper()
	err := p.callAPI(requestTimeout, request)
	if refusal, isRefusal := errors.AsType[*client.Error](err); !isRefusal || refusal.Code != expected {
		p.mesh.t.Errorf("%s: the result is %v, expected %s", p.handle, err, expected)
	}
}

// A relay cannot tell a pause from a restore of its VM, and need not notice a restore at all.
func TestRelayThatMayHaveBeenRestoredWaitsForAReplica(t *testing.T) {
	t.Parallel()
	const relay = 5
	scenario{limits: []string{"delivery.commit_timeout=3s"}}.runScript(t, func(m *mesh) {
		p, others := m.getProbe(relay), m.listRelaysExcept(relay)
		p.sendMessage(p).waitForDelivery()
		getUnknownMessage := func(ctx context.Context, account *client.Account) error {
			_, err := account.GetMessageStatus(ctx, "00112233445566778899aabbccddeeff")
			return err
		}
		p.expectRefusal(client.CodeNotFound, getUnknownMessage)

		m.injectFault(workload.Pause, others...)
		p.expectRefusal(client.CodeNotReady, getUnknownMessage)
		requireNoError(t, p.callAPI(requestTimeout, p.readEvents))

		m.injectFault(workload.Pause, relay)
		time.Sleep(4 * time.Second)
		m.injectFault(workload.Resume, relay)
		p.expectRefusal(client.CodeNotReady, p.readEvents)

		m.injectFault(workload.Resume, others...)
		p.repeatRequest(conditionTimeout, p.readEvents)
		p.sendMessage(p).waitForDelivery()
		p.expectRefusal(client.CodeNotFound, getUnknownMessage)
	})
}

func TestRelayWithoutALeaseStillShowsAFailureNotice(t *testing.T) {
	t.Parallel()
	const relay = 5
	limits := []string{"delivery.commit_timeout=3s", "delivery.message_timeout=30s"}
	scenario{hostedShare: 0.99, limits: limits, allowsFailures: true}.runScript(t, func(m *mesh) {
		p := m.getProbe(relay)
		unhosted := p.sendMessage(&probe{handle: m.load.Handles[slices.Index(m.load.Homes, workload.NoRelay)]})

		m.injectFault(workload.Partition, relay)
		m.injectFault(workload.Pause, relay)
		time.Sleep(4 * time.Second)
		m.injectFault(workload.Resume, relay)
		p.repeatRequest(time.Minute, func(ctx context.Context, account *client.Account) error {
			page, err := account.ReadEvents(ctx, client.EventQuery{})
			isNotice := func(event client.Event) bool {
				return event.Type == client.EventFailed && event.ID == unhosted.saved.ID
			}
			if err == nil && !slices.ContainsFunc(page.Events, isNotice) {
				t.Errorf("the events are %+v, expected a refusal until the message has failed", page.Events)
			}
			return err
		})
		m.injectFault(workload.Heal)
	})
}
