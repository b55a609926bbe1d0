package send

import (
	"math/rand/v2"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/flow"
	"mosaiccommons.example/hypermesh/internal/forward"
)

// variation names one path to a destination, for as long as the route tables stay the same. An even
// one starts at a pseudorandom peer, and the next passes over the complementary half of all relays.
type variation uint16

const (
	shortestPath variation = 0
	// shortcutPath marks an attempt over a shortcut, whose outcome says nothing about the other paths.
	shortcutPath variation = 1<<16 - 1
)

const (
	// A lost attempt adds lossPenalty to a path's score and an answered one subtracts 1, so a path
	// that loses more than a fifth of its attempts reaches failedScore.
	lossPenalty, failedScore, maxScore = 4, 12, 24

	maxPlainDraws  = 4  // see drawVariation
	maxQueueAudits = 16 // see takeQueueAudit

	minTrialInterval, maxTrialInterval = time.Second, time.Minute
)

// pathChoice keeps a destination's attempts away from a relay that drops them or their receipts.
// They all take one path until it fails. Then each retry takes a new one, and the first with an
// authenticated answer replaces it. See journal/dropping-relays.md.
type pathChoice struct {
	current, latest variation
	lossScore       uint8         // of current
	drawCount       uint8         // since the last answer
	queueAuditCount uint8         // since the last answer
	chosenAt        clock.Instant // of the latest varied path
	variedAt        clock.Instant // since when shortestPath has kept failing
	trialAt         clock.Instant // when one first attempt tests shortestPath again

	// The first return hint of an outage explains the failures, so attempts need not vary their path before
	// shortestUntil. Later ones do not, or a relay could attract every attempt with false hints.
	shortestUntil clock.Instant
}

func (p *pathChoice) startOutage() { p.shortestUntil = 0 }

func (p *pathChoice) recordReturnHint(now clock.Instant) {
	const shortestDuration = 500 * time.Millisecond // covers the next probe
	if p.shortestUntil == 0 {
		p.shortestUntil, p.drawCount = now.Add(shortestDuration), 0
	}
}

// chooseVariation returns the path of the next attempt.
func (p *pathChoice) chooseVariation(now clock.Instant, random *rand.Rand, isRetry bool, target *flow.Destination) variation {
	switch {
	case now < p.shortestUntil:
		return shortestPath
	case target.IsDeflectionDue(now):
		return p.drawDeflectedVariation(random)
	case target.IsBelievedAbsent() && p.drawCount >= 2: // it only renews the watch, or finds that the hint was lost
		return p.current
	case isRetry && p.lossScore >= failedScore:
		return p.drawVariation(random, target.State() == flow.StateAbsent)
	case !isRetry && p.current != shortestPath && now >= p.trialAt:
		p.scheduleTrial(now)
		return shortestPath
	default:
		return p.current
	}
}

// drawVariation returns a path that has not been tried. Deflected ones can be long, and take the most hops
// if the destination is really absent. So they follow one pair of plain ones, or two if it isReportedAbsent.
func (p *pathChoice) drawVariation(random *rand.Rand, isReportedAbsent bool) variation {
	isDeflected := p.drawCount >= maxPlainDraws || p.drawCount >= 2 && !isReportedAbsent
	if p.latest == shortestPath {
		p.latest = variation(random.Uint64())>>2 | 1
	}
	p.latest++
	if p.latest%2 == 0 && isDeflected {
		p.latest |= forward.VariationDeflects
	}
	p.drawCount = min(p.drawCount+1, maxPlainDraws)
	return p.latest
}

// drawDeflectedVariation starts or completes a complementary pair of deflected paths.
func (p *pathChoice) drawDeflectedVariation(random *rand.Rand) variation {
	p.skipPlainVariations()
	return p.drawVariation(random, true)
}

func (p *pathChoice) skipPlainVariations() {
	if p.latest != shortestPath && p.latest&forward.VariationDeflects == 0 {
		p.latest |= 1 // skips the rest of a plain pair
	}
	p.drawCount = maxPlainDraws
}

// takeQueueAudit reports whether a first attempt takes a new path, as a retry would. Unlike a retry, it adds
// no copy to the queue if the report is true.
func (p *pathChoice) takeQueueAudit() bool {
	if p.queueAuditCount == maxQueueAudits {
		return false
	}
	p.queueAuditCount++
	p.recordTimeout(p.current)
	return true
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

// recordAnswer records an authenticated answer to the attempt of sentAt on the path used.
func (p *pathChoice) recordAnswer(now clock.Instant, used variation, sentAt clock.Instant, counters *core.Counters) {
	p.drawCount, p.queueAuditCount = 0, 0
	switch {
	case used == p.current:
		p.lossScore = max(p.lossScore, 1) - 1
	case used == shortcutPath:
	case sentAt < p.chosenAt: // a relay that drops only some attempts would attract them again
	case used == shortestPath:
		counters.PathsRestored.Increment()
		// One early loss leads back to the former path.
		p.current, p.latest, p.lossScore = shortestPath, p.current-1, failedScore-1
	case p.lossScore >= failedScore:
		counters.PathsAvoided.Increment()
		if p.variedAt == 0 || p.current == shortestPath && now.Sub(p.trialAt) > maxTrialInterval {
			p.variedAt = now
		}
		p.scheduleTrial(now)
		p.current, p.chosenAt, p.lossScore = used, now, 0
	}
}
