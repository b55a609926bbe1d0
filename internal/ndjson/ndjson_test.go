package ndjson

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
)

// FuzzReadBatch checks that the lines do not depend on how reads split the stream.
func FuzzReadBatch(f *testing.F) {
	f.Add("a\r\n\n b\nc\nd", "e\nf\n \n")
	f.Add("", "unterminated")
	f.Fuzz(func(t *testing.T, firstRead, secondRead string) {
		if len(firstRead)+len(secondRead) >= MaxLineSize {
			t.Skip()
		}
		var expected, actual []string
		for line := range strings.Lines(firstRead + secondRead) {
			if line = strings.TrimSpace(line); line != "" {
				expected = append(expected, line)
			}
		}
		reader := NewReader(io.MultiReader(strings.NewReader(firstRead), strings.NewReader(secondRead)))
		lines, err := reader.ReadBatch(nil, 2)
		for ; err == nil && len(lines) <= 2; lines, err = reader.ReadBatch(nil, 2) {
			for _, line := range lines {
				actual = append(actual, strings.TrimSpace(string(line)))
			}
		}
		if !errors.Is(err, io.EOF) || !slices.Equal(actual, expected) {
			t.Errorf("lines are %q with error %v, expected %q and io.EOF", actual, err, expected)
		}
	})
}

func TestLineSizeLimit(t *testing.T) {
	longest := strings.Repeat("x", MaxLineSize-1) + "\n"
	reader := NewReader(strings.NewReader(longest + "x" + longest))
	if line, err := reader.ReadLine(); err != nil || len(line) != MaxLineSize-1 {
		t.Fatalf("the first line has %d bytes and error %v, expected %d bytes", len(line), err, MaxLineSize-1)
	}
	if _, err := reader.ReadLine(); !errors.Is(err, ErrLineTooLong) {
		t.Errorf("the second line has error %v, expected ErrLineTooLong", err)
	}
}

func TestNonceLineHasNoOtherMember(t *testing.T) {
	for line, expected := range map[string]bool{`{"nonce": "abc"}`: true, `{"nonce": "abd"}`: false, `{"nonce": "abc", "to": "bob"}`: false} {
		if IsNonceLine([]byte(line), "abc") != expected {
			t.Errorf("IsNonceLine(%s) is %t, expected %t", line, !expected, expected)
		}
	}
}
