package core

import (
	"maps"
	"slices"
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/mailbox"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/delivery/state"
	"mosaiccommons.example/hypermesh/internal/message"
)

// A device is woken when it has not acknowledged a message or a failure after wakeUpDelay. An open
// connection proves nothing, because a suspended application keeps its sockets. Until the device
// acknowledges again, further events cause one wake-up each wakeUpInterval at most.
const (
	wakeUpDelay    = 2 * time.Second
	wakeUpInterval = time.Minute
)

// AccountWakeUps is an account's state in the WakeUpQueue.
type AccountWakeUps struct {
	isQueued    bool
	latestStamp protocol.Sequence // of the newest event that is worth a wake-up
	Latest      map[message.TokenHash]sentWakeUp
}

// sentWakeUp is the latest wake-up of one device.
type sentWakeUp struct {
	sentAt       clock.Instant
	acknowledged mailbox.Cursor // by its token at sentAt
	visible      mailbox.Cursor // at sentAt
}

type wakeUpCheck struct {
	owner *Account
	stamp protocol.Sequence // that each device should have acknowledged
	dueAt clock.Instant
}

// WakeUpQueue holds at most one check for each account, in order of dueAt.
type WakeUpQueue struct {
	checks    deque.Deque[wakeUpCheck]
	wake      func(message.WakeUp) // if nil, nothing is queued
	unscanned []*state.Account     // see scanStoredEvents
}

// GetDeadline returns when RunDueChecks is next needed.
func (q *WakeUpQueue) GetDeadline() clock.Instant {
	if len(q.unscanned) > 0 {
		return 0
	}
	if q.checks.Len() == 0 {
		return clock.Never
	}
	return q.checks.Front().dueAt
}

// noteEvent arranges a wake-up of owner's subscribed devices, unless they acknowledge stamp in time.
func (q *WakeUpQueue) noteEvent(now clock.Instant, owner *Account, stamp protocol.Sequence) {
	if q.wake == nil || !slices.ContainsFunc(owner.Devices(), hasSubscription) {
		return
	}
	volatile := owner.GetVolatile()
	if volatile.WakeUps == nil {
		volatile.WakeUps = &AccountWakeUps{Latest: map[message.TokenHash]sentWakeUp{}}
	}
	wakeUps := volatile.WakeUps
	wakeUps.latestStamp.RaiseTo(stamp)
	if !wakeUps.isQueued {
		wakeUps.isQueued, wakeUps.latestStamp = true, stamp
		q.checks.PushBack(wakeUpCheck{owner, stamp, now.Add(wakeUpDelay)})
	}
}

// BeginScan has later Advances repeat the wake-ups of accounts that a restart may have lost.
func (q *WakeUpQueue) BeginScan(accounts []*state.Account) {
	if q.wake != nil {
		q.unscanned = accounts
	}
}

// scanStoredEvents calls NoteStoredEvents for the next of the accounts that a promotion has found.
func (q *WakeUpQueue) scanStoredEvents(now clock.Instant) {
	const accountsPerAdvance = 4096
	batch := q.unscanned[:min(len(q.unscanned), accountsPerAdvance)]
	q.unscanned = q.unscanned[len(batch):]
	for _, durable := range batch {
		q.NoteStoredEvents(now, ToAccount(durable))
	}
}

// NoteStoredEvents repeats the wake-up that a restart may have lost.
func (q *WakeUpQueue) NoteStoredEvents(now clock.Instant, owner *Account) {
	if len(owner.Devices()) == 0 {
		return
	}
	for _, entry := range slices.Backward(owner.Entries()) {
		if causesWakeUp(entry) {
			q.noteEvent(now, owner, entry.Stamp)
			return
		}
	}
}

// causesWakeUp reports whether entry is a failure, or a message that is no request.
func causesWakeUp(entry mailbox.Entry) bool {
	return entry.Pair != 0 && entry.Class != mailbox.ClassRequest || entry.Class == mailbox.ClassFailed
}

// findCommittedWakeUpStamp returns the stamp of the newest committed event that causes a wake-up, or zero.
func (a *Account) findCommittedWakeUpStamp() protocol.Sequence {
	for _, entry := range slices.Backward(a.Entries()) {
		if causesWakeUp(entry) && !a.Mailbox().Visible.Events.Less(entry.Stamp) {
			return entry.Stamp
		}
	}
	return protocol.Sequence{}
}

// hasUnreadWakeUpEvent reports whether an event that causes a wake-up follows cursor. The event at stamp causes one.
func (a *Account) hasUnreadWakeUpEvent(cursor mailbox.Cursor, stamp protocol.Sequence) bool {
	if !cursor.Events.Less(stamp) || cursor.Notices.Less(stamp) {
		return cursor.Events.Less(stamp)
	}
	// The cursor has passed the notices up to stamp, but no message that they overtook, and no second failed event.
	return slices.ContainsFunc(a.Entries(), func(entry mailbox.Entry) bool {
		return (entry.Pair != 0 || entry.RepeatsFailure) && cursor.Events.Less(entry.Stamp) && !stamp.Less(entry.Stamp)
	})
}

func hasSubscription(device record.Device) bool { return device.Push.Endpoint != "" }

// RunDueChecks wakes the devices that have not acknowledged their events in time.
func (q *WakeUpQueue) RunDueChecks(now clock.Instant) {
	q.scanStoredEvents(now)
	for step := 0; step < StepsPerAdvance && q.checks.Len() > 0 && q.checks.Front().dueAt <= now; step++ {
		check := q.checks.PopFront()
		wakeUps := check.owner.GetVolatile().WakeUps
		if wakeUps == nil { // the account was deleted
			continue
		}
		wakeUps.isQueued = false
		isReadable := check.owner.IsServed() || !check.owner.GetTransitNotice().IsZero() // see checkReader
		if isReadable && (!q.wakeDevices(now, check) || check.stamp.Less(wakeUps.latestStamp)) {
			q.noteEvent(now, check.owner, wakeUps.latestStamp)
		}
	}
}

// wakeDevices reports whether each device has acknowledged the event, or has now been woken for it.
// While the event is not committed, it wakes them for earlier events that are, and for any notice that has overtaken the commit.
func (q *WakeUpQueue) wakeDevices(now clock.Instant, check wakeUpCheck) (isComplete bool) {
	latest, visible := check.owner.GetVolatile().WakeUps.Latest, check.owner.Mailbox().Visible
	maps.DeleteFunc(latest, func(hash message.TokenHash, _ sentWakeUp) bool { return !check.owner.HoldsToken(hash) })
	isCommitted := !visible.Events.Less(check.stamp)
	isComplete = isCommitted
	committedStamp := check.stamp
	if !isCommitted {
		committedStamp = check.owner.findCommittedWakeUpStamp()
	}
	for _, target := range check.owner.Devices() {
		acknowledged, sent := check.owner.GetToken(target.Hash).Acknowledged, latest[target.Hash]
		isDue := sent.visible.Events.Less(committedStamp) && check.owner.hasUnreadWakeUpEvent(acknowledged, committedStamp)
		if !isCommitted && !isDue {
			isDue = acknowledged.Events.Less(visible.Notices) && acknowledged.Notices.Less(visible.Notices) && sent.visible.Notices.Less(visible.Notices)
		}
		switch {
		case !hasSubscription(target) || !isDue || !check.owner.AcceptsToken(target.Hash):
		case sent.sentAt != 0 && acknowledged == sent.acknowledged && now.Sub(sent.sentAt) < wakeUpInterval:
			isComplete = false
		default:
			latest[target.Hash] = sentWakeUp{now, acknowledged, visible}
			q.wake(message.WakeUp{Session: message.Session{Account: check.owner.ID(), Token: target.Hash}, Push: target.Push})
		}
	}
	return isComplete
}
