package bundle

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSimilarRecordsAreStoredAsPatches(t *testing.T) {
	encoded := AppendRecord(New(nil), []byte("the first recipient"))
	secondOffset := GetEndOffset(encoded)
	encoded = AppendSimilar(encoded, []byte("the other recipient"), 0)
	encoded = AppendSimilar(encoded, []byte("the first recipients"), secondOffset)
	expected := "\x02\x13\x00the first recipient" + "\x0b\xf0\x00\x00\x04\x05other\x0a\x00" + "\x05\xf0\x00\x00\x13\x01s"
	if string(encoded) != expected {
		t.Errorf("bundle is %q, expected %q", encoded, expected)
	}
}

func TestEveryRecordIsReadBackWhateverItIsSaidToResemble(t *testing.T) {
	random, patchCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 2000 {
		records, offsets := [][]byte{make([]byte, random.IntN(300))}, []int{0}
		encoded := AppendRecord(New(nil), records[0])
		for {
			index := random.IntN(len(records))
			record := slices.Concat(records[index], make([]byte, 3))[:max(0, len(records[index])+3-random.IntN(7))]
			for range min(len(record), random.IntN(30)) {
				record[random.IntN(len(record))] = byte(random.IntN(3))
			}
			if !CanAppend(encoded, record) {
				break
			}
			records, offsets = append(records, record), append(offsets, GetEndOffset(encoded))
			encoded = AppendSimilar(encoded, record, offsets[index])
			switch size := GetEndOffset(encoded) - offsets[len(offsets)-1] - PrefixSize; {
			case size > len(record):
				t.Fatalf("a record of %d bytes takes %d", len(record), size)
			case size < len(record):
				patchCount++
			}
		}
		offsets = append(offsets, GetEndOffset(encoded))
		for index, expected := range records {
			if record, next, err := GetRecord(nil, encoded, offsets[index]); err != nil || !bytes.Equal(record, expected) || next != offsets[index+1] {
				t.Fatalf("record %d is %x with error %v and next offset %d, expected %x and %d", index, record, err, next, expected, offsets[index+1])
			}
		}
		if !IsValid(encoded) {
			t.Fatalf("bundle %x is not valid", encoded)
		}
	}
	if patchCount < 10000 {
		t.Errorf("%d records were patches, expected at least 10000", patchCount)
	}
}

func TestMalformedPatchIsRejected(t *testing.T) {
	const base = "\x02\x04\x00base"
	for name, patch := range map[string]string{
		"no base":           "\x01\xf0\x00",
		"itself as base":    "\x04\xf0\x06\x00\x01\x00",
		"a later base":      "\x04\xf0\x0c\x00\x01\x00\x01\x00a",
		"a patch as base":   "\x04\xf0\x00\x00\x04\x00\x04\xf0\x06\x00\x01\x00",
		"beyond the base":   "\x04\xf0\x00\x00\x05\x00",
		"a truncated run":   "\x05\xf0\x00\x00\x01\x02a",
		"half a run header": "\x03\xf0\x00\x00\x01",
	} {
		if IsValid([]byte(base + patch)) {
			t.Errorf("a patch with %s is valid", name)
		}
	}
}

func FuzzGetRecord(f *testing.F) {
	f.Add(AppendSimilar(AppendRecord(New(nil), []byte("the first recipient")), []byte("the other recipient"), 0), uint16(21))
	f.Fuzz(func(t *testing.T, encoded []byte, offset uint16) {
		if _, next, err := GetRecord(nil, encoded, int(offset)); err == nil && (next <= int(offset) || next > GetEndOffset(encoded)) {
			t.Errorf("the record at offset %d of %d bytes ends at %d", offset, len(encoded), next)
		}
		IsValid(encoded)
	})
}
