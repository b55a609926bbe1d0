package meshtest

// Invariant: a shard's next leader repeats no key agreement of its predecessor.

import (
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func TestNextLeaderInheritsThePairKeys(t *testing.T) {
	const residentCount = 20
	drain := func(machines ...*relaytest.Relay) {
		for _, machine := range machines {
			relaytest.Must(machine.RunCommand("group", "drain", machine.String()))
		}
	}
	relaytest.RunTable(t, map[string]func(group *relaytest.Group, leader *relaytest.Relay, followers []*relaytest.Relay){
		"failover": func(_ *relaytest.Group, leader *relaytest.Relay, _ []*relaytest.Relay) { leader.Kill() },
		"handover to a restarted machine": func(group *relaytest.Group, leader *relaytest.Relay, followers []*relaytest.Relay) {
			followers[0].Kill()
			followers[0].Start()
			group.WaitForRedundancy()
			time.Sleep(time.Second)
			drain(followers[1], leader)
		},
	}, func(t *testing.T, mesh *relaytest.Mesh, changeLeader func(*relaytest.Group, *relaytest.Relay, []*relaytest.Relay)) {
		_, users := mesh.Start(3)
		group := mesh.StartShardedGroup(3, 1, "delivery.pair_keys=512") // so that a restarted machine has missed changes
		residents := relaytest.AddResidents(mesh, group.Machines[0], residentCount)
		leader, followers := group.WaitForRedundancy()
		countAgreements := func(machine *relaytest.Relay) uint64 { return machine.GetStatus().Counters["delivery_key_agreements"] }
		exchangeMessages := func(machine *relaytest.Relay) (agreementCount uint64) {
			before := countAgreements(machine)
			for _, resident := range residents {
				resident.At(machine).Deliver(users[0], strings.Repeat("outgoing ", 400))
				users[1].Deliver(resident.At(machine), strings.Repeat("incoming ", 400))
			}
			return countAgreements(machine) - before
		}
		if agreementCount := exchangeMessages(leader); agreementCount != 2*residentCount {
			t.Fatalf("the first leader made %d key agreements, expected %d", agreementCount, 2*residentCount)
		}
		// If nine of the random keys share a set of the cache, the leader evicts some until its cache has grown.
		// The followers fetch keys as the log grows, so they have all after a round without an agreement.
		for round := 1; exchangeMessages(leader) > 0; round++ {
			if t.Logf("the first leader has repeated key agreements in round %d", round); round == 100 {
				t.Fatal("expected that its cache grows until it holds all keys")
			}
		}
		time.Sleep(time.Second)
		changeLeader(group, leader, followers)
		successor := group.WaitForLeader(leader)
		if exchangeMessages(successor); countAgreements(successor) > 0 {
			t.Errorf("the next leader made %d key agreements, expected none", countAgreements(successor))
		}
	})
}
