package delivery_test

import (
	"fmt"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/message"
)

// Neither relay can refuse a secret that an account of the other has.
func TestSecretOfTwoAccountsIdentifiesOneUntilBothRevokeIt(t *testing.T) {
	for firstIndex := range 2 {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprintf("user %d revokes first, restart %t", firstIndex, restarts), func(t *testing.T) {
				w, hash := newWorld(t, 1, 2, 2, nil), message.HashToken("one secret")
				home, first, second := w.relays[0], w.users[firstIndex], w.users[1-firstIndex]
				for _, owner := range w.users {
					w.check(w.await(func(done func(error)) { owner.putToken(hash, false, done) }))
				}
				w.users[1].moveTo(home)
				revokeAndIdentify := func(owner *user) (message.Session, error) {
					w.check(w.await(func(done func(error)) { home.engine.RevokeToken(w.now, owner.account.ID, hash, done) }))
					if restarts {
						home.restart()
						w.runFor(time.Second)
					}
					session, _, err := home.engine.IdentifyToken(hash)
					return session, err
				}
				session, err := revokeAndIdentify(first)
				w.check(err)
				expectEqual(t, "the account that the secret still opens", session.Account, second.account.ID)
				_, err = revokeAndIdentify(second)
				expectCode(t, err, message.CodeUnauthorized)
			})
		}
	}
}
