package hosting

import (
	"cmp"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/core"
	"mosaiccommons.example/hypermesh/internal/delivery/mailbox"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/send"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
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
	due          []dueNotice // by ExpiresAt
	latestNotice protocol.Sequence
	probeAt      clock.Instant
	endsAt       clock.Instant // no read is served from then on
}

type dueNotice struct {
	message   *state.Message
	expiresAt clock.Instant
}

// transitNotifier gives the failure notices of exported accounts.
type transitNotifier struct {
	*core.Environment
	events        *core.EventLog
	sender        *send.Sender
	transferAgent *transferAgent
	prober        importProber

	accounts []*core.Account // that may have a notice to give
	dueAt    clock.Instant
}

// trackExport starts the timers of an exported account's pending sends, unless they run or its new home has answered.
func (n *transitNotifier) trackExport(now clock.Instant, owner *core.Account) {
	n.prober.startProbes(now, owner)
	if getMoveState(owner).transit != nil || IsImportConfirmed(owner) {
		return
	}
	tracked, notices := &transit{probeAt: now.Add(urgentProbeInterval)}, n.listLatestNotices(owner)
	for _, retained := range n.State.ListOwnMessages(&owner.Account) {
		deadline, expiresAt := send.GetNoticeTimes(retained)
		if !retained.IsPending() || retained.IsOverdue() { // its client may have yet to read the notice
			tracked.endsAt = max(tracked.endsAt, now.Add(min(deadline.Sub(n.Wall(now)), n.Limits.MessageTimeout.Duration)+noticeReadMargins*n.Limits.GetNoticeMargin()))
			continue
		}
		if now == n.PromotedAt { // after a restart
			expiresAt = max(expiresAt, now.Add(startProbeDuration))
		}
		if notices[retained.Sequence()] {
			tracked.endsAt = max(tracked.endsAt, now.Add(min(deadline.Sub(n.Wall(now)), 0)+n.Limits.Retention.Duration))
		} else {
			tracked.due = append(tracked.due, dueNotice{retained, expiresAt})
		}
	}
	slices.SortStableFunc(tracked.due, func(a, b dueNotice) int { return cmp.Compare(a.expiresAt, b.expiresAt) })
	if tracked.endsAt > now {
		tracked.latestNotice = findLatestFailure(owner)
	}
	if len(tracked.due) == 0 && tracked.latestNotice.IsZero() {
		return
	}
	getMoveState(owner).transit, n.dueAt = tracked, 0
	if !slices.Contains(n.accounts, owner) {
		n.accounts = append(n.accounts, owner)
	}
}

// findLatestFailure returns the stamp of the last failed event in the mailbox, or zero.
func findLatestFailure(owner *core.Account) protocol.Sequence {
	for _, entry := range slices.Backward(owner.Entries()) {
		if entry.Class == mailbox.ClassFailed {
			return entry.Stamp
		}
	}
	return protocol.Sequence{}
}

// listLatestNotices returns the sequences of the pending sends whose failure notices end the mailbox.
func (n *transitNotifier) listLatestNotices(owner *core.Account) map[protocol.Sequence]bool {
	notices := map[protocol.Sequence]bool{}
	for _, entry := range slices.Backward(owner.Entries()) {
		if entry.Class != mailbox.ClassFailed {
			break
		}
		event, err := n.events.ReadEvent(entry.Position)
		if err != nil || !n.isPending(owner, event.ID) {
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
	n.accounts = slices.DeleteFunc(n.accounts, func(owner *core.Account) bool {
		dueAt := n.notifyAccount(now, owner)
		n.dueAt = min(n.dueAt, dueAt)
		return dueAt == clock.Never
	})
}

// notifyAccount returns when it must be called again.
func (n *transitNotifier) notifyAccount(now clock.Instant, owner *core.Account) clock.Instant {
	tracked := getMoveState(owner).transit
	if tracked == nil || len(tracked.due) == 0 && now >= tracked.endsAt {
		getMoveState(owner).transit = nil
		return clock.Never
	}
	if now < tracked.probeAt {
		return tracked.probeAt
	}
	if hasAnswered, _ := n.transferAgent.probeNewHome(now, owner.ID()); hasAnswered {
		getMoveState(owner).transit = nil
		return clock.Never
	}
	for ; len(tracked.due) > 0 && tracked.due[0].expiresAt <= now; tracked.due = tracked.due[1:] { // within the margin of a notice
		tracked.latestNotice, tracked.endsAt = n.sender.AppendTransitNotice(now, tracked.due[0].message), now.Add(n.Limits.Retention.Duration)
	}
	tracked.probeAt = now.Add(transitProbeInterval)
	if !tracked.latestNotice.IsZero() || tracked.due[0].expiresAt < tracked.probeAt.Add(transitProbeInterval) {
		tracked.probeAt = now.Add(urgentProbeInterval)
	}
	return tracked.probeAt
}

func (n *transitNotifier) isPending(sender *core.Account, id message.ID) bool {
	retained := n.State.FindMessage(&sender.Account, id)
	return retained != nil && retained.IsPending()
}
