package storage

// Invariant: the log alone rebuilds every account, with its keys, handle and tokens. The account store is only a backup.

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/problem"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// addPregeneratedAccounts gives a stopped relay accounts that only its account store has, as version 0.1 did.
func addPregeneratedAccounts(home *relaytest.Relay, accountCount int) (added []*relaytest.Account) {
	directory := config.Directory(home.Keys.Path)
	records := relaytest.Must(accountstore.Read(directory))
	for index := range accountCount {
		handle, token := fmt.Sprint("old", index), message.GenerateAccountToken(true)
		record := accountstore.Record{
			ID: identity.DeriveAccountID(fmt.Sprint("external", index)), Handle: handle,
			Keys: []*identity.PrivateKey{identity.GeneratePrivateKey()}, Tokens: []message.TokenHash{message.HashToken(token)},
		}
		records, added = append(records, record), append(added, &relaytest.Account{Handle: handle, ID: record.ID.String(), Token: token, Home: home})
	}
	relaytest.Check(accountstore.Write(directory, records))
	return added
}

// expectAccountsFromLog restarts home without its data directory and with an empty account store.
func expectAccountsFromLog(home *relaytest.Relay) {
	time.Sleep(10 * time.Second)
	expected := home.ListAccounts()
	home.Kill()
	home.Data.Wipe()
	relaytest.Check(accountstore.Write(config.Directory(home.Keys.Path), nil))
	home.Start()
	home.WaitUntilReady()
	if listed := home.ListAccounts(); len(expected) == 0 || !maps.Equal(listed, expected) {
		relaytest.Failf("%s lists %d accounts, expected the same %d as before the restore", home, len(listed), len(expected))
	}
}

func expectTokens(t *testing.T, account *relaytest.Account, expected ...client.Token) {
	listed := relaytest.Must(account.Home.Admin.ListTokens(t.Context(), account.Handle))
	if fmt.Sprint(listed) != fmt.Sprint(expected) {
		t.Errorf("%s has the tokens %v, expected %v", account, listed, expected)
	}
}

func TestEveryAccountReturnsFromTheLog(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		home := relays[1]
		home.CreateAccount("unlisted")
		home.Stop()
		relaytest.Must(home.RunCommand("account", "create", "forced", "--force"))
		old := addPregeneratedAccounts(home, 1100) // two batches
		home.Start()
		home.WaitUntilReady()
		relaytest.Check(home.Admin.RevokeToken(t.Context(), old[0].Handle, relaytest.GetTokenID(old[0].Token)))

		expectAccountsFromLog(home)
		expectTokens(t, old[0])
		expectTokens(t, old[1099], client.Token{ID: relaytest.GetTokenID(old[1099].Token), Unrestricted: true})
		users[0].Deliver(users[1], "after the restore")
		users[1].ExpectBodies("after the restore")
	})
}

func TestVoidTokenStaysVoidWhenItsAccountIsLogged(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, _ := mesh.Start(6)
		home := relays[1]
		replicas := home.ListReplicas()
		home.Kill()
		old := addPregeneratedAccounts(home, 1)[0]
		home.Data.Wipe()
		for _, replica := range replicas {
			replica.Kill()
			replica.Data.Wipe()
		}
		home.Start()
		home.AcceptDataLoss()
		time.Sleep(time.Minute)

		expectAccountsFromLog(home)
		expectTokens(t, old, client.Token{ID: relaytest.GetTokenID(old.Token), Unrestricted: true, Void: true})
	})
}

func TestUpgradeWithFullDiskLogsTheAccountsOnceThereIsSpace(t *testing.T) {
	relaytest.Run(t, func(_ *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(3, smallSegments)
		home := relays[1]
		users[0].Deliver(users[1], "before the upgrade")
		home.Stop()
		addPregeneratedAccounts(home, 20000)
		home.Data.KeepFull()
		home.Start()
		relaytest.WaitUntil("the status reports the accounts", func() bool { return home.HasProblem(problem.AccountsUnreplicated) })
		users[1].ExpectBodies("before the upgrade")
		users[1].AcknowledgeEvents()

		home.Data.SetFreeBytes(1 << 30)
		relaytest.WaitUntil("the accounts are logged", func() bool { return !home.HasProblem(problem.AccountsUnreplicated) })
		time.Sleep(10 * time.Second)
		home.Kill()
		relaytest.Check(accountstore.Write(config.Directory(home.Keys.Path), nil))
		home.Start()
		relaytest.WaitUntil("the log has every account", func() bool { return home.GetStatus().Accounts == 20001 })
	})
}
