package graph

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"mosaiccommons.example/hypermesh/internal/identity"
)

// model is the naive form of a graph.
type model struct {
	accounts []Account
	follows  [][2]identity.AccountID // may name absent accounts, which buildSnapshot skips
}

func (m *model) addRandomAccounts(random *rand.Rand, count int) {
	for range count {
		handle := fmt.Sprintf("user%d", random.Uint64())
		m.accounts = append(m.accounts, Account{identity.DeriveAccountID(handle), handle, identity.PublicKey{byte(random.IntN(3))}, random.Uint64() >> random.IntN(65)})
	}
}

func (m *model) addRandomFollows(random *rand.Rand, count int) {
	for range min(count, count*len(m.accounts)) {
		followee := random.IntN(1 + random.IntN(len(m.accounts)))
		m.follows = append(m.follows, [2]identity.AccountID{m.accounts[random.IntN(len(m.accounts))].ID, m.accounts[followee].ID})
	}
}

func newRandomModel(seed uint64, accountCount, followCount int) (*model, *rand.Rand) {
	m, random := new(model), rand.New(rand.NewPCG(seed, 0))
	m.addRandomAccounts(random, accountCount)
	m.addRandomFollows(random, followCount)
	return m, random
}

func (m *model) newBuilder() *Builder {
	builder, ordinals := new(Builder), map[identity.AccountID]int{}
	for _, account := range m.accounts {
		ordinals[account.ID] = builder.AddAccount(account)
	}
	for _, pair := range m.follows {
		follower, hasFollower := ordinals[pair[0]]
		if followee, hasFollowee := ordinals[pair[1]]; hasFollower && hasFollowee {
			builder.AddFollow(follower, followee)
		}
	}
	return builder
}

func (m *model) buildSnapshot(t testing.TB) *Snapshot {
	t.Helper()
	snapshot, err := m.newBuilder().Build()
	if err != nil {
		t.Fatal(err)
	}
	return snapshot
}

func TestSnapshotMatchesModel(t *testing.T) {
	for accountCount := range 70 {
		m, _ := newRandomModel(uint64(accountCount), accountCount, 5*accountCount)
		snapshot := m.buildSnapshot(t)
		if err := snapshot.Validate(); err != nil || snapshot.AccountCount() != accountCount {
			t.Fatalf("%d accounts: got %d accounts and error %v", accountCount, snapshot.AccountCount(), err)
		}
		follows, followers := map[Index][]Index{}, map[Index][]Index{}
		for _, pair := range m.follows {
			follower, _ := snapshot.FindID(pair[0])
			if followee, _ := snapshot.FindID(pair[1]); followee != follower {
				follows[follower], followers[followee] = append(follows[follower], followee), append(followers[followee], follower)
			}
		}
		sortUnique := func(row []Index) []Index { return slices.Compact(slices.Sorted(slices.Values(row))) }
		for _, expected := range m.accounts {
			index, _ := snapshot.FindID(expected.ID)
			if byHandle, found := snapshot.FindHandle(expected.Handle); !found || byHandle != index || snapshot.Account(index) != expected {
				t.Fatalf("account %d is %v, expected %v", index, snapshot.Account(index), expected)
			}
			if !slices.Equal(snapshot.Follows(index), sortUnique(follows[index])) || !slices.Equal(snapshot.Followers(index), sortUnique(followers[index])) {
				t.Fatalf("%d accounts: account %d has wrong follows or followers", accountCount, index)
			}
		}
		_, foundID := snapshot.FindID(identity.DeriveAccountID("absent"))
		if _, foundHandle := snapshot.FindHandle("absent"); foundID || foundHandle {
			t.Fatal("found an absent account")
		}
	}
}

func TestBytesAreIndependentOfInsertionOrder(t *testing.T) {
	m, random := newRandomModel(1, 3000, 2*followChunkLength)
	expected := m.buildSnapshot(t)
	slices.Reverse(m.accounts)
	m.follows = append(m.follows, m.follows[:1000]...)
	random.Shuffle(len(m.follows), func(i, j int) { m.follows[i], m.follows[j] = m.follows[j], m.follows[i] })
	actual, err := m.newBuilder().BuildFile(filepath.Join(t.TempDir(), "snapshot"))
	if err != nil {
		t.Fatal(err)
	}
	defer actual.Close()
	if actual.ReleasePages(); !bytes.Equal(actual.Bytes(), expected.Bytes()) {
		t.Fatal("bytes depend on the insertion order")
	}
}

func TestFormatIsStable(t *testing.T) {
	builder := Builder{TestKeys: true}
	alice, bob := builder.AddAccount(Account{Handle: "alice", Stake: 5}), builder.AddAccount(Account{Handle: "bob", PublicKey: identity.PublicKey{1}})
	builder.AddFollow(alice, bob)
	snapshot, err := builder.Build()
	if err != nil {
		t.Fatal(err)
	}
	if expected := "50cc4213b6be2b83fa684e2d23261144101e42b7eed05e33c2a40b203ebce6e5"; snapshot.Hash().String() != expected || !snapshot.HasTestKeys() {
		t.Fatalf("hash is %s, expected %s", snapshot.Hash(), expected)
	}
}

func TestBuildRejectsInvalidAccounts(t *testing.T) {
	id := identity.AccountID{1}
	for expected, accounts := range map[string][]Account{
		"two accounts have the handle": {{ID: id, Handle: "a"}, {Handle: "a"}},
		"equal or descending IDs":      {{ID: id, Handle: "a"}, {ID: id, Handle: "b"}},
		"handle is empty":              {{}},
		"control character":            {{Handle: "a\x1b"}},
		"not valid UTF-8":              {{Handle: "\xff"}},
		"the limit is 255":             {{Handle: strings.Repeat("a", 256)}},
	} {
		if _, err := (&model{accounts: accounts}).newBuilder().Build(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v, expected %q", err, expected)
		}
	}
}

// checkAcceptedOnlyIfCanonical repairs the hash of data, as a forger would, and checks that a snapshot
// that then validates is exactly what a Builder writes for its graph.
func checkAcceptedOnlyIfCanonical(t *testing.T, data []byte) {
	if end := len(data) - sha256.Size; end > 0 {
		hash := sha256.Sum256(data[:end])
		data = append(data[:end:end], hash[:]...)
	}
	snapshot, err := FromBytes(data)
	if err != nil || snapshot.Validate() != nil {
		return
	}
	var m model
	for index := range Index(snapshot.AccountCount()) {
		m.accounts = append(m.accounts, snapshot.Account(index))
		for _, follower := range snapshot.Followers(index) {
			m.follows = append(m.follows, [2]identity.AccountID{snapshot.ID(follower), snapshot.ID(index)})
		}
	}
	getSections := func(data []byte) []byte { return data[headerSize : len(data)-sha256.Size] }
	if _, hasZeroID := snapshot.FindID(identity.AccountID{}); !hasZeroID && !bytes.Equal(getSections(m.buildSnapshot(t).Bytes()), getSections(data)) {
		t.Fatal("a snapshot that is not canonical passed validation")
	}
}

func TestValidateDetectsEveryBitFlip(t *testing.T) {
	m, _ := newRandomModel(2, 7, 20)
	original := m.buildSnapshot(t).Bytes()
	for bit := range 8 * len(original) {
		damaged := slices.Clone(original)
		damaged[bit/8] ^= 1 << (bit % 8)
		if snapshot, err := FromBytes(damaged); err == nil && (snapshot.VerifyHash() == nil || !errors.Is(snapshot.Validate(), ErrCorrupt)) {
			t.Fatalf("flipping bit %d was not detected", bit)
		}
		checkAcceptedOnlyIfCanonical(t, damaged)
	}
}

// Swapping two words keeps every count and sum, unlike a bit flip.
func TestValidateDetectsSwappedWords(t *testing.T) {
	m, _ := newRandomModel(5, 7, 20)
	snapshot := m.buildSnapshot(t)
	original := snapshot.Bytes()
	for first := int(snapshot.header.computeSectionOffset(sectionHandleOffsets)); first < len(original)-sha256.Size; first += 4 {
		for second := first + 4; second < len(original)-sha256.Size; second += 4 {
			damaged := slices.Clone(original)
			copy(damaged[first:], original[second:second+4])
			copy(damaged[second:], original[first:first+4])
			checkAcceptedOnlyIfCanonical(t, damaged)
		}
	}
}

func TestValidateChecksRowsAtChunkBoundaries(t *testing.T) {
	const accountCount = 2*rowsPerCheck + 1
	m, _ := newRandomModel(6, accountCount, 20*accountCount)
	original := m.buildSnapshot(t).Bytes()
	incrementTarget := func(a adjacency, row Index) {
		a.targets[min(int(a.offsets[row]), len(a.targets)-1)]++
	}
	for name, corruptRow := range map[string]func(s *Snapshot, row Index){
		"ID":           func(s *Snapshot, row Index) { s.ids[row] = s.ids[row-1] },
		"ID bucket":    func(s *Snapshot, row Index) { s.idBuckets[row]-- },
		"handle":       func(s *Snapshot, row Index) { s.handles[s.handleOffsets[row]] = 0 },
		"handle order": func(s *Snapshot, row Index) { incrementTarget(s.handleBuckets, row) },
		"follow":       func(s *Snapshot, row Index) { incrementTarget(s.follows, row) },
		"follower":     func(s *Snapshot, row Index) { incrementTarget(s.followers, row) },
	} {
		for _, row := range []Index{rowsPerCheck - 1, rowsPerCheck, accountCount - 2, accountCount - 1} {
			snapshot, err := FromBytes(slices.Clone(original))
			if err != nil {
				t.Fatal(err)
			}
			if corruptRow(snapshot, row); snapshot.checkStructure() == nil {
				t.Errorf("a corrupt %s in row %d passed validation", name, row)
			}
		}
	}
}

func FuzzValidate(f *testing.F) {
	m, _ := newRandomModel(3, 4, 8)
	f.Add(m.buildSnapshot(f).Bytes())
	f.Add(NewEmpty().Bytes())
	f.Fuzz(checkAcceptedOnlyIfCanonical)
}

func BenchmarkFind(b *testing.B) {
	m, _ := newRandomModel(4, 2_000_000, 0)
	snapshot := m.buildSnapshot(b)
	b.Run("ID", func(b *testing.B) {
		for index := 0; b.Loop(); index++ {
			snapshot.FindID(m.accounts[index%len(m.accounts)].ID)
		}
	})
	b.Run("Handle", func(b *testing.B) {
		for index := 0; b.Loop(); index++ {
			snapshot.FindHandle(m.accounts[index%len(m.accounts)].Handle)
		}
	})
}
