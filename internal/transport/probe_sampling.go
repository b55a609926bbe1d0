package transport

import "mosaiccommons.example/hypermesh/internal/clock"

// Links that fall silent together, as in a partition, also answer again together. So only a sample of them is probed,
// and the first answer has the others probed at once. See journal/partition-storms.md.
const (
	// Every link sends its first unsampledProbeCount probes, so that loss alone does not leave it to the sample.
	unsampledProbeCount = 2
	// The sample has minSampledLinks, or one for every linksPerSampledLink of a large relay. Ordinary departures are fewer.
	minSampledLinks, linksPerSampledLink = 8, 32
)

// shouldSkipProbe reports whether the present timeout of s is to count without a probe.
func (t *Transport) shouldSkipProbe(s *session) bool {
	sampleSize := max(minSampledLinks, len(t.byTag)/linksPerSampledLink)
	isEligible := s.isSilent && s.probeCount >= unsampledProbeCount && s.servesOnlyRoutes() && t.monitor.IsPeerAtFault(s.waitingSince)
	return isEligible && t.silentCount > sampleSize && t.random.Uint64()%uint64(t.silentCount) >= uint64(sampleSize)
}

func (t *Transport) skipProbe(s *session) {
	s.hasSkippedProbe, t.skippedWaitingSince = true, max(t.skippedWaitingSince, s.waitingSince)
}

// sendSkippedProbes precedes the end of the wait of answered. A short silence says nothing about links that have waited over twice as long.
func (t *Transport) sendSkippedProbes(now clock.Instant, answered *session) {
	earliest := answered.waitingSince.Add(-now.Sub(answered.waitingSince))
	if !answered.isSilent || t.skippedWaitingSince == 0 || t.skippedWaitingSince < earliest {
		return
	}
	defer t.paceFlushes(now, len(t.flushQueue))
	t.skippedWaitingSince = 0
	for peer := range t.Peers() {
		switch s := t.peers[peer]; {
		case !s.hasSkippedProbe:
		case s.waitingSince < earliest:
			t.skipProbe(s)
		default:
			t.queueProbe(now, s)
			t.queueFlush(s)
		}
	}
}
