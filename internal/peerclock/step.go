package peerclock

import (
	"hash/crc32"
	"net/netip"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
)

// Without a consensus, one peer whose clock is steady still shows whether the local clock has stepped, even if
// both are wrong. So a stored offset names the peer that it was measured against: its reference.

func computeTag(endpoint netip.AddrPort) clock.PeerTag {
	return max(1, clock.PeerTag(crc32.ChecksumIEEE([]byte(endpoint.String()))))
}

// setAbsent records whether peer is down or silent.
func (c *Clock) setAbsent(peer link.Peer, isAbsent bool) {
	for index := range c.samples {
		if c.samples[index].peer == peer {
			c.samples[index].isAbsent = isAbsent
			c.chooseReference()
		}
	}
}

// chooseReference prefers a peer that is present, and for which most others can stand in.
// A unanimous consensus needs no tag, which keeps the records short.
func (c *Clock) chooseReference() {
	c.reference = sample{origin: c.consensus}
	if !c.consensus.IsZero() && c.countAgreeing(c.consensus) == len(c.samples) {
		return
	}
	bestScore := 0
	for _, candidate := range c.samples {
		score := 2 * c.countAgreeing(candidate.origin)
		if candidate.isAbsent {
			score--
		}
		if score >= bestScore && (c.consensus.IsZero() || isAgreeing(candidate.origin, c.consensus)) {
			c.reference, bestScore = candidate, score
		}
	}
}

// MeasureReferencedOffset is MeasureOffset, with the reference that MeasureStep needs.
func (c *Clock) MeasureReferencedOffset(now clock.Instant) clock.Offset {
	offset := c.MeasureOffset(now)
	if !offset.IsKnown() && len(c.samples) > 0 {
		offset = clock.NewUnconfirmedOffset(c.local(now).Sub(c.reference.origin.Add(time.Duration(now))))
	}
	if c.reference.tag == 0 {
		return offset
	}
	return offset.AddReference(c.reference.tag, c.findFastest().origin.Sub(c.reference.origin))
}

// findFastest needs at least one sample.
func (c *Clock) findFastest() sample {
	return slices.MaxFunc(c.samples, func(a, b sample) int { return a.origin.Compare(b.origin) })
}

// MeasureStep returns how far the local clock is ahead of the one that had the offset stored. If the reference has
// not answered and no other peer shows that there was no step, it returns the lowest step that any peer shows.
func (c *Clock) MeasureStep(now clock.Instant, stored clock.Offset) (step time.Duration, isMeasured bool) {
	if stored == 0 || len(c.samples) == 0 {
		return 0, false
	}
	tag, ahead := stored.GetReference()
	steadyOrigin := c.local(now).Add(-time.Duration(now) - ahead) // of the reference, if there was no step
	compared := c.findFastest()
	if index := slices.IndexFunc(c.samples, func(candidate sample) bool { return candidate.tag == tag }); index >= 0 {
		compared = c.samples[index]
	} else if tag != 0 && c.countAgreeing(steadyOrigin)+c.countAgreeing(steadyOrigin.Add(stored.GetLead())) > 0 {
		return 0, true
	}
	if isAgreeing(compared.origin, steadyOrigin) {
		return 0, true
	}
	return steadyOrigin.Sub(compared.origin), true
}
