package delivery_test

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/message"
)

// putToken starts the owner's or the operator's request for hash.
func (u *user) putToken(hash message.TokenHash, isOperator bool, done func(error)) {
	if isOperator {
		u.home.engine.AddToken(u.world.now, u.account.ID, hash, done)
	} else {
		u.home.engine.AddDevice(u.world.now, u.session, message.Device{Token: hash, Name: "phone"}, done)
	}
}

func TestRepeatedTokenRequestAddsExactlyOneTokenAcrossCrashes(t *testing.T) {
	const tokenLimit = 6
	outcomeCounts := map[bool]int{} // by whether the crash kept the token
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		w := newWorld(t, seed, 2, 2, func(limits *delivery.Limits) { limits.TokensPerAccount = tokenLimit })
		owner := w.users[0]
		for tokenCount := 2; tokenCount <= tokenLimit; tokenCount++ { // the last request is repeated at the limit
			hash := message.HashToken(strconv.Itoa(tokenCount))
			isOperator := random.IntN(2) == 0
			for range 1 + random.IntN(3) {
				var isConfirmed bool
				owner.putToken(hash, isOperator, func(err error) { isConfirmed = err == nil })
				w.runFor(time.Duration(random.Int64N(1 << random.IntN(28))))
				owner.home.restart()
				w.runFor(time.Second)
				_, err := owner.home.engine.Authenticate(owner.handle, hash)
				if outcomeCounts[err == nil]++; isConfirmed && err != nil {
					t.Fatalf("seed %d: the confirmed token %d is refused: %v", seed, tokenCount, err)
				}
			}
			w.check(w.await(func(done func(error)) { owner.putToken(hash, isOperator, done) }))
			owner.home.restart()
			w.runFor(time.Second)
			if _, err := owner.home.engine.Authenticate(owner.handle, hash); err != nil || len(owner.listDevices()) != tokenCount {
				t.Fatalf("seed %d: token %d gets %v, and the account has %d tokens", seed, tokenCount, err, len(owner.listDevices()))
			}
		}
	}
	if outcomeCounts[false] == 0 || outcomeCounts[true] == 0 {
		t.Errorf("the crashes kept %d tokens and lost %d, expected both cases", outcomeCounts[true], outcomeCounts[false])
	}
}

func TestRepeatedTokenRequestUndoesNoLaterCommand(t *testing.T) {
	for _, isOperator := range []bool{false, true} {
		w := newWorld(t, 1, 2, 2, nil)
		owner := w.users[0]
		phone := owner.addDevice("phone")
		repeatRequest := func() error {
			return w.await(func(done func(error)) { owner.putToken(phone.session.Token, isOperator, done) })
		}
		w.check(w.await(func(done func(error)) {
			owner.home.engine.RenameDevice(w.now, owner.session, phone.session.Token.FormatID(), "tablet", done)
		}))
		w.check(repeatRequest())
		if name := phone.listDevices()[0].Name; name != "tablet" {
			t.Errorf("the name is %q, expected tablet", name)
		}
		w.check(owner.removeDevice(phone))
		owner.home.restart()
		w.runFor(time.Second)
		expectCode(t, repeatRequest(), message.CodeConflict)
	}
}

func TestChosenHashCannotTakeTheIDOfAnotherToken(t *testing.T) {
	w := newWorld(t, 1, 1, 2, nil)
	owner, other := w.users[0], w.users[1]
	sameID := other.session.Token
	sameID[8]++
	for _, hash := range []message.TokenHash{other.session.Token, sameID} {
		expectCode(t, w.await(func(done func(error)) { owner.putToken(hash, false, done) }), message.CodeConflict)
	}
	if session, _, err := other.home.engine.IdentifyToken(other.session.Token); err != nil || session != other.session {
		t.Errorf("the token identifies %v with error %v, expected %v", session, err, other.session)
	}
}

func TestNoNumberOfRevocationsBringsATokenBack(t *testing.T) {
	const tokenLimit, lifetimeLimit = 2, 2 * 64
	w := newWorld(t, 1, 2, 2, func(limits *delivery.Limits) { limits.TokensPerAccount = tokenLimit })
	owner := w.users[0]
	putToken := func(number int, isOperator bool) error {
		return w.await(func(done func(error)) { owner.putToken(message.HashToken(strconv.Itoa(number)), isOperator, done) })
	}
	addedCount := 0
	for ; addedCount <= lifetimeLimit && putToken(addedCount, false) == nil; addedCount++ {
		w.check(w.await(func(done func(error)) {
			owner.home.engine.RevokeToken(w.now, owner.account.ID, message.HashToken(strconv.Itoa(addedCount)), done)
		}))
	}
	if addedCount < lifetimeLimit-1 || addedCount > lifetimeLimit { // its first token may count
		t.Errorf("the owner has added %d tokens, expected the limit of %d", addedCount, lifetimeLimit)
	}
	owner.home.restart()
	w.runFor(time.Second)
	for number := range addedCount {
		expectCode(t, putToken(number, true), message.CodeConflict)
	}
	w.check(putToken(addedCount, true))
}

func TestSpentInvitationsUseNoneOfTheOwnersTokens(t *testing.T) {
	w := newWorld(t, 1, 2, 2, func(limits *delivery.Limits) { limits.TokensPerAccount = 2 })
	owner := w.users[0]
	for number := range 2 * 64 {
		invitation := message.PlaceholderInvitation.DeriveHash([]byte(strconv.Itoa(number)), nil)
		w.check(w.await(func(done func(error)) { owner.putToken(invitation, true, done) }))
		w.check(w.await(func(done func(error)) { owner.home.engine.RevokeToken(w.now, owner.account.ID, invitation, done) }))
	}
	owner.addDevice("phone")
}
