package bundle

import "testing"

func TestRecordsAreReadAtTheirOffsets(t *testing.T) {
	encoded := AppendRecord(AppendRecord(AppendRecord(New(nil), []byte("ab")), nil), []byte("c"))
	if expected := "\x02\x02\x00ab\x00\x00\x01\x00c"; string(encoded) != expected {
		t.Fatalf("bundle is %q, expected %q", encoded, expected)
	}
	offset := 0
	for _, expected := range []string{"ab", "", "c"} {
		record, next, err := GetRecord(nil, encoded, offset)
		if err != nil || string(record) != expected {
			t.Fatalf("record at offset %d is %q with error %v, expected %q", offset, record, err, expected)
		}
		offset = next
	}
	if offset != GetEndOffset(encoded) {
		t.Errorf("the last record ends at offset %d, expected %d", offset, GetEndOffset(encoded))
	}
	for size := range len(encoded) + 1 {
		if expected := size == 5 || size == 7 || size == 10; IsValid(encoded[:size]) != expected {
			t.Errorf("IsValid of the first %d bytes is %t, expected %t", size, !expected, expected)
		}
	}
}
