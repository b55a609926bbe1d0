package meshtest

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// This is an expected failure: without its close, the request looks like a slow one, and it has no version that a later write could outdate.
func TestAbandonedWriteWithoutItsCloseOverwritesALaterOne(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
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
		time.Sleep(1500 * time.Millisecond)
		relaytest.Check(member.API().RenameDevice(t.Context(), tokenID, "last"))
		paused.Resume()
		time.Sleep(10 * time.Second)
		if tokens := relaytest.Must(leader.Admin.ListTokens(t.Context(), member.ID)); tokens[0].Name != "abandoned" {
			t.Errorf("the token's name is %q, expected that of the abandoned write; remove the known issue", tokens[0].Name)
		}
	})
}

// This is an expected failure: the machine takes the request for a repetition of the join that it remembers.
func TestJoinBeforeAMachineLearnsOfItsRemovalFails(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, _, _ := startGroup(mesh)
		removed, remaining := group.AddMachine(), group.Machines[0]
		removed.Stop()
		relaytest.Must(remaining.RunCommand("group", "remove", removed.String()))
		invitation := relaytest.Must(remaining.Admin.CreateGroupInvitation(t.Context(), 0)).Invitation
		removed.Start()
		if err := removed.TryJoin(invitation); err == nil || !strings.Contains(err.Error(), "was removed") {
			t.Fatalf("the first join returned %v, expected an error that names the removal; remove the known issue", err)
		}
		relaytest.Check(removed.TryJoin(invitation))
	})
}
