package meshtest

// Invariant: a relay that starts from an old state serves its newest commit, waits, or reports data_loss, even if the only other
// disks that had this commit have failed too. It does not wait for disks that held nothing which it lacks.

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// image is a backup of both directories.
type image struct{ keys, data relaytest.Backup }

func takeImage(relay *relaytest.Relay) image { return image{relay.Keys.BackUp(), relay.Data.BackUp()} }

func (i image) restoreInPlace() {
	i.keys.RestoreInPlace()
	i.data.RestoreInPlace()
}

// listWitnesses returns the peers of home that are neither its replicas nor the bootstrap relay. With under 10 peers, all are witnesses.
func listWitnesses(mesh *relaytest.Mesh, home *relaytest.Relay) []*relaytest.Relay {
	mesh.WaitForReplicas()
	time.Sleep(16 * time.Second) // until the newest has synced
	return mesh.ListRunningRelays(append(home.ListReplicas(), home, mesh.Relays[0])...)
}

// expectNoOldLog watches for longer than discovery_timeout.
func expectNoOldLog(account *relaytest.Account, body string) {
	if relaytest.Poll(time.Minute, func() bool { return relaytest.GetError(account.ReadEvents("")) == nil }) &&
		!slices.ContainsFunc(account.ListEvents(), func(event client.Event) bool { return event.Body == body || event.Type == client.EventDataLoss }) {
		relaytest.Failf("%s is served with neither the message %q nor data_loss", account, body)
	}
}

func expectNoOldLogAfterAcceptedLoss(mesh *relaytest.Mesh, home *relaytest.Relay, account *relaytest.Account, body string) {
	for _, relay := range mesh.Relays { // the peers' logs may have been on the home
		if !relaytest.Poll(5*time.Second, relay.IsReady) {
			_, _ = relay.RunCommand("accept-data-loss", "--yes") // refused if it waits for something else
		}
	}
	relaytest.WaitWithin(90*time.Second, "the home is ready", home.IsReady)
	reissueVoidTokens(account)
	relaytest.Retry(func() error { return relaytest.GetError(account.ReadEvents("")) })
	expectNoOldLog(account, body)
}

func zeroFiles(disk *relaytest.Disk) {
	relaytest.Check(filepath.Walk(disk.Path, func(path string, info os.FileInfo, err error) error {
		if err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
			return err
		}
		return os.WriteFile(path, make([]byte, info.Size()), 0)
	}))
}

func TestOldLogIsNotServedAfterTheOnlyCurrentReplicasHaveFailed(t *testing.T) {
	type variant struct {
		relayCount, survivorCount int
		isImage, isDeclared       bool // without an image the home has only its old keys
		damage                    func(survivor *relaytest.Relay, earlier image)
	}
	eraseData := func(survivor *relaytest.Relay, _ image) { survivor.Data.Wipe() }
	restoreOldKeys := func(survivor *relaytest.Relay, earlier image) { earlier.keys.Restore(); survivor.Data.Wipe() }
	relaytest.RunTable(t, map[string]variant{
		"old keys, erased primary":                  {9, 1, false, false, eraseData},
		"old keys, zeroed primary":                  {7, 1, false, false, func(survivor *relaytest.Relay, _ image) { zeroFiles(survivor.Data) }},
		"old keys, primary from a copy":             {7, 1, false, false, func(_ *relaytest.Relay, earlier image) { earlier.data.Restore() }},
		"old keys, primary rolled back in place":    {7, 1, false, false, func(_ *relaytest.Relay, earlier image) { earlier.restoreInPlace() }},
		"image, erased primary":                     {5, 1, true, false, eraseData},
		"image, two erased replicas":                {9, 2, true, false, eraseData},
		"image, two replicas from their old keys":   {9, 2, true, false, restoreOldKeys},
		"declared image, primary from its old keys": {5, 1, true, true, restoreOldKeys},
	}, func(_ *testing.T, mesh *relaytest.Mesh, current variant) {
		var limits []string
		if current.relayCount == 9 { // so that the home fails over with so few of its named relays
			limits = append(limits, "replica.max_absent_relays=0")
		}
		relays, users := mesh.Start(current.relayCount, limits...)
		home, account := relays[1], users[1]
		survivors := listWitnesses(mesh, home)[:current.survivorCount]
		images := map[*relaytest.Relay]image{}
		for _, relay := range append(survivors, home) {
			images[relay] = takeImage(relay)
		}
		for _, other := range mesh.ListRunningRelays(append(survivors, home)...) {
			other.Kill()
		}
		account.Deliver(account, "confirmed")
		for _, relay := range append([]*relaytest.Relay{home}, survivors...) {
			relay.Kill()
		}

		if home.Reboot(); current.isImage {
			images[home].restoreInPlace()
		} else {
			images[home].keys.Restore()
			home.Data.Wipe()
		}
		if current.isDeclared {
			relaytest.Must(home.RunCommand("declare-restore"))
		}
		for _, survivor := range survivors {
			current.damage(survivor, images[survivor])
		}
		for _, relay := range relays {
			relay.Start()
		}
		expectNoOldLog(account, "confirmed")
		expectNoOldLogAfterAcceptedLoss(mesh, home, account, "confirmed")
	})
}

func TestRollbackWithoutARebootWaitsForTheReplicas(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"same container": false, "new container": true}, func(t *testing.T, mesh *relaytest.Mesh, isNewContainer bool) {
		relays, users := mesh.Start(7)
		home, account := relays[1], users[1]
		time.Sleep(8 * time.Second)
		earlier := takeImage(home)
		users[0].Deliver(account, "confirmed")
		replicas := home.ListReplicas()
		for _, relay := range append([]*relaytest.Relay{home}, replicas...) {
			relay.Kill()
		}
		earlier.restoreInPlace()
		if isNewContainer {
			home.Memory.Wipe()
		}
		home.SetBootstrap(mesh.ListRunningRelays()...)
		home.Start()
		expectNoOldLog(account, "confirmed")
		for _, replica := range replicas {
			replica.Start()
		}
		relaytest.WaitWithin(90*time.Second, "the account is served", func() bool { return relaytest.GetError(account.ReadEvents("")) == nil })
		account.ExpectBodies("confirmed")
		if losses := account.ListEvents(client.EventDataLoss); len(losses) > 0 {
			t.Errorf("the account has %+v, expected no data loss", losses)
		}
	})
}

func TestStartDoesNotWaitForTheFormerDisksOfWitnesses(t *testing.T) {
	type variant struct{ isKilled, isRestored bool }
	relaytest.RunTable(t, map[string]variant{"reboot": {}, "power loss": {isKilled: true}, "old keys": {true, true}}, func(t *testing.T, mesh *relaytest.Mesh, current variant) {
		relays, users := mesh.Start(7)
		home, account := relays[1], users[1]
		users[0].Deliver(account, "confirmed")
		witnesses := listWitnesses(mesh, home)[:2]
		keys := home.Keys.BackUp()
		if current.isKilled {
			home.LosePower()
		} else {
			home.Reboot()
		}
		for _, witness := range witnesses {
			relaytest.WaitUntil("no log stays on the home", func() bool { return !slices.Contains(witness.ListReplicas(), home) })
			// Until it commits, a relay can report the copy on the first witness's erased disk as caught up.
			users[witness.Index].Deliver(users[witness.Index], "commit")
			witness.WaitForReplicas(2)
			witness.Kill()
			witness.Data.Wipe()
			witness.Restart()
		}
		if current.isRestored {
			keys.Restore()
			home.Data.Wipe()
		}
		home.Start()
		account.WaitForBodiesWithin(90*time.Second, "confirmed")
		if events := account.ListEvents(); len(events) != 1 {
			t.Errorf("the events are %+v, expected only the message", events)
		}
	})
}

func TestRollbackOfARelayAndItsOnlyReplicaReportsDataLoss(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(2)
		mesh.WaitForReplicas()
		time.Sleep(5 * time.Second)
		images := []image{takeImage(relays[0]), takeImage(relays[1])}
		users[1].Deliver(users[1], "confirmed")
		for index, relay := range relays {
			relay.Kill()
			images[index].restoreInPlace()
		}
		for _, relay := range relays {
			relay.Start()
		}
		expectNoOldLog(users[1], "confirmed")
		expectNoOldLogAfterAcceptedLoss(mesh, relays[1], users[1], "confirmed")
	})
}

func TestTwoRelaysChangeMachinesAtOnceWithoutAnOperator(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(7)
		mesh.WaitForReplicas()
		time.Sleep(16 * time.Second)
		var moved []int // the indexes of two relays, neither a replica of the other
		for first := 1; first < len(relays); first++ {
			for second := 1; second < first; second++ {
				if !slices.Contains(relays[first].ListReplicas(), relays[second]) && !slices.Contains(relays[second].ListReplicas(), relays[first]) {
					moved = []int{first, second}
				}
			}
		}
		for _, index := range moved {
			users[0].Deliver(users[index], "confirmed")
		}
		for _, index := range moved {
			relays[index].Reboot()
			relays[index].Keys.BackUp().Restore()
			relays[index].Data.Wipe()
		}
		for _, index := range moved {
			relays[index].Start()
		}
		relaytest.WaitWithin(90*time.Second, "both relays are ready", func() bool { return relays[moved[0]].IsReady() && relays[moved[1]].IsReady() })
		time.Sleep(8 * time.Second) // a data_loss event could follow
		for _, index := range moved {
			if events := users[index].ListEvents(); len(events) != 1 || events[0].Body != "confirmed" {
				t.Errorf("the events are %+v, expected only the message", events)
			}
		}
	})
}

func TestWitnessRolledBackToBeforeItsOwnersArrivalDoesNotShortenDiscovery(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		founders, _ := mesh.Start(4)
		time.Sleep(8 * time.Second)
		images := map[*relaytest.Relay]image{}
		for _, relay := range founders {
			images[relay] = takeImage(relay)
		}
		addHost := func() *relaytest.Account {
			relay := mesh.AddRelay()
			relay.Start()
			return relay.CreateAccount(fmt.Sprint("user", relay.Index))
		}
		account := addHost()
		home := account.Home
		mesh.PublishEpoch()
		witness := listWitnesses(mesh, home)[0]
		images[home] = takeImage(home)
		others := mesh.ListRunningRelays(home, witness)
		for _, other := range others {
			mesh.Block(home, other)
			mesh.Block(other, home)
		}
		newcomers := []*relaytest.Relay{addHost().Home, addHost().Home}
		mesh.PublishEpoch(newcomers...)
		relaytest.WaitUntil("a newcomer is a replica", func() bool {
			return slices.ContainsFunc(home.ListReplicas(), func(replica *relaytest.Relay) bool { return slices.Contains(newcomers, replica) })
		})
		time.Sleep(3 * time.Second)
		for _, other := range others {
			other.Kill()
		}
		account.Deliver(account, "confirmed")
		for _, relay := range mesh.Relays {
			relay.Kill()
		}
		mesh.Heal()
		for _, relay := range []*relaytest.Relay{home, witness} {
			relay.Reboot()
			images[relay].restoreInPlace()
		}
		for _, relay := range append(founders, home) {
			relay.Start()
		}
		if relaytest.Poll(8*time.Second, home.IsReady) {
			expectNoOldLog(account, "confirmed")
		}
		for _, newcomer := range newcomers {
			newcomer.Start()
		}
		expectNoOldLog(account, "confirmed")
	})
}
