package delivery

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/mailbox"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// Between export and import no relay attempts an account's pending sends, but their failure notices are still due. So
// the old home gives them, with an unknown outcome, unless the new home has answered. They change no state: the new
// home has the messages from the export, and gives their outcomes in its turn.

// The old home looks for the new one every transitProbeInterval, and every urgentProbeInterval shortly before a notice
// and after it. After a start it first does so for startProbeDuration, since the import may be long past.
const (
	transitProbeInterval = 5 * time.Second
	urgentProbeInterval  = time.Second
	startProbeDuration   = 4 * time.Second
)

// noticeReadMargins times the notice margin is what the default timeout leaves of 5 minutes.
const noticeReadMargins = 6

// transit is the volatile state of an exported account's notices.
type transit struct {
	due          []dueNotice // by expiresAt
	latestNotice protocol.Sequence
	probeAt      clock.Instant
	endsAt       clock.Instant // no read is served from then on
}

type dueNotice struct {
	message   *outgoing
	expiresAt clock.Instant
}

// transitNotifier gives the failure notices of exported accounts.
type transitNotifier struct {
	*environment
	events        *eventLog
	outbox        *outbox
	transferAgent *transferAgent
	prober        importProber

	accounts []*account // that may have a notice to give
	dueAt    clock.Instant
}

// trackExport starts the timers of an exported account's pending sends, unless they run or its new home has answered.
func (n *transitNotifier) trackExport(now clock.Instant, owner *account) {
	n.prober.startProbes(now, owner)
	if owner.getVolatile().transit != nil || owner.isImportConfirmed() {
		return
	}
	tracked, notices := &transit{probeAt: now.Add(urgentProbeInterval)}, n.listLatestNotices(owner)
	for _, retained := range n.listOwnMessages(owner) {
		timed := *retained
		if !timed.IsPending() || timed.IsOverdue() { // its client may have yet to read the notice
			tracked.endsAt = max(tracked.endsAt, now.Add(min(time.UnixMicro(timed.deadline).Sub(n.wall(now)), n.limits.MessageTimeout.Duration)+noticeReadMargins*n.limits.getNoticeMargin()))
			continue
		}
		if now == n.promotedAt { // after a restart
			timed.expiresAt = max(timed.expiresAt, now.Add(startProbeDuration))
		}
		if notices[timed.Sequence()] {
			tracked.endsAt = max(tracked.endsAt, now.Add(min(time.UnixMicro(timed.deadline).Sub(n.wall(now)), 0)+n.limits.Retention.Duration))
		} else {
			tracked.due = append(tracked.due, dueNotice{retained, timed.expiresAt})
		}
	}
	slices.SortStableFunc(tracked.due, func(a, b dueNotice) int { return cmp.Compare(a.expiresAt, b.expiresAt) })
	if tracked.endsAt > now {
		tracked.latestNotice = findLatestFailure(owner)
	}
	if len(tracked.due) == 0 && tracked.latestNotice.IsZero() {
		return
	}
	owner.getVolatile().transit, n.dueAt = tracked, 0
	if !slices.Contains(n.accounts, owner) {
		n.accounts = append(n.accounts, owner)
	}
}

// findLatestFailure returns the stamp of the last failed event in the mailbox, or zero.
func findLatestFailure(owner *account) protocol.Sequence {
	for _, entry := range slices.Backward(owner.Entries()) {
		if entry.Class == mailbox.ClassFailed {
			return entry.Stamp
		}
	}
	return protocol.Sequence{}
}

// listLatestNotices returns the sequences of the pending sends whose failure notices end the mailbox.
func (n *transitNotifier) listLatestNotices(owner *account) map[protocol.Sequence]bool {
	notices := map[protocol.Sequence]bool{}
	for _, entry := range slices.Backward(owner.Entries()) {
		if entry.Class != mailbox.ClassFailed {
			break
		}
		event, err := n.events.readEvent(entry.Position)
		if err != nil || n.findMessage(owner, event.ID) == nil || !n.findMessage(owner, event.ID).IsPending() {
			break // a second notice is harmless
		}
		notices[event.Sequence] = true
	}
	return notices
}

func (n *transitNotifier) getDeadline() clock.Instant {
	if len(n.accounts) == 0 {
		return n.prober.getDeadline()
	}
	return min(n.dueAt, n.prober.getDeadline())
}

func (n *transitNotifier) giveDueNotices(now clock.Instant) {
	n.prober.sendDueProbes(now)
	if n.dueAt > now {
		return
	}
	n.dueAt = clock.Never
	n.accounts = slices.DeleteFunc(n.accounts, func(owner *account) bool {
		dueAt := n.notifyAccount(now, owner)
		n.dueAt = min(n.dueAt, dueAt)
		return dueAt == clock.Never
	})
}

// notifyAccount returns when it must be called again.
func (n *transitNotifier) notifyAccount(now clock.Instant, owner *account) clock.Instant {
	tracked := owner.getVolatile().transit
	if tracked == nil || len(tracked.due) == 0 && now >= tracked.endsAt {
		owner.getVolatile().transit = nil
		return clock.Never
	}
	if now < tracked.probeAt {
		return tracked.probeAt
	}
	if hasAnswered, _ := n.transferAgent.probeNewHome(now, owner.ID()); hasAnswered {
		owner.getVolatile().transit = nil
		return clock.Never
	}
	for ; len(tracked.due) > 0 && tracked.due[0].expiresAt <= now; tracked.due = tracked.due[1:] { // within the margin of a notice
		tracked.latestNotice, tracked.endsAt = n.appendNotice(now, tracked.due[0].message), now.Add(n.limits.Retention.Duration)
	}
	tracked.probeAt = now.Add(transitProbeInterval)
	if !tracked.latestNotice.IsZero() || tracked.due[0].expiresAt < tracked.probeAt.Add(transitProbeInterval) {
		tracked.probeAt = now.Add(urgentProbeInterval)
	}
	return tracked.probeAt
}

func (n *transitNotifier) appendNotice(now clock.Instant, pending *outgoing) protocol.Sequence {
	event := record.Event{
		Roles: record.RoleMailbox, Type: record.TypeFailed, Outcome: record.OutcomeUnknown, Reason: record.ReasonNoAnswer,
		Stamp: n.events.allocateSequence(pending.sender), Descriptor: pending.describe(), Peer: pending.Recipient(),
		Epoch: pending.Epoch(), Attempts: pending.attempts,
	}
	event.SetDeadlines(n.restateDeadline(now, pending), pending.AnnouncedDeadline())
	if pending.outlastsNotice() {
		event.Roles |= record.RoleOverdue
	}
	n.events.appendEvent(now, pending.sender, &event, nil)
	n.events.commits.setNoticeDeadline(now.Add(n.limits.getNoticeMargin() / 4))
	return event.Stamp
}

// checkReader is checkSession for a read. An exported account with a notice passes, and refusal is then for the reads that follow it.
func (s *sessions) checkReader(session message.Session) (owner *account, refusal, err error) {
	owner, err = s.checkSession(session)
	if err != nil && owner != nil && owner.getVolatile().transit != nil && !owner.getVolatile().transit.latestNotice.IsZero() {
		if moved, isRefusal := errors.AsType[*message.Refusal](err); isRefusal && moved.MovedTo != 0 && len(owner.getVolatile().transit.due) == 0 {
			moved.NoticesFor = identity.AccountID{}
		}
		return owner, err, nil
	}
	return owner, nil, err
}
