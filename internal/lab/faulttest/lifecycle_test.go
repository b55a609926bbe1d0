package faulttest

import (
	"errors"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
)

// localSyncAllowance is the time that a relay gets for a step that no client can observe. If it is
// slower, the kill hits an earlier step, which must be as safe.
const localSyncAllowance = 300 * time.Millisecond

// lifecycleSteps bring a new message to each step of its life, and keep it there.
var lifecycleSteps = []struct {
	name           string
	advanceMessage func(*mesh, *probeMessage)
}{
	{"written by the sender, not replicated", func(m *mesh, sent *probeMessage) {
		m.injectFault(workload.Partition, sent.sender.relay)
		_ = sent.sender.callAPI(localSyncAllowance, sent.submitOnce) // expected to time out
	}},
	{"replicated and forwarded, not confirmed", func(m *mesh, sent *probeMessage) {
		m.injectFault(workload.PartitionOneWay, m.listRelaysExcept(sent.sender.relay)...)
		_ = sent.sender.callAPI(localSyncAllowance, sent.submitOnce) // expected to time out
	}},
	{"saved and in transit", func(m *mesh, sent *probeMessage) {
		m.injectFault(workload.Pause, sent.recipient.relay)
		sent.submitUntilSaved()
	}},
	{"written by the recipient, not replicated", func(m *mesh, sent *probeMessage) {
		m.injectFault(workload.PartitionOneWay, sent.recipient.relay)
		sent.submitUntilSaved()
		time.Sleep(localSyncAllowance)
	}},
	{"read, with its receipt lost", func(m *mesh, sent *probeMessage) {
		m.injectFault(workload.Pause, sent.recipient.relay)
		sent.submitUntilSaved()
		m.deliverWithoutReceipts(sent)
	}},
	{"reported as delivered, unread", func(_ *mesh, sent *probeMessage) {
		sent.submitUntilSaved()
		sent.sender.waitForEvent(conditionTimeout, client.EventDelivered, sent.saved.ID)
	}},
	{"acknowledged at both ends", func(_ *mesh, sent *probeMessage) {
		resubmitAndDeliver(sent)
		sent.sender.acknowledgeEvents()
		sent.recipient.acknowledgeEvents()
	}},
}

// deliverWithoutReceipts resumes the paused recipient of messages, and returns once it has them.
// It leaves a partition in which their senders' relays receive nothing.
func (m *mesh) deliverWithoutReceipts(messages ...*probeMessage) {
	m.t.Helper()
	var senders []int
	for _, sent := range messages {
		senders = append(senders, sent.sender.relay)
	}
	time.Sleep(localSyncAllowance)
	m.injectFault(workload.PartitionOneWay, m.listRelaysExcept(senders...)...)
	time.Sleep(localSyncAllowance)
	m.injectFault(workload.Resume, messages[0].recipient.relay)
	for _, sent := range messages {
		sent.recipient.waitForEvent(conditionTimeout, client.EventMessage, sent.saved.ID)
	}
}

// replaceToken gives the probe a token that only the relay's log records, and revokes the one in
// the keys directory. It returns a probe with the revoked token.
func (p *probe) replaceToken() *probe {
	t, process, revoked := p.mesh.t, p.mesh.cluster.Processes[p.relay], *p
	admin := process.Client.Admin(process.AdminToken)
	initial, err := admin.ListTokens(t.Context(), p.handle)
	requireNoError(t, err)
	created, err := admin.CreateToken(t.Context(), p.handle)
	requireNoError(t, err)
	requireNoError(t, admin.RevokeToken(t.Context(), p.handle, initial[0].ID))
	p.token = created.Token
	return &revoked
}

func (p *probe) requireUnauthorized() {
	p.mesh.t.Helper()
	err := p.callAPI(requestTimeout, p.readEvents)
	if refusal, isRefusal := errors.AsType[*client.Error](err); !isRefusal || refusal.Code != client.CodeUnauthorized {
		p.mesh.t.Errorf("reading with a revoked token returned %v, expected %s", err, client.CodeUnauthorized)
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
	scenario{changeSettings: usePrivateCaches}.runScript(t, func(m *mesh) {
		_, relay := m.findHotRecipient()
		victim, peer := m.getProbe(relay), m.getProbe((relay+1)%m.load.RelayCount)
		backup := m.takeBackup(relay)
		revoked := victim.replaceToken()
		for _, c := range cases {
			sender, recipient := peer, victim
			if c.isSender {
				sender, recipient = victim, peer
			}
			sender.sendMessage(recipient).waitForDelivery()
			sent := sender.composeMessage(recipient)
			lifecycleSteps[c.stepIndex].advanceMessage(m, sent)

			m.injectFault(workload.Kill, victim.relay)
			c.damage.applyTo(backup)
			m.injectFault(workload.Heal)
			m.injectFault(workload.Resume, peer.relay)
			start := time.Now()
			t.Logf("killed with the message %s; sender: %t; disk: %s", lifecycleSteps[c.stepIndex].name, c.isSender, c.damage.name)
			m.restartRelays(victim.relay)
			t.Logf("ready after %v", time.Since(start).Round(time.Millisecond))

			if sent.saved.ID != "" {
				sent.waitForDelivery() // without the client's help
			}
			resubmitAndDeliver(sent)
			revoked.requireUnauthorized()
			m.requireProgress(selectAll)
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
	skipUnlessFull(t)
	t.Parallel()
	for _, damage := range append([]diskDamage{olderKeysAndData, olderKeysWithoutData}, dataDamages...) {
		t.Run(damage.name, func(t *testing.T) {
			t.Parallel()
			runLifecycleCases(t, listLifecycleCases(func(int) diskDamage { return damage }))
		})
	}
}
