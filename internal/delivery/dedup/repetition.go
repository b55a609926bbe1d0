package dedup

import (
	"slices"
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
func (p *Pair) classifyRepetition(now clock.Instant, descriptor *protocol.Descriptor, keyRetention time.Duration, archived []Fingerprint) (verdict protocol.Verdict) {
	if descriptor.Lineage != p.state.Lineage {
		return 0
	}
	savedAt, hash, released := NewSaveTime(descriptor.SavedAt), computeHash(descriptor.ID), p.GetReleased()
	candidates, fingerprints := p.state.Accepted, released.Fingerprints
	if !descriptor.MayRepeatLostSend {
		end, _ := p.searchAccepted(protocol.Sequence{Incarnation: descriptor.Sequence.Incarnation})
		candidates, fingerprints = candidates[:end], fingerprints[:released.FormerCount]
	}
	for _, accepted := range candidates {
		if !protocol.IsSameMessage(accepted.ID, descriptor.ID) {
			continue
		}
		isRecent := now < accepted.KeyValidUntil || (descriptor.MayRepeatLostSend || accepted.MayBeLost) && accepted.SavedAt.isWithin(savedAt, keyRetention)
		switch {
		case isRecent && !accepted.IsFromEarlierVersion:
			return protocol.VerdictDelivered
		case isRecent, descriptor.MayRepeatLostSend:
			verdict = protocol.VerdictForgotten
		}
	}
	for _, part := range [...][]Fingerprint{archived, fingerprints} {
		for _, fingerprint := range part {
			switch {
			case fingerprint.Hash != hash:
			case fingerprint.SavedAt.isWithin(savedAt, keyRetention):
				return protocol.VerdictDelivered
			default:
				verdict = protocol.VerdictForgotten
			}
		}
	}
	return verdict
}

// limitKeyRetention returns the least of limit and every retention that the sender has stated.
func (p *Pair) limitKeyRetention(limit time.Duration) time.Duration {
	return max(0, min(limit, protocol.MaxKeyRetention-time.Duration(p.state.MissingRetentionSeconds)*time.Second))
}

// MayRepeatUnsavedSend reports whether a message that Classify takes for new has the ID of a send with MayBeLost, and
// nothing shows that the key has expired. The sender's calendar time shows that only if wallTime agrees. An earlier version
// loses sends in any crash, so if it made either send, that also needs protocol.Message.FollowsKeyExpiry. A retention of
// uptime since the incarnation's first request shows it too, except for a retry, whose origin may precede that.
func (t *View) MayRepeatUnsavedSend(now clock.Instant, wallTime time.Time, pair *Pair, descriptor *protocol.Descriptor, followsKeyExpiry bool) bool {
	end, _ := pair.searchAccepted(protocol.Sequence{Incarnation: descriptor.Origin.Incarnation})
	if end == 0 {
		return false
	}
	keyRetention := pair.limitKeyRetention(t.retention)
	hasOutlastedKeys := now.Add(t.addedAge).Sub(pair.incarnatedAt) >= keyRetention
	return slices.ContainsFunc(pair.state.Accepted[:end], func(accepted Accepted) bool {
		hasExpired := hasOutlastedKeys && accepted.Sequence.Incarnation < pair.incarnation && (!accepted.IsFromEarlierVersion || !descriptor.IsRetry()) ||
			descriptor.RecipientKey != 0 && (!accepted.IsFromEarlierVersion || followsKeyExpiry) && !accepted.SavedAt.isWithin(SaveTime(wallTime.Unix()), keyRetention)
		return accepted.MayBeLost && !hasExpired && protocol.IsSameMessage(accepted.ID, descriptor.ID)
	})
}
