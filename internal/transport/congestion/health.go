package congestion

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
)

const (
	// The budget is a tenth of a typical relay's datagrams, and one probe for every second acknowledgement.
	probesPerSecond, probeBurst = 4, 16
	probesPerAcknowledgement    = 0.5
	// Beyond typicalLinkCount, the rate and the burst are added again for every linksPerBudget. Deferred probes are
	// retried together, so the burst bounds their rate however many acknowledgements arrive.
	typicalLinkCount, linksPerBudget = 2048, 512

	// A stall lasts for stallHoldTime after its latest deferred probe, which is retried sooner than that.
	stallHoldTime = 4 * ProbeDeferral
	// stallLevel extends the other protocols' timeouts to a few seconds, and causes no refusal.
	stallLevel ratelimit.Congestion = 4
)

// ProbeDeferral is how long a link waits after AdmitProbe has returned false.
const ProbeDeferral = 250 * time.Millisecond

// localHealth tells a peer's failure from this relay's own. A timeout is evidence against a peer only if another
// has acknowledged a packet that was sent no earlier, as in RACK (RFC 8985). Without that, or during congestion, this
// relay may be the cause, and probes come from a budget. A link is silent only after a probe, so the budget also bounds the detours
// and repairs that follow. The zero value has spent none of it.
type localHealth struct {
	acknowledgedSentAt clock.Instant // of the latest packet that any peer has acknowledged
	spentProbes        float64
	extraBudgets       float64
	refilledAt         clock.Instant
	// The relay is stalled while probes are deferred for waits that began after acknowledgedSentAt.
	stalledSince, stalledUntil clock.Instant
}

func (h *localHealth) recordAcknowledgement(sentAt clock.Instant) {
	h.acknowledgedSentAt = max(h.acknowledgedSentAt, sentAt)
	h.spentProbes = max(h.spentProbes-probesPerAcknowledgement, 0)
}

func (h *localHealth) isStalled(now clock.Instant) bool {
	return now < h.stalledUntil && h.acknowledgedSentAt < h.stalledSince
}

// takeProbe leaves half of the burst to links that are not silent, so that dead peers do not delay their repairs.
func (h *localHealth) takeProbe(now clock.Instant, isSilent bool) bool {
	rate, burst := probesPerSecond*(1+h.extraBudgets), probeBurst*(1+h.extraBudgets)
	h.spentProbes, h.refilledAt = max(h.spentProbes-now.Sub(h.refilledAt).Seconds()*rate, 0), now
	if h.spentProbes = min(h.spentProbes, burst); h.spentProbes+1 > burst || isSilent && h.spentProbes+1 > burst/2 {
		return false
	}
	h.spentProbes++
	return true
}

// SetLinkCount scales the probe budget of a large relay.
func (m *Monitor) SetLinkCount(count int) {
	m.health.extraBudgets = float64(max(count-typicalLinkCount, 0) / linksPerBudget)
}

// IsStalled reports whether probes are deferred because no peer answers.
func (m *Monitor) IsStalled(now clock.Instant) bool { return m.health.isStalled(now) }

// IsPeerAtFault reports whether another peer has acknowledged a packet that was sent at waitingSince or later.
func (m *Monitor) IsPeerAtFault(waitingSince clock.Instant) bool {
	return m.health.acknowledgedSentAt >= waitingSince
}

// AdmitProbe reports whether a link that has awaited an acknowledgement since waitingSince may send a probe.
func (m *Monitor) AdmitProbe(now, waitingSince clock.Instant, isSilent bool) bool {
	health := &m.health
	isPeerAtFault := m.IsPeerAtFault(waitingSince)
	if isPeerAtFault && !m.GetLevel(now).IsPresent() {
		return true
	}
	isAdmitted := health.takeProbe(now, isSilent)
	if !isAdmitted && !isPeerAtFault {
		if !health.isStalled(now) {
			health.stalledSince = waitingSince
		}
		health.stalledUntil = now.Add(stallHoldTime)
	}
	return isAdmitted
}
