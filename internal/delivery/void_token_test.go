package delivery_test

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/bearer"
	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/message"
)

func TestVoidTokenKeepsItsEventsThroughCompactionAndAMove(t *testing.T) {
	w, sender, owner := newPair(t, func(limits *delivery.Limits) { limits.CompactionSlackBytes = 256 })
	home, slow := owner.home, *owner
	slow.session.Token = message.HashToken("slow")
	w.check(w.await(func(done func(error)) { home.engine.AddToken(w.now, owner.account.ID, slow.session.Token, done) }))
	w.check(w.await(func(done func(error)) {
		home.engine.SetPushSubscription(w.now, slow.session, message.PushSubscription{Endpoint: "https://push.example"}, done)
	}))
	home.loseTail(home.log.end)
	var bodies []string
	for end, round := home.log.end, 0; home.log.start < end; round++ {
		sender.sendNumbered(w.users[4], string(rune('a'+round)), 50)
		bodies = append(bodies, sender.sendNumbered(owner, string(rune('A'+round)), 1)...)
		w.runFor(10 * time.Second)
		for _, reader := range []*user{owner, w.users[4]} {
			reader.readNewEvents()
			reader.acknowledge()
		}
	}
	expectEqual(t, "wake-ups of the void token", len(home.wakeUps), 0)
	home.restart()
	_, err := home.engine.Authenticate(owner.handle, slow.session.Token)
	expectCode(t, err, message.CodeUnauthorized)
	owner.moveTo(w.relays[2])
	slow.home = owner.home
	_, err = slow.home.engine.Authenticate(owner.handle, slow.session.Token)
	expectCode(t, err, message.CodeUnauthorized)
	slow.reissueToken()
	slow.expectBodies(bodies...)
}

func TestReplacementKeepsTheRightsAndCanBeRepeated(t *testing.T) {
	w, owner, _ := newPair(t, nil)
	home, id, void := owner.home, owner.account.ID, owner.session.Token
	home.acceptDataLoss(0)
	replace := func(tokenID string, hash message.TokenHash) error {
		return w.await(func(done func(error)) { home.engine.ReplaceToken(w.now, id, tokenID, hash, done) })
	}
	replacement, other := message.HashToken(bearer.UnrestrictedPrefix+"new"), message.HashToken(bearer.UnrestrictedPrefix+"other")
	expectCode(t, w.await(func(done func(error)) { home.engine.AddToken(w.now, id, void, done) }), message.CodeConflict)
	expectCode(t, replace(void.FormatID(), void), message.CodeConflict)
	expectCode(t, replace(void.FormatID(), message.HashToken("restricted")), message.CodeInvalid)
	for range 2 {
		w.check(replace(void.FormatID(), replacement))
	}
	expectCode(t, replace(void.FormatID(), other), message.CodeNotFound)
	expectCode(t, replace(replacement.FormatID(), other), message.CodeConflict)
	home.restart()
	_, err := home.engine.Authenticate(owner.handle, replacement)
	w.check(err)
}
