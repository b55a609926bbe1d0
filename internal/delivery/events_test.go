package delivery_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/delivery/mailbox"
	"mosaiccommons.example/hypermesh/internal/delivery/protocol"
	"mosaiccommons.example/hypermesh/internal/message"
)

func TestEventsAreFreedWhenEveryTokenHasAcknowledged(t *testing.T) {
	w, sender, first := newPair(t, nil)
	home, second := first.home, *first
	second.session.Token = message.HashToken("second")
	w.check(w.await(func(done func(error)) { home.engine.AddToken(w.now, first.account.ID, second.session.Token, done) }))
	first.expectBodies()
	initialCursor := first.cursor
	sender.send(first, "a")
	w.runFor(time.Second)
	first.expectBodies("a")
	first.acknowledge()
	home.restart()
	first.cursor = ""
	first.expectBodies()
	second.expectBodies("a")
	expectEqual(t, "stored events", home.engine.Status().MailboxEvents, 2) // with token_created
	second.acknowledge()
	home.restart()
	expectEqual(t, "stored events", home.engine.Status().MailboxEvents, 0)
	_, err := home.engine.ReadEvents(first.session, initialCursor, 1, &message.Page{})
	expectCode(t, err, message.CodeCursorExpired)
}

func TestForeignAndFutureCursorsFailLoudly(t *testing.T) {
	w, reader, other := newPair(t, nil)
	other.readNewEvents()
	future := mailbox.Cursor{Events: protocol.Sequence{Incarnation: 1, Counter: 1}}.AppendFormatted(nil, reader.account.ID, 0)
	for cursor, code := range map[message.Cursor]message.Code{
		other.cursor: message.CodeInvalid, "?": message.CodeInvalid, message.Cursor(future): message.CodeCursorExpired,
	} {
		_, err := reader.home.engine.ReadEvents(reader.session, cursor, 1, &message.Page{})
		expectCode(t, err, code)
		expectCode(t, w.await(func(done func(error)) { reader.home.engine.Acknowledge(w.now, reader.session, cursor, done) }), code)
	}
}

func TestTokenOpensOneAccountUntilItIsRevoked(t *testing.T) {
	w, owner, _ := newPair(t, nil)
	home := owner.home
	session, err := home.engine.Authenticate("u0", owner.session.Token)
	w.check(err)
	_, err = home.engine.Authenticate("u3", owner.session.Token)
	expectCode(t, err, message.CodeForbidden)
	_, err = home.engine.Authenticate("u1", w.users[1].session.Token)
	expectCode(t, err, message.CodeUnauthorized)

	notificationCount := 0
	w.check(home.engine.Watch(session, &funcWatcher{func() { notificationCount++ }}))
	w.check(w.await(func(done func(error)) { home.engine.RevokeToken(w.now, session.Account, session.Token, done) }))
	expectEqual(t, "notifications", notificationCount, 1)
	home.restart() // supplies the initial token again
	expectCode(t, owner.send(owner, "a").err, message.CodeUnauthorized)
}

type funcWatcher struct{ notify func() }

func (w *funcWatcher) NotifyOfEvents() { w.notify() }

func TestWatcherIsNotifiedOncePerCommitUntilCancelled(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	notificationCount := 0
	watcher := &funcWatcher{func() { notificationCount++ }}
	w.check(recipient.home.engine.Watch(recipient.session, watcher))
	sender.sendNumbered(recipient, "m", 10)
	w.runFor(time.Second)
	recipient.home.engine.Unwatch(recipient.session, watcher)
	sender.send(recipient, "later")
	w.runFor(time.Second)
	expectEqual(t, "notifications", notificationCount, 1)
}

func TestBlockedSenderFailsUntilUnblocked(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	setBlocked := func(blocked bool) {
		w.check(w.await(func(done func(error)) {
			recipient.home.engine.SetBlocked(w.now, recipient.session, sender.handle, blocked, done)
		}))
		recipient.home.restart()
	}
	setBlocked(true)
	handles, err := recipient.home.engine.ListBlocked(recipient.session)
	w.check(err)
	expectEqual(t, "block list", strings.Join(handles, ","), sender.handle)
	saved := sender.send(recipient, "a")
	w.runFor(time.Second)
	sender.expectEvents("sent a", "failed blocked no")
	recipient.expectBodies()
	setBlocked(false)
	sender.retry(saved.ID)
	w.runFor(time.Second)
	recipient.expectBodies("a")
}

func TestOneSenderCannotFillAMailbox(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	w.limits.MailboxBytes = 12100 // about 20 small messages
	recipient.home.restart()
	bodies := sender.sendNumbered(recipient, "m", 14)
	last := sender.send(recipient, "last")
	w.runFor(time.Second)
	w.users[2].send(recipient, "other")
	w.runFor(time.Minute)
	recipient.expectBodies(append(bodies[:11:11], "other")...)
	expectEqual(t, "reason", sender.getStatus(last.ID).Reason, "mailbox_full")
	expectBetween(t, "requests", w.requestCount, 16, 45)
	recipient.acknowledge()
	w.runFor(5 * time.Second)
	recipient.expectBodies(append(bodies[11:], "last")...)
}

func TestSlowReaderIsNoOverload(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	w.limits.MailboxBytes = 12100
	recipient.home.restart()
	for round := range 20 {
		sender.sendNumbered(recipient, fmt.Sprint(round, "-"), 20)
		w.runFor(6 * time.Second)
		recipient.readNewEvents()
		recipient.acknowledge()
	}
	expectEqual(t, "refusals", sender.home.getCount("sends_refused.slow_destination"), 0)
}

func TestLogAndIndexesStayBoundedUnderSteadyTraffic(t *testing.T) {
	const slack = 16 << 10
	w, sender, recipient := newPair(t, func(limits *delivery.Limits) {
		limits.CompactionSlackBytes, limits.HistoryMessages = slack, 100
		limits.MessageTimeout.Duration, limits.Retention.Duration = 135*time.Second, 270*time.Second
	})
	idle := w.users[4]
	unread := w.users[2].sendNumbered(idle, "unread", 30)
	for round := range 300 {
		bodies := sender.sendNumbered(recipient, fmt.Sprint(round, "-"), 30)
		w.runFor(time.Minute)
		recipient.expectBodies(bodies...)
		sender.readNewEvents()
		for _, client := range []*user{sender, recipient} {
			client.acknowledge()
			log := &client.home.log
			expectBetween(t, "log size", log.End()-log.Start(), 0, 8*slack)
		}
	}
	expectBetween(t, "history size", sender.home.engine.Status().HistoryMessages, 100, 500)
	idle.home.restart()
	idle.expectBodies(unread...)
}

func TestValidateNamesTheLimit(t *testing.T) {
	limits := delivery.DefaultLimits()
	limits.CommitTimeout.Duration = 0
	expectEqual(t, "error", fmt.Sprint(limits.Validate()), "delivery limit commit_timeout is 0s, expected a positive value")
}

func TestOmittingSentDetailsKeepsEveryCursor(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	sender.send(recipient, "a")
	w.runFor(2 * time.Second)
	page := message.Page{OmitsSentDetails: true}
	_, err := sender.home.engine.ReadEvents(sender.session, "", 10, &page)
	w.check(err)
	expected := sender.readNewEvents()
	expectEqual(t, "sent and delivered events", len(expected), 2)
	expected[0] = message.Event{Cursor: expected[0].Cursor, Type: message.EventSent}
	expectEqual(t, "events", fmt.Sprint(page.Events), fmt.Sprint(expected))
}
