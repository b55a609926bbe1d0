package meshtest

// Invariant: a start waits only for relays that may have records which it lacks, and asks for the one command that ends its wait.

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func TestDepartedRelayNeedsAtMostOneAcceptedLoss(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"reboot": false, "restart and reboot": true}, func(_ *testing.T, mesh *relaytest.Mesh, restartsFirst bool) {
		relays, users := mesh.Start(3)
		home := relays[1]
		relays[2].Stop()
		users[1].Deliver(users[0], "probe")
		home.Reboot()
		home.Start()
		home.AcceptDataLoss()
		if time.Sleep(3 * time.Second); restartsFirst {
			relaytest.FinishWithin(40*time.Second, home.Restart)
		}
		time.Sleep(50 * time.Second)
		home.Reboot()
		relaytest.FinishWithin(35*time.Second, home.Restart)
	})
}

func TestLossAcceptedForAWitnessStillWaitsForARestartingPrimary(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(6, "replica.discovery_timeout=5s")
		home, account := relays[1], users[1]
		witnesses, primary := listWitnesses(mesh, home), home.ListReplicas()[0]
		home.SetBootstrap(relays...)
		home.SetRoundTrip(400 * time.Millisecond) // so that the transfer takes a while
		keys, blocked := home.Keys.BackUp(), users[witnesses[1].Index]
		device := account.AddToken()
		relaytest.Check(account.API().SetBlocked(t.Context(), blocked.Handle, true))
		home.Kill()
		witnesses[0].Stop()
		restoreKeys(home, keys)
		time.Sleep(12 * time.Second)
		expectStatusText(home, "witness", true)
		accepted := home.StartCommand("accept-data-loss", "--yes")
		relaytest.WaitUntil("the restore has begun", func() bool { return strings.Contains(home.ReadLog(), "restoring the log") })
		primary.Stop()
		time.Sleep(12 * time.Second)
		primary.Restart()
		home.WaitUntilReady()
		relaytest.Must(accepted.Wait())
		device.ReissueToken()
		blocked.WaitForState(blocked.Send(account, "blocked").ID, client.StateFailed)
	})
}

func TestStartAfterADataLossUsesPeersThatHaveYetToAnswerForTheLostRun(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(7)
		home := relays[1]
		loss := prepareLogLoss(mesh, home)
		users[1].AddToken()
		successors := mesh.ListRunningRelays(append(home.ListReplicas(), home)...)[:2]
		absent := mesh.ListRunningRelays(append(successors, home)...)
		loss.restoreWithout(absent...)
		users[1].ReissueToken()
		home.WaitForReplicas(2)
		for _, relay := range append([]*relaytest.Relay{home}, successors...) {
			relay.Stop()
		}
		for _, relay := range absent {
			relay.Start()
		}
		relaytest.FinishWithin(time.Minute, home.Restart)
		users[1].DeliverAtOnce(users[1], "probe")
	})
}

func TestInterruptedStartsLeaveTheKeysDirectoryTrusted(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(5)
		home := relays[1]
		users[1].Deliver(users[1], "confirmed")
		time.Sleep(8 * time.Second)
		readState := func() (state []byte) {
			for _, path := range relaytest.Must(filepath.Glob(filepath.Join(home.Keys.Path, "replication.state.?"))) {
				state = append(state, relaytest.Must(os.ReadFile(path))...)
			}
			return state
		}
		interruptStart := func(isDue func() bool) {
			for home.Start(); !isDue() && !home.IsReady(); {
				time.Sleep(10 * time.Millisecond)
			}
			time.Sleep(150 * time.Millisecond) // under the round trip, which the next step of the start needs
			home.Kill()
			home.Data.Wipe()
		}
		home.Kill()
		home.SetRoundTrip(600 * time.Millisecond)
		interruptStart(func() bool { return relaytest.HasProblem(home, "one replica hold the log") })
		state := readState()
		interruptStart(func() bool { return !bytes.Equal(readState(), state) })
		home.SetRoundTrip(0)
		home.SetLimits("replica.discovery_timeout=1h")
		home.Start()
		users[1].WaitForBodiesWithin(90*time.Second, "confirmed")
	})
}

func TestRestoreNeedsNoOperatorWithoutTwoNamedRelays(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(11)
		home, account := relays[1], users[1]
		listWitnesses(mesh, home)
		keys, former := home.Keys.BackUp(), home.ListReplicas()[0]
		former.Kill()
		account.Deliver(account, "confirmed")
		former.Restart()
		for _, relay := range []*relaytest.Relay{listWitnesses(mesh, home)[0], home.ListReplicas()[1], home} {
			relay.LosePower()
		}
		restoreKeys(home, keys)
		relaytest.FinishWithin(90*time.Second, func() { expectEvents(account, "", "confirmed", "confirmed", "delivered") })
	})
}

func TestPeerWithAFullKeysDiskAndNoVersionMarksConfirmsAStart(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, _ := mesh.Start(2)
		time.Sleep(8 * time.Second)
		relays[1].Stop()
		for _, path := range relaytest.Must(filepath.Glob(filepath.Join(relays[1].Keys.Path, "replication.reported.*"))) {
			relaytest.Check(os.Remove(path))
		}
		relays[1].Keys.KeepFull()
		relays[1].Start()
		time.Sleep(10 * time.Second)
		relays[0].Reboot()
		relaytest.FinishWithin(time.Minute, relays[0].Restart)
	})
}

func TestNewRelayIsNotReadyWhileItDependsOnItsFirstPeer(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		bootstrap, home, third := mesh.AddRelay(), mesh.AddRelay(), mesh.AddRelay()
		mesh.Block(home, third)
		var users []*relaytest.Account
		for _, relay := range mesh.Relays {
			relay.Start()
		}
		for _, relay := range mesh.Relays {
			users = append(users, relay.CreateAccount(fmt.Sprint("user", relay.Index)))
		}
		bootstrap.SetRoundTrip(2 * time.Second)
		mesh.ImportGraph()
		mesh.SignEpoch("--activate-in", "1s")
		mesh.UploadEpoch(bootstrap)
		relaytest.WaitUntil("the relay has joined", func() bool { return strings.Contains(home.ReadLog(), "joined the mesh") })
		mesh.Heal()
		// A relay that is asked while it has one peer is ready for good, so its end of the new link must be up first.
		relaytest.WaitUntil("the third relay has both peers", func() bool { return third.GetStatus().Peers == 2 })
		time.Sleep(100 * time.Millisecond)
		relaytest.WaitUntil("the relay is ready", home.IsReady)
		bootstrap.Kill()
		relaytest.FinishWithin(30*time.Second, func() { users[1].Save(client.Message{To: "user2", Body: "probe"}) })
	})
}

func TestNewShardOfTheBootstrapRelayFindsPeersWithoutSavedEndpoints(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		bootstrap := mesh.AddRelay("process.accounts_per_shard=3", "process.max_shards=2")
		relaytest.Check(os.MkdirAll(filepath.Join(bootstrap.Data.Path, "endpoints.json"), 0o700)) // so that the file cannot be saved
		mesh.Start(6)
		for index := range 6 {
			bootstrap.CreateAccount(fmt.Sprint("unlisted", index))
		}
		relaytest.FinishWithin(70*time.Second, func() { bootstrap.WaitForShards(2) })
	})
}

func TestNewShardWithoutAReplicaBlocksNoAccountCommand(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		peer, home := mesh.AddRelay("replica.max_held_logs=1"), mesh.AddRelay("process.accounts_per_shard=2", "process.max_shards=2")
		_, users := mesh.Start(2)
		resident := relaytest.AddResidents(mesh, home, 1)[0]
		home.CreateAccount("third")
		relaytest.WaitUntil("a shard is added", func() bool { return len(home.ListShardSizes()) == 2 })
		time.Sleep(10 * time.Second)
		home.Stop()
		home.SetLimits("process.max_shards=1")
		home.Start()
		users[1].Deliver(users[0], "probe")
		home.CreateAccount("fourth")
		relaytest.Must(home.RunCommand("account", "enrolment", "third"))
		relaytest.Must(home.RunCommand("account", "delete", "third", "--yes"))
		resident.Export(peer)
	})
}

func TestLostShardNeedsAnAcceptedLossAndNotAFirstStart(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, hosted, _ := startWithTwoShards(mesh)
		account, home := hosted[1], hosted[1].Home
		time.Sleep(5 * time.Second)
		for _, relay := range mesh.Relays {
			relay.Kill()
		}
		home.Data.Wipe()
		relaytest.Check(os.RemoveAll(filepath.Join(home.Keys.Path, "shards")))
		peer := mesh.AddRelay()
		for _, relay := range []*relaytest.Relay{peer, home} {
			relay.SetBootstrap(peer, home)
			relay.Start()
		}
		mesh.UploadEpoch(peer)
		relaytest.WaitUntil("the second shard has started", func() bool { return len(home.ListShardSizes()) == 2 })
		time.Sleep(5 * time.Second)
		if expectStatusText(home, "confirm-first-start", false); relaytest.GetError(home.RunCommand("confirm-first-start")) == nil {
			t.Fatal("the first start of a shard that has run was confirmed")
		}
		home.AcceptDataLoss()
		account.Token = relaytest.RetryValue(func() (client.Token, error) { return home.Admin.CreateToken(t.Context(), account.ID) }).Token
		expectEvents(account, "", "data_loss")
	})
}

func TestRefusedStartSaysHowToGoOnWithoutKeys(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, _ := mesh.Start(3)
		home := relays[1]
		home.Stop()
		home.Keys.Wipe()
		home.Initialize()
		home.Start()
		relaytest.ExpectErrorText(t, home.WaitForExit(), "move "+home.Data.Path+" ")
		home.Data.Wipe()
		relaytest.FinishWithin(time.Minute, home.Restart)
	})
}

func TestSecondRelayInOneDataDirectoryIsRefused(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		first, second := mesh.AddRelay(), mesh.AddRelay()
		second.UpdateSettings(func(settings *config.Settings) { settings.DataDirectory = first.Data.Path })
		for _, relay := range mesh.Relays {
			relaytest.Must(relay.RunCommand("account", "create", relay.String(), "--force"))
		}
		first.Start()
		second.Start()
		relaytest.ExpectErrorText(t, second.WaitForExit(), "in use by another")
	})
}

func TestLimitsOfTheLargestValueOverflowNothing(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		const integerLimits = `delivery.active_messages delivery.pending_messages delivery.pending_per_destination delivery.window_bytes
			delivery.queued_submission_bytes delivery.failed_messages delivery.history_messages delivery.max_history_messages delivery.mailbox_bytes
			delivery.total_mailbox_bytes delivery.pairs delivery.early_bytes delivery.unopened_bytes delivery.pair_keys delivery.tokens_per_account
			delivery.dormant_token_days delivery.stranger_messages delivery.blocked_per_account delivery.compaction_slack_bytes replica.max_log_bytes
			replica.max_uncommitted_bytes replica.max_held_logs replica.max_held_bytes replica.max_witnessed_logs forward.transit_bytes_per_second
			snapshots.upload_bytes_per_second process.accounts_per_shard`
		relays, users := mesh.Start(3)
		sender, home := users[1], relays[1]
		for name := range strings.FieldsSeq(integerLimits) {
			home.SetLimits(fmt.Sprint(name, "=", math.MaxInt))
		}
		for _, name := range []string{"retention", "auto_retry_period", "commit_timeout"} {
			home.SetLimits("delivery." + name + "=2562047h47m16s")
		}
		home.Restart()
		mesh.PublishNewcomer(home, relays[0], relays[2])
		bodies := strings.Split("abcdefghijkl", "")
		for _, body := range slices.Repeat(bodies, 2) {
			sender.SendMessage(client.Message{To: "user2", Body: body, IdempotencyKey: body, AutoRetry: true})
			time.Sleep(200 * time.Millisecond) // so that the measured throughput is positive
		}
		users[2].WaitForBodies(bodies...)
		users[2].Deliver(sender, "reply")
		if refusalCount := home.GetStatus().Counters["delivery_sends_refused.active_messages"]; refusalCount > 0 {
			t.Errorf("active_messages has refused %d sends, expected none", refusalCount)
		}
	})
}
