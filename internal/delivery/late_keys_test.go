package delivery_test

import (
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/identity"
)

func TestLateTailRestoresKeysExceptThoseOfDeletedAccounts(t *testing.T) {
	w, owner, _ := newPair(t, nil)
	home, rotated := owner.home, owner.account
	rotated.Key = identity.GeneratePrivateKey()
	created := identity.Account{ID: identity.DeriveAccountID("created"), Key: identity.GeneratePrivateKey(), Lineage: 1}
	deleted := identity.Account{ID: identity.DeriveAccountID("deleted"), Key: identity.GeneratePrivateKey(), Lineage: 2}
	for _, account := range []identity.Account{rotated, created, deleted} {
		home.engine.Accounts.AddAccount(w.now, account, nil)
	}
	home.engine.Moves.DeleteAccount(w.now, deleted.ID, w.check)
	w.runFor(time.Second)
	home.receiveLateTail(home.loseTail(0))
	expectEqual(t, "key count before the operator's decision", len(home.engine.Accounts.GetHosting(created.ID).Keys), 0)
	w.check(home.applyQuarantine(created.ID))
	expectEqual(t, "whether the new account is outdated", slices.Contains(home.engine.Accounts.TakeOutdatedAccounts(), created.ID), true)
	home.restart()
	for id, expectedCount := range map[identity.AccountID]int{rotated.ID: 2, created.ID: 1, deleted.ID: 0} {
		expectEqual(t, "key count of "+id.String(), len(home.engine.Accounts.GetHosting(id).Keys), expectedCount)
	}
}
