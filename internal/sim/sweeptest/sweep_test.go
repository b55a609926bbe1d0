package sweeptest

import (
	"flag"
	"testing"

	"mosaiccommons.example/hypermesh/internal/sim"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestRandomScenariosKeepEveryPromise")
	seedCount = flag.Int("seeds", 100, "number of seeds in TestRandomScenariosKeepEveryPromise")
)

func TestRandomScenariosKeepEveryPromise(t *testing.T) {
	count := *seedCount
	if testing.Short() {
		count = 10
	}
	sweep, err := sim.RunSweep(t.Context(), *firstSeed, count, sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	sweep.WriteText(t.Output())
	if err := sweep.Err(); err != nil {
		t.Fatal(err)
	}
	for _, key := range []string{
		"forward_detours", "forward_transits.delivery", "replica_failovers", "link_closed.replaced", "delivery_overdue_messages_delivered",
		"sim_accounts_moved_to_added_shards", "sim_commands_interrupted", "sim_sign_ups",
	} {
		if sweep.Counters[key] == 0 {
			t.Errorf("counter %s is 0: the scenarios do not exercise it", key)
		}
	}
}
