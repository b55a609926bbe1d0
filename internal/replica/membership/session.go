package membership

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/replica/commit"
	"mosaiccommons.example/hypermesh/internal/replica/protocol"
	"mosaiccommons.example/hypermesh/internal/store"
)

// AdvanceSession removes, dials or queries r as necessary. It reports whether r has a report, and may be sent another request.
func (s *Roster) AdvanceSession(now clock.Instant, r *Remote) (isReported bool) {
	switch state := r.getSessionState(); {
	case state == sessionObsolete:
		s.RemoveRemote(now, r)
	case state == sessionDisconnected:
		s.dialRelay(now, r.Member, &r.dialer)
	case state == sessionRequesting || s.Run.Phase > PhaseRunning || !s.Timer.PollDeadline(now, r.retryAt):
	case state == sessionUnknown:
		s.SendRequest(now, r, protocol.KindQuery, nil)
	default:
		return true
	}
	return false
}

// SendRequest sends a frame that a report answers. appendBody may be nil.
func (s *Roster) SendRequest(now clock.Instant, r *Remote, kind protocol.FrameKind, appendBody func([]byte) []byte) {
	s.lastRequestID++
	frame := protocol.BeginFrame(s.env.Frame, kind, s.lastRequestID)
	if appendBody != nil {
		frame = appendBody(frame)
	}
	r.request.id, r.request.kind, r.request.sentAt, r.IsRewinding = s.lastRequestID, kind, now, kind == protocol.KindRewind
	s.Timer.ScheduleRun(now.Add(protocol.StallTimeout))
	if !s.env.SendFrame(now, r.Peer, frame) {
		s.failRemote(now, r)
	}
}

// failRemote abandons the session with r, and starts another after RetryInterval.
func (s *Roster) failRemote(now clock.Instant, r *Remote) {
	r.resetSession()
	r.hasFailed, r.retryAt = true, now.Add(protocol.RetryInterval)
	s.Timer.RequestRun()
}

// FailFollower is failRemote for the pipeline.
func (s *Roster) FailFollower(now clock.Instant, f *commit.Follower) {
	s.failRemote(now, s.FindRemote(f.Peer))
}

// HandleReport takes note of what peer stores. held is the report's membership, or nil if it has no authentic one.
// It returns the remote if the report shows that it has refused a request, and otherwise nil.
func (s *Roster) HandleReport(now clock.Instant, peer link.Peer, id protocol.RequestID, received protocol.Report, held *Membership) (refuser *Remote) {
	r, stored := s.FindRemote(peer), Membership{}
	if held != nil {
		if stored = *held; r == nil && received.State >= protocol.CopyIncomplete && len(s.remotes) < maxRemotes {
			r = s.ensureRemote(now, protocol.NewMember(s.env.Links.Info(peer)))
		}
		if r != nil && r.FirstMembership == nil {
			r.FirstMembership = held
		}
	}
	if w := s.findWitness(peer); w != nil && !received.MayHaveEvicted {
		w.Answer = WitnessAnswer{true, received.IsReliable(), stored.Term, s.peers[peer].secret}
		s.Timer.RequestRun()
	}
	switch {
	case r == nil:
	case id == 0:
		// A replica that ends a stream or a fetch says so with a report.
		if r.IsStreaming() || r.IsFetching() {
			s.failRemote(now, r)
		}
	case id == r.request.id:
		r.Report, r.StoredVersion, r.namesPrimary, r.request.id, r.IsRewinding = &received, stored.Version, stored.Primary != protocol.NoRelay, 0, false
		s.Timer.RequestRun()
		if !s.checkReply(now, r, id) {
			return r
		}
	default:
		s.env.Counters.RejectedStale.Increment()
	}
	return nil
}

// checkReply examines whether r's new report shows that it carried out the request.
func (s *Roster) checkReply(now clock.Instant, r *Remote, id protocol.RequestID) (isAccepted bool) {
	switch {
	case r.request.kind == protocol.KindQuery:
	case r.Report.State < protocol.CopyIncomplete || r.StoredVersion.Term != s.Run.Term:
		r.CloseStream()
		r.hasFailed, r.retryAt = true, now.Add(protocol.RetryInterval)
		return false
	case r.request.kind != protocol.KindRewind:
	case r.ConfirmStream(id, r.Report.End):
		r.hasFailed = false
		r.updateRole()
	default:
		s.failRemote(now, r)
	}
	return true
}

// BeginFetch prepares the transfer of the records [start, end) from r. ContinueFetch requests them.
func (s *Roster) BeginFetch(now clock.Instant, r *Remote, start, end store.Position, accept RecordHandler) {
	s.lastRequestID++
	r.Fetch = &Fetch{id: s.lastRequestID, Start: start, Next: start, End: end, limit: start, progressAt: now, accept: accept}
}

// ContinueFetch requests more records if canStore, and checks for a timeout.
func (s *Roster) ContinueFetch(now clock.Instant, r *Remote, canStore bool) {
	f, isSent := r.Fetch, true
	if f.Next >= f.limit {
		f.progressAt = now
	}
	if canStore && f.limit < min(f.Next+FetchWindow/2, f.End) {
		f.limit = min(f.Next+FetchWindow, f.End)
		isSent = s.env.SendFrame(now, r.Peer, protocol.FetchFrame{From: f.Start, Limit: f.limit}.AppendTo(protocol.BeginFrame(s.env.Frame, protocol.KindFetch, f.id)))
	}
	if !isSent || s.Timer.PollDeadline(now, f.progressAt.Add(fetchTimeout)) {
		s.failRemote(now, r)
	}
}

// HandleRecords authenticates the entries of a fetch, and passes them on. It returns nil unless they were requested.
func (s *Roster) HandleRecords(now clock.Instant, peer link.Peer, id protocol.RequestID, batch store.Batch) *Remote {
	r := s.FindRemote(peer)
	if r == nil || r.Fetch == nil || r.Fetch.id != id || r.Fetch.Next != batch.Start() || s.Run.Phase > PhaseRunning {
		s.env.Counters.RejectedStale.Increment()
		return nil
	}
	f := r.Fetch
	for position, sealed := range batch.All() {
		if position >= f.End {
			break
		}
		plaintext, isAuthentic := s.Keyring.OpenRecord(s.scratch, position, sealed)
		s.scratch = plaintext
		if !isAuthentic || !f.accept(now, position, sealed, plaintext) {
			s.env.Counters.RejectedForged.Increment()
			s.env.Logger.Warn("a replica sent a record that is not part of the log", "replica", r.ID, "position", position)
			s.failRemote(now, r)
			r.retryAt, r.HasForged = now.Add(fetchTimeout), true
			return r
		}
		f.Next, f.progressAt = position.Next(sealed), now
	}
	s.Timer.RequestRun()
	return r
}
