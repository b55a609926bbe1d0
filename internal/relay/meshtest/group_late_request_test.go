package meshtest

// Invariant: a machine that has been away acts on no request by what it knew before.

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// renameDuringPause renames a token to "abandoned" at a paused machine, and to "last" at another. It returns the final name.
func renameDuringPause(t *testing.T, mesh *relaytest.Mesh, pause time.Duration) (name string, pausedMember *relaytest.Account) {
	group, members, _ := startSpreadGroup(mesh, 3, 1)
	leader, followers := group.WaitForRedundancy()
	paused, member := followers[0], members[0].At(leader)
	tokenID := relaytest.GetTokenID(member.Token)
	connection := relaytest.Must(mesh.AddDevice().Dial(t.Context(), "tcp", strings.TrimPrefix(paused.GetURL(), "http://")))
	defer connection.Close() // it stays open, as behind a proxy
	paused.Pause()
	request := relaytest.Must(http.NewRequestWithContext(t.Context(), http.MethodPut,
		paused.GetURL()+"/v1/accounts/"+member.Handle+"/tokens/"+tokenID, strings.NewReader(`{"name": "abandoned"}`)))
	request.Header.Set("Authorization", "Bearer "+member.Token)
	relaytest.Check(request.Write(connection))
	time.Sleep(pause)
	relaytest.Check(member.API().RenameDevice(t.Context(), tokenID, "last"))
	paused.Resume()
	time.Sleep(10 * time.Second)
	return relaytest.Must(leader.Admin.ListTokens(t.Context(), member.ID))[0].Name, member.At(paused)
}

func TestAbandonedWriteWithoutItsCloseOverwritesNoLaterOne(t *testing.T) {
	relaytest.RunTable(t, map[string]time.Duration{"1 s": time.Second, "1.5 s": 1500 * time.Millisecond, "8 s": 8 * time.Second}, func(t *testing.T, mesh *relaytest.Mesh, pause time.Duration) {
		name, member := renameDuringPause(t, mesh, pause)
		if name != "last" {
			t.Errorf("the token's name is %q, expected that of the last write", name)
		}
		relaytest.Check(member.API().RenameDevice(t.Context(), relaytest.GetTokenID(member.Token), "after the pause"))
	})
}

// This is an expected failure: the request looks like a slow one, and it has no version that a later write could outdate.
func TestWriteAbandonedWithinASecondOverwritesALaterOne(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		if name, _ := renameDuringPause(t, mesh, 500*time.Millisecond); name != "abandoned" {
			t.Errorf("the token's name is %q, expected that of the abandoned write; remove the known issue", name)
		}
	})
}

func TestMachineJoinsBeforeItHasLearnedOfItsRemoval(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, member, outsider := startGroup(mesh)
		removed, remaining := group.AddMachine(), group.Machines[0]
		removed.Stop()
		relaytest.Must(remaining.RunCommand("group", "remove", removed.String()))
		invitation := relaytest.Must(remaining.Admin.CreateGroupInvitation(t.Context(), 0)).Invitation
		removed.Start()
		relaytest.Check(removed.TryJoin(invitation))
		member.At(removed).Deliver(outsider, "after the join")
	})
}
