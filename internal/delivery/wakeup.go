package delivery

import (
	"cmp"
	"maps"
	"slices"
	"strings"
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

// accountWakeUps is an account's state in the wakeUpQueue.
type accountWakeUps struct {
	isQueued    bool
	latestStamp protocol.Sequence // of the newest event that is worth a wake-up
	latest      map[message.TokenHash]sentWakeUp
}

// sentWakeUp is the latest wake-up of one device.
type sentWakeUp struct {
	sentAt       clock.Instant
	acknowledged mailbox.Cursor // by its token at sentAt
	visible      mailbox.Cursor // at sentAt
}

type wakeUpCheck struct {
	owner *account
	stamp protocol.Sequence // that each device should have acknowledged
	dueAt clock.Instant
}

// wakeUpQueue holds at most one check for each account, in order of dueAt.
type wakeUpQueue struct {
	checks    deque.Deque[wakeUpCheck]
	wake      func(message.WakeUp) // if nil, nothing is queued
	unscanned []*state.Account     // see scanStoredEvents
}

func (q *wakeUpQueue) getDeadline() clock.Instant {
	if len(q.unscanned) > 0 {
		return 0
	}
	if q.checks.Len() == 0 {
		return clock.Never
	}
	return q.checks.Front().dueAt
}

// noteEvent arranges a wake-up of owner's subscribed devices, unless they acknowledge stamp in time.
func (q *wakeUpQueue) noteEvent(now clock.Instant, owner *account, stamp protocol.Sequence) {
	if q.wake == nil || !slices.ContainsFunc(owner.Devices(), hasSubscription) {
		return
	}
	volatile := owner.getVolatile()
	if volatile.wakeUps == nil {
		volatile.wakeUps = &accountWakeUps{latest: map[message.TokenHash]sentWakeUp{}}
	}
	wakeUps := volatile.wakeUps
	wakeUps.latestStamp.RaiseTo(stamp)
	if !wakeUps.isQueued {
		wakeUps.isQueued, wakeUps.latestStamp = true, stamp
		q.checks.PushBack(wakeUpCheck{owner, stamp, now.Add(wakeUpDelay)})
	}
}

// scanStoredEvents calls noteStoredEvents for the next of the accounts that a promotion has found.
func (q *wakeUpQueue) scanStoredEvents(now clock.Instant) {
	const accountsPerAdvance = 4096
	batch := q.unscanned[:min(len(q.unscanned), accountsPerAdvance)]
	q.unscanned = q.unscanned[len(batch):]
	for _, durable := range batch {
		q.noteStoredEvents(now, toAccount(durable))
	}
}

// noteStoredEvents repeats the wake-up that a restart may have lost.
func (q *wakeUpQueue) noteStoredEvents(now clock.Instant, owner *account) {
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

// causesWakeUp reports whether entry is a message or a failure.
func causesWakeUp(entry mailbox.Entry) bool {
	return entry.Pair != 0 || entry.Class == mailbox.ClassFailed
}

// findCommittedWakeUpStamp returns the stamp of the newest committed event that causes a wake-up, or zero.
func (a *account) findCommittedWakeUpStamp() protocol.Sequence {
	for _, entry := range slices.Backward(a.Entries()) {
		if causesWakeUp(entry) && !a.Mailbox().Visible.Events.Less(entry.Stamp) {
			return entry.Stamp
		}
	}
	return protocol.Sequence{}
}

// hasUnreadWakeUpEvent reports whether an event that causes a wake-up follows cursor. The event at stamp causes one.
func (a *account) hasUnreadWakeUpEvent(cursor mailbox.Cursor, stamp protocol.Sequence) bool {
	if !cursor.Events.Less(stamp) || cursor.Notices.Less(stamp) {
		return cursor.Events.Less(stamp)
	}
	// The cursor has passed the notices up to stamp, but no message that they overtook, and no second failed event.
	return slices.ContainsFunc(a.Entries(), func(entry mailbox.Entry) bool {
		return (entry.Pair != 0 || entry.RepeatsFailure) && cursor.Events.Less(entry.Stamp) && !stamp.Less(entry.Stamp)
	})
}

func hasSubscription(device record.Device) bool { return device.Push.Endpoint != "" }

func (q *wakeUpQueue) runDueChecks(now clock.Instant) {
	q.scanStoredEvents(now)
	for step := 0; step < stepsPerAdvance && q.checks.Len() > 0 && q.checks.Front().dueAt <= now; step++ {
		check := q.checks.PopFront()
		wakeUps := check.owner.getVolatile().wakeUps
		if wakeUps == nil { // the account was deleted
			continue
		}
		wakeUps.isQueued = false
		tracked := check.owner.getVolatile().transit
		isReadable := check.owner.isServed() || tracked != nil && !tracked.latestNotice.IsZero() // see checkReader
		if isReadable && (!q.wakeDevices(now, check) || check.stamp.Less(wakeUps.latestStamp)) {
			q.noteEvent(now, check.owner, wakeUps.latestStamp)
		}
	}
}

// wakeDevices reports whether each device has acknowledged the event, or has now been woken for it.
// While the event is not committed, it wakes them for earlier events that are, and for any notice that has overtaken the commit.
func (q *wakeUpQueue) wakeDevices(now clock.Instant, check wakeUpCheck) (isComplete bool) {
	latest, visible := check.owner.getVolatile().wakeUps.latest, check.owner.Mailbox().Visible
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

// SetPushSubscription implements message.OwnerService.
func (s *settings) SetPushSubscription(now clock.Instant, session message.Session, push message.PushSubscription, done func(error)) {
	owner, err := s.sessions.checkSession(session)
	if err == nil && len(push.Endpoint) > message.MaxPushEndpointSize {
		err = message.Refuse(message.CodeInvalid, "endpoint has %d bytes, the limit is %d", len(push.Endpoint), message.MaxPushEndpointSize)
	}
	if err = cmp.Or(err, s.storage.CheckSettingSpace()); err != nil {
		done(err)
		return
	}
	stored := owner.GetDevice(session.Token)
	stored.Push, stored.Push.Endpoint = push, strings.Clone(push.Endpoint)
	s.events.appendDevice(now, owner, stored, true)
	s.events.awaitCommit(now, completion{done: done})
}

// DropPushSubscription removes a subscription that its push service has ended, unless the device has replaced it.
func (s *settings) DropPushSubscription(now clock.Instant, ended message.WakeUp) {
	if owner, err := s.sessions.checkSession(ended.Session); err == nil && owner.GetDevice(ended.Token).Push == ended.Push {
		s.SetPushSubscription(now, ended.Session, message.PushSubscription{}, func(error) {})
	}
}
