package dedup

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
)

// An expired idempotency key gives a new message the ID of an earlier one. So equal IDs show a repetition only while
// the key cannot have expired. Calendar times, which can be wrong, decide that only if the sender may have lost the key.

// SaveTime is the calendar time of a protocol.Timestamp, in Unix seconds modulo 2^32.
type SaveTime uint32

// NewSaveTime returns the calendar time of timestamp.
func NewSaveTime(timestamp protocol.Timestamp) SaveTime {
	return SaveTime(time.UnixMicro(timestamp.UnixMicro).Unix())
}

func (t SaveTime) isWithin(other SaveTime, limit time.Duration) bool {
	return time.Duration(min(t-other, other-t)) < limit/time.Second
}

// classifyRepetition compares a message with the sends that its origin does not cover. It returns 0 for a new message, and
// VerdictForgotten if the sender may have either lost the key of such a send or let it expire.
func (p *Pair) classifyRepetition(now clock.Instant, descriptor *protocol.Descriptor, keyRetention time.Duration) (verdict protocol.Verdict) {
	if descriptor.Lineage != p.Lineage {
		return 0
	}
	savedAt, hash, released := NewSaveTime(descriptor.SavedAt), computeHash(descriptor.ID), p.GetReleased()
	candidates, fingerprints := p.Accepted, released.Fingerprints
	if !descriptor.MayRepeatLostSend {
		end, _ := p.searchAccepted(protocol.Sequence{Incarnation: descriptor.Sequence.Incarnation})
		candidates, fingerprints = candidates[:end], fingerprints[:released.FormerCount]
	}
	for _, accepted := range candidates {
		switch {
		case !protocol.IsSameMessage(accepted.ID, descriptor.ID):
		case now < accepted.KeyValidUntil, (descriptor.MayRepeatLostSend || accepted.MayBeLost) && accepted.SavedAt.isWithin(savedAt, keyRetention):
			return protocol.VerdictDelivered
		case descriptor.MayRepeatLostSend:
			verdict = protocol.VerdictForgotten
		}
	}
	for _, fingerprint := range fingerprints {
		switch {
		case fingerprint.Hash != hash:
		case fingerprint.SavedAt.isWithin(savedAt, keyRetention):
			return protocol.VerdictDelivered
		default:
			verdict = protocol.VerdictForgotten
		}
	}
	return verdict
}
