package route

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/link"
)

// drawAddress draws a uniform angle and the radius of a power-law follower count.
func drawAddress(random *rand.Rand) geometry.Address {
	followers := min(math.Pow(1-random.Float64(), -1/1.3)*8, 1e6)
	return geometry.Address{
		Radius: geometry.DiskRadius - geometry.Radius(0.5*math.Log(followers)*float64(geometry.RadiusUnit)),
		Angle:  geometry.Angle(random.Uint32()),
	}
}

func drawEntry(random *rand.Rand, peerCount int) Entry {
	account, address, peer := graph.Index(random.Uint32()), drawAddress(random), random.IntN(peerCount)
	return Entry{account, address, link.Peer(peer), Host(peer), Flags(random.IntN(16))}
}

func buildTable(random *rand.Rand, entryCount, peerCount int) *Table {
	table := &Table{}
	for range entryCount {
		table.Put(drawEntry(random, peerCount))
	}
	return table
}

func TestTableMatchesMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	table, model := &Table{}, map[geometry.Angle]Entry{}
	var addresses []geometry.Address
	for step := range 20000 {
		switch choice := random.IntN(1000); {
		case choice < 700 || len(addresses) == 0:
			entry := drawEntry(random, 4)
			table.Put(entry)
			model[entry.Address.Angle], addresses = entry, append(addresses, entry.Address)
		case choice < 997:
			address := addresses[len(addresses)-1-random.IntN(min(len(addresses), 500))]
			actual, found := table.Get(address)
			if expected, exists := model[address.Angle]; actual != expected || found != exists {
				t.Fatalf("step %d: Get = %v, %t, expected %v, %t", step, actual, found, expected, exists)
			}
			table.Delete(address)
			delete(model, address.Angle)
		default:
			limit := link.Peer(random.IntN(4))
			table.DeleteFunc(func(entry Entry) bool { return entry.Peer <= limit })
			maps.DeleteFunc(model, func(_ geometry.Angle, entry Entry) bool { return entry.Peer <= limit })
		}
		if step%50 == 0 {
			checkRingOrder(t, table, model, geometry.Angle(random.Uint32()))
			checkRingOrder(t, table, model, addresses[len(addresses)-1].Angle)
		}
	}
}

func checkRingOrder(t *testing.T, table *Table, model map[geometry.Angle]Entry, start geometry.Angle) {
	t.Helper()
	rising := slices.SortedFunc(maps.Values(model), func(a, b Entry) int {
		return cmp.Compare(a.Address.Angle-start, b.Address.Angle-start)
	})
	falling := slices.SortedFunc(maps.Values(model), func(a, b Entry) int {
		return cmp.Compare(start-a.Address.Angle, start-b.Address.Angle)
	})
	if table.Len() != len(model) || !slices.Equal(slices.Collect(table.Clockwise(start)), rising) ||
		!slices.Equal(slices.Collect(table.Counterclockwise(start)), falling) {
		t.Fatalf("ring order from angle %d differs from the model's %d entries", start, len(model))
	}
}

// scanNextHop is the forwarding rule written as a scan of every entry.
func scanNextHop(entries []Entry, address geometry.Address, progress Progress) (Entry, Progress, bool) {
	target := geometry.NewTarget(address)
	measureDistance := func(entry Entry) uint64 { return uint64(target.DistanceFrom(entry.Address)) }
	measureGap := func(entry Entry) uint64 { return uint64(geometry.AngularGap(entry.Address.Angle, address.Angle)) }
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Compare(measureDistance(a), measureDistance(b)) })
	hostedGap, hostedDistance := uint64(unbounded), uint64(unbounded)
	for _, entry := range entries {
		if entry.Peer == link.NoPeer {
			hostedGap, hostedDistance = min(hostedGap, measureGap(entry)), min(hostedDistance, measureDistance(entry))
		}
	}
	if progress.Mode == Greedy {
		for _, entry := range entries {
			if measureGap(entry) < hostedGap && measureDistance(entry) < min(progress.Bound, hostedDistance) {
				return entry, Progress{Greedy, measureDistance(entry)}, true
			}
		}
		progress = Start(Recovery)
	}
	progress.Bound = min(progress.Bound, hostedGap)
	for _, entry := range entries {
		if measureGap(entry) < progress.Bound {
			return entry, Progress{Recovery, measureGap(entry)}, true
		}
	}
	return Entry{}, progress, false
}

func TestNextHopMatchesScan(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	usable := func(peer link.Peer) bool { return peer%3 != 2 }
	type outcome struct {
		mode  Mode
		found bool
	}
	outcomes := map[outcome]int{}
	for _, entryCount := range []int{0, 1, 2, 5, 64, 65, 1000} {
		table := buildTable(random, entryCount, 8)
		entries := slices.DeleteFunc(slices.Collect(table.All()), func(entry Entry) bool { return !usable(entry.Peer) })
		for range 400 {
			target := drawAddress(random)
			if len(entries) > 0 && random.IntN(10) == 0 {
				target = entries[random.IntN(len(entries))].Address
			}
			progress := Start(Mode(random.IntN(2)))
			for found := true; found; {
				expected, expectedProgress, expectedFound := scanNextHop(entries, target, progress)
				var actual Entry
				actual, progress, found = table.NextHop(target, progress, usable)
				if actual != expected || progress != expectedProgress || found != expectedFound {
					t.Fatalf("%d entries, target %v: got %v %v, expected %v %v", entryCount, target, actual, progress, expected, expectedProgress)
				}
				outcomes[outcome{progress.Mode, found}]++
			}
		}
	}
	if len(outcomes) != 3 {
		t.Errorf("outcomes = %v, expected greedy hops, recovery hops and dead ends", outcomes)
	}
}

func TestNextHopSkipsHubThatIsFartherInAngleThanHostedAccount(t *testing.T) {
	target := geometry.Address{Radius: geometry.DiskRadius}
	neighbour := Entry{Account: 1, Peer: 1, Host: 1, Address: geometry.Address{Radius: geometry.DiskRadius, Angle: 2 << 24}}
	var table Table
	table.Put(neighbour)
	table.Put(Entry{Account: 2, Peer: link.NoPeer, Address: geometry.Address{Radius: geometry.DiskRadius, Angle: 3 << 24}})
	table.Put(Entry{Account: 3, Peer: 2, Address: geometry.Address{Radius: geometry.DiskRadius - 4*geometry.RadiusUnit, Angle: 4 << 24}})
	if actual, _, _ := table.NextHop(target, Start(Greedy), func(link.Peer) bool { return true }); actual != neighbour {
		t.Errorf("next hop = %v, expected %v: the hub's ring route returns to this relay", actual, neighbour)
	}
}

func TestEntriesFollowTheBindingOfTheirHost(t *testing.T) {
	var table Table
	entry := Entry{Account: 1, Host: 3, Address: geometry.Address{Radius: geometry.DiskRadius, Angle: 7}}
	table.Put(entry)
	for _, peer := range []link.Peer{Unbound, 9, Unbound, 2} {
		table.Bind(entry.Host, peer)
		entry.Peer = peer
		_, isReturned := table.Get(entry.Address)
		next, _, isRouted := table.NextHop(entry.Address, Start(Greedy), func(link.Peer) bool { return true })
		isListed := len(slices.Collect(table.All())) == 1
		if expected := peer != Unbound; isReturned != expected || isListed != expected || isRouted != expected || isRouted && next != entry {
			t.Errorf("peer %d: returned %t, listed %t, routed %t to %+v, expected %t", peer, isReturned, isListed, isRouted, next, expected)
		}
		if stored, _ := table.GetStored(entry.Address); stored != entry {
			t.Errorf("the stored entry is %+v, expected %+v", stored, entry)
		}
	}
}

func TestSearchWithoutUsablePeersIsBounded(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 5))
	table, callCount := buildTable(random, 50_000, 100), 0
	table.NextHop(drawAddress(random), Start(Recovery), func(link.Peer) bool {
		callCount++
		return false
	})
	if limit := 2*(MaxUnusableEntries+maxChunkSize) + 1; callCount > limit {
		t.Errorf("the search examined %d entries, expected at most %d", callCount, limit)
	}
}

func TestNextHopDoesNotAllocate(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	table := buildTable(random, 1000, 4)
	excluded := link.Peer(3)
	allocations := testing.AllocsPerRun(100, func() {
		table.NextHop(drawAddress(random), Start(Greedy), func(peer link.Peer) bool { return peer != excluded })
	})
	if allocations != 0 {
		t.Errorf("allocations = %v, expected 0", allocations)
	}
}

func BenchmarkNextHopInFullTable(b *testing.B) {
	random := rand.New(rand.NewPCG(4, 4))
	table := buildTable(random, 700+8192+49152, 2300)
	targets := make([]geometry.Address, 1<<16)
	for index := range targets {
		targets[index] = drawAddress(random)
	}
	b.ReportAllocs()
	for index := 0; b.Loop(); index++ {
		table.NextHop(targets[index%len(targets)], Start(Greedy), func(link.Peer) bool { return true })
	}
}
