package dedup

import (
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
)

// Snapshot is all that a pair without unread messages consists of, with its ages at some instant.
type Snapshot struct {
	State
	Age      Age
	Released Released
}

// TakeSnapshot describes pair with its ages at now. The result aliases it.
func (t *View) TakeSnapshot(now clock.Instant, pair *Pair) Snapshot {
	return Snapshot{State: pair.state, Age: t.MeasureAge(now, pair), Released: pair.GetReleased()}
}

// AddAge makes s older by age.
func (s *Snapshot) AddAge(age time.Duration) {
	s.Age.IdleSeconds += uint32(age / time.Second)
	s.Age.IncarnationSeconds += uint32(age / time.Second)
}

// DropFingerprintsThrough forgets the fingerprints of pair up to the first one with that hash, if it has one. They must be kept elsewhere.
func (t *Table) DropFingerprintsThrough(pair *Pair, hash FingerprintHash) {
	count := 1 + slices.IndexFunc(pair.GetReleased().Fingerprints, func(fingerprint Fingerprint) bool { return fingerprint.Hash == hash })
	if count == 0 {
		return
	}
	list := pair.released
	if t.dropReleased(list, count); len(list.Fingerprints) == 0 {
		pair.released = nil
	}
	list.Fingerprints = slices.Clone(list.Fingerprints)
}

// MayNeedFingerprints reports whether the verdict on a message can depend on a fingerprint. For nearly all it cannot.
func (p *Pair) MayNeedFingerprints(descriptor *protocol.Descriptor) bool {
	return descriptor.Lineage == p.state.Lineage && (descriptor.MayRepeatLostSend || p.state.FirstEpoch > 1)
}

// AppendMatches appends those fingerprints of earlier, a former state of p, that Classify must consider for a message.
func (p *Pair) AppendMatches(matches []Fingerprint, earlier *Snapshot, descriptor *protocol.Descriptor) []Fingerprint {
	fingerprints, hash := earlier.Released.Fingerprints, computeHash(descriptor.ID)
	if !descriptor.MayRepeatLostSend && earlier.Lineage == p.state.Lineage {
		fingerprints = fingerprints[:min(len(fingerprints), earlier.Released.FormerCount)]
	}
	for _, fingerprint := range fingerprints {
		if fingerprint.Hash == hash {
			matches = append(matches, fingerprint)
		}
	}
	return matches
}
