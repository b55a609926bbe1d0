package delivery

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/forward"
)

// variation names one path to a destination, for as long as the route tables stay the same. An even
// one starts at a pseudorandom peer, and the next passes over the complementary half of all relays.
type variation uint16

const shortestPath variation = 0

const (
	// A lost attempt adds lossPenalty to a path's score and an answered one subtracts 1, so a path
	// that loses more than a fifth of its attempts reaches failedScore.
	lossPenalty, failedScore, maxScore = 4, 12, 24

	minTrialInterval, maxTrialInterval = time.Second, time.Minute
)

// pathChoice keeps a destination's attempts away from a relay that drops them or their receipts.
// They all take one path until it fails. Then each retry takes a new one, and the first with an
// authenticated answer replaces it. See journal/dropping-relays.md.
type pathChoice struct {
	current, latest variation
	lossScore       uint8         // of current
	drawCount       uint8         // since the last answer
	chosenAt        clock.Instant // of the latest varied path
	variedAt        clock.Instant // since when shortestPath has kept failing
	trialAt         clock.Instant // when one first attempt tests shortestPath again
}

// chooseVariation returns the path of the next attempt to reach target.
func (e *Engine) chooseVariation(now clock.Instant, target *destination, isRetry bool) variation {
	switch p := &target.path; {
	case now < target.shortestPathUntil:
		return shortestPath
	case isRetry && p.lossScore >= failedScore:
		return e.drawVariation(p, target.isWatched)
	case !isRetry && p.current != shortestPath && now >= p.trialAt:
		p.scheduleTrial(now)
		return shortestPath
	default:
		return p.current
	}
}

// drawVariation returns a path that has not been tried. Deflected ones can be long, and an absent
// destination is probed in vain, so they follow one pair of plain ones, or two if it isReportedAbsent.
func (e *Engine) drawVariation(p *pathChoice, isReportedAbsent bool) variation {
	if p.latest == shortestPath {
		p.latest = variation(e.random.Uint64())>>2 | 1
	}
	if p.latest++; p.latest%2 == 0 && (p.drawCount >= 4 || p.drawCount >= 2 && !isReportedAbsent) {
		p.latest |= forward.VariationDeflects
	}
	p.drawCount = min(p.drawCount+1, maxFailureCount)
	return p.latest
}

func (p *pathChoice) scheduleTrial(now clock.Instant) {
	p.trialAt = now.Add(min(max(now.Sub(p.variedAt), minTrialInterval), maxTrialInterval))
}

// recordLoss records that an attempt on the path used is missing among answered ones.
func (p *pathChoice) recordLoss(used variation) {
	if used == p.current {
		p.lossScore = min(p.lossScore+lossPenalty, maxScore)
	}
}

// recordTimeout records that nothing has been answered since an attempt on the path used.
func (p *pathChoice) recordTimeout(used variation) {
	if used == p.current {
		p.lossScore = max(p.lossScore, failedScore)
	}
}

// recordPathAnswer records an authenticated answer to the attempt of sentAt on the path used.
func (e *Engine) recordPathAnswer(now clock.Instant, target *destination, used variation, sentAt clock.Instant) {
	p := &target.path
	switch p.drawCount = 0; {
	case used == p.current:
		p.lossScore = max(p.lossScore, 1) - 1
	case sentAt < p.chosenAt: // a relay that drops only some attempts would attract them again
	case used == shortestPath:
		e.counters.pathsRestored.Increment()
		// One early loss leads back to the former path.
		p.current, p.latest, p.lossScore = shortestPath, p.current-1, failedScore-1
	case p.lossScore >= failedScore:
		e.counters.pathsAvoided.Increment()
		if p.variedAt == 0 || p.current == shortestPath && now.Sub(p.trialAt) > maxTrialInterval {
			p.variedAt = now
		}
		p.scheduleTrial(now)
		p.current, p.chosenAt, p.lossScore = used, now, 0
	}
}
