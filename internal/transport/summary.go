package transport

import (
	"net/netip"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/ratelimit"
	"mosaiccommons.example/hypermesh/internal/transport/congestion"
)

// Summary is a copy of the state that all links of a Transport share. Another goroutine may read it.
type Summary struct {
	Limits      Limits
	SendBytes   int // queued and unacknowledged, on all links
	OwnEndpoint netip.AddrPort

	monitor                      congestion.Monitor
	resumingUntil, timerDeadline clock.Instant
}

// GetSummary returns the present state.
func (t *Transport) GetSummary() Summary {
	return Summary{t.limits, t.sendBytes, t.GetOwnEndpoint(), t.monitor, t.resumingUntil, t.timers.Deadline()}
}

// GetCongestion returns what Transport.GetCongestion would at now, without further input.
func (s *Summary) GetCongestion(now clock.Instant) ratelimit.Congestion {
	return s.monitor.GetLevel(now)
}

// MayBeResuming is false if Transport.DetectResume would be, without further input.
func (s *Summary) MayBeResuming(now clock.Instant) bool {
	return now < s.resumingUntil || s.timerDeadline < now.Add(-minPause)
}
