package storage

// Invariant: whatever interrupts a start, a relay concludes nothing from silence. The faults are seeded.

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

const startSeedCount = 12

func runStartSeeds(t *testing.T, test func(*testing.T, *relaytest.Mesh, *rand.Rand)) {
	for seed := range uint64(startSeedCount) {
		relaytest.RunSubtest(t, fmt.Sprint(seed), func(t *testing.T, mesh *relaytest.Mesh) { test(t, mesh, rand.New(rand.NewPCG(seed, 0))) })
	}
}

// sleepRandomly sleeps for 1 ms times a power of two below 2^exponentLimit.
func sleepRandomly(random *rand.Rand, exponentLimit int) {
	time.Sleep(time.Millisecond << random.IntN(exponentLimit))
}

func TestEveryConfirmedAccountOutlastsTheDiskOfAnInterruptedFirstStart(t *testing.T) {
	runStartSeeds(t, func(t *testing.T, mesh *relaytest.Mesh, random *rand.Rand) {
		mesh.Start(3)
		home := mesh.AddRelay()
		mesh.Partition(home)
		home.Start()
		var confirmed []string
		var backup relaytest.Backup
		for index := 0; len(confirmed) < 1+random.IntN(3); index++ {
			if relaytest.HasProblem(home, "confirm-first-start") {
				if len(confirmed) > 0 {
					t.Fatalf("the relay takes this start for its first, but has confirmed the accounts %q", confirmed)
				}
				relaytest.Must(home.RunCommand("confirm-first-start"))
			}
			switch sleepRandomly(random, 13); random.IntN(5) {
			case 0:
				mesh.Partition(home)
			case 1:
				mesh.Heal()
			case 2:
				home.Kill()
				home.Start()
			default:
				if handle := fmt.Sprint("created", index); relaytest.GetError(home.RunCommand("account", "create", handle)) == nil {
					if confirmed = append(confirmed, handle); len(confirmed) == 1 {
						backup = home.Keys.BackUp()
					}
				}
			}
		}
		home.LosePower()
		home.Data.Wipe()
		backup.Restore()
		mesh.Heal()
		home.Restart()
		for _, handle := range confirmed {
			relaytest.WaitUntil(handle+" is hosted again", func() bool { return home.ListAccounts()[handle].Account == handle })
		}
	})
}

func TestSearchForShardsEndsOnlyOnceEveryRelayHasAnswered(t *testing.T) {
	runStartSeeds(t, func(t *testing.T, mesh *relaytest.Mesh, random *rand.Rand) {
		relays, _ := mesh.Start(4 + random.IntN(4))
		home, silent := relays[1], relays[2+random.IntN(len(relays)-2)]
		time.Sleep(time.Minute)
		home.Stop()
		silence := [][2]func(){{silent.Kill, silent.Start}, {silent.Pause, silent.Resume}, {func() { mesh.Partition(silent) }, mesh.Heal}}[random.IntN(3)]
		silence[0]()
		relaytest.Check(os.WriteFile(filepath.Join(home.Keys.Path, "shard-search.pending"), nil, 0o600))
		for range 1 + random.IntN(3) {
			[]func(){home.Kill, home.LosePower}[random.IntN(2)]()
			if home.Start(); relaytest.Poll(time.Second<<random.IntN(9), home.IsReady) {
				t.Fatalf("the search has ended without an answer from %s", silent)
			}
		}
		silence[1]()
		relaytest.WaitWithin(10*time.Minute, "the search ends without the operator", home.IsReady)
	})
}
