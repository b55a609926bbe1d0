package embed

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"mosaiccommons.example/hypermesh/internal/fixed"
	"mosaiccommons.example/hypermesh/internal/geometry"
	"mosaiccommons.example/hypermesh/internal/graph"
)

func (g *testGraph) reviseSnapshot(t testing.TB, previous *graph.Snapshot) *graph.Snapshot {
	t.Helper()
	revised, err := graph.Revise(previous, g.buildSnapshot(t))
	if err != nil || revised.RevisionCount() != previous.RevisionCount()+1 {
		t.Fatalf("got error %v, or no further revision", err)
	}
	return revised
}

// changeCircleGraph makes revision number of the test vectors in docs/reference/embedding.md, from a graph
// that began with accountCount accounts.
func (g *testGraph) changeCircleGraph(accountCount, number int) {
	for index, follow := range g.follows {
		if follow[0] < accountCount && follow[0]%50 == number {
			g.follows[index][1] = (follow[1] + accountCount/2) % accountCount
		}
	}
	g.stakes[number] = uint64(number * number % 11)
	for range accountCount / 20 {
		added := len(g.stakes)
		g.stakes = append(g.stakes, getMixedStake(added))
		g.follows = append(g.follows, [2]int{added, added % 3 * 64}, [2]int{added, added % 7 * (added - 1) / 6})
	}
}

func buildRevisions(t testing.TB, accountCount, revisionCount int) *graph.Snapshot {
	g := newCircleGraph(accountCount, getMixedStake)
	snapshot := g.buildSnapshot(t)
	for number := 1; number <= revisionCount; number++ {
		g.changeCircleGraph(accountCount, number)
		snapshot = g.reviseSnapshot(t, snapshot)
	}
	return snapshot
}

// These digests are also in docs/reference/embedding.md. A change to one of them needs a new Version.
func TestGoldenDigestsOfRevisions(t *testing.T) {
	for size, expected := range map[[2]int]string{
		{1000, 1}:   "b148622b483c9b82ac8ad4c7a50430ebcde5eebcabdcd7718c57be9c9fe35f78",
		{1000, 20}:  "8388aae1e5c6e69fd4f74777d19faa36ca017873daf9fe71654c42b0f93b9474",
		{40_000, 3}: "1ba5cfb0936182f2e3382ad7a03c2d33ad4afbbf3f926fc8607c65edb14d8153",
	} {
		for _, workerCount := range []int{1, 7} {
			if digest := embedSnapshot(t, buildRevisions(t, size[0], size[1]), workerCount).Digest(); digest.String() != expected {
				t.Errorf("%v, %d workers: digest %s, expected %s", size, workerCount, digest, expected)
			}
		}
	}
}

func assertExactRadii(t *testing.T, revised embedding) {
	t.Helper()
	flat, err := revised.snapshot.Flatten()
	if err != nil {
		t.Fatal(err)
	}
	fresh := embedSnapshot(t, flat, 0)
	if err := revised.Verify(); err != nil || revised.Len() != revised.snapshot.AccountCount() {
		t.Fatalf("table has %d addresses for %d accounts, Verify: %v", revised.Len(), revised.snapshot.AccountCount(), err)
	}
	for account := range graph.Index(flat.AccountCount()) {
		index, _ := revised.snapshot.FindID(flat.ID(account))
		if actual, expected := revised.Address(index).Radius, fresh.Address(account).Radius; actual != expected {
			t.Fatalf("account %s has radius %d, expected %d", flat.Handle(account), actual, expected)
		}
	}
}

func TestRadiiEqualThoseOfAFreshEmbedding(t *testing.T) {
	g := &testGraph{}
	snapshot := g.buildSnapshot(t)
	for _, change := range []func(){
		func() { *g = *newEmptyGraph(3, makeConstantStake(0)) },
		func() { *g = *newCircleGraph(300, makeConstantStake(0)) },
		func() { g.stakes[5] = 1 }, // the only staked account
		func() { g.changeCircleGraph(300, 1) },
		func() { g.stakes[7] = 1 << 63 }, // rescales every weight
		func() { *g = *newCircleGraph(200, getMixedStake) },
		func() { *g = *newCircleGraph(400, makeConstantStake(3)) },
		func() { g.follows = nil },
		func() { *g = testGraph{} },
	} {
		change()
		snapshot = g.reviseSnapshot(t, snapshot)
		assertExactRadii(t, embedSnapshot(t, snapshot, 0))
	}
}

func TestUpdaterResumesFromAnyTableAndAnyOlderTotals(t *testing.T) {
	const revisionCount = 6
	snapshot, directory := buildRevisions(t, 1000, revisionCount), t.TempDir()
	base := embedSnapshot(t, snapshot.Base(), 0)
	totals := ComputeTotals(base.snapshot, base.Table)
	updater, snapshots, tables := NewUpdater(base.Table, totals), []*graph.Snapshot{base.snapshot}, []*Table{base.Table}
	storeTotals := func(hash graph.Hash) error {
		var file bytes.Buffer
		_ = totals.Encode(&file, hash) // a buffer cannot fail
		return os.WriteFile(filepath.Join(directory, hash.String()), file.Bytes(), 0o600)
	}
	checkError := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	checkError(storeTotals(base.snapshot.Hash()))
	checkError(snapshot.ReplayRevisions(func(after *graph.Snapshot, revision *graph.Revision) error {
		updater.ApplyRevision(after, revision)
		snapshots, tables = append(snapshots, after), append(tables, updater.BuildTable())
		return storeTotals(after.Hash())
	}))
	for tableNumber := range revisionCount {
		for totalsNumber, stored := range snapshots[:tableNumber+1] {
			totals, err := ReadTotals(filepath.Join(directory, stored.Hash().String()), stored.Hash())
			checkError(err)
			for _, revision := range snapshot.Revisions()[totalsNumber:tableNumber] {
				totals.AddRevision(revision)
			}
			resumed := NewUpdater(tables[tableNumber], totals)
			resumed.ApplyRevision(snapshots[tableNumber+1], snapshot.Revisions()[tableNumber])
			if !bytes.Equal(resumed.BuildTable().data, tables[tableNumber+1].data) {
				t.Fatalf("table %d and totals %d give another table", tableNumber, totalsNumber)
			}
		}
	}
}

func TestOnlyAccountsThatChangeNeighbourhoodMove(t *testing.T) {
	const accountCount, relocated, widened, joined = 4000, 1001, 2001, 3001
	g := newCircleGraph(accountCount, makeConstantStake(1))
	before := g.computeEmbedding(t)
	g.stakes = append(g.stakes, 1)
	g.follows = slices.DeleteFunc(g.follows, func(follow [2]int) bool { return follow[0] == relocated })
	for _, follow := range g.follows[10*(joined-1):][:10] {
		g.follows = append(g.follows, [2]int{relocated, follow[1]}, [2]int{accountCount, follow[1]})
	}
	g.follows = append(g.follows, [2]int{widened, 0})
	after := embedSnapshot(t, g.reviseSnapshot(t, before.snapshot), 0)
	for number := range accountCount {
		if number != relocated && after.getAddress(number).Angle != before.getAddress(number).Angle {
			t.Errorf("account %d moved", number)
		}
	}
	for _, number := range []int{relocated, accountCount} {
		if gap := geometry.AngularGap(after.getAddress(number).Angle, after.getAddress(joined).Angle); gap > fullTurn/20 {
			t.Errorf("account %d is %d from its new neighbourhood, expected at most %d", number, gap, fullTurn/20)
		}
	}
}

func TestNewAccountsWithoutStakeMoveAndSurroundNobody(t *testing.T) {
	const accountCount, freeCount, victim = 2000, 1500, 777
	g := newCircleGraph(accountCount, makeConstantStake(1))
	before := g.computeEmbedding(t)
	snapshot := before.snapshot
	for range 3 {
		for range freeCount / 3 {
			g.stakes, g.follows = append(g.stakes, 0), append(g.follows, [2]int{len(g.stakes), victim})
		}
		snapshot = g.reviseSnapshot(t, snapshot)
	}
	after := embedSnapshot(t, snapshot, 0)
	overflow, runLength := ComputeTotals(before.snapshot, before.Table).overflow, 0
	for rank := range after.Len() {
		account := after.AccountAtRank(rank)
		isFree, isInOverflow := account >= accountCount, overflow.contains(uint32(after.Address(account).Angle))
		runLength++
		if !isFree || isInOverflow {
			runLength = 0
		}
		if runLength > gapCapacityFactor || !isFree && (isInOverflow || after.Address(account) != before.Address(account)) {
			t.Fatalf("account %d moved, is misplaced, or ends a run of %d free accounts", account, runLength)
		}
	}

	for number := accountCount; number < len(g.stakes); number++ {
		g.stakes[number] = 1
	}
	staked := embedSnapshot(t, g.reviseSnapshot(t, snapshot), 0)
	for account := range graph.Index(staked.Len()) {
		if overflow.contains(uint32(staked.Address(account).Angle)) {
			t.Fatalf("account %d has a stake and is in the overflow arc", account)
		}
	}
}

func TestInsertionSkipsTakenAnglesAndWrapsAround(t *testing.T) {
	const last = fullTurn - 1
	u := &Updater{states: make([]nodeState, 8), ring: []sortKey{newSortKey(0, 0), newSortKey(6, 1), newSortKey(7, 2), newSortKey(last, 3)}}
	u.insertAccounts([]sortKey{newSortKey(last, 4), newSortKey(5, 6), newSortKey(5, 5), newSortKey(last, 7)})
	expected := []sortKey{newSortKey(0, 0), newSortKey(1, 4), newSortKey(2, 7), newSortKey(5, 5), newSortKey(6, 1), newSortKey(7, 2), newSortKey(8, 6), newSortKey(last, 3)}
	if !slices.Equal(u.ring, expected) || u.states[6].angle != 8 || u.states[7].angle != 2 {
		t.Fatalf("ring is %x, expected %x", u.ring, expected)
	}
}

func TestPatchAnswersLikeTheWholeTable(t *testing.T) {
	directory := t.TempDir()
	getPath := func(hash graph.Hash) string { return filepath.Join(directory, hash.String()) }
	addresses := make([]geometry.Address, 640)
	drawAddress := func(seed uint64) geometry.Address {
		return geometry.Address{Radius: geometry.DiskRadius - geometry.Radius(seed%20_000), Angle: geometry.Angle(fixed.Hash(seed))}
	}
	for account := range addresses {
		addresses[account] = drawAddress(uint64(account))
	}
	var previous *Table
	patchCount := 0
	for number := range byte(40) {
		for index := range uint64(4) {
			seed := 1000*uint64(number+1) + index
			addresses[fixed.Hash(^seed)%uint64(len(addresses))] = drawAddress(seed)
		}
		addresses = append(addresses, drawAddress(1<<20+uint64(number)))
		whole, err := NewTable(graph.Hash{number}, addresses)
		if err != nil {
			t.Fatal(err)
		}
		file := bytes.NewBuffer(whole.data)
		if previous != nil {
			file = new(bytes.Buffer)
			_ = whole.WriteUpdate(file, previous) // a buffer cannot fail
		}
		if err := os.WriteFile(getPath(whole.snapshotHash), file.Bytes(), 0o600); err != nil {
			t.Fatal(err)
		}
		if previous, err = OpenUpdate(whole.snapshotHash, getPath); err != nil {
			t.Fatal(err)
		}
		defer previous.Close()
		if err := previous.Verify(); err != nil || previous.Len() != whole.Len() || previous.Digest() != whole.Digest() {
			t.Fatalf("table %d has another length or digest, or error %v", number, err)
		}
		for account := range graph.Index(whole.Len()) {
			if rank := whole.Rank(account); previous.Address(account) != whole.Address(account) || previous.Rank(account) != rank || previous.AccountAtRank(rank) != account {
				t.Fatalf("account %d differs in table %d", account, number)
			}
		}
		if previous.patch != nil {
			patchCount++
		}
	}
	if patchCount < 30 || patchCount > 37 {
		t.Fatalf("%d of 40 tables are patches, expected a whole table about every ninth", patchCount)
	}
}

func TestNoMoreAccountsMoveThanChangeTheirFollows(t *testing.T) {
	const hubCount, leavesPerHub = 40, 50
	g := newCircleGraph(hubCount, makeConstantStake(1))
	for leaf := range hubCount * leavesPerHub {
		g.stakes, g.follows = append(g.stakes, 1), append(g.follows, [2]int{leaf % hubCount, hubCount + leaf})
	}
	before := g.computeEmbedding(t)
	for index, follow := range g.follows { // two hubs exchange their leaves
		if follow[0]%(hubCount/2) == 0 && follow[1] >= hubCount {
			g.follows[index][0] = hubCount/2 - follow[0]
		}
	}
	after, movedCount := embedSnapshot(t, g.reviseSnapshot(t, before.snapshot), 0), 0
	for account := range graph.Index(before.Len()) {
		if after.Address(account).Angle != before.Address(account).Angle {
			movedCount++
		}
	}
	if movedCount != 2 {
		t.Fatalf("%d accounts moved, expected 2", movedCount)
	}
}
