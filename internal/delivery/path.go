package delivery

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// variationLifetime is how long first attempts avoid the shortest path after it has failed.
const variationLifetime = 10 * time.Second

// pathChoice varies a conversation's paths, to avoid a relay that drops requests or reports false
// failures. Variations 2 and 3, 4 and 5, and so on, pass over complementary halves of all relays.
type pathChoice struct {
	variedUntil    clock.Instant // first attempts before it use firstVariation
	firstVariation uint16
	wasRetryVaried bool // the latest one
}

func (p *pathChoice) chooseVariation(now clock.Instant, attempt uint32, usesShortestPath bool) (variation uint16, isVaried bool) {
	if attempt == 1 {
		return p.firstVariation, now < p.variedUntil && !usesShortestPath
	}
	p.wasRetryVaried = !usesShortestPath
	return uint16(attempt), p.wasRetryVaried
}

// keepVariation records that a retry was answered after a timeout. If first attempts have timed out
// with its variation, only its random first hop helped, so they take the complementary one.
func (p *pathChoice) keepVariation(now clock.Instant, attempt uint32) {
	if !p.wasRetryVaried {
		return
	}
	if now < p.variedUntil && uint16(attempt) == p.firstVariation {
		attempt ^= 1
	}
	p.firstVariation, p.variedUntil = uint16(attempt), now.Add(variationLifetime)
}
