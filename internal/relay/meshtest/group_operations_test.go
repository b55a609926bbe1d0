package meshtest

// Invariant: a planned change of a group's machines refuses no send, and a group without a majority refuses with the cause and loses nothing.

import (
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/group/grouplink"
	"mosaiccommons.example/hypermesh/internal/problem"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// sendDuring has sender send without retries until change returns. Each send must be saved within a second, and arrive.
func sendDuring(t *testing.T, mesh *relaytest.Mesh, sender, recipient *relaytest.Account, change func()) {
	recipient.AcknowledgeEvents()
	plain := newPlainClient(mesh, sender)
	var bodies []string
	var sending sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	relaytest.Go(t, &sending, func() {
		for ; ctx.Err() == nil; time.Sleep(7 * time.Millisecond) {
			body, startedAt := fmt.Sprint(len(bodies)), time.Now()
			relaytest.Must(plain.SendOnce(t.Context(), client.Message{To: recipient.Handle, Body: body}))
			if bodies = append(bodies, body); time.Since(startedAt) > time.Second {
				t.Errorf("send %s took %v, expected at most 1s", body, time.Since(startedAt))
			}
		}
	})
	time.Sleep(100 * time.Millisecond)
	change()
	time.Sleep(100 * time.Millisecond)
	stop()
	sending.Wait()
	recipient.WaitForBodies(bodies...)
}

func TestPlannedChangesOfAGroupRefuseNoSend(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, member, outsider := startGroup(mesh)
		for _, r := range mesh.Relays {
			r.SetRoundTrip(80 * time.Millisecond)
		}
		for index, machine := range group.Machines {
			group.WaitForRedundancy()
			sendDuring(t, mesh, member.At(group.Machines[(index+2)%3]), outsider, machine.Restart)
		}

		leader, followers := group.WaitForRedundancy()
		sendDuring(t, mesh, member.At(leader), outsider, func() { relaytest.Must(followers[0].RunCommand("group", "drain", leader.String())) })
		if group.WaitForLeader() == leader || leader.IsReady() {
			t.Errorf("%s leads or is ready after its drain", leader)
		}
		relaytest.Must(leader.RunCommand("group", "drain", "--undo"))
		leader.WaitUntilReady()

		leader, followers = group.WaitForRedundancy()
		var added *relaytest.Relay
		sendDuring(t, mesh, member.At(followers[0]), outsider, func() {
			added = group.AddMachine()
			relaytest.Must(followers[1].RunCommand("group", "replace", leader.String(), "--with", added.String()))
		})
		expected := []string{followers[0].GetURL(), followers[1].GetURL(), added.GetURL()}
		if home := relaytest.Must(added.Client.GetHome(t.Context())); !slices.Equal(home.URLs, expected) || home.RelayID != leader.GetID() {
			t.Errorf("the home is %+v, expected the URLs %q", home, expected)
		}
		expectOutage(t, mesh, member.At(leader), "removed")
	})
}

func expectOutage(t *testing.T, mesh *relaytest.Mesh, account *relaytest.Account, cause string) {
	_, err := newPlainClient(mesh, account).SendOnce(t.Context(), client.Message{To: account.Handle, Body: "refused"})
	if refusal := relaytest.ExpectRefusal(err, client.CodeNotReady); !strings.Contains(refusal.Message, cause) {
		relaytest.Failf("%s refuses with %q, expected the cause %q", account.Home, refusal.Message, cause)
	}
}

func TestDeadMachineIsReportedAndReplaced(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, member, outsider := startGroup(mesh)
		leader, followers := group.WaitForRedundancy()
		followers[0].Kill()
		relaytest.WaitUntil("the leader reports the loss", func() bool {
			return leader.HasProblem(problem.GroupDegraded) && leader.GetOwnGroupStatus().Shards[group.ShardIndex].LostRedundancy
		})
		relaytest.WaitWithin(time.Second, "the dead machine's own shard is served again", func() bool { return followers[1].GetOwnGroupStatus().FindOutage() == "" })
		header := http.Header{"Authorization": {"Bearer " + strings.TrimSpace(string(relaytest.Must(os.ReadFile(filepath.Join(leader.Keys.Path, config.AdminTokenFile)))))}}
		response := leader.SendRequest(t.Context(), http.MethodGet, "/metrics", header, "")
		defer response.Body.Close()
		metrics, label := string(relaytest.Must(io.ReadAll(response.Body))), fmt.Sprintf(`{shard="%d"}`, group.ShardIndex)
		for _, line := range []string{"group_leader" + label + " 1", "group_lost_redundancy" + label + " 1", "group_spare_voters" + label + " 0", `group_follower_lag_bytes{machine="` + followers[0].String()} {
			if !strings.Contains(metrics, "\nhypermesh_"+line) {
				t.Errorf("the metrics lack %s", line)
			}
		}
		if output := relaytest.Must(followers[1].RunCommand("group", "status")); !strings.Contains(output, "can lose 0 more") || !strings.Contains(output, "unreachable") {
			t.Errorf("the status is %q, expected it to show the dead machine", output)
		}

		added := group.AddMachine()
		relaytest.Must(added.RunCommand("group", "replace", followers[0].String(), "--with", added.String()))
		group.WaitForRedundancy()
		leader.Kill()
		member.At(added).Deliver(outsider, "second")
		followers[0].Start()
		time.Sleep(time.Second)
		expectOutage(t, mesh, member.At(followers[0]), "removed")
		relaytest.Check(followers[0].TryJoin(relaytest.Must(added.Admin.CreateGroupInvitation(t.Context(), 0)).Invitation))
		member.At(followers[0]).ExpectBodies("first")
	})
}

func TestGroupWithoutAMajorityRefusesAndLosesNothing(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, member, outsider := startGroup(mesh)
		leader, followers := group.WaitForRedundancy()
		if _, err := leader.RunCommand("accept-data-loss", "--yes"); err == nil {
			t.Error("a group with a leader has accepted a data loss")
		}
		followers[0].LosePower()
		followers[1].LosePower()
		time.Sleep(time.Second)
		expectOutage(t, mesh, member.At(leader), fmt.Sprintf("no majority without the machines %s, %s", followers[0], followers[1]))
		waiting := outsider.Send(member, "waits")
		leader.LosePower()
		leader.Start()
		followers[0].Start()
		expectOutage(t, mesh, member.At(leader), "hears the machines "+followers[1].String())
		followers[1].Start()
		outsider.WaitForState(waiting.ID, client.StateDelivered)
		member.ExpectBodies("first", "waits")
	})
}

func TestAcceptedLossOfAMajorityVoidsTokensAndKeepsTheSurvivorsMessages(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, member, outsider := startGroup(mesh)
		leader, followers := group.WaitForRedundancy()
		survivor := followers[0]
		survivor.Kill()
		revoked := relaytest.Must(leader.Admin.ListTokens(t.Context(), member.ID))[0]
		relaytest.Must(leader.Admin.CreateToken(t.Context(), member.ID))
		relaytest.Check(leader.Admin.RevokeToken(t.Context(), member.ID, revoked.ID))
		leader.Kill()
		followers[1].Kill()
		survivor.Start()
		relaytest.Retry(func() error { return relaytest.GetError(survivor.RunCommand("accept-data-loss", "--yes")) })
		member = member.At(survivor)
		expectOutage(t, mesh, member, "one voter")

		group.AddMachine()
		relaytest.ExpectRefusal(relaytest.GetError(member.ReadEvents("")), client.CodeUnauthorized)
		member.ReissueToken()
		outsider.Deliver(member, "second")
		member.Deliver(outsider, "second")
		if member.ExpectBodies("first", "second"); len(member.ListEvents(client.EventDataLoss)) != 1 {
			t.Errorf("the events are %+v, expected one data_loss", member.ListEvents())
		}
		leader.Start()
		time.Sleep(time.Second)
		expectOutage(t, mesh, member.At(leader), "removed")
	})
}

func TestAccountCommandsNeedOnlyTheGroupsLog(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, member, outsider := startGroup(mesh)
		formerHome := outsider.Home
		unlisted, deleted := member.Home.CreateAccount("unlisted"), member.Home.CreateAccount("deleted")
		member.RotateKey()
		outsider.Move(group.Machines[2])
		relaytest.Check(member.Home.Admin.DeleteAccount(t.Context(), deleted.Handle))

		machine := killLeader(group)
		if handles := slices.Sorted(maps.Keys(machine.ListAccounts())); !slices.Equal(handles, []string{"member", "unlisted", outsider.Handle}) {
			t.Errorf("the group has the accounts %q, expected member, unlisted and %s", handles, outsider.Handle)
		}
		relaytest.Must(machine.Admin.SignEnrolment(t.Context(), unlisted.Handle))
		relaytest.ExpectRefusal(relaytest.GetError(machine.Admin.CreateAccount(t.Context(), client.NewAccount{Account: "member"})), client.CodeConflict)
		mesh.PublishEpoch()
		member.Move(formerHome)
		killLeader(group)
		member.Deliver(outsider, "second")
		unlisted.Deliver(member, "second")
		outsider.ExpectBodies("first", "second")
		member.ExpectBodies("first", "second")
		for _, machine := range group.Machines {
			if records := relaytest.Must(accountstore.Read(config.Directory(machine.Keys.Path))); len(records) > 0 {
				t.Errorf("%s has %d accounts in its keys directory, expected none", machine, len(records))
			}
		}
	})
}

func TestMachineIsRestoredFromItsBackup(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, member, outsider := startGroup(mesh)
		restored, _ := group.WaitForRedundancy()
		relaytest.Must(restored.RunCommand("backup", "--out", mesh.GetPath("backup.tar.gz")))
		keys, data := restored.Keys.BackUp(), restored.Data.BackUp()
		outsider.Deliver(member, "second")
		for _, restoreData := range []func(){restored.Data.Wipe, data.RestoreImage} {
			restored.LosePower()
			keys.Restore()
			restoreData()
			restored.Start()
			leader, followers := group.WaitForRedundancy()
			for _, other := range append(followers, leader) {
				if other != restored {
					relaytest.Must(other.RunCommand("group", "drain"))
				}
			}
			if leader := group.WaitForLeader(); leader != restored {
				t.Errorf("%s leads, expected %s", leader, restored)
			}
			member.At(restored).ExpectBodies("first", "second")
			for _, other := range group.Machines {
				relaytest.Must(other.RunCommand("group", "drain", "--undo"))
			}
		}
	})
}

func TestGroupAdmitsOnlyEmptyRelaysWithAValidInvitation(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, _ := mesh.Start(2)
		group, newcomer := mesh.StartGroup(1), mesh.AddRelay()
		first := group.Machines[0]
		newcomer.Start()
		expired := relaytest.Must(first.Admin.CreateGroupInvitation(t.Context(), time.Minute)).Invitation
		time.Sleep(2 * time.Minute)
		valid := group.CreateInvitation()
		content := relaytest.Must(base64.RawURLEncoding.DecodeString(strings.TrimPrefix(expired, grouplink.InvitationPrefix)))
		extended := grouplink.InvitationPrefix + base64.RawURLEncoding.EncodeToString(bytes.Replace(content, []byte(`"expires_at":`), []byte(`"expires_at":9`), 1))
		join := func(relay *relaytest.Relay, invitation string, flags ...string) error {
			return relaytest.GetError(relay.RunCommand(append([]string{"group", "join", invitation, "--address", relay.GetGroupAddress()}, flags...)...))
		}
		for expected, err := range map[string]error{
			"expired":                  join(newcomer, expired),
			"not issued by this group": join(newcomer, extended),
			"malformed":                join(newcomer, valid[:len(valid)/2]),
			"choose another name":      join(newcomer, valid, "--name", first.String()),
			"name is":                  join(newcomer, valid, "--name", "a/b"),
			"url is":                   join(newcomer, valid, "--public-url", "b.example"),
			"port cannot be opened":    join(newcomer, valid, "--listen", ":7401"),
			"has accounts":             join(relays[1], valid),
			"already is machine":       join(first, valid),
			"belongs to no group":      relaytest.GetError(newcomer.RunCommand("group", "status")),
			"has no machine":           relaytest.GetError(first.RunCommand("group", "remove", "absent")),
			"needs at least 2 voters":  relaytest.GetError(first.RunCommand("group", "remove", first.String())),
			"one voter":                relaytest.GetError(first.RunCommand("account", "create", "early")),
		} {
			if err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("the error is %v, expected one with %q", err, expected)
			}
		}
		relaytest.Check(newcomer.TryJoin(valid))
		if status := relaytest.Must(newcomer.Admin.GetGroupStatus(t.Context())); len(status.Machines) != 2 {
			t.Errorf("the machines are %+v, expected two", status.Machines)
		}
	})
}

func TestGroupIsRestoredFromACopyOfOneStoppedMachine(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, member, outsider := startGroup(mesh)
		_, followers := group.WaitForRedundancy()
		copied := followers[0]
		copied.Stop()
		keys, data := copied.Keys.BackUp(), copied.Data.BackUp()
		copied.Start()
		group.WaitForRedundancy()
		outsider.Deliver(member, "after the copy")
		for _, machine := range group.Machines {
			machine.LosePower()
			machine.Data.Wipe()
		}
		keys.Restore()
		data.Restore()
		copied.Start()
		relaytest.Retry(func() error { return relaytest.GetError(copied.RunCommand("accept-data-loss", "--yes")) })
		member = member.At(copied)
		group.AddMachine()
		relaytest.ExpectRefusal(relaytest.GetError(member.ReadEvents("")), client.CodeUnauthorized)
		member.ReissueToken()
		outsider.Deliver(member, "second")
		member.Deliver(outsider, "second")
		if member.ExpectBodies("first", "second"); len(member.ListEvents(client.EventDataLoss)) != 1 {
			t.Errorf("the events are %+v, expected one data_loss", member.ListEvents())
		}
	})
}
