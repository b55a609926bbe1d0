package delivery

import (
	"cmp"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/message"
)

// Between export and import no relay attempts an account's pending sends, but their failure notices are still due. So
// the old home gives them, with an unknown outcome, unless the new home has answered. They change no state: the new
// home has the messages from the export, and gives their outcomes in its turn.

// transitProbeCount probes, transitProbeInterval apart, look for the new home before a notice is due.
const (
	transitProbeCount    = 4
	transitProbeInterval = time.Second
)

// transit is the volatile state of an exported account's notices.
type transit struct {
	due          []dueNotice // by expiresAt
	latestNotice protocol.Sequence
}

type dueNotice struct {
	message   *outgoing
	expiresAt clock.Instant
}

// transitNotifier gives the failure notices of exported accounts.
type transitNotifier struct {
	*environment
	events    *eventLog
	outbox    *outbox
	forwarder *forwarder

	accounts []*account // that may have a notice to give
	dueAt    clock.Instant
}

// trackExport starts the timers of an exported account's pending sends, unless they run.
func (n *transitNotifier) trackExport(now clock.Instant, owner *account) {
	if owner.state.transit != nil {
		return
	}
	tracked := &transit{}
	for _, retained := range n.outbox.listOwnMessages(owner) {
		if !retained.isPending() || retained.isOverdue {
			continue
		}
		timed := *retained
		if timed.expiresAt == 0 { // after a restart
			n.restoreExpiry(now, &timed)
		}
		tracked.due = append(tracked.due, dueNotice{retained, timed.expiresAt})
	}
	slices.SortStableFunc(tracked.due, func(a, b dueNotice) int { return cmp.Compare(a.expiresAt, b.expiresAt) })
	owner.state.transit = tracked
	if len(tracked.due) > 0 && !slices.Contains(n.accounts, owner) {
		n.accounts = append(n.accounts, owner)
	}
	n.dueAt = 0
}

func (n *transitNotifier) getDeadline() clock.Instant {
	if len(n.accounts) == 0 {
		return clock.Never
	}
	return n.dueAt
}

func (n *transitNotifier) giveDueNotices(now clock.Instant) {
	if n.getDeadline() > now {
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
	tracked := owner.state.transit
	if tracked == nil || len(tracked.due) == 0 {
		return clock.Never
	}
	if probeAt := tracked.due[0].expiresAt.Add(-transitProbeCount * transitProbeInterval); now < probeAt {
		return probeAt
	}
	if hasAnswered, _ := n.forwarder.ProbeNewHome(now, owner.id); hasAnswered {
		*tracked = transit{}
		return clock.Never
	}
	for ; len(tracked.due) > 0 && tracked.due[0].expiresAt <= now; tracked.due = tracked.due[1:] {
		tracked.latestNotice = n.appendNotice(now, tracked.due[0].message)
	}
	if len(tracked.due) == 0 {
		return clock.Never
	}
	return now.Add(transitProbeInterval) // well within the margin of a notice
}

func (n *transitNotifier) appendNotice(now clock.Instant, pending *outgoing) protocol.Sequence {
	event := record.Event{
		Roles: record.RoleMailbox, Type: record.TypeFailed, Outcome: record.OutcomeUnknown, Reason: record.ReasonNoAnswer,
		Stamp: n.events.allocateSequence(pending.sender), Descriptor: pending.Descriptor, Peer: pending.recipient,
		Epoch: pending.epoch, Deadline: pending.deadline, Attempts: pending.attempts,
	}
	if pending.HasAutoRetry {
		event.Roles |= record.RoleOverdue
	}
	n.events.appendEvent(now, pending.sender, &event, 0, nil)
	n.events.commits.setNoticeDeadline(now.Add(n.limits.getNoticeMargin() / 4))
	return event.Stamp
}

// checkReader is checkSession for a read. An exported account with a notice passes, and refusal is then for the reads that follow it.
func (s *sessions) checkReader(session message.Session) (owner *account, refusal, err error) {
	owner, err = s.checkSession(session)
	if err != nil && owner != nil && owner.state.transit != nil && !owner.state.transit.latestNotice.IsZero() {
		return owner, err, nil
	}
	return owner, nil, err
}
