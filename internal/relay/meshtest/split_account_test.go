package meshtest

// Invariant: of the copies of an account that a data loss leaves on several shards, only the latest is served, deleted or redirected.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// splitTrial has an account, carol, whose creation on shard 1 is newer than the backup.
type splitTrial struct {
	logLoss
	original         *relaytest.Account
	replicas, others []*relaytest.Relay // of shard 1
}

// startWithShardedHome returns relay 1, which has residentCount+1 accounts on the first of two shards, and its backup.
func startWithShardedHome(mesh *relaytest.Mesh, residentCount int) (logLoss, []*relaytest.Account) {
	relays, users := mesh.Start(9)
	residents := append(relaytest.AddResidents(mesh, relays[1], residentCount), users[1])
	relays[1].AddShards(2)
	return prepareLogLoss(mesh, relays[1]), residents
}

func startSplitTrial(mesh *relaytest.Mesh) splitTrial {
	loss, _ := startWithShardedHome(mesh, 1)
	trial := splitTrial{logLoss: loss, original: loss.home.CreateAccount("carol"), replicas: loss.home.ListHolders(1)}
	expectShardSizes(loss.home, 2, 1)
	mesh.PublishEpoch()
	trial.others = mesh.ListRunningRelays(append(slices.Clone(trial.replicas), loss.home)...)
	return trial
}

// createAgain loses the log of shard 1, and creates carol on shard 0.
func (s splitTrial) createAgain() *relaytest.Account {
	time.Sleep(2 * time.Second)
	s.restoreWithout(s.replicas...)
	for index := range 2 { // so that shard 1 is not the smaller one
		s.home.CreateAccount(fmt.Sprint("spare", index))
	}
	formerSize, created := s.home.ListShardSizes()[0], s.home.CreateAccount("carol")
	if s.home.ListShardSizes()[0] != formerSize+1 {
		relaytest.Failf("the shards have %v accounts, expected carol on the first", s.home.ListShardSizes())
	}
	return created
}

func (s splitTrial) checkAroundRestart(check func()) {
	check()
	s.home.Restart()
	s.home.WaitForShards(2)
	check()
}

func TestLateTailRevivesNoAccountThatAnotherShardHasDeleted(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		trial := startSplitTrial(mesh)
		trial.createAgain().Delete()
		trial.returnTail(trial.replicas)
		trial.checkAroundRestart(func() {
			trial.original.ExpectReadRefusal(client.CodeUnauthorized)
			if listed, isListed := trial.home.ListAccounts()["carol"]; isListed {
				t.Errorf("the relay lists %+v, expected no carol", listed)
			}
		})
		trial.home.CreateAccount("carol").ExpectBodies()
	})
}

func TestFormerHomeNamesTheDestinationOfTheLatestLineage(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		trial := startSplitTrial(mesh)
		trial.original.Export(trial.others[0])
		relaytest.Must(trial.original.TryExport(client.Move{To: trial.others[1].GetID(), Redirect: true, Force: true}))
		relaytest.Must(trial.home.RunCommand("account", "discard", "carol", "--force"))
		carol := trial.createAgain()
		mesh.PublishEpoch()
		carol.Import(trial.others[2], carol.Export(trial.others[2]))
		relaytest.Must(trial.home.RunCommand("account", "discard", "carol", "--force"))
		trial.returnTail(trial.replicas)
		trial.checkAroundRestart(func() { expectMovedTo(carol.At(trial.home), carol.Home) })
	})
}

func TestSecondCopyIsNotServedAfterTheFirstHasMoved(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		trial := startSplitTrial(mesh)
		withOriginal := trial.home.Data.BackUp()
		home, carol := trial.home, trial.createAgain()
		mesh.PublishEpoch()
		// The keys directory has carol on shard 0, and the restored log of shard 1 has the original.
		holders := listShardHolders(home)
		logLoss{mesh, home, home.Keys.BackUp(), withOriginal}.restoreWithout(holders...)
		destination := mesh.ListRunningRelays(home)[0]
		carol.ReissueToken()
		mesh.PublishEpoch()
		expectStatusText(home, "exists on shards", true)
		carol.Move(destination)
		trial.checkAroundRestart(func() {
			expectMovedTo(carol.At(home), destination)
			expectMovedTo(trial.original, destination)
		})
		home.DeleteOtherAccounts(carol)
		relaytest.Must(home.RunCommand("account", "discard", "carol", "--force")) // no home has imported the replaced copy's events
		relaytest.Must(runRetirement(mesh, home, destination.GetID(), "40s"))
		if listed := home.ListAccounts(); len(listed) > 0 {
			t.Errorf("after its retirement the relay lists %v, expected no account", listed)
		}
	})
}

func TestSupersededCopyOnAShardTakesNoMessageOfItsNeighbours(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		loss, residents := startWithShardedHome(mesh, 3)
		home := loss.home
		rebalanceEvenly(residents)
		separateSecondShard(home)
		replicas := home.ListHolders(0)
		for phase, step := range []func(){func() { loss.restoreWithout(replicas...) }, func() { loss.returnTail(replicas) }} {
			step()
			reissueVoidTokens(residents...)
			for _, sender := range residents {
				for _, recipient := range residents {
					body := fmt.Sprint(phase, sender.Handle)
					sender.Deliver(recipient, body)
					relaytest.ExpectCopyCount(recipient, body, 1)
				}
			}
		}
	})
}

func reissueVoidTokens(accounts ...*relaytest.Account) {
	for _, account := range accounts {
		if relaytest.GetRefusal(relaytest.GetError(account.ReadEvents(""))).Code == client.CodeUnauthorized {
			account.ReissueToken()
		}
	}
}

func TestShardThatIsAddedAgainAfterADataLossRegainsItsEarlierLog(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(9)
		home := relays[1]
		home.SetLimits("process.accounts_per_shard=1", "process.max_shards=2")
		home.Restart()
		loss := prepareLogLoss(mesh, home)
		home.CreateAccount("second")
		home.WaitForShards(2)
		home.Restart()
		home.WaitForShards(2)
		carol := home.CreateAccountOnShard(1)
		mesh.PublishEpoch()
		users[0].Deliver(carol, "before")
		time.Sleep(5 * time.Second)
		replicas := slices.DeleteFunc(slices.Clone(relays), func(relay *relaytest.Relay) bool {
			return !slices.Contains(home.ListHolders(0), relay) && !slices.Contains(home.ListHolders(1), relay)
		})
		home.Kill()
		home.ChangeAddress()
		loss.restoreWithout(replicas...)
		home.CreateAccount("dave")
		home.WaitForShards(2)
		for _, replica := range replicas {
			replica.SetBootstrap(home)
			replica.Start()
		}
		// Shard 1 restores its whole log if the replicas return during its start. Otherwise that log is a late tail.
		relaytest.WaitUntil("carol returns", func() bool {
			if relaytest.GetError(home.RunCommand("quarantine", "apply", carol.ID)) == nil {
				carol.ReissueToken()
			}
			page, err := carol.ReadEvents("", client.EventMessage)
			return err == nil && slices.ContainsFunc(page.Events, func(event client.Event) bool { return event.Body == "before" })
		})
	})
}

// separateSecondShard lets that shard outlast the loss of all replicas of the first.
func separateSecondShard(home *relaytest.Relay) {
	relaytest.WaitUntil("the second shard has a replica that the first lacks", func() bool {
		isShared := !slices.ContainsFunc(home.ListHolders(1), func(holder *relaytest.Relay) bool { return !slices.Contains(home.ListHolders(0), holder) })
		if isShared {
			home.ListHolders(1)[0].Kill()
			time.Sleep(time.Minute)
		}
		return !isShared
	})
}
