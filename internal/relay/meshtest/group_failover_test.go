package meshtest

// Invariant: a group serves its accounts through the loss of any one machine, at every other machine, and no message is lost or repeated.

import (
	"fmt"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// startGroup returns a group of three with the account "member", and an account of one of three other relays.
func startGroup(mesh *relaytest.Mesh, limits ...string) (group *relaytest.Group, member, outsider *relaytest.Account) {
	_, users := mesh.Start(3)
	group = mesh.StartGroup(3, limits...)
	member = group.Machines[1].CreateAccount("member")
	mesh.PublishEpoch()
	member.Deliver(users[1], "first")
	users[1].Deliver(member, "first")
	return group, member, users[1]
}

func TestGroupSavesAgainSoonAfterItsLeaderFails(t *testing.T) {
	type fault struct {
		begin, end func(*relaytest.Mesh, *relaytest.Relay)
	}
	start := func(_ *relaytest.Mesh, r *relaytest.Relay) { r.Start() }
	relaytest.RunTable(t, map[string]fault{
		"kill":       {func(_ *relaytest.Mesh, r *relaytest.Relay) { r.Kill() }, start},
		"power loss": {func(_ *relaytest.Mesh, r *relaytest.Relay) { r.LosePower() }, start},
		"empty disk": {func(_ *relaytest.Mesh, r *relaytest.Relay) { r.LosePower(); r.Data.Wipe() }, start},
		"pause":      {func(_ *relaytest.Mesh, r *relaytest.Relay) { r.Pause() }, func(_ *relaytest.Mesh, r *relaytest.Relay) { r.Resume() }},
		"partition":  {func(m *relaytest.Mesh, r *relaytest.Relay) { m.Partition(r) }, func(m *relaytest.Mesh, _ *relaytest.Relay) { m.Heal() }},
	}, func(t *testing.T, mesh *relaytest.Mesh, current fault) {
		group, member, outsider := startGroup(mesh)
		for _, r := range mesh.Relays {
			r.SetRoundTrip(80 * time.Millisecond)
		}
		expected := []string{"first"}
		for round := range 3 {
			leader, followers := group.WaitForRedundancy()
			member = member.At(followers[round%2])
			before := client.Message{To: outsider.Handle, Body: fmt.Sprint("before ", round), IdempotencyKey: fmt.Sprint("key ", round)}
			saved := member.SendMessage(before)
			outsider.Send(member, before.Body)
			current.begin(mesh, leader)
			failedAt, after := time.Now(), fmt.Sprint("after ", round)
			incoming := outsider.Send(member, after)
			if repeated := relaytest.Must(member.API().Send(t.Context(), before)); repeated.ID != saved.ID || !repeated.Deadline.Equal(saved.Deadline) {
				t.Errorf("round %d: the repeated send is %+v, expected %+v", round, repeated, saved)
			}
			outgoing := member.Send(outsider, after)
			if elapsed := time.Since(failedAt); elapsed > 2500*time.Millisecond {
				t.Errorf("round %d: a send was saved %v after the fault, expected at most 2.5s", round, elapsed)
			}
			member.WaitForState(outgoing.ID, client.StateDelivered)
			outsider.WaitForState(incoming.ID, client.StateDelivered)
			expected = append(expected, before.Body, after)
			current.end(mesh, leader)
		}
		group.WaitForRedundancy()
		for _, machine := range group.Machines {
			member.At(machine).ExpectBodies(expected...)
		}
		outsider.ExpectBodies(expected...)
	})
}
