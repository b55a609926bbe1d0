package storage

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/lab/faulttest"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

func expectRefusal(p *faulttest.Probe, expected client.Code, request func(context.Context, *client.Account) error) {
	p.Mesh.T.Helper()
	err := p.CallAPI(faulttest.RequestTimeout, request)
	if refusal, isRefusal := errors.AsType[*client.Error](err); !isRefusal || refusal.Code != expected {
		p.Mesh.T.Errorf("%s: the result is %v, expected %s", p.Handle, err, expected)
	}
}

// A relay cannot tell a pause from a restore of its VM, and need not notice a restore at all.
func TestRelayThatMayHaveBeenRestoredWaitsForAReplica(t *testing.T) {
	t.Parallel()
	const relay = 5
	faulttest.Scenario{Limits: []string{"delivery.commit_timeout=3s"}}.RunScript(t, func(m *faulttest.Mesh) {
		p, others := m.GetProbe(relay), m.ListRelaysExcept(relay)
		p.SendMessage(p).WaitForDelivery()
		getUnknownMessage := func(ctx context.Context, account *client.Account) error {
			_, err := account.GetMessageStatus(ctx, "00112233445566778899aabbccddeeff")
			return err
		}
		expectRefusal(p, client.CodeNotFound, getUnknownMessage)

		m.InjectFault(workload.Pause, others...)
		expectRefusal(p, client.CodeNotReady, getUnknownMessage)
		faulttest.RequireNoError(t, p.CallAPI(faulttest.RequestTimeout, p.ReadEvents))

		m.InjectFault(workload.Pause, relay)
		time.Sleep(4 * time.Second)
		m.InjectFault(workload.Resume, relay)
		expectRefusal(p, client.CodeNotReady, p.ReadEvents)

		m.InjectFault(workload.Resume, others...)
		p.RepeatRequest(faulttest.ConditionTimeout, p.ReadEvents)
		p.SendMessage(p).WaitForDelivery()
		expectRefusal(p, client.CodeNotFound, getUnknownMessage)
	})
}

func TestRelayWithoutALeaseStillShowsAFailureNotice(t *testing.T) {
	t.Parallel()
	const relay = 5
	limits := []string{"delivery.commit_timeout=3s", "delivery.message_timeout=30s"}
	faulttest.Scenario{HostedShare: 0.99, Limits: limits, AllowsFailures: true}.RunScript(t, func(m *faulttest.Mesh) {
		p := m.GetProbe(relay)
		unhosted := p.SendMessage(&faulttest.Probe{Handle: m.Load.Handles[slices.Index(m.Load.Homes, workload.NoRelay)]})

		m.InjectFault(workload.Partition, relay)
		m.InjectFault(workload.Pause, relay)
		time.Sleep(4 * time.Second)
		m.InjectFault(workload.Resume, relay)
		p.RepeatRequest(time.Minute, func(ctx context.Context, account *client.Account) error {
			page, err := account.ReadEvents(ctx, client.EventQuery{})
			isNotice := func(event client.Event) bool {
				return event.Type == client.EventFailed && event.ID == unhosted.Saved.ID
			}
			if err == nil && !slices.ContainsFunc(page.Events, isNotice) {
				t.Errorf("the events are %+v, expected a refusal until the message has failed", page.Events)
			}
			return err
		})
		m.InjectFault(workload.Heal)
	})
}
