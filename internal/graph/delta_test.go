package graph

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"mosaiccommons.example/hypermesh/internal/identity"
)

type memoryOutput struct{ bytes.Buffer }

func (o *memoryOutput) ReadAt(buffer []byte, offset int64) (int, error) {
	return bytes.NewReader(o.Bytes()).ReadAt(buffer, offset)
}

func encodeDelta(t testing.TB, base, target *Snapshot) []byte {
	var delta bytes.Buffer
	if err := WriteDelta(&delta, base, target); err != nil {
		t.Fatal(err)
	}
	return delta.Bytes()
}

func (m *model) applyRandomEdit(random *rand.Rand) {
	if len(m.accounts) == 0 || random.IntN(6) == 0 {
		m.addRandomAccounts(random, 1)
		return
	}
	switch index := random.IntN(len(m.accounts)); random.IntN(6) {
	case 0:
		m.accounts = slices.Delete(m.accounts, index, index+1)
	case 1:
		m.accounts[index].Handle += "x"
	case 2:
		m.accounts[index].PublicKey = identity.PublicKey{byte(random.IntN(3))}
	case 3:
		m.accounts[index].Stake = random.Uint64N(3)
	case 4:
		m.addRandomFollows(random, 3)
	default:
		m.follows = m.follows[min(3, len(m.follows)):]
	}
}

func buildSnapshotPair(t testing.TB, seed uint64, accountCount, editCount int) (base, target *Snapshot) {
	m, random := newRandomModel(seed, accountCount, 6*accountCount)
	base = m.buildSnapshot(t)
	for range editCount {
		m.applyRandomEdit(random)
	}
	return base, m.buildSnapshot(t)
}

func TestDeltaReproducesTarget(t *testing.T) {
	for seed := range 200 {
		first, second := buildSnapshotPair(t, uint64(seed), seed%40, seed%53)
		for _, pair := range [][2]*Snapshot{{first, second}, {second, first}, {NewEmpty(), second}, {first, NewEmpty()}} {
			var output memoryOutput
			windowLength := []uint32{1, 17, transposeWindowLength}[seed%3]
			if err := applyDelta(&output, pair[0], encodeDelta(t, pair[0], pair[1]), windowLength); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			if !bytes.Equal(output.Bytes(), pair[1].Bytes()) {
				t.Fatalf("seed %d: output differs from the target", seed)
			}
		}
		if size := len(encodeDelta(t, NewEmpty(), second)); size > len(second.Bytes())+MaxDeltaOverhead {
			t.Fatalf("seed %d: the whole form has %d bytes, the snapshot %d", seed, size, len(second.Bytes()))
		}
	}
}

func TestDeltaSizeIsProportionalToChange(t *testing.T) {
	// The mean edit carries about 20 bytes of new IDs, handles, keys and follows.
	const fixedSize, maxBytesPerEdit = 120, 25
	for _, editCount := range []int{0, 30, 1000} {
		base, target := buildSnapshotPair(t, 1, 20_000, editCount)
		if size, limit := len(encodeDelta(t, base, target)), fixedSize+maxBytesPerEdit*editCount; size > limit {
			t.Errorf("%d edits take %d bytes, expected at most %d", editCount, size, limit)
		}
	}
}

// checkUntrustedDelta forges the target hash of a delta and checks that whatever applies is valid.
func checkUntrustedDelta(t *testing.T, base *Snapshot, delta []byte) {
	info, err := ReadDeltaInfo(delta)
	if err != nil || info.TargetSize > 1<<20 {
		return
	}
	var output memoryOutput
	_ = ApplyDelta(&output, base, delta)
	if int64(output.Len()) > info.TargetSize {
		t.Fatalf("wrote %d bytes, but the target has %d", output.Len(), info.TargetSize)
	}
	forged := slices.Clone(delta)
	copy(forged[len(deltaMagic)+len(Hash{}):], output.Bytes()[max(0, output.Len()-len(Hash{})):])
	if output.Reset(); ApplyDelta(&output, base, forged) == nil {
		if snapshot, err := FromBytes(output.Bytes()); err != nil || snapshot.Validate() != nil {
			t.Fatal("a delta produced an invalid snapshot")
		}
	}
}

func TestDamagedDeltaNeverYieldsAnotherSnapshot(t *testing.T) {
	base, target := buildSnapshotPair(t, 5, 6, 10)
	delta := encodeDelta(t, base, target)
	for bit := range 8 * len(delta) {
		damaged := slices.Clone(delta)
		damaged[bit/8] ^= 1 << (bit % 8)
		var output memoryOutput
		if info, _ := ReadDeltaInfo(damaged); info.TargetSize < 1<<20 && ApplyDelta(&output, base, damaged) == nil && !bytes.Equal(output.Bytes(), target.Bytes()) {
			t.Fatalf("flipping bit %d was not detected", bit)
		}
		checkUntrustedDelta(t, base, damaged)
	}
	for length := range delta {
		if ApplyDelta(new(memoryOutput), base, delta[:length]) == nil {
			t.Fatalf("truncation to %d bytes was not detected", length)
		}
	}
}

func FuzzApplyDelta(f *testing.F) {
	base, target := buildSnapshotPair(f, 6, 5, 12)
	f.Add(encodeDelta(f, base, target))
	f.Fuzz(func(t *testing.T, delta []byte) { checkUntrustedDelta(t, base, delta) })
}
