package commit

import (
	"bytes"
	"fmt"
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
