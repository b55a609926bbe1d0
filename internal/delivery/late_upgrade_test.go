package delivery_test

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery/record"
	"mosaiccommons.example/hypermesh/internal/message"
)

// removeMarkers restarts the relay with the log of an earlier release, which marks neither a creation nor the operator's choice.
func (r *testRelay) removeMarkers() {
	r.world.runFor(time.Second)
	r.crash()
	for index, logged := range r.log.records {
		var stored record.Record
		if r.world.check(stored.Decode(logged.data)); stored.Kind == record.KindQuarantine {
			stored.Quarantine.Record[0] = 0xff // an unknown version, so a replay skips it
			r.log.records[index].data = stored.Append(nil)
		}
	}
	r.start()
}

func TestLostCreationIsWithheldFromOneThatAnEarlierReleaseHasMade(t *testing.T) {
	w := newWorld(t, 1, 3, 3, nil)
	sender, account, home := w.users[0], w.users[1], w.relays[2]
	w.runFor(time.Second)
	survivingEnd := home.log.committed
	account.createAgain(home)
	w.runFor(time.Second)
	sender.send(account, "for the former owner")
	w.runFor(2 * time.Second)
	account.home = w.relays[1] // so that the keys directory of home lacks it
	tail := home.loseTail(survivingEnd)
	account.createAgain(home)
	home.removeMarkers()
	home.receiveLateTail(tail)
	account.reissueToken()
	account.expectBodies()
	w.check(home.applyQuarantine(account.account.ID))
	account.expectBodies("for the former owner")
}

func TestLatePreferenceLiftsNoRestrictionOfAnEarlierRelease(t *testing.T) {
	w, _, account := newPair(t, nil)
	home, id := account.home, account.account.ID
	w.runFor(time.Second)
	survivingEnd := home.log.committed
	home.engine.SetPreferences(w.now, account.session, message.Preferences{StrangerQuota: 7}, []message.PolicyField{message.FieldStrangerQuota}, w.check)
	w.runFor(time.Second)
	tail, restriction := home.loseTail(survivingEnd), message.Restriction{IsSuspended: true, MessagesPerHour: 5}
	home.engine.SetRestriction(w.now, id, restriction, []message.PolicyField{message.FieldIsSuspended, message.FieldMessagesPerHour}, w.check)
	home.removeMarkers()
	home.receiveLateTail(tail)
	w.check(home.applyQuarantine(id))
	preferences, err := home.engine.GetPreferences(account.session)
	w.check(err)
	expectEqual(t, "stranger quota", preferences.StrangerQuota, 7)
	expectEqual(t, "restriction", home.engine.Accounts.GetKeptRestriction(id), restriction)
}
