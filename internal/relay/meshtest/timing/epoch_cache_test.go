package timing

// Invariant: the epoch cache can be erased or damaged at any time. Every file is then downloaded or computed again.

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func listCacheFiles(relay *relaytest.Relay, pattern string) []string {
	paths := relaytest.Must(filepath.Glob(filepath.Join(relay.Data.Path, "cache", pattern)))
	if len(paths) == 0 {
		relaytest.Failf("the cache of %s has no file %q", relay, pattern)
	}
	return paths
}

func eraseCache(relay *relaytest.Relay) {
	for _, path := range listCacheFiles(relay, "*") {
		relaytest.Check(os.RemoveAll(path))
	}
}

func damageBaseSnapshot(relay *relaytest.Relay) {
	file := relaytest.Must(os.OpenFile(listCacheFiles(relay, "*.snapshot")[0], os.O_RDWR, 0))
	defer file.Close()
	content := relaytest.Must(io.ReadAll(file))
	offset := bytes.Index(content, []byte("filler17"))
	relaytest.Must(file.WriteAt([]byte{content[offset] ^ 1}, int64(offset)))
}

func TestPublisherRecoversFromALossOfTheBootstrapRelaysCache(t *testing.T) {
	relaytest.RunTable(t, map[string]func(*relaytest.Relay){"erased": eraseCache, "damaged": damageBaseSnapshot}, func(_ *testing.T, mesh *relaytest.Mesh, damageCache func(*relaytest.Relay)) {
		relays, _ := mesh.Start(4)
		snapshot := mesh.GetPath("graph.snapshot")
		publishRevision := func() (number uint64, err error) { // as the documented timer does
			mesh.Graph.AddNewcomer()
			mesh.ImportGraph("--previous", snapshot)
			number = mesh.SignEpoch("--activate-in", "1s")
			_, err = mesh.RunCommand("epoch", "publish", mesh.GetPath("epoch.json"), "--snapshot", snapshot, "--relay", relays[0].GetEndpoint(), "--wait", "--timeout", "40s")
			return number, err
		}
		relaytest.Must(publishRevision())
		damageCache(relays[0])
		for range 2 {
			if relaytest.GetError(publishRevision()) != nil {
				time.Sleep(20 * time.Second)
			}
		}
		number := relaytest.Must(publishRevision())
		for _, relay := range relays {
			relaytest.FinishWithin(time.Second, func() { relay.WaitForEpoch(number) })
		}
	})
}

func TestRelayWithAnErasedCacheLoadsAnEpochWithTheSameSnapshot(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		eraseCache(relays[2])
		mesh.SignEpoch("--activate-in", "1s", "--number", "2")
		mesh.UploadEpoch(relays[0])
		relaytest.FinishWithin(90*time.Second, func() { relays[2].WaitForEpoch(2) })
		users[1].DeliverAtOnce(users[2], "in epoch 2")
	})
}
