package timing

// Invariant: a relay whose epoch lags behind its peers', because of its clock, a restart or a slow load, gives no answer that only
// its own epoch supports. It sends nothing to a handle's former account, and calls no new account unknown.

import (
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// lag is one way in which relay 1 falls behind. Epoch 2 adds an account and swaps the handles of user2 and user3.
type lag struct {
	leadTime, publicationDelay time.Duration // both from the signing
	// These run before the signing, after the publication, and once the relays other than the first two have activated epoch 2.
	beforeSigning, inLeadTime, afterActivation func(relays []*relaytest.Relay)
	// mustCatchUp means that the relay has evidence of its lag, and so saves no message in epoch 1.
	mustCatchUp bool
	// missesActivation means that no peer announces its activation, so the new account stays unknown until the relay's own.
	missesActivation bool
}

// killAndLoseManifests removes the file that names the epoch which the relay had activated.
func killAndLoseManifests(relay *relaytest.Relay) {
	relay.WaitForEpoch(2)
	relay.Kill()
	relaytest.Check(os.Remove(filepath.Join(relay.Data.Path, "manifests")))
}

var lags = map[string]lag{
	"slow clock": {
		leadTime: 55 * time.Second, publicationDelay: 45 * time.Second,
		beforeSigning: func(relays []*relaytest.Relay) { relays[1].StepClock(-3 * time.Minute) },
	},
	"clock that no manifest proves slow": {
		leadTime: 55 * time.Second, publicationDelay: 45 * time.Second,
		beforeSigning: func(relays []*relaytest.Relay) { relays[1].StepClock(-40 * time.Second) },
	},
	"late load": {
		leadTime: 55 * time.Second, publicationDelay: 45 * time.Second,
		beforeSigning: func(relays []*relaytest.Relay) { relaytest.DelayEpochs(relays[1]) },
	},
	"late load with a fast clock": {
		leadTime: 105 * time.Second, publicationDelay: 30 * time.Second,
		beforeSigning: func(relays []*relaytest.Relay) { relaytest.DelayEpochs(relays[1]); relays[1].StepClock(time.Hour) },
	},
	"restarts in the lead time, behind the publisher's clock": {
		leadTime: time.Minute, missesActivation: true,
		beforeSigning: func(relays []*relaytest.Relay) { relaytest.StepClocks(-3*time.Minute, relays...) },
		inLeadTime: func(relays []*relaytest.Relay) {
			for _, delay := range []time.Duration{30 * time.Second, 15 * time.Second} {
				time.Sleep(delay)
				relays[1].Restart()
			}
		},
	},
	"manifest from a peer that restarted in the lead time": {
		leadTime: 40 * time.Second, missesActivation: true,
		beforeSigning: func(relays []*relaytest.Relay) { relaytest.StepClocks(-3*time.Minute, relays...); relays[1].Stop() },
		inLeadTime: func(relays []*relaytest.Relay) {
			time.Sleep(28 * time.Second)
			relays[0].Restart()
			relays[1].SetConditions(config.Conditions{Blocked: listEndpoints(relays[2:])})
			relays[1].Start()
			relaytest.WaitUntil("the manifest has arrived", func() bool { return relays[1].GetStatus().Counters["epoch_manifests_accepted"] >= 2 })
			relays[1].SetConditions(config.Conditions{})
		},
	},
	"restart of all with slow clocks": {
		leadTime: 100 * time.Second, publicationDelay: 90 * time.Second,
		afterActivation: func(relays []*relaytest.Relay) {
			relays[1].WaitForEpoch(2)
			relaytest.RestartWithClockStep(-90*time.Second, relays...)
		},
	},
	"two restarts with slow clocks": {
		leadTime: 100 * time.Second, publicationDelay: 90 * time.Second,
		afterActivation: func(relays []*relaytest.Relay) {
			relays[1].WaitForEpoch(2)
			relaytest.RestartWithClockStep(-90*time.Second, relays...)
			time.Sleep(5 * time.Second)
			relaytest.RestartWithClockStep(0, relays[1])
		},
	},
	"restart without manifests, with a clock that none proves slow": {
		leadTime: 55 * time.Second, publicationDelay: 45 * time.Second,
		afterActivation: func(relays []*relaytest.Relay) {
			killAndLoseManifests(relays[1])
			relays[1].StepClock(-40 * time.Second)
			relays[1].Start()
		},
	},
	"restart with a slow clock before the adoption": {
		leadTime: 40 * time.Second, publicationDelay: 35 * time.Second, mustCatchUp: true,
		afterActivation: func(relays []*relaytest.Relay) {
			relays[1].WaitForEpoch(2)
			relays[1].Kill()
			relays[1].StepClock(-10 * time.Minute)
			relays[1].Start()
		},
	},
}

func listEndpoints(relays []*relaytest.Relay) (endpoints []netip.AddrPort) {
	for _, relay := range relays {
		endpoints = append(endpoints, netip.MustParseAddrPort(relay.GetEndpoint()))
	}
	return endpoints
}

// swapHandlesAndUseIDs makes both accounts use their IDs, which hold in every epoch.
func swapHandlesAndUseIDs(first, second *relaytest.Account) {
	firstHandle := first.Handle
	first.Rename(second.Handle)
	second.Rename(firstHandle)
	first.Handle, second.Handle = first.ID, second.ID
}

func TestLaggingRelayGivesNoAnswerOfItsOldEpoch(t *testing.T) {
	relaytest.RunTable(t, lags, func(t *testing.T, mesh *relaytest.Mesh, current lag) {
		relays, users := mesh.Start(5)
		sender, formerHolder, bystander, newcomer := users[1], users[2], users[4], relays[2].CreateAccount("newcomer")
		runStep := func(step func([]*relaytest.Relay)) {
			if step != nil {
				step(relays)
			}
		}
		runStep(current.beforeSigning)
		swapHandlesAndUseIDs(users[2], users[3])
		mesh.ImportGraph()
		mesh.SignEpoch("--activate-in", current.leadTime.String())
		time.Sleep(current.publicationDelay)
		mesh.UploadEpoch(relays[2])
		runStep(current.inLeadTime)
		for _, peer := range relays[2:] {
			peer.WaitForEpoch(2)
		}
		runStep(current.afterActivation)

		activatedAt := time.Now()
		saved := sender.Save(client.Message{To: bystander.ID, Body: "by ID"})
		sender.Save(client.Message{To: bystander.Handle, Body: "unchanged handle"})
		if delay := time.Since(activatedAt); current.afterActivation == nil && delay > 5*time.Second {
			t.Errorf("a relay that has not restarted since the activation refused an ID or an unchanged handle for %v, expected at most 5s", delay)
		}
		if current.mustCatchUp && saved.Epoch != 2 {
			t.Errorf("the first message is saved in epoch %d, expected 2", saved.Epoch)
		}
		for round := range 20 {
			_, _ = sender.API().SendOnce(t.Context(), client.Message{To: "user2", Body: "private"}) // it may be refused
			for _, name := range []string{newcomer.Handle, newcomer.ID} {
				err := relaytest.GetError(sender.API().SendOnce(t.Context(), client.Message{To: name, Body: "welcome"}))
				if hasSurveyed := time.Since(activatedAt) >= 15*time.Second && !current.missesActivation || current.afterActivation != nil; hasSurveyed && err != nil && relaytest.GetRefusal(err).Status != http.StatusServiceUnavailable {
					t.Fatalf("after %d s, a send to the new account ended with %v, expected 202 or 503", round, err)
				}
			}
			time.Sleep(time.Second)
		}
		bystander.WaitForBodies("by ID", "unchanged handle")
		if received := bystander.ListEvents(client.EventMessage)[0]; received.Epoch != saved.Epoch {
			t.Errorf("a message of epoch %d arrived in epoch %d", saved.Epoch, received.Epoch)
		}
		formerHolder.ExpectBodies()
		if conditions := relaytest.Must(config.Directory(relays[1].Keys.Path).ReadConditions()); conditions.EpochDelay.Duration != relaytest.LongEpochDelay {
			relaytest.FinishWithin(time.Until(activatedAt.Add(90*time.Second)), func() { relays[1].WaitForEpoch(2) })
		}
	})
}

func TestOneFastPeerMakesNoRestartedRelayActivateEarly(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		relays[0].StepClock(9 * time.Minute)
		swapHandlesAndUseIDs(users[2], users[3])
		mesh.ImportGraph()
		mesh.SignEpoch("--activate-in", "170s")
		mesh.UploadEpoch(relays[0])
		relaytest.WaitWithin(80*time.Second, "the fast relay has activated the epoch", func() bool { return relays[0].GetStatus().Epoch == 2 })
		for _, relay := range relays[1:] {
			relay.Stop()
		}
		for _, relay := range relays[1:] {
			relay.Start()
			relaytest.Poll(15*time.Second, relay.IsReady)
		}
		for _, relay := range relays[1:] {
			if relay.WaitUntilReady(); relay.GetStatus().Epoch != 1 {
				t.Fatalf("%s has activated epoch 2 in its lead time", relay)
			}
		}
		relaytest.ExpectRefusal(relaytest.GetError(users[1].API().SendOnce(t.Context(), client.Message{To: "user2", Body: "bare"})), client.CodeNotReady)
		users[1].Save(client.Message{To: "user2", ToID: users[2].ID, Body: "private"})
		users[2].WaitForBodies("private")
		users[3].ExpectBodies()
	})
}

func TestLateRelayRefusesOnlyRequestsThatDependOnAPassedHandle(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(5)
		late, byID := relays[1], users[1]
		api, byNewHandle := byID.API(), late.Client.Account("user2", byID.Token)
		relaytest.DelayEpochs(late)
		swapHandlesAndUseIDs(users[1], users[2])
		mesh.PublishEpoch(mesh.ListRunningRelays(late)...)
		relaytest.WaitUntil("the relay knows that it is late", func() bool { return strings.Contains(fmt.Sprint(late.GetStatus().Problems), "Most peers use an epoch") })
		send := func(name string) error {
			return relaytest.GetError(api.SendOnce(t.Context(), client.Message{To: name, Body: "hello"}))
		}
		read := func(account *client.Account) error {
			return relaytest.GetError(account.ReadEvents(t.Context(), client.EventQuery{}))
		}
		lookUp := func(name string) error { return relaytest.GetError(late.Client.GetAddress(t.Context(), name)) }
		relaytest.Check(errors.Join(send("user3"), send(users[2].ID), read(api), read(byID.API()), api.SetBlocked(t.Context(), "user4", true), lookUp("user3")))
		for name, err := range map[string]error{
			"send": send("user2"), "read": read(byNewHandle), "lookup": lookUp("user2"),
			"block": api.SetBlocked(t.Context(), "user2", true), "block of an unlisted handle": api.SetBlocked(t.Context(), "newcomer", true),
			"creation": relaytest.GetError(late.RunCommand("account", "create", "user2")),
			"deletion": relaytest.GetError(late.RunCommand("account", "delete", "user1", "--yes", "--force")),
		} {
			if relaytest.GetRefusal(err).Status != http.StatusServiceUnavailable || !strings.Contains(err.Error(), "later epoch") {
				t.Errorf("the %s ended with %v, expected 503 with the later epoch as its cause", name, err)
			}
		}
	})
}

func TestResumedRelayResolvesNoHandleUntilAPeerHasAnswered(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(5)
		paused := relays[1]
		mesh.Partition(paused)
		paused.Pause()
		time.Sleep(3 * time.Minute)
		swapHandlesAndUseIDs(users[2], users[3])
		mesh.PublishEpoch(mesh.ListRunningRelays(paused)...)
		paused.Resume()
		relaytest.ExpectRefusal(relaytest.GetError(paused.Client.GetAddress(t.Context(), "user2")), client.CodeNotReady)
		mesh.Heal()
		if address := relaytest.RetryValue(func() (client.Address, error) { return paused.Client.GetAddress(t.Context(), "user2") }); address.ID != users[3].ID {
			t.Errorf("the handle resolves to %s, expected its new holder %s", address.ID, users[3].ID)
		}
	})
}

func TestReturningRelayJudgesAFollowByTheMessagesEpoch(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, users := mesh.Start(5)
		sender, recipient := users[1], users[3]
		relaytest.Must(recipient.API().UpdatePreferences(t.Context(), client.PreferencesUpdate{Accept: new(client.AcceptFollowed)}))
		recipient.Home.Stop()
		mesh.Graph.Follows = [][]string{{recipient.Handle, sender.Handle}}
		mesh.PublishEpoch()
		id := sender.Save(client.Message{To: recipient.Handle, Body: "thanks for following", AutoRetry: true}).ID
		time.Sleep(5 * time.Second)
		recipient.Home.Restart()
		if outcomes := sender.WaitForOutcome(id); len(outcomes) != 1 || outcomes[0].Type != client.EventDelivered {
			t.Errorf("the outcomes are %v, expected a delivery", outcomes)
		}
	})
}
