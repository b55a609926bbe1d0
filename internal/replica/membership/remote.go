package membership

import (
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/replica/commit"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/store"
)

const (
	// maxRemotes bounds the members, and the former members that still hold a copy.
	maxRemotes = 16
	// fetchTimeout ends a transfer of records that makes no progress.
	fetchTimeout = 10 * time.Second
	// FetchWindow bounds the records that are requested but not yet stored.
	FetchWindow = 8 << 20
)

// remoteRole is what a remote is to the membership.
//
//	roleFormer --added by this run--> roleLearner   --caught up--> roleReplica
//	           --named at the start--> roleInherited --caught up--> roleReplica
//
// A member that is removed has roleFormer again.
type remoteRole uint8

const (
	roleFormer remoteRole = iota // not a member, but it may hold a copy
	roleInherited
	roleLearner
	roleReplica
)

// sessionState is how far the exchange with a remote has come on its present link.
type sessionState uint8

const (
	sessionObsolete     sessionState = iota // it is no member, and has no copy that could be reached
	sessionDisconnected                     // it has to be dialled
	sessionRequesting                       // a query, configure or rewind is outstanding
	sessionUnknown                          // it has to be queried
	sessionReported                         // its report describes its copy
)

// Remote is the owner's view of a member, or of a former member that may still hold a copy.
type Remote struct {
	protocol.Member
	commit.Follower
	session
	dialer Dialer
	role   remoteRole

	silentSince clock.Instant // zero while the link answers
	// FirstMembership is the one that it stored when the link came up.
	FirstMembership *Membership
	HasForged       bool          // a record, since its copy was last discarded
	hasFailed       bool          // it refused or mishandled a request, and has opened no stream since
	retryAt         clock.Instant // no request is sent earlier
}

// session is the part of a remote that a lost link or an unexpected report invalidates, besides its stream.
type session struct {
	Report        *protocol.Report // nil until one arrives
	StoredVersion protocol.Version // of the report's membership
	// namesPrimary says that this membership has a primary. One without it proves nothing to a restore,
	// so the first commit waits for the next.
	namesPrimary bool
	request      struct {
		id     protocol.RequestID // zero if none is outstanding
		kind   protocol.FrameKind
		sentAt clock.Instant
	}
	Fetch *Fetch
}

func (r *Remote) resetSession() {
	r.session, r.IsRewinding = session{}, false
	r.CloseStream()
}

func (r *Remote) getSessionState() sessionState {
	switch {
	case !r.IsMember() && (!r.IsLinked() || r.Report != nil && r.Report.State < protocol.CopyIncomplete):
		return sessionObsolete
	case !r.IsLinked():
		return sessionDisconnected
	case r.request.id != 0:
		return sessionRequesting
	case r.Report == nil:
		return sessionUnknown
	}
	return sessionReported
}

// IsMember reports whether the current membership names r as a replica.
func (r *Remote) IsMember() bool { return r.role != roleFormer }

// IsLinked reports whether there is a link to r, which may be silent.
func (r *Remote) IsLinked() bool { return r.Peer != link.NoPeer }

// IsUnreachable reports whether the link or the disk of r has stopped answering.
func (r *Remote) IsUnreachable() bool {
	_, isOverdue := r.GetOverdueWait()
	return !r.IsLinked() || r.IsSilent || r.IsDiskStalled || isOverdue && r.FailedSince != 0
}

// GetFollower returns nil if r is.
func (r *Remote) GetFollower() *commit.Follower {
	if r == nil {
		return nil
	}
	return &r.Follower
}

// IsResponsive is follower.IsResponsive. r may be nil.
func (r *Remote) IsResponsive() bool { return r.GetFollower().IsResponsive() }

// updateRole follows each progress of r's stream.
func (r *Remote) updateRole() {
	if r.IsCaughtUp() {
		r.role = roleReplica
	}
}

// IsFetching reports whether a fetch from r has records left.
func (r *Remote) IsFetching() bool { return r.Fetch != nil && r.Fetch.Next < r.Fetch.End }

// EndFetch abandons or finishes the fetch, and trusts r's copy again.
func (r *Remote) EndFetch() { r.Fetch, r.HasForged = nil, false }

// Fetch is a transfer of the records [start, end) from a remote.
type Fetch struct {
	id               protocol.RequestID
	Start, Next, End store.Position
	limit            store.Position // of the requests so far
	progressAt       clock.Instant
	accept           RecordHandler
}

// RecordHandler receives each authentic entry of a fetch, sealed and as plaintext, and reports whether it was expected.
type RecordHandler func(now clock.Instant, position store.Position, sealed, plaintext []byte) bool
