package transport

import (
	"fmt"
	"net/netip"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// versionReportDuration is how long a mismatch is reported, and the least time between warnings.
const versionReportDuration = 10 * time.Minute

// VersionMismatch is a relay of this network that cannot link because of its wire version.
type VersionMismatch struct {
	Endpoint netip.AddrPort
	Version  uint8
}

func (m VersionMismatch) Error() string {
	remedy := "this relay"
	if m.Version < wireVersion {
		remedy = "that relay"
	}
	return fmt.Sprintf("the relay at %s uses wire version %d and this one version %d, so they cannot link: upgrade %s",
		m.Endpoint, m.Version, wireVersion, remedy)
}

type versionMonitor struct {
	mismatch      VersionMismatch // the latest that answered a hello of this relay
	reportedUntil clock.Instant
	nextWarningAt clock.Instant
}

// GetVersionMismatch returns a VersionMismatch if a relay that this one dialled lately had one, or nil.
func (t *Transport) GetVersionMismatch(now clock.Instant) error {
	if now >= t.versions.reportedUntil {
		return nil
	}
	return t.versions.mismatch
}

// handleOtherVersion takes a datagram of another wire version. Every version starts a cookie with the
// index of the hello that it answers, and an initiation with an index and the network's tag.
func (t *Transport) handleOtherVersion(now clock.Instant, from netip.AddrPort, kind byte, index sessionIndex, reader *wire.Reader) {
	t.counters.rejectedVersion.Increment()
	mismatch, s := VersionMismatch{from, kind >> 4}, t.sessions[index]
	switch {
	case kind&kindMask == kindCookie&kindMask && s != nil && s.state == stateDialing:
		t.versions.mismatch, t.versions.reportedUntil = mismatch, now.Add(versionReportDuration)
		t.warnOfVersion(now, mismatch)
	case kind&kindMask == kindInitiation&kindMask && reader.Uint64() == t.noise.networkTag:
		t.warnOfVersion(now, mismatch)
	}
}

func (t *Transport) warnOfVersion(now clock.Instant, mismatch VersionMismatch) {
	if now >= t.versions.nextWarningAt {
		t.versions.nextWarningAt = now.Add(versionReportDuration)
		t.logger.Warn("wire versions differ", "error", mismatch)
	}
}
