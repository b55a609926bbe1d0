package meshtest

// Invariant: no checkpoint, failover, forced redirect or repeated request makes a revoked or void token valid.

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

const smallCheckpoints = "delivery.checkpoint_bytes=65536"

// forceCheckpoints has account send to itself until its relay has completed two more checkpoints.
func forceCheckpoints(account *relaytest.Account) {
	countCheckpoints := func() uint64 { return account.Home.GetStatus().Counters["delivery_checkpoints"] }
	initialCount := countCheckpoints()
	relaytest.WaitUntil("two checkpoints are complete", func() bool {
		account.Deliver(account, strings.Repeat("x", 15000))
		account.AcknowledgeEvents()
		return countCheckpoints() >= initialCount+2
	})
}

// expectEndedTokens requires that each token opens nothing, and that the operator cannot add its hash again.
func expectEndedTokens(t *testing.T, home *relaytest.Relay, devices ...*relaytest.Account) {
	for _, device := range devices {
		device.At(home).ExpectReadRefusal(client.CodeUnauthorized)
		relaytest.ExpectRefusal(relaytest.GetError(home.Admin.PutToken(t.Context(), device.ID, client.HashToken(device.Token))), client.CodeConflict)
	}
}

func TestCheckpointsKeepVoidTokensDeletionsAndTheQuarantine(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(8, smallCheckpoints)
		ctx, home, owner := t.Context(), relays[1], users[1]
		others := relaytest.AddResidents(mesh, home, 2)
		filler, deleted, stolen := others[0], others[1], owner.AddToken()
		users[0].Deliver(owner, "in the backup")
		loss := prepareLogLoss(mesh, home)
		stolen.Revoke()
		lost := owner.AddToken()
		relaytest.Check(owner.API().SetBlocked(ctx, "user5", true))
		users[0].Deliver(owner, "in the tail")
		users[0].Deliver(deleted, "deleted")
		forceCheckpoints(filler)
		replicas := loss.acceptLoss()

		filler.ReissueToken()
		created := replaceAccount(ctx, mesh, deleted)
		forceCheckpoints(filler)
		home.Restart()
		expectEndedTokens(t, home, owner, stolen)
		loss.returnTail(replicas)
		forceCheckpoints(filler)
		home.Restart()
		expectEndedTokens(t, home, owner, stolen, lost)
		expectQuarantine(ctx, home, client.QuarantinedAccount{Account: "user1", Blocked: []string{"user5"}})
		if replacements := owner.ReissueToken(); len(replacements) != 2 {
			t.Errorf("%d tokens were reissued, expected the 2 that were not revoked", len(replacements))
		}
		owner.ExpectBodies("in the backup", "in the tail")
		created.ExpectBodies()
	})
}

func TestGroupsAcceptedLossRevivesNoTokenOfAnyShard(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, filler, immigrant := startGroup(mesh, smallCheckpoints)
		leader, followers := group.WaitForRedundancy()
		members, survivor := relaytest.AddResidents(mesh, leader, 8), followers[0]
		forceCheckpoints(filler.At(leader))
		survivor.Kill()
		export := immigrant.Export(leader)
		relaytest.Check(leader.TryImport(export))
		for _, member := range append(members, immigrant.At(leader)) {
			relaytest.Must(leader.Admin.CreateToken(t.Context(), member.ID))
			member.Revoke()
		}
		leader.Kill()
		followers[1].Kill()
		survivor.Start()
		relaytest.Retry(func() error { return relaytest.GetError(survivor.RunCommand("accept-data-loss", "--yes")) })
		group.AddMachine()
		expectEndedTokens(t, survivor, members...)

		group.AddMachine()
		filler = filler.At(group.WaitForLeader())
		filler.ReissueToken()
		forceCheckpoints(filler)
		machine := killLeader(group)
		_, err := immigrant.TryExport(client.Move{To: immigrant.Home.GetID(), Redirect: true})
		if !strings.Contains(fmt.Sprint(err), "has lost records") {
			t.Errorf("the redirect without force ended with %v, expected the group's loss as the cause", err)
		}
		relaytest.Check(machine.TryImport(export))
		expectEndedTokens(t, machine, append(members, immigrant)...)
		filler.At(machine).Deliver(filler, "its reissued token is valid")
	})
}

// The first destination has imported the account, and is cut off during the redirect.
func TestForcedRedirectRevivesNoTokenAndLosesNoMessage(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"to a group": true, "back to the origin": false}, func(t *testing.T, mesh *relaytest.Mesh, isForGroup bool) {
		group, member, account := startGroup(mesh, smallCheckpoints)
		origin := account.Home
		first, stolen := mesh.Relays[2], account.AddToken()
		export := account.Export(first)
		account.Import(first, export)
		stolen.At(first).Revoke()
		keyed := client.Message{To: member.Handle, Body: "once", IdempotencyKey: "key"}
		account.WaitForState(account.SendMessage(keyed).ID, client.StateDelivered)
		member.Deliver(account, "at the first destination")
		mesh.Partition(first)

		former, second := account.At(first), origin
		if isForGroup {
			second = group.WaitForLeader()
		}
		account.Import(second, relaytest.RetryValue(func() ([]byte, error) {
			return account.At(origin).TryExport(client.Move{To: second.GetID(), Redirect: true, Force: true})
		}))
		if isForGroup {
			account.Home = killLeader(group)
		} else {
			origin.Restart()
		}
		expectEndedTokens(t, account.Home, former, stolen)
		account.ReissueToken()
		account.WaitForFinalOutcome(account.Save(keyed).ID)
		member.Deliver(account, "at the second destination")

		mesh.Heal()
		relaytest.WaitUntil("the first destination is superseded", func() bool { return relaytest.GetError(former.ReadEvents("")) != nil })
		relaytest.Retry(func() error { return relaytest.GetError(first.RunCommand("account", "discard", account.ID)) })
		time.Sleep(time.Minute)
		for _, relay := range []*relaytest.Relay{origin, first, account.Home} {
			if relay.TryImport(export) == nil {
				t.Errorf("%s has imported the export from before the redirect", relay)
			}
		}
		expectEndedTokens(t, account.Home, former, stolen)
		member.ExpectBodies("first", "once")
		// The second destination cannot tell whether it has inherited "first", which docs/design/moves.md lets it repeat.
		bodies := fmt.Sprintf("%q", account.ListBodies())
		for _, body := range []string{"at the first destination", "at the second destination"} {
			if strings.Count(bodies, body) != 1 {
				t.Errorf("the messages are %s, expected %q once", bodies, body)
			}
		}
	})
}

func TestRevocationDuringARestoreReachesAnAccountThatIsNewerThanTheBackup(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, _ := mesh.Start(4)
		home := relays[1]
		home.SetLimits("process.accounts_per_shard=1", "process.max_shards=2")
		home.Restart()
		keys := prepareLogLoss(mesh, home).keys
		home.CreateAccount("second")
		home.WaitForShards(2)
		newest := home.CreateAccountOnShard(1)
		mesh.PublishEpoch()
		revoked := newest.AddToken()
		home.Kill()
		home.Data.Wipe()
		keys.Restore()
		home.Start()
		for start := time.Now(); time.Since(start) < 90*time.Second; time.Sleep(2 * time.Millisecond) { // so that one meets each step of the restore
			err := home.Admin.RevokeToken(t.Context(), newest.Handle, relaytest.GetTokenID(revoked.Token))
			if relaytest.GetRefusal(err).Status != http.StatusServiceUnavailable {
				break
			}
		}
		home.WaitForShards(2)
		revoked.ExpectReadRefusal(client.CodeUnauthorized)
	})
}
