package host

import (
	"testing"

	"mosaiccommons.example/hypermesh/internal/disk"
)

func TestStampOfTheLastReleaseMatches(t *testing.T) {
	info := disk.Info{CreationID: 1<<40 + 1, ChangeID: 1<<41 + 2}
	s := Stamp{ID: NewStampID(info), changeID: info.ChangeID}
	for saved, expected := range map[StampID]StampMatch{StampID(info.ChangeID): StampUnchanged, 3: StampTouched, 0: StampReplaced} {
		if match := s.CompareID(saved, true); match != expected {
			t.Errorf("compareID(%d) = %d, expected %d", saved, match, expected)
		}
	}
}
