package timing

// Invariant: whatever "epoch publish" has confirmed becomes active, and no order of handovers splits the relays or stops the publishers.

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// publisher signs and publishes manifests in the mesh's directory. Its keys and manifests have names without a path.
type publisher struct{ mesh *relaytest.Mesh }

func (p publisher) generateKey(name string) (publicKey string) {
	return regexp.MustCompile("[0-9a-f]{64}").FindString(relaytest.Must(p.mesh.RunCommand("network", "keygen", "--out", p.mesh.GetPath(name))))
}

// sign runs "epoch sign" on the present snapshot. An argument that ends in .json names a manifest.
func (p publisher) sign(key string, arguments ...string) {
	for index, argument := range arguments {
		if strings.HasSuffix(argument, ".json") {
			arguments[index] = p.mesh.GetPath(argument)
		}
	}
	relaytest.Must(p.mesh.RunCommand(append([]string{
		"epoch", "sign", "--network", p.mesh.GetPath(config.NetworkFile), "--key", p.mesh.GetPath(key), "--snapshot", p.mesh.GetPath("graph.snapshot"),
	}, arguments...)...))
}

func (p publisher) publish(manifest string, withSnapshot bool, receivers ...*relaytest.Relay) error {
	arguments := []string{"epoch", "publish", p.mesh.GetPath(manifest)}
	if withSnapshot {
		arguments = append(arguments, "--snapshot", p.mesh.GetPath("graph.snapshot"))
	}
	for _, receiver := range receivers {
		arguments = append(arguments, "--relay", receiver.GetEndpoint())
	}
	return relaytest.GetError(p.mesh.RunCommand(arguments...))
}

func (p publisher) importRevision() {
	p.mesh.Graph.AddNewcomer()
	p.mesh.ImportGraph("--previous", p.mesh.GetPath("graph.snapshot"))
}

func TestPublishedEpochOutlastsAKillOfEveryRelay(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, _ := mesh.Start(4)
		for range 3 {
			publisher{mesh}.importRevision()
			number := mesh.SignEpoch("--activate-in", "1s")
			for _, relay := range relays[1:] {
				relay.Pause()
			}
			mesh.UploadEpoch(relays[0])
			for _, relay := range relays {
				relay.Kill()
			}
			relaytest.StartRelays(relays...)
			for _, relay := range relays {
				relaytest.FinishWithin(time.Minute, func() { relay.WaitForEpoch(number) })
			}
		}
	})
}

func TestArchivedHandoverLetsTheSuccessorsPublishAfterItsOnlyRelayLostIt(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, _ := mesh.Start(4)
		p := publisher{mesh}
		time.Sleep(6 * time.Second)
		for _, relay := range relays[1:] {
			relay.Stop()
		}
		p.importRevision()
		p.sign("publisher.key", "--successor", p.generateKey("successor.key"), "--out", "handover.json")
		relaytest.Check(p.publish("handover.json", true, relays[0]))
		relays[0].Kill()
		relays[0].Data.Wipe()
		relaytest.StartRelays(relays...)
		p.importRevision()
		p.sign("successor.key", "--previous", "handover.json", "--out", "next.json")
		_ = p.publish("handover.json", false, relays[0]) // it may report that no relay has the snapshot
		relaytest.Check(p.publish("next.json", true, relays[0]))
	})
}

func TestHandoverWithoutASnapshotTriesEveryRelay(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, _ := mesh.Start(4)
		p := publisher{mesh}
		p.sign("publisher.key", "--successor", p.generateKey("successor.key"), "--activate-in", "1s", "--out", "handover.json")
		eraseCache(relays[0])
		relaytest.Check(p.publish("handover.json", false, relays[:2]...))
		relays[3].WaitForEpoch(2)
	})
}

// The publishers skip handover 2, and publish it after their epoch 3.
func TestLateHandoverStrandsNoRestartedRelay(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"after an epoch": false, "after another handover": true}, func(_ *testing.T, mesh *relaytest.Mesh, isHandover bool) {
		relays, users := mesh.Start(4)
		p, key := publisher{mesh}, "publisher.key"
		snapshot := relaytest.Must(os.ReadFile(mesh.GetPath("graph.snapshot")))
		publishNext := func(number int, arguments ...string) {
			mesh.Graph.AddNewcomer()
			mesh.ImportGraph()
			p.sign(key, append(arguments, "--activate-in", "1s", "--out", fmt.Sprint(number, ".json"))...)
			relaytest.Check(p.publish(fmt.Sprint(number, ".json"), true, relays[0]))
			for _, relay := range relays {
				relaytest.FinishWithin(40*time.Second, func() { relay.WaitForEpoch(uint64(number)) })
			}
		}
		p.sign(key, "--successor", p.generateKey("abandoned.key"), "--activate-in", "1s", "--out", "2.json")
		number := 3
		if isHandover {
			publishNext(3, "--previous", "epoch.json", "--number", "3", "--successor", p.generateKey("successor.key"))
			key, number = "successor.key", 4
			publishNext(4, "--previous", "3.json")
		} else {
			publishNext(3, "--previous", "epoch.json", "--number", "3")
		}
		relaytest.Check(os.WriteFile(mesh.GetPath("graph.snapshot"), snapshot, 0o600))
		_ = p.publish("2.json", true, relays[0]) // it may be refused
		time.Sleep(5 * time.Second)
		relays[3].Restart()
		users[0].DeliverAtOnce(users[3], "after the restart")
		publishNext(number + 1)
		users[0].DeliverAtOnce(users[3], "in the next epoch")
	})
}
