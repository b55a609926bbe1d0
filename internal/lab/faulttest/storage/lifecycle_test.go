package storage

import (
	"errors"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/lab/faulttest"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

// localSyncAllowance is the time that a relay gets for a step that no client can observe. If it is

// lifecycleSteps bring a new message to each step of its life, and keep it there.
var lifecycleSteps = []struct {
	name           string
	advanceMessage func(*faulttest.Mesh, *faulttest.ProbeMessage)
}{
	{"written by the sender, not replicated", func(m *faulttest.Mesh, sent *faulttest.ProbeMessage) {
		m.InjectFault(workload.Partition, sent.Sender.Relay)
		_ = sent.Sender.CallAPI(faulttest.LocalSyncAllowance, sent.SubmitOnce) // expected to time out
	}},
	{"replicated and forwarded, not confirmed", func(m *faulttest.Mesh, sent *faulttest.ProbeMessage) {
		m.InjectFault(workload.PartitionOneWay, m.ListRelaysExcept(sent.Sender.Relay)...)
		_ = sent.Sender.CallAPI(faulttest.LocalSyncAllowance, sent.SubmitOnce) // expected to time out
	}},
	{"saved and in transit", func(m *faulttest.Mesh, sent *faulttest.ProbeMessage) {
		m.InjectFault(workload.Pause, sent.Recipient.Relay)
		sent.SubmitUntilSaved()
	}},
	{"written by the recipient, not replicated", func(m *faulttest.Mesh, sent *faulttest.ProbeMessage) {
		m.InjectFault(workload.PartitionOneWay, sent.Recipient.Relay)
		sent.SubmitUntilSaved()
		time.Sleep(faulttest.LocalSyncAllowance)
	}},
	{"read, with its receipt lost", func(m *faulttest.Mesh, sent *faulttest.ProbeMessage) {
		m.InjectFault(workload.Pause, sent.Recipient.Relay)
		sent.SubmitUntilSaved()
		m.DeliverWithoutReceipts(sent)
	}},
	{"reported as delivered, unread", func(_ *faulttest.Mesh, sent *faulttest.ProbeMessage) {
		sent.SubmitUntilSaved()
		sent.Sender.WaitForEvent(faulttest.ConditionTimeout, client.EventDelivered, sent.Saved.ID)
	}},
	{"acknowledged at both ends", func(_ *faulttest.Mesh, sent *faulttest.ProbeMessage) {
		faulttest.ResubmitAndDeliver(sent)
		sent.Sender.AcknowledgeEvents()
		sent.Recipient.AcknowledgeEvents()
	}},
}

// replaceToken gives the probe a token that only the relay's log records, and revokes the one in
// the keys directory. It returns a probe with the revoked token.
func replaceToken(p *faulttest.Probe) *faulttest.Probe {
	t, process, revoked := p.Mesh.T, p.Mesh.Cluster.Processes[p.Relay], *p
	admin := process.Client.Admin(process.AdminToken)
	initial, err := admin.ListTokens(t.Context(), p.Handle)
	faulttest.RequireNoError(t, err)
	created, err := admin.CreateToken(t.Context(), p.Handle)
	faulttest.RequireNoError(t, err)
	faulttest.RequireNoError(t, admin.RevokeToken(t.Context(), p.Handle, initial[0].ID))
	p.Token = created.Token
	return &revoked
}

func requireUnauthorized(p *faulttest.Probe) {
	p.Mesh.T.Helper()
	err := p.CallAPI(faulttest.RequestTimeout, p.ReadEvents)
	if refusal, isRefusal := errors.AsType[*client.Error](err); !isRefusal || refusal.Code != client.CodeUnauthorized {
		p.Mesh.T.Errorf("reading with a revoked token returned %v, expected %s", err, client.CodeUnauthorized)
	}
}

// lifecycleCase is one kill of the victim's relay.
type lifecycleCase struct {
	stepIndex int
	isSender  bool
	damage    diskDamage
}

// runLifecycleCases always kills the hot recipient's relay, so only one disk is ever lost.
func runLifecycleCases(t *testing.T, cases []lifecycleCase) {
	faulttest.Scenario{ChangeSettings: faulttest.UsePrivateCaches}.RunScript(t, func(m *faulttest.Mesh) {
		_, relay := m.FindHotRecipient()
		victim, peer := m.GetProbe(relay), m.GetProbe((relay+1)%m.Load.RelayCount)
		backup := takeBackup(m, relay)
		revoked := replaceToken(victim)
		for _, c := range cases {
			sender, recipient := peer, victim
			if c.isSender {
				sender, recipient = victim, peer
			}
			sender.SendMessage(recipient).WaitForDelivery()
			sent := sender.ComposeMessage(recipient)
			lifecycleSteps[c.stepIndex].advanceMessage(m, sent)

			m.InjectFault(workload.Kill, victim.Relay)
			c.damage.applyTo(backup)
			m.InjectFault(workload.Heal)
			m.InjectFault(workload.Resume, peer.Relay)
			start := time.Now()
			t.Logf("killed with the message %s; sender: %t; disk: %s", lifecycleSteps[c.stepIndex].name, c.isSender, c.damage.name)
			m.RestartRelays(victim.Relay)
			t.Logf("ready after %v", time.Since(start).Round(time.Millisecond))

			if sent.Saved.ID != "" {
				sent.WaitForDelivery() // without the client's help
			}
			faulttest.ResubmitAndDeliver(sent)
			requireUnauthorized(revoked)
			m.RequireProgress(faulttest.SelectAll)
		}
	})
}

// listLifecycleCases returns every step at both ends.
func listLifecycleCases(selectDamage func(caseIndex int) diskDamage) (cases []lifecycleCase) {
	for index := range 2 * len(lifecycleSteps) {
		cases = append(cases, lifecycleCase{index / 2, index%2 == 0, selectDamage(index)})
	}
	return cases
}

func TestKillAtEachStepWithVaryingDiskDamage(t *testing.T) {
	t.Parallel()
	cases := listLifecycleCases(func(caseIndex int) diskDamage {
		return dataDamages[(caseIndex+caseIndex/len(dataDamages))%len(dataDamages)]
	})
	cases[4].damage = olderKeysAndData // once, because this restart waits for replica.discovery_timeout
	runLifecycleCases(t, cases)
}

func TestKillAtEachStepWithEachDiskDamage(t *testing.T) {
	faulttest.SkipUnlessFull(t)
	t.Parallel()
	for _, damage := range append([]diskDamage{olderKeysAndData, olderKeysWithoutData}, dataDamages...) {
		t.Run(damage.name, func(t *testing.T) {
			t.Parallel()
			runLifecycleCases(t, listLifecycleCases(func(int) diskDamage { return damage }))
		})
	}
}
