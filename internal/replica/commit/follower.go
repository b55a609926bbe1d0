package commit

import (
	"math"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/store"
)

// Follower is a relay that can be sent the log. The pipeline owns its stream, and its user keeps the other fields current.
type Follower struct {
	Peer          link.Peer
	IsSilent      bool // its link has stopped answering
	IsDiskStalled bool // by its own report
	IsRewinding   bool // it has yet to answer the rewind that opens its stream
	MinRoundTrip  time.Duration
	FailedSince   clock.Instant // zero while it is healthy
	// SlowUntil is zero unless it has lately failed to keep up. The pipeline sets it, and its user clears it.
	SlowUntil clock.Instant

	verifiedEnd store.Position // its last acknowledgement, on any link
	stream      stream
}

// stream is the flow of records to one follower, whose copy is a gapless range of the owner's log.
type stream struct {
	id protocol.RequestID // zero until the follower has confirmed the rewind
	// acknowledged <= requested <= sent: what the follower has synced, was told to sync, and was sent.
	acknowledged, requested, sent store.Position
	catchUpEnd                    store.Position   // a recent required end; it stays once the follower has reached it
	suffixStart                   store.Position   // zero if the copy is whole
	lazyEnd                       store.Position   // what is due to be sent to a follower that commits do not wait for
	lazyUrgency                   protocol.Urgency // of the records before lazyEnd
	lazyAt                        clock.Instant    // when lazyEnd next moves; zero if all is acknowledged
	pacedUntil                    clock.Instant    // see sendPaced

	// A trim reaches the follower only after it has acknowledged trimGuard, so that its copy always
	// includes the records that replace the dead ones.
	sentTrim, trim, stagedTrim, trimGuard store.Position

	waitingSince clock.Instant // for any progress towards requested; zero if that is reached
	latency      time.Duration // smoothed time from a request to progress
	probedAt     clock.Instant // zero unless that progress is late
	isOverdue    bool
	lag          lagMeter
	throughput   throughputMeter // of acknowledgements

	space        protocol.SpaceLevel
	spaceLimit   protocol.SpaceLimitFrame // zero unless the follower has sent one
	reserveBytes int64                    // as last sent by sendReserve
}

// ConfirmStream opens the stream that PrepareStream has prepared, provided that the follower's copy ends at its start.
func (f *Follower) ConfirmStream(id protocol.RequestID, copyEnd store.Position) (isOpen bool) {
	if copyEnd == f.stream.sent {
		f.stream.id = id
	}
	return copyEnd == f.stream.sent
}

// CloseStream forgets all that the follower has acknowledged on its stream.
func (f *Follower) CloseStream() { f.stream = stream{} }

// GetStreamID returns 0 unless the stream is open.
func (f *Follower) GetStreamID() protocol.RequestID { return f.stream.id }

// IsStreaming reports whether the stream is open.
func (f *Follower) IsStreaming() bool { return f.stream.id != 0 }

// IsResponsive reports whether the stream is open, and acknowledgements arrive in time. f may be nil.
func (f *Follower) IsResponsive() bool {
	return f != nil && f.stream.id != 0 && !f.stream.isOverdue && !f.IsSilent && !f.IsDiskStalled
}

// GetAcknowledged returns how far the follower has synced its open stream, or 0.
func (f *Follower) GetAcknowledged() store.Position {
	if f.stream.id == 0 {
		return 0
	}
	return f.stream.acknowledged
}

// GetVerifiedEnd returns the follower's last acknowledgement, on any stream.
func (f *Follower) GetVerifiedEnd() store.Position { return f.verifiedEnd }

// IsCaughtUp reports whether the follower has at some time had all that was committed, on its present stream.
func (f *Follower) IsCaughtUp() bool {
	return f.stream.id != 0 && f.stream.acknowledged >= f.stream.catchUpEnd
}

// IsCopyingBefore reports whether the follower is being sent a whole copy, and still lacks records before position.
func (f *Follower) IsCopyingBefore(position store.Position) bool {
	return f.stream.catchUpEnd != 0 && !f.HasSuffix() && !f.IsCaughtUp() && f.stream.acknowledged < position
}

// GetOverdueWait reports whether an acknowledgement is overdue, and since when it has been awaited.
func (f *Follower) GetOverdueWait() (since clock.Instant, isOverdue bool) {
	return f.stream.waitingSince, f.stream.isOverdue
}

// IsLagging reports whether the follower has failed to keep up in the last interval.
func (f *Follower) IsLagging() bool { return f.stream.lag.laggingBytes != 0 }

// HasSuffix reports whether the stream omits the start of the log.
func (f *Follower) HasSuffix() bool { return f.stream.suffixStart != 0 }

// GetSuffixStart returns the position of the first record that the stream includes, or 0 if the copy is whole.
func (f *Follower) GetSuffixStart() store.Position { return f.stream.suffixStart }

// GetSpaceLevel returns what the follower has last said about its space.
func (f *Follower) GetSpaceLevel() protocol.SpaceLevel { return f.stream.space }

// GetCapacity returns the size to which the follower lets the log grow.
func (f *Follower) GetCapacity() int64 {
	if f.stream.spaceLimit.End == 0 {
		return math.MaxInt64
	}
	return max(1, f.stream.spaceLimit.Capacity)
}
