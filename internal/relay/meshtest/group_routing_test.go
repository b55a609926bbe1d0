package meshtest

// Invariant: the machine that a client asks changes no answer, whatever its epoch, and passes on no write that its sender has given up.

import (
	"context"
	"net/http"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// swapHandlesInNewTerms swaps the handles of the members of shards 1 and 2, in an epoch that only new terms of those shards activate.
func swapHandlesInNewTerms(mesh *relaytest.Mesh) (group *relaytest.Group, members []*relaytest.Account) {
	group, members, outsider := startSpreadGroup(mesh, 3, 3)
	var leaders []*relaytest.Relay
	for _, group.ShardIndex = range []int{1, 2} {
		leaders = append(leaders, group.WaitForLeader())
	}
	for _, machine := range group.Machines {
		relaytest.DelayEpochs(machine)
	}
	time.Sleep(2 * time.Second)
	first, second := members[1].Handle, members[2].Handle
	members[1].Rename(second)
	members[2].Rename(first)
	mesh.ImportGraph()
	mesh.SignEpoch("--activate-in", "1s")
	mesh.UploadEpoch(outsider.Home)
	time.Sleep(5 * time.Second)
	for _, machine := range group.Machines {
		machine.SetConditions(config.Conditions{})
	}
	for _, leader := range leaders {
		time.Sleep(3 * time.Second)
		leader.Pause()
		time.Sleep(3 * time.Second)
		leader.Resume()
	}
	time.Sleep(3 * time.Second)
	return group, members
}

func TestMachineWithAnOldEpochRoutesByThatOfTheLeaders(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, members := swapHandlesInNewTerms(mesh)
		for _, machine := range group.Machines {
			for _, member := range members[1:] {
				relaytest.Must(member.At(machine).ReadEvents(""))
				if tokens := relaytest.Must(machine.Admin.ListTokens(t.Context(), member.Handle)); tokens[0].ID != relaytest.GetTokenID(member.Token) {
					t.Errorf("%s lists the tokens %+v for %s, expected those of its present holder", machine, tokens, member.Handle)
				}
			}
		}
	})
}

func TestShardWithAnOldEpochCausesNoDenialAtAnother(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, members := swapHandlesInNewTerms(mesh)
		opener, subject := members[0].WithHandle(members[0].ID), members[1]
		expectRefusal := func(request string, refusal *client.Error) {
			if refusal == nil || refusal.Status != http.StatusServiceUnavailable {
				t.Errorf("%s got %v, expected the status 503", request, refusal)
			}
		}
		stream := relaytest.Must(opener.API().OpenSendStream(t.Context()))
		defer stream.Close()
		relaytest.Check(stream.Send(client.SendRequest{From: subject.Handle, Token: subject.Token, Message: client.Message{To: opener.ID, Body: "text"}}))
		expectRefusal("a send line", receiveResult(stream).Error)
		failures := relaytest.Must(opener.API().AcknowledgeBatch(t.Context(), []client.AccountCursor{{Account: subject.Handle, Token: subject.Token, Cursor: "0"}}))
		expectRefusal("an acknowledgement", failures[0].Error)
	})
}

func TestShardWithoutAnEpochCausesNoDenialAtAnother(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, members, _ := startSpreadGroup(mesh, 3, 3)
		group.ShardIndex = 1
		leader, followers := group.WaitForRedundancy()
		misnamed := members[1].WithHandle(members[2].Handle).At(followers[0])
		misnamed.ExpectReadRefusal(client.CodeForbidden)
		for _, machine := range followers {
			relaytest.DelayEpochs(machine)
		}
		leader.Kill()
		time.Sleep(10 * time.Second)
		relaytest.Must(members[2].At(followers[0]).ReadEvents(""))
		relaytest.ExpectRefusal(relaytest.GetError(misnamed.API().ReadEvents(t.Context(), client.EventQuery{})), client.CodeNotReady)
	})
}

func TestResumedMachineDropsAnAbandonedWrite(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"from another machine": true, "from a client": false}, func(t *testing.T, mesh *relaytest.Mesh, isForwarded bool) {
		group, members, outsider := startSpreadGroup(mesh, 3, 1)
		leader, followers := group.WaitForRedundancy()
		asked, later := members[0].At(leader), members[0].At(followers[0])
		if isForwarded {
			asked = later
		}
		tokenID := relaytest.GetTokenID(asked.Token)
		relaytest.Check(asked.API().RenameDevice(t.Context(), tokenID, "first")) // it leaves an idle connection
		leader.Pause()
		ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
		defer cancel()
		_ = asked.API().RenameDevice(ctx, tokenID, "abandoned") // its outcome is unknown
		later.Deliver(outsider, "after the failover")
		relaytest.Check(later.API().RenameDevice(t.Context(), tokenID, "last"))
		time.Sleep(2 * time.Second)
		leader.Resume()
		time.Sleep(10 * time.Second)
		if tokens := relaytest.Must(followers[0].Admin.ListTokens(t.Context(), later.ID)); tokens[0].Name != "last" {
			t.Errorf("the token's name is %q, expected that of the last write", tokens[0].Name)
		}
	})
}

func TestLeaderWithAStalledDiskRefusesNoSendWhileItLeaves(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		group, members, outsider := startSpreadGroup(mesh, 3, 1)
		leader, _ := group.WaitForRedundancy()
		leader.Data.StallWrites()
		defer leader.Data.Resume()
		for endsAt := time.Now().Add(2 * time.Second); time.Now().Before(endsAt); {
			members[0].At(leader).Send(outsider, "during")
		}
	})
}
