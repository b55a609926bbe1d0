package meshtest

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// logLoss rolls one relay back to a backup of both its directories.
type logLoss struct {
	mesh       *relaytest.Mesh
	home       *relaytest.Relay
	keys, data relaytest.Backup
}

func prepareLogLoss(mesh *relaytest.Mesh, home *relaytest.Relay) logLoss {
	home.WaitForReplicas(2)
	time.Sleep(5 * time.Second)
	return logLoss{mesh, home, home.Keys.BackUp(), home.Data.BackUp()}
}

// acceptLoss returns the replicas, which are stopped and hold the lost tail.
func (l logLoss) acceptLoss() (replicas []*relaytest.Relay) {
	l.home.WaitForReplicas(2)
	time.Sleep(5 * time.Second)
	replicas = l.home.ListReplicas()
	l.restoreWithout(replicas...)
	return replicas
}

// restoreWithout kills the relay and absent, restores the backup, and accepts the loss.
func (l logLoss) restoreWithout(absent ...*relaytest.Relay) {
	for _, relay := range append([]*relaytest.Relay{l.home}, absent...) { // a kill can take a second, in which home would choose another replica
		relay.Kill()
	}
	l.keys.Restore()
	l.data.Restore()
	l.home.SetBootstrap(l.mesh.ListRunningRelays()...)
	l.home.Start()
	l.home.AcceptDataLoss()
}

func (l logLoss) returnTail(replicas []*relaytest.Relay) {
	const merged = "merged the late records"
	earlierCount := strings.Count(l.home.ReadLog(), merged)
	for _, replica := range replicas {
		replica.Start()
	}
	relaytest.WaitUntil("the late tail is merged", func() bool { return strings.Count(l.home.ReadLog(), merged) > earlierCount })
	time.Sleep(time.Minute) // for the other copy
}

func expectVoidToken(account *relaytest.Account) {
	_, err := account.ReadEvents("")
	if refusal := relaytest.ExpectRefusal(err, client.CodeUnauthorized); !strings.Contains(refusal.Message, "token reissue") {
		relaytest.Failf("the refusal for %s is %q, expected it to name the cause and the command", account, refusal.Message)
	}
}

func expectStatusText(relay *relaytest.Relay, text string, isExpected bool) {
	if problems := relay.GetStatus().Problems; strings.Contains(strings.Join(problems, " "), text) != isExpected {
		relaytest.Failf("the problems of %s are %q, expected the presence of %q to be %t", relay, problems, text, isExpected)
	}
}

func TestDataLossVoidsTokensUntilTheyAreReissued(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(8)
		home, owner := relays[1], users[1]
		addDevice := func(name string) *relaytest.Account {
			return owner.WithToken(relaytest.Must(owner.API().CreateDevice(t.Context(), client.NewDevice{Name: name})).Token)
		}
		slow, stolen := addDevice("slow"), addDevice("stolen")
		users[0].Deliver(owner, "read by the owner")
		owner.AcknowledgeEvents()
		loss := prepareLogLoss(mesh, home)
		relaytest.Check(owner.API().RevokeDevice(t.Context(), relaytest.GetTokenID(stolen.Token)))
		lost := addDevice("lost")
		replicas := loss.acceptLoss()

		for range 2 {
			for _, device := range []*relaytest.Account{owner, slow, stolen} {
				expectVoidToken(device)
			}
			expectStatusText(home, "void tokens", true)
			home.Restart()
		}
		loss.returnTail(replicas)
		expectVoidToken(lost)
		voidOwner := owner.WithToken(owner.Token)
		replacements := owner.ReissueToken()
		owner.ExpectBodies()
		slow.WithToken(replacements[relaytest.GetTokenID(slow.Token)]).ExpectBodies("read by the owner")
		var devices []string
		for _, device := range relaytest.Must(owner.API().ListDevices(t.Context())) {
			devices = append(devices, fmt.Sprintf("%s,%t,%t", device.Name, device.Unrestricted, device.Void))
		}
		if slices.Sort(devices); !slices.Equal(devices, []string{",true,false", "lost,false,false", "slow,false,false"}) {
			t.Errorf("the devices are %q as name, unrestricted and void, expected all but the revoked one, with their rights", devices)
		}
		home.Restart()
		expectVoidToken(voidOwner)
		relaytest.ExpectRefusal(relaytest.GetError(stolen.ReadEvents("")), client.CodeUnauthorized)
		expectStatusText(home, "void tokens", false)
		created := home.CreateAccount("newcomer")
		mesh.PublishEpoch()
		home.Restart()
		created.Deliver(owner, "an account from after the loss has a valid token")
	})
}

func TestEndingAWaitWithAnIntactLogVoidsNothing(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(6)
		users[0].Deliver(users[1], "kept")
		for _, relay := range relays[1:] {
			relay.LosePower()
		}
		relays[1].Start()
		if relaytest.Poll(time.Minute, relays[1].IsReady) {
			t.Fatal("the relay does not wait for its peers")
		}
		relays[1].AcceptDataLoss()
		users[1].ExpectBodies("kept")
	})
}

func TestTailsOfTwoLossesReviveNoTokenAndDropNoKey(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"in order": false, "reversed": true}, func(t *testing.T, mesh *relaytest.Mesh, isReversed bool) {
		relays, users := mesh.Start(10)
		home, owner := relays[1], users[1]
		loss := prepareLogLoss(mesh, home)
		revoked := owner.WithToken(relaytest.Must(home.Admin.CreateToken(t.Context(), owner.Handle)).Token)
		relaytest.Check(home.Admin.DeleteAccount(t.Context(), owner.Handle))
		tails := [][]*relaytest.Relay{loss.acceptLoss()}
		loss = prepareLogLoss(mesh, home)
		rotated := relaytest.Must(home.Admin.RotateKey(t.Context(), owner.Handle))
		tails = append(tails, loss.acceptLoss())
		if owner.ReissueToken(); isReversed {
			slices.Reverse(tails)
		}
		for _, replicas := range tails {
			loss.returnTail(replicas)
			relaytest.ExpectRefusal(relaytest.GetError(revoked.ReadEvents("")), client.CodeUnauthorized)
			owner.ExpectBodies()
		}
		if latest := relaytest.Must(home.Admin.SignEnrolment(t.Context(), owner.Handle)); latest.PublicKey != rotated.PublicKey {
			t.Errorf("the latest key is %s, expected the rotated one, %s", latest.PublicKey, rotated.PublicKey)
		}
		expectQuarantine(t.Context(), home) // the rotation follows the deletion
	})
}

// expectQuarantine ignores the IDs.
func expectQuarantine(ctx context.Context, home *relaytest.Relay, expected ...client.QuarantinedAccount) {
	listed := relaytest.RetryValue(func() ([]client.QuarantinedAccount, error) { return home.Admin.ListQuarantine(ctx) })
	for index := range listed {
		listed[index].ID = ""
	}
	slices.SortFunc(listed, func(a, b client.QuarantinedAccount) int { return strings.Compare(a.Account, b.Account) })
	if len(listed)+len(expected) > 0 && !reflect.DeepEqual(listed, expected) {
		relaytest.Failf("the quarantine of %s is %+v, expected %+v", home, listed, expected)
	}
	expectStatusText(home, "quarantine list", len(expected) > 0)
}

func TestQuarantineKeepsEachChangeUntilTheOperatorDecides(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(8)
		ctx, home, owner := t.Context(), relays[1], users[1]
		deleted, kept, recreated := home.CreateAccount("deleted"), home.CreateAccount("kept"), home.CreateAccount("recreated")
		mesh.PublishEpoch()
		relaytest.Check(owner.API().SetBlocked(ctx, "user2", true))
		relaytest.Check(home.Admin.DeleteAccount(ctx, recreated.Handle))
		loss := prepareLogLoss(mesh, home)

		created, recreated := home.CreateAccount("created"), home.CreateAccount(recreated.Handle)
		mesh.PublishEpoch()
		users[0].Deliver(created, "only in the tail")
		users[0].Deliver(recreated, "only in the tail")
		relaytest.Check(created.API().SetBlocked(ctx, "user3", true))
		relaytest.Check(owner.API().SetBlocked(ctx, "user2", false))
		relaytest.Must(owner.API().UpdatePreferences(ctx, client.PreferencesUpdate{StrangerQuota: new(uint32(7))}))
		relaytest.Must(home.Admin.UpdateRestriction(ctx, owner.Handle, client.RestrictionUpdate{Suspended: new(true)}))
		relaytest.Check(home.Admin.DeleteAccount(ctx, deleted.Handle))
		relaytest.Check(home.Admin.DeleteAccount(ctx, kept.Handle))
		replicas := loss.acceptLoss()
		owner.ReissueToken()
		loss.returnTail(replicas)
		users[0].Deliver(deleted, "since the loss")

		home.Restart()
		expectQuarantine(ctx, home,
			client.QuarantinedAccount{Account: "created", Keys: true, Blocked: []string{"user3"}},
			client.QuarantinedAccount{Account: "deleted", Deleted: true}, client.QuarantinedAccount{Account: "kept", Deleted: true},
			client.QuarantinedAccount{Account: "recreated", Keys: true},
			client.QuarantinedAccount{
				Account: "user1", Unblocked: []string{"user2"}, Restriction: &client.Restriction{Suspended: true},
				Preferences: &client.Preferences{Accept: client.AcceptAnyone, StrangerQuota: 7},
			})
		owner.Deliver(users[0], "the suspension is not applied yet")
		if _, err := home.RunCommand("quarantine", "discard", "kept"); err == nil {
			t.Error("a discard without --yes succeeded")
		}
		relaytest.Must(home.RunCommand("quarantine", "discard", "kept", "--yes"))
		relaytest.Must(home.RunCommand("quarantine", "apply", "--all"))
		home.Restart()
		expectQuarantine(ctx, home)

		for _, restored := range []*relaytest.Account{created, recreated} {
			expectVoidToken(restored)
			restored.ReissueToken()
			restored.WaitForBodies("only in the tail")
			users[0].Deliver(restored, "after the restore")
			if len(restored.ListEvents(client.EventDataLoss)) == 0 {
				t.Errorf("%s has no data_loss event", restored)
			}
		}
		if blocked := slices.Concat(relaytest.Must(created.API().ListBlocked(ctx)), relaytest.Must(owner.API().ListBlocked(ctx))); !slices.Equal(blocked, []string{"user3"}) {
			t.Errorf("the two block lists have %q, expected only user3", blocked)
		}
		relaytest.ExpectRefusal(relaytest.GetError(owner.API().SendOnce(ctx, client.Message{To: "user0", Body: "suspended"})), client.CodeForbidden)
		users[0].Deliver(kept, "its deletion was discarded")
		expectStatusText(home, "are not served", true)
		deleted.RotateKey() // applying its deletion has deleted no message
		deleted.ReissueToken()
		deleted.ExpectBodies("since the loss")
	})
}

func TestRetireRefusesWhileTheQuarantineHasAKey(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(8)
		home := relays[1]
		relaytest.Check(home.Admin.DeleteAccount(t.Context(), users[1].Handle))
		loss := prepareLogLoss(mesh, home)
		home.CreateAccount("created")
		loss.returnTail(loss.acceptLoss())
		if _, err := home.RunCommand("retire", "--abandon-logs"); !strings.Contains(fmt.Sprint(err), "quarantine list") {
			t.Fatalf("retire ended with %v, expected it to name the quarantine", err)
		}
		relaytest.Must(home.RunCommand("quarantine", "discard", "created", "--yes"))
		relaytest.Must(home.RunCommand("retire", "--abandon-logs"))
	})
}

func TestQuarantineNamesALostMove(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(8)
		home, destination := relays[1], relays[2]
		loss := prepareLogLoss(mesh, home)
		users[1].Move(destination)
		destination.Stop() // so that no claim supersedes the restored copy
		for _, peer := range mesh.ListRunningRelays(home) {
			peer.Restart()
		}
		loss.returnTail(slices.DeleteFunc(loss.acceptLoss(), func(replica *relaytest.Relay) bool { return replica == destination }))
		expectQuarantine(t.Context(), home, client.QuarantinedAccount{Account: "user1", MovedTo: destination.GetID()[:16]})
		relaytest.Must(home.RunCommand("quarantine", "apply", "user1"))
		expectMovedTo(users[1].At(home), destination)
	})
}

// The new home revokes a token and loses the import. The export still has that token.
func TestExportThatALostImportMayHaveUsedRevivesNoToken(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"imported again": false, "redirected": true}, func(t *testing.T, mesh *relaytest.Mesh, isRedirected bool) {
		relays, users := mesh.Start(8)
		former, home, account := relays[1], relays[2], users[1]
		loss := prepareLogLoss(mesh, home)
		export := account.Export(home)
		account.Import(home, export)
		relaytest.Check(home.Admin.RevokeToken(t.Context(), account.Handle, relaytest.GetTokenID(account.Token)))
		relaytest.StartRelays(loss.acceptLoss()...)
		if time.Sleep(time.Minute); isRedirected {
			relaytest.WaitUntil("the first destination declines to renounce the export", func() bool {
				_, err := account.At(former).TryExport(client.Move{To: former.GetID(), Redirect: true})
				if err == nil {
					relaytest.Failf("a redirect without force succeeded")
				}
				return strings.Contains(err.Error(), "has lost records")
			})
			home, export = former, relaytest.Must(account.At(former).TryExport(client.Move{To: former.GetID(), Redirect: true, Force: true}))
		}
		account.Import(home, export)
		expectVoidToken(account)
	})
}

func TestMoveInAnEpochAfterTheLossKeepsItsTokens(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(8)
		loss := prepareLogLoss(mesh, relays[2])
		users[0].Deliver(users[2], "lost")
		loss.returnTail(loss.acceptLoss())
		mesh.PublishNewcomer()
		users[1].Move(relays[2])
		users[1].Deliver(users[0], "with the same token")
	})
}

func TestRebalanceInTheEpochOfALossKeepsValidAndVoidTokens(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		home := mesh.AddRelay("process.accounts_per_shard=2", "process.max_shards=1")
		_, users := mesh.Start(8)
		accounts := append(relaytest.AddResidents(mesh, home, 5), users[0])
		loss := prepareLogLoss(mesh, home)
		users[1].Deliver(users[0], "lost")
		loss.returnTail(loss.acceptLoss())
		for _, account := range accounts[1:] {
			account.ReissueToken()
		}
		home.SetLimits("process.max_shards=2")
		home.Restart()
		home.WaitForShards(2)
		relaytest.Retry(func() error { return home.Admin.Rebalance(t.Context()) })
		relaytest.WaitUntil("shard 1 has half of the accounts", func() bool { return home.GetStatus().Shards[1].Accounts == len(accounts)/2 })
		time.Sleep(10 * time.Second)
		expectVoidToken(accounts[0])
		for _, account := range accounts[1:] {
			account.Deliver(users[1], "with the reissued token")
		}
	})
}

func TestMovedAccountSettlesLateSendsByTheirReceipts(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		owner, recipient, loss := startBeforeLoss(mesh)
		var sent []client.SendResult
		for range 3 {
			sent = append(sent, owner.SendAll(slices.Repeat([]client.Message{{To: recipient.Handle, Body: strings.Repeat("x", 2000)}}, 50)...)...)
			owner.WaitForState(sent[len(sent)-1].ID, client.StateDelivered)
		}
		replicas := loss.acceptLoss()
		owner.ReissueToken()
		owner.Move(recipient.Home)
		loss.returnTail(replicas)
		reissueVoidTokens(owner)
		for index, saved := range sent {
			if status := owner.GetMessageStatus(saved.ID); status.State != client.StateDelivered {
				t.Fatalf("message %d has the status %+v, expected delivered", index, status)
			}
		}
	})
}

// loseLargeTail returns the replicas of a lost tail of about 12 MB, of which only the message "late" is unread.
func loseLargeTail(mesh *relaytest.Mesh) (owner, sender *relaytest.Account, replicas []*relaytest.Relay) {
	relays, users := mesh.Start(8, "delivery.compaction_slack_bytes=1073741824", "replica.max_segment_bytes=1048576", "replica.min_free_bytes=4194304")
	loss := prepareLogLoss(mesh, relays[1])
	owner, sender = users[1], users[mesh.FindNonReplica(relays[1]).Index]
	relaytest.FillMailbox(owner, owner, 375) // another sender's log could have a copy here, whose deletion frees space
	owner.AcknowledgeEvents()
	sender.Deliver(owner, "late")
	replicas = loss.acceptLoss()
	owner.ReissueToken()
	return owner, sender, replicas
}

func TestLateTailTakesTheSpaceOfOneCopy(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		owner, sender, replicas := loseLargeTail(mesh)
		owner.Home.Data.SetFreeBytes(24 << 20)
		for _, replica := range replicas {
			replica.Start()
		}
		relaytest.WaitUntil("the fetch has begun", func() bool { return strings.Contains(owner.Home.ReadLog(), "had lost") })
		time.Sleep(5 * time.Second)
		owner.Home.Restart()
		owner.WaitForBodiesWithin(2*time.Minute, "late")
		owner.Deliver(sender, "after the merge")
	})
}

func TestLateTailThatDoesNotFitStaysOnItsReplicas(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		owner, sender, replicas := loseLargeTail(mesh)
		owner.Home.Data.SetFreeBytes(12 << 20)
		for _, replica := range replicas {
			replica.Start()
		}
		time.Sleep(2 * time.Minute)
		owner.Deliver(sender, "while the tail waits")
		expectStatusText(owner.Home, "do not fit the disk", true)
		owner.Home.Data.SetFreeBytes(1 << 30)
		owner.WaitForBodiesWithin(2*time.Minute, "late")
	})
}
