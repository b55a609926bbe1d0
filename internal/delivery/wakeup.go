package delivery

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/mailbox"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/message"
)

// A device is woken when it has not acknowledged a message or a failure after wakeUpDelay. An open
// connection proves nothing, because a suspended application keeps its sockets. Until the device
// acknowledges again, further events cause one wake-up each wakeUpInterval at most.
const (
	wakeUpDelay    = 2 * time.Second
	wakeUpInterval = time.Minute
)

// pendingWakeUp is an account's state in the wakeUpQueue.
type pendingWakeUp struct {
	isQueued    bool
	latestStamp protocol.Sequence // of the newest event that is worth a wake-up
}

type wakeUpCheck struct {
	owner *account
	stamp protocol.Sequence // that each device should have acknowledged
	dueAt clock.Instant
}

// wakeUpQueue holds at most one check for each account, in order of dueAt.
type wakeUpQueue struct {
	checks deque.Deque[wakeUpCheck]
	wake   func(message.WakeUp) // if nil, nothing is queued
}

func (q *wakeUpQueue) getDeadline() clock.Instant {
	if q.checks.Len() == 0 {
		return clock.Never
	}
	return q.checks.Front().dueAt
}

// noteEvent arranges a wake-up of owner's subscribed devices, unless they acknowledge stamp in time.
func (q *wakeUpQueue) noteEvent(now clock.Instant, owner *account, stamp protocol.Sequence) {
	settings := owner.state.settings
	if q.wake == nil || settings == nil || !slices.ContainsFunc(settings.devices, (*device).hasSubscription) {
		return
	}
	settings.wakeUp.latestStamp.RaiseTo(stamp)
	if !settings.wakeUp.isQueued {
		settings.wakeUp = pendingWakeUp{isQueued: true, latestStamp: stamp}
		q.checks.PushBack(wakeUpCheck{owner, stamp, now.Add(wakeUpDelay)})
	}
}

// noteStoredEvents repeats the wake-up that a restart may have lost.
func (q *wakeUpQueue) noteStoredEvents(now clock.Instant, owner *account) {
	if owner.state.settings == nil {
		return
	}
	for _, target := range owner.state.settings.devices { // a wake-up is not posted while its account is exported and has no notice
		target.wokenAt, target.wokenThrough, target.wokenNotice = 0, protocol.Sequence{}, protocol.Sequence{}
	}
	for _, entry := range slices.Backward(owner.state.mailbox.Entries()) {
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
	for _, entry := range slices.Backward(a.state.mailbox.Entries()) {
		if causesWakeUp(entry) && !a.state.mailbox.Visible.Events.Less(entry.Stamp) {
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
	return slices.ContainsFunc(a.state.mailbox.Entries(), func(entry mailbox.Entry) bool {
		return (entry.Pair != 0 || entry.RepeatsFailure) && cursor.Events.Less(entry.Stamp) && !stamp.Less(entry.Stamp)
	})
}

func (d *device) hasSubscription() bool { return d.Push.Endpoint != "" }

func (q *wakeUpQueue) runDueChecks(now clock.Instant) {
	for step := 0; step < stepsPerAdvance && q.getDeadline() <= now; step++ {
		check := q.checks.PopFront()
		settings := check.owner.state.settings
		if settings == nil { // the account was deleted
			continue
		}
		settings.wakeUp.isQueued = false
		tracked := check.owner.state.transit
		isReadable := check.owner.isServed() || tracked != nil && !tracked.latestNotice.IsZero() // see checkReader
		if isReadable && (!q.wakeDevices(now, check) || check.stamp.Less(settings.wakeUp.latestStamp)) {
			q.noteEvent(now, check.owner, settings.wakeUp.latestStamp)
		}
	}
}

// wakeDevices reports whether each device has acknowledged the event, or has now been woken for it.
// While the event is not committed, it wakes them for earlier events that are, and for any notice that has overtaken the commit.
func (q *wakeUpQueue) wakeDevices(now clock.Instant, check wakeUpCheck) (isComplete bool) {
	state := check.owner.state
	visible := state.mailbox.Visible
	isCommitted := !visible.Events.Less(check.stamp)
	isComplete = isCommitted
	committedStamp := check.stamp
	if !isCommitted {
		committedStamp = check.owner.findCommittedWakeUpStamp()
	}
	for _, target := range state.settings.devices {
		acknowledged := check.owner.getToken(target.Hash).Acknowledged
		isDue := target.wokenThrough.Less(committedStamp) && check.owner.hasUnreadWakeUpEvent(acknowledged, committedStamp)
		if !isCommitted && !isDue {
			isDue = acknowledged.Events.Less(visible.Notices) && acknowledged.Notices.Less(visible.Notices) && target.wokenNotice.Less(visible.Notices)
		}
		switch {
		case !target.hasSubscription() || !isDue || !check.owner.acceptsToken(target.Hash):
		case target.wokenAt != 0 && acknowledged == target.wokenAfter && now.Sub(target.wokenAt) < wakeUpInterval:
			isComplete = false
		default:
			target.wokenAt, target.wokenAfter, target.wokenThrough, target.wokenNotice = now, acknowledged, visible.Events, visible.Notices
			q.wake(message.WakeUp{Session: message.Session{Account: check.owner.id, Token: target.Hash}, Push: target.Push})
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
	if err = cmp.Or(err, s.storage.CheckSettingRoom()); err != nil {
		done(err)
		return
	}
	stored := owner.state.getDevice(session.Token)
	stored.Push, stored.Push.Endpoint = push, strings.Clone(push.Endpoint)
	s.events.appendDevice(now, owner, stored, true)
	s.events.awaitCommit(now, completion{done: done})
}

// DropPushSubscription removes a subscription that its push service has ended, unless the device has replaced it.
func (s *settings) DropPushSubscription(now clock.Instant, ended message.WakeUp) {
	if owner, err := s.sessions.checkSession(ended.Session); err == nil && owner.state.getDevice(ended.Token).Push == ended.Push {
		s.SetPushSubscription(now, ended.Session, message.PushSubscription{}, func(error) {})
	}
}
