package commit

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/replica/sealedlog"
	"mosaiccommons.example/hypermesh/internal/store"
)

func TestPlaintextOfOldBundlesExpires(t *testing.T) {
	directory := disk.NewMemory(1, func(time.Duration, func(clock.Instant)) {})
	log, err := sealedlog.Open(sealedlog.OwnLogName, store.Options{Directory: directory, MaxBytes: 1 << 20, MinSegmentBytes: 16 << 10, MaxSegmentBytes: 16 << 10})
	if err != nil {
		t.Fatal(err)
	}
	records := NewRecords(log, sealedlog.NewKeyring(identity.NewPrivateKey(identity.Seed{1})), sealedlog.Header{Term: 1})
	var positions []store.Position
	for index, offset := range []time.Duration{0, 0, 0, 2 * time.Second} {
		now := clock.Instant(1).Add(offset)
		positions = append(positions, records.AppendRecord(now, []byte{byte(index)}, store.MaxPosition, 0))
		records.SealBundle(now, 0)
	}
	if records.recent.Len() != 1 {
		t.Errorf("%d bundles are in memory, expected 1", records.recent.Len())
	}
	for index, position := range positions {
		if record, _, err := records.ReadRecord(position, nil); err != nil || !bytes.Equal(record, []byte{byte(index)}) {
			t.Errorf("record %d is %v with error %v", index, record, err)
		}
	}
}

func TestSimilarRecordsTakeLessSpaceAndAreReadFromAnyBundle(t *testing.T) {
	directory := disk.NewMemory(1, func(time.Duration, func(clock.Instant)) {})
	log, err := sealedlog.Open(sealedlog.OwnLogName, store.Options{Directory: directory, MaxBytes: 1 << 20, MinSegmentBytes: 64 << 10, MaxSegmentBytes: 64 << 10})
	if err != nil {
		t.Fatal(err)
	}
	const recordCount, recordSize = 2000, 100
	keyring := sealedlog.NewKeyring(identity.NewPrivateKey(identity.Seed{1}))
	newRecord := func(index int) []byte { return fmt.Appendf(nil, "%0*d", recordSize, index) }
	records, similar := NewRecords(log, keyring, sealedlog.Header{Term: 1}), store.MaxPosition
	for index := range recordCount {
		similar = records.AppendRecord(1, newRecord(index), similar, 0)
	}
	if records.SealBundle(1, 0); log.End() > recordCount*recordSize/8 {
		t.Errorf("%d records of %d bytes take %d bytes, expected at most an eighth", recordCount, recordSize, log.End())
	}
	reopened, position := NewRecords(log, keyring, sealedlog.Header{}), log.Start()
	var record []byte
	for index := range recordCount {
		if record, position, err = reopened.ReadRecord(position, record); err != nil || !bytes.Equal(record, newRecord(index)) {
			t.Fatalf("record %d is %q with error %v", index, record, err)
		}
	}
}

func TestRecentBundlesKeepTheirPlaintextsThroughBursts(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var recent recentBundles
	var added Bundle
	for step := range 20_000 {
		size := 1 + random.IntN([]int{100, 4000, 4000, 60_000}[random.IntN(4)])
		pause := []time.Duration{100 * time.Microsecond, 10 * time.Millisecond, time.Second}[step/2000%3]
		added = Bundle{start: added.end, end: added.end + store.Position(size), sealedAt: added.sealedAt.Add(pause)}
		added.plaintext = bytes.Repeat([]byte{byte(added.start)}, size)
		recent.addBundle(added)
		for _, kept := range []Bundle{recent.Front(), recent.At(random.IntN(recent.Len()))} {
			if bytes.Count(kept.plaintext, []byte{byte(kept.start)}) != int(kept.end-kept.start) {
				t.Fatalf("step %d: the plaintext at position %d was overwritten", step, kept.start)
			}
		}
		if span := added.end - recent.Front().start; recent.ringSize > min(maxRecentBytes, ringShrinkFactor*(span+1)) {
			t.Fatalf("step %d: the ring has %d bytes for bundles of %d", step, recent.ringSize, span)
		}
	}
}
