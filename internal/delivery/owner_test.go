package delivery_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/message"
)

// addDevice returns a client of the same account with a new restricted token.
func (u *user) addDevice(name string) *user {
	u.world.t.Helper()
	added := &user{world: u.world, handle: u.handle, home: u.home, session: message.Session{Account: u.account.ID, Token: message.HashToken(name)}}
	u.world.check(u.world.await(func(done func(error)) {
		u.home.engine.AddDevice(u.world.now, u.session, message.Device{Token: added.session.Token, Name: name}, done)
	}))
	return added
}

func (u *user) listDevices() []message.Device {
	u.world.t.Helper()
	devices, err := u.home.engine.ListDevices(u.session)
	u.world.check(err)
	return devices
}

func (u *user) removeDevice(target *user) error {
	return u.world.await(func(done func(error)) {
		u.home.engine.RemoveDevice(u.world.now, u.session, target.session.Token.FormatID(), done)
	})
}

func (u *user) setPreferences(preferences message.Preferences) {
	u.world.check(u.world.await(func(done func(error)) {
		u.home.engine.SetPreferences(u.world.now, u.session, preferences, []message.PolicyField{message.FieldAccept, message.FieldStrangerQuota}, done)
	}))
}

func (u *user) setRestriction(restriction message.Restriction) {
	u.world.check(u.world.await(func(done func(error)) {
		u.home.engine.SetRestriction(u.world.now, u.account.ID, restriction, []message.PolicyField{message.FieldIsSuspended, message.FieldMessagesPerHour}, done)
	}))
}

func (u *user) subscribePush(endpoint string) {
	u.world.check(u.world.await(func(done func(error)) {
		u.home.engine.SetPushSubscription(u.world.now, u.session, message.PushSubscription{Endpoint: endpoint, AuthSecret: [16]byte{7}}, done)
	}))
}

// findSenders returns an account that u follows, and one that it does not.
func (u *user) findSenders() (followed, stranger *user) {
	snapshot := u.world.epochs[0].Snapshot
	own, _ := snapshot.FindID(u.account.ID)
	for _, other := range u.world.users {
		if index, _ := snapshot.FindID(other.account.ID); slices.Contains(snapshot.Follows(own), index) {
			followed = other
		} else if other != u {
			stranger = other
		}
	}
	return followed, stranger
}

func TestRestrictedTokenManagesOnlyItself(t *testing.T) {
	w := newWorld(t, 1, 2, 4, nil)
	owner := w.users[0]
	phone, bot := owner.addDevice("phone"), owner.addDevice("bot")
	expectEqual(t, "devices of the owner", len(owner.listDevices()), 3)
	expectEqual(t, "devices of the bot", len(bot.listDevices()), 1)
	expectCode(t, bot.removeDevice(phone), message.CodeForbidden)
	expectCode(t, w.await(func(done func(error)) { bot.home.engine.AddDevice(w.now, bot.session, message.Device{}, done) }), message.CodeForbidden)
	expectCode(t, owner.removeDevice(owner), message.CodeConflict)
	w.check(errors.Join(bot.removeDevice(bot), owner.removeDevice(phone)))
	expectCode(t, owner.removeDevice(phone), message.CodeNotFound)
	_, _, err := owner.home.engine.IdentifyToken(bot.session.Token)
	expectCode(t, err, message.CodeUnauthorized)
}

func TestSettingsSurviveCompactionRestartsAndAMove(t *testing.T) {
	w := newWorld(t, 1, 2, 4, func(limits *delivery.Limits) { limits.CompactionSlackBytes = 4 << 10 })
	owner, oldHome, preferences := w.users[0], w.relays[0], message.Preferences{Accept: message.AcceptFollowed, StrangerQuota: 9}
	phone := owner.addDevice("phone")
	phone.subscribePush("https://push.example/1")
	owner.setPreferences(preferences)
	owner.setRestriction(message.Restriction{MessagesPerHour: 5})
	expected, settingsEnd := owner.listDevices(), oldHome.log.End()
	for oldHome.log.Start() < settingsEnd {
		w.users[2].setPreferences(message.Preferences{})
	}
	oldHome.restart()
	restriction, _ := oldHome.engine.GetRestriction(owner.account.ID)
	expectEqual(t, "devices are the same after a restart", slices.Equal(owner.listDevices(), expected), true)
	expectEqual(t, "limit after a restart", restriction.MessagesPerHour, 5)

	owner.moveTo(w.relays[1])
	expected[1].Push = message.PushSubscription{}
	restriction, _ = owner.home.engine.GetRestriction(owner.account.ID)
	moved, _ := owner.home.engine.GetPreferences(owner.session)
	expectEqual(t, "devices are the same after a move, without push", slices.Equal(owner.listDevices(), expected), true)
	expectEqual(t, "preferences after a move", moved, preferences)
	expectEqual(t, "restriction after a move", restriction, message.Restriction{})
}

func TestDormantTokenStopsPinningTheMailbox(t *testing.T) {
	const dayCount = 3
	w := newWorld(t, 1, 2, 4, func(limits *delivery.Limits) { limits.DormantTokenDays = dayCount })
	reader, sender := w.users[0], w.users[1]
	lost := reader.addDevice("lost")
	lost.readNewEvents()
	receiveAndAcknowledge := func() {
		w.check(sender.submit(&message.Submission{To: reader.handle}).err)
		w.runFor(time.Second)
		reader.readNewEvents()
		reader.acknowledge()
	}
	for day := range dayCount {
		receiveAndAcknowledge()
		receiveAndAcknowledge()
		expectEqual(t, "pinned events", reader.home.engine.Status().MailboxEvents, 1+2*(day+1)) // with token_created
		reader.home.clockSkew += 1000 * 24 * time.Hour                                          // counts as one day
		reader.home.restart()
	}
	receiveAndAcknowledge()
	expectEqual(t, "events once the token is dormant", reader.home.engine.Status().MailboxEvents, 0)
	expectEqual(t, "dormancy", reader.listDevices()[1].IsDormant, true)

	_, err := lost.home.engine.ReadEvents(lost.session, lost.cursor, 1, &message.Page{})
	expectCode(t, err, message.CodeCursorExpired)
	lost.cursor = ""
	w.check(sender.send(reader, "unread").err)
	w.runFor(time.Second)
	lost.expectBodies("unread")
	lost.acknowledge()
	expectEqual(t, "dormancy after its acknowledgement", reader.listDevices()[1].IsDormant, false)
	expectEqual(t, "events that the other token has not read", reader.home.engine.Status().MailboxEvents, 1)
}

func TestAlternatingDatesMakeNoTokenDormant(t *testing.T) {
	const day = 24 * time.Hour
	for _, offset := range []time.Duration{-day, 1000 * day} {
		w := newWorld(t, 1, 2, 4, func(limits *delivery.Limits) { limits.DormantTokenDays = 3 })
		reader, sender := w.users[0], w.users[1]
		reader.addDevice("idle")
		acknowledgeAt := func(clockSkew time.Duration) {
			w.check(sender.submit(&message.Submission{To: reader.handle}).err)
			w.runFor(time.Second)
			reader.readNewEvents()
			reader.home.clockSkew = clockSkew
			reader.acknowledge()
			reader.home.clockSkew = 0
		}
		for index := range 10 {
			acknowledgeAt(offset * time.Duration(index%2))
		}
		expectEqual(t, "dormancy after two dates", reader.listDevices()[1].IsDormant, false)
		for index := range 4 {
			acknowledgeAt(day * time.Duration(1+index))
		}
		expectEqual(t, "dormancy after four more", reader.listDevices()[1].IsDormant, true)
	}
}

func TestAccountCanRefuseStrangers(t *testing.T) {
	w := newWorld(t, 1, 2, 40, nil)
	recipient := w.users[0]
	followed, stranger := recipient.findSenders()
	recipient.setPreferences(message.Preferences{Accept: message.AcceptFollowed})
	for _, sender := range []*user{stranger, followed, recipient} {
		w.check(sender.send(recipient, sender.handle).err)
		w.runFor(time.Second)
	}
	recipient.expectBodies(followed.handle, recipient.handle)
	stranger.expectEvents("sent "+stranger.handle, "failed blocked no")
}

func TestStrangersWaitAtTheirQuota(t *testing.T) {
	w := newWorld(t, 1, 2, 40, func(limits *delivery.Limits) { limits.StrangerMessages = 3 })
	recipient := w.users[0]
	followed, stranger := recipient.findSenders()
	bodies := stranger.sendNumbered(recipient, "s", 9)
	w.runFor(10 * time.Second)
	recipient.home.restart()
	w.runFor(10 * time.Second)
	recipient.expectBodies(bodies[:3]...)
	followedBodies := followed.sendNumbered(recipient, "f", 9)
	w.runFor(10 * time.Second)
	recipient.expectBodies(followedBodies...)
	recipient.acknowledge()
	w.runFor(10 * time.Second)
	recipient.expectBodies(bodies[3:6]...)
	recipient.setPreferences(message.Preferences{StrangerQuota: 100})
	w.runFor(10 * time.Second)
	recipient.expectBodies(bodies[6:]...)
}

func TestOperatorLimitsAndSuspendsAnAccount(t *testing.T) {
	w := newWorld(t, 1, 2, 4, nil)
	sender, recipient := w.users[0], w.users[1]
	sender.setRestriction(message.Restriction{MessagesPerHour: 2})
	sender.sendNumbered(recipient, "a", 2)
	w.check(sender.send(recipient, "a1").err) // a repetition is not a new message
	refusal, _ := errors.AsType[*message.Refusal](sender.send(recipient, "b").err)
	expectCode(t, refusal, message.CodeOverloaded)
	w.runFor(refusal.RetryAfter)
	w.check(sender.send(recipient, "b").err)

	sender.setRestriction(message.Restriction{IsSuspended: true})
	expectCode(t, sender.send(recipient, "c").err, message.CodeForbidden)
	w.check(recipient.send(sender, "still received").err)
	w.runFor(time.Second)
	sender.expectBodies("still received")
	recipient.expectBodies("a0", "a1", "b")
}

func TestRestartChargesTheLastHoursMessagesToTheLimit(t *testing.T) {
	const limit = 7
	w := newWorld(t, 1, 2, 4, nil)
	sender, recipient := w.users[0], w.users[1]
	sender.setRestriction(message.Restriction{MessagesPerHour: limit})
	sender.sendNumbered(recipient, "old", limit)
	w.runFor(time.Hour + time.Second)
	sender.sendNumbered(recipient, "recent", 3)
	w.runFor(time.Second)
	sender.home.restart()
	sender.sendNumbered(recipient, "new", limit-3)
	expectCode(t, sender.send(recipient, "excess").err, message.CodeOverloaded)
}

func TestWakeUpsAreCoalescedAndSkipDevicesThatAcknowledge(t *testing.T) {
	w := newWorld(t, 1, 2, 4, nil)
	laptop, sender, home := w.users[0], w.users[1], w.relays[0]
	phone := laptop.addDevice("phone")
	laptop.subscribePush("https://push.example/laptop")
	phone.subscribePush("https://push.example/phone")
	receiveFor := func(duration time.Duration) {
		for range duration / time.Second {
			w.check(sender.submit(&message.Submission{To: laptop.handle}).err)
			w.runFor(time.Second)
			laptop.readNewEvents()
			laptop.acknowledge()
		}
	}
	expectWakeUps := func(stage string, expectedCount int) {
		t.Helper()
		w.runFor(5 * time.Second)
		expectEqual(t, "wake-ups "+stage, len(home.wakeUps), expectedCount)
		expectEqual(t, "the woken endpoint", home.wakeUps[expectedCount-1].Push.Endpoint, "https://push.example/phone")
	}
	receiveFor(20 * time.Second)
	expectWakeUps("after 20 messages", 1)
	w.runFor(time.Hour)
	expectWakeUps("an hour later: one more, for the messages after the first wake-up", 2)
	home.restart()
	expectWakeUps("after a restart", 3)
	phone.readNewEvents()
	phone.acknowledge()
	receiveFor(time.Second)
	expectWakeUps("after the phone has read, within the interval", 4)
	home.engine.DropPushSubscription(w.now, home.wakeUps[0])
	receiveFor(70 * time.Second)
	expectWakeUps("without a subscription", 4)
}

func TestRestartRepeatsTheWakeUpForAFailureOnly(t *testing.T) {
	w, sender, recipient := newPair(t, nil)
	home := sender.home
	sender.subscribePush("https://push.example/1")
	expectWakeUpsAfterRestart := func(stage string, expectedCount int) {
		t.Helper()
		w.runFor(10 * time.Second)
		home.wakeUps = nil
		home.restart()
		w.runFor(5 * time.Second)
		expectEqual(t, "wake-ups for "+stage, len(home.wakeUps), expectedCount)
	}
	sender.send(recipient, "delivered")
	expectWakeUpsAfterRestart("a delivered event", 0)
	recipient.home.crash()
	sender.send(recipient, "fails")
	w.runFor(5 * time.Minute)
	expectWakeUpsAfterRestart("a failed event", 1)
	sender.readNewEvents()
	sender.acknowledge()
	recipient.home.start()
	w.runFor(5 * time.Minute)
	sender.expectEvents("settled no")
	expectWakeUpsAfterRestart("a settled event", 0)
}
