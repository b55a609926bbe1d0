package epoch

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/graph"
)

const (
	// maxClockSkew is how far ahead this relay's calendar clock may be without shortening retention.
	maxClockSkew = 10 * time.Minute
	// maxPublisherSkew is how far a manifest's IssuedAt may be ahead of a calendar clock that counts as right.
	maxPublisherSkew = 10 * time.Second
	// maxTimeDifference clamps calendar differences, so that instants cannot overflow.
	maxTimeDifference = 2 * MaxLeadTime
)

// stage says how much of an epoch a relay has.
type stage uint8

const (
	stageManifest stage = iota
	stageSnapshot
	stageHeld
)

// record is a Manager's state for one accepted manifest.
type record struct {
	manifest *SignedManifest
	hash     Hash

	publishedAt clock.Instant // when the manifest entered the mesh; errs late
	dueAt       clock.Instant // the true activation time; errs late
	activatesAt clock.Instant // when this relay activates it; never after dueAt, grace aside
	expiresAt   clock.Instant // when peers may drop it; clock.Never while no successor is adopted
	pinnedUntil clock.Instant // when this relay's last message in it expires
	addsAt      clock.Instant // when observers get the loaded epoch
	graceEndsAt clock.Instant

	// An epoch is adopted once it is due and in use, here or on most surveyed peers. Only then does
	// the retention of earlier epochs start. Both are clock.Never before that.
	adoptedHereAt, adoptedByPeersAt clock.Instant
	hasRequestedSurvey              bool // because it is due and not active
	hasSurveyedActivation           bool // because a peer activated it before it was due and held here
	isCalendarSlow                  bool // it arrived over maxPublisherSkew before IssuedAt
	isAdoptionSaved                 bool
	mayHaveBeenActive               bool // the saved state says so, or it was due at the start and that state has no adoptions
	wasActivatedAhead               bool // it was active before the start, but not due at the start
	wasLackedByPeers                bool // at the latest answer, which outlasts the links of those peers

	// These serve IsHandleCurrent, here and on peers.
	renames map[graph.Hash][]graph.Index // the result of a ListRenamedFunc for each earlier snapshot
	reports renameReports

	stage        stage
	epoch        *Epoch // set once it is loaded, which is at or before stageHeld
	busy         bool   // the Loader is working on it, or it awaits addsAt
	supported    bool
	wasCached    bool          // the relay had its snapshot before the start
	sources      []Source      // not tried yet
	fallback     Source        // the latest tunnelled peer that has offered the snapshot
	fallbackAt   clock.Instant // when it may be used; 0 if there is none
	awaitsSource bool          // the last fetch failed for lack of sources, so a new source ends the retry delay
	retryAt      clock.Instant
	failureCount int
	lastError    error
	// digestVotes is the number of inventories with the same digest, minus those with another.
	digestVotes int
}

// newRecord converts the manifest's calendar times to instants without relying on either the
// calendar clock or the sender alone:
//
//   - The manifest counts as old only as far as both agree that it is.
//   - It was published after it was issued, so its lead time, counted from publication, is an upper
//     bound on the time to activation. A relay with a slow clock activates by that bound.
func newRecord(now clock.Instant, wall time.Time, manifest *SignedManifest, claimedAge time.Duration) *record {
	age := max(0, min(claimedAge, wall.Sub(manifest.IssuedAt), maxTimeDifference))
	r := &record{
		manifest: manifest, hash: manifest.Hash(), supported: manifest.CheckSupport() == nil,
		publishedAt: now.Add(-age), expiresAt: clock.Never, adoptedHereAt: clock.Never, adoptedByPeersAt: clock.Never,
		renames: map[graph.Hash][]graph.Index{}, isCalendarSlow: manifest.IssuedAt.Sub(wall) > maxPublisherSkew,
	}
	byCalendar := now.Add(max(-maxTimeDifference, min(manifest.ActivatesAt.Sub(wall), maxTimeDifference)))
	byLeadTime := r.publishedAt.Add(manifest.ActivatesAt.Sub(manifest.IssuedAt))
	r.dueAt = max(r.publishedAt, min(byLeadTime, byCalendar.Add(maxClockSkew)))
	r.activatesAt = min(byCalendar, r.dueAt)
	return r
}

// isCalendarSuspect reports whether the manifest or the saved state is evidence that activatesAt may be late.
func (r *record) isCalendarSuspect() bool {
	return r.isCalendarSlow || r.wasActivatedAhead
}

// getAdoptionTime returns when the epoch was adopted, or clock.Never. An epoch that requires an
// upgrade counts as adopted once it is due, which is how publishers retire old software.
func (r *record) getAdoptionTime() clock.Instant {
	if !r.supported {
		return min(r.dueAt, r.adoptedByPeersAt)
	}
	return min(r.adoptedHereAt, r.adoptedByPeersAt)
}

// getRemovalTime returns when r may be removed, unless it is active or busy. After a start, a stepped
// calendar here or on the first peer can make its retention seem over. So it stays until the messages
// from before the start have expired, unless a later epoch needs its slot.
func (m *Manager) getRemovalTime(r *record) clock.Instant {
	if m.mayBeOnlyChoice(r) {
		return clock.Never
	}
	removesAt, newest := max(r.expiresAt, r.pinnedUntil), m.records[len(m.records)-1]
	if newest.manifest.Number-r.manifest.Number >= uint64(m.config.Limits.MaxEpochs) {
		return removesAt
	}
	return max(removesAt, m.startedAt.Add(m.config.Limits.MessageLifetime.Duration))
}

// updateExpiries follows a change of the records or of an adoption time.
func (m *Manager) updateExpiries(now clock.Instant) {
	for index, r := range m.records {
		r.expiresAt = m.computeExpiry(r.manifest.Number, m.records[index+1:])
	}
	m.scheduleAt = now
}

// computeExpiry returns when relays drop the epoch with that number, given the records that follow it.
func (m *Manager) computeExpiry(number uint64, later []*record) clock.Instant {
	supersededAt, evictedAt := clock.Never, clock.Never
	for _, r := range later {
		supersededAt = min(supersededAt, r.getAdoptionTime())
		if supersededAt != clock.Never && r.manifest.Number-number >= uint64(m.config.Limits.MaxEpochs) {
			evictedAt = supersededAt.Add(m.config.Limits.MessageLifetime.Duration)
		}
	}
	if supersededAt == clock.Never {
		return clock.Never
	}
	return min(evictedAt, supersededAt.Add(m.config.Limits.Retention.Duration))
}
