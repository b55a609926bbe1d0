package dedup

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// Snapshot is all that a pair without unread messages consists of, with its ages at some instant.
type Snapshot struct {
	State
	Age      Age
	Released Released
	// The first ExpiringCount fingerprints expire one retention after a rotation that was RotationSeconds ago.
	RotationSeconds uint32
	ExpiringCount   int
}

// TakeSnapshot describes pair with its ages at now. The result aliases it.
func (t *Table) TakeSnapshot(now clock.Instant, pair *Pair) Snapshot {
	taken := Snapshot{State: pair.State, Age: t.MeasureAge(now, pair), Released: pair.GetReleased()}
	if list := pair.released; list != nil {
		taken.RotationSeconds, taken.ExpiringCount = t.countSecondsSince(now, list.rotatedAt), list.expiringCount
	}
	return taken
}

// AddAge makes s older by age.
func (s *Snapshot) AddAge(age time.Duration) {
	seconds := uint32(age / time.Second)
	s.Age.IdleSeconds += seconds
	s.Age.IncarnationSeconds += seconds
	s.RotationSeconds += seconds
}

// RestoreTimers gives pair, which the records of restored have just rebuilt, what those do not state.
func (t *Table) RestoreTimers(now clock.Instant, pair *Pair, restored *Snapshot) {
	for _, accepted := range restored.Accepted {
		pair.SetKeyValidUntil(accepted.Sequence, accepted.KeyValidUntil)
	}
	if list := pair.released; list != nil {
		list.rotatedAt = now.Add(t.addedAge - time.Duration(restored.RotationSeconds)*time.Second)
		list.expiringCount = min(restored.ExpiringCount, len(list.Fingerprints))
	}
}
