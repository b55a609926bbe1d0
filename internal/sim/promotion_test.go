package sim

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/node"
)

// The promotion appends the record of a listed account that the log lacks. The claims of the other accounts do not depend on that record.
func TestSuccessorKeepsTheRingOfAccountsThatHaveMovedIn(t *testing.T) {
	t.Parallel()
	plan := newGroupPlan(t, 12, 1, workload.Phase{Rate: 1, Duration: time.Second})
	plan.Groups[0].Latency = 30 * time.Millisecond // the epoch is loaded before a commit
	w, err := newWorld(plan, Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer w.closeCoordinators()
	g := w.groups[0]
	s := g.shards[0]
	for index := range s.accounts {
		s.accounts[index].MoveCounter = 1
	}
	if !w.runStartup(t.Context()) {
		t.Fatal("the mesh did not start")
	}
	// As in package relay, only the log has the accounts that have moved in.
	s.accounts = []node.Account{{Account: identity.Account{ID: identity.AccountID{1}, Key: identity.NewPrivateKey(identity.Seed{1})}}}
	former := s.home
	for _, m := range g.machines {
		if m != former.member.machine {
			m.relay.stopProcess()
			m.relay.startProcess()
			w.network.RunFor(20 * time.Second)
		}
	}
	former.member.machine.relay.stopProcess()
	w.network.RunFor(10 * time.Second)
	if s.home == former || !s.home.node.Overlay.IsJoined() {
		t.Fatal("no other machine has joined as the leader")
	}
	if counts := s.home.config.Counters.Values(); counts["overlay_exchanges"]+counts["overlay_neighbour_changes"] > 0 {
		t.Errorf("the successor made %d exchanges and %d neighbour changes, expected none", counts["overlay_exchanges"], counts["overlay_neighbour_changes"])
	}
}
