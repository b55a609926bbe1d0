package storage

import (
	"encoding/json"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func TestNoAccountIsConfirmedFromOneDisk(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		home, peer := mesh.AddRelay(), mesh.AddRelay()
		relaytest.ExpectErrorText(t, relaytest.GetError(home.RunCommand("account", "create", "alice")), "start the relay first")
		home.Start()
		relaytest.ExpectErrorText(t, relaytest.GetError(home.RunCommand("account", "create", "alice")), "no replica yet")
		if accounts := relaytest.Must(home.Admin.ListAccounts(t.Context())); len(accounts) > 0 {
			t.Fatalf("the refused commands have left the accounts %v", accounts)
		}

		peer.Start()
		home.WaitForReplicas(1)
		backup := home.Keys.BackUp()
		alice := home.CreateAccount("alice")
		home.LosePower()
		home.Data.Wipe()
		backup.Restore()
		home.Start()
		mesh.PublishEpoch()
		alice.Deliver(alice, "after the restore")
	})
}

func TestRelayWithoutAPeerRestartsUnattended(t *testing.T) {
	for name, stop := range map[string]func(*relaytest.Relay){
		"stop": (*relaytest.Relay).Stop, "kill": (*relaytest.Relay).Kill, "power loss": (*relaytest.Relay).LosePower,
		"copy": func(r *relaytest.Relay) { r.Stop(); r.Keys.BackUp().Restore() },
	} {
		t.Run(name, func(t *testing.T) {
			relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
				first := mesh.AddRelay()
				first.Start()
				mesh.ImportGraph()
				mesh.SignEpoch()
				mesh.UploadEpoch(first)
				time.Sleep(time.Minute)
				stop(first)
				time.Sleep(2 * time.Hour)
				_, users := mesh.Start(3)
				users[1].Deliver(users[0], "hello")
			})
		})
	}
}

// Each image is of a moment in a first start. It is started, as the original of a copy would be, after the relay has
// run and while none of its replicas is reachable.
func TestNoEarlyImageServesAnEmptyLogUnderTheSameID(t *testing.T) {
	var outcomes sync.Map
	t.Cleanup(func() {
		for _, stage := range []string{"another relay", "no replica is named", "a replica is named"} {
			if _, isSeen := outcomes.Load(stage); !isSeen {
				t.Errorf("no image had the outcome %q", stage)
			}
		}
	})
	for delay := time.Millisecond; delay < 3*time.Second; delay *= 2 {
		relaytest.RunSubtest(t, delay.String(), func(t *testing.T, mesh *relaytest.Mesh) {
			peers, _ := mesh.Start(2)
			home := mesh.AddRelay()
			home.Keys.SetWriteLatency(20 * time.Millisecond)
			mesh.Partition(home)
			home.Start()
			keys, data := home.Keys.BackUp(), home.Data.BackUp()
			if mesh.Heal(); delay > time.Millisecond {
				for len(relaytest.Must(home.Admin.ListPeers(t.Context()))) == 0 {
					time.Sleep(time.Millisecond)
				}
				time.Sleep(delay)
				keys, data = home.Keys.BackUp(), home.Data.BackUp()
			}
			carol := home.CreateAccount("carol")
			mesh.PublishEpoch()
			mesh.WaitForReplicas()
			carol.Deliver(carol, "unread")
			formerID := home.GetID()
			home.LosePower()
			keys.RestoreImage()
			data.RestoreImage()

			newcomer := mesh.AddRelay()
			mesh.Partition(home)
			newcomer.Start()
			newcomer.WaitUntilReady()
			mesh.Heal()
			mesh.Partition(peers...)
			home.SetBootstrap(newcomer)
			home.Start()
			time.Sleep(time.Minute)
			if home.GetStatus().RelayID != formerID {
				outcomes.Store("another relay", nil)
				return
			}
			if relaytest.HasProblem(home, "confirm-first-start") {
				outcomes.Store("no replica is named", nil)
			} else {
				outcomes.Store("a replica is named", nil)
			}
			relaytest.ExpectRefusal(relaytest.GetError(carol.ReadEvents("")), client.CodeNotReady)
			mesh.Heal()
			carol.WaitForBodies("unread")
		})
	}
}

// The directory is the original, and its machine has not rebooted. It is the same as if a copy had run meanwhile.
func TestRestartBetweenTheFirstPeerAndTheFirstPrimaryNeedsAConfirmation(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		peers, _ := mesh.Start(2)
		for _, peer := range peers {
			peer.Data.StallWrites()
		}
		home := mesh.AddRelay()
		home.Start()
		time.Sleep(3 * time.Second)
		home.Kill()
		for _, peer := range peers {
			peer.Data.Resume()
		}
		confirmFirstStart(t, home)
	})
}

// confirmFirstStart starts r, and requires that only the operator's confirmation makes it ready.
func confirmFirstStart(t *testing.T, r *relaytest.Relay) {
	t.Helper()
	r.Start()
	if relaytest.Poll(time.Minute, r.IsReady) || !relaytest.HasProblem(r, "confirm-first-start") {
		t.Fatalf("the problems are %q, expected a wait for confirm-first-start", r.GetStatus().Problems)
	}
	relaytest.Must(r.RunCommand("confirm-first-start"))
	r.WaitUntilReady()
}

func TestForcedAccountBeforeTheFirstStartNeedsAConfirmation(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		mesh.Start(2)
		home := mesh.AddRelay()
		relaytest.Must(home.RunCommand("account", "create", "carol", "--force"))
		confirmFirstStart(t, home)
	})
}

func TestLostKeyIsNotReplacedBesideAnyTraceOfItsUse(t *testing.T) {
	for name, loseKey := range map[string]func(*relaytest.Relay){
		"data directory": func(r *relaytest.Relay) { r.Keys.Wipe(); r.Initialize() },
		"keys directory": func(r *relaytest.Relay) {
			r.Data.Wipe()
			relaytest.Check(os.Remove(filepath.Join(r.Keys.Path, config.KeyFile)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
				mesh.Start(2)
				home := mesh.AddRelay()
				home.Start()
				home.WaitUntilReady()
				home.Stop()
				loseKey(home)
				home.Start()
				relaytest.ExpectErrorText(t, home.WaitForExit(), "restore the directory from a backup")
			})
		})
	}
}

// The directory was prepared on a workstation, and only a copy of it has run.
func TestUnstartedOriginalCatchesUpBeforeItAnswers(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		peers, users := mesh.Start(3)
		home := mesh.AddRelay()
		var created client.Enrolment
		relaytest.Check(json.Unmarshal([]byte(relaytest.Must(home.RunCommand("account", "create", "carol", "--force", "--json"))), &created))
		keys, data := home.Keys.BackUp(), home.Data.BackUp()
		home.Start()
		relaytest.WaitUntil("the copy is ready", func() bool {
			_, _ = home.RunCommand("confirm-first-start") // it is refused unless the start waits for it
			return home.IsReady()
		})
		mesh.Graph.SetEntry("carol", relaytest.GraphEntry{Handle: "carol", Enrolment: created.Record})
		mesh.PublishEpoch()
		revoked := users[0].At(home).WithHandle("carol").WithToken(created.Token)
		revoked.ID = created.ID
		users[0].Deliver(revoked, "unread")
		carol := revoked.AddToken()
		revoked.Revoke()
		home.WaitForReplicas(2)
		home.Kill()
		keys.RestoreImage()
		data.RestoreImage()

		newcomers := []*relaytest.Relay{mesh.AddRelay(), mesh.AddRelay()}
		for _, newcomer := range newcomers {
			newcomer.Restart()
		}
		for _, peer := range peers {
			peer.Pause()
		}
		home.SetBootstrap(newcomers...)
		home.Start()
		time.Sleep(time.Minute)
		carol.ExpectReadRefusal(client.CodeNotReady)
		revoked.ExpectReadRefusal(client.CodeNotReady)
		for _, peer := range peers {
			peer.Resume()
		}
		carol.WaitForBodiesWithin(time.Minute, "unread")
		revoked.ExpectReadRefusal(client.CodeUnauthorized)
	})
}
