package meshtest

// Invariant: a backup of the keys of any age restores every shard and account, and no command acts on a part of them meanwhile.

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func limitShards(accountsPerShard int) []string {
	return []string{fmt.Sprint("process.accounts_per_shard=", accountsPerShard), "process.max_shards=2"}
}

// replaceDisks starts home from keys alone.
func replaceDisks(home *relaytest.Relay, keys relaytest.Backup) {
	home.Kill()
	keys.Restore()
	home.Data.Wipe()
	home.Start()
}

func TestBackupFromBeforeAShardRestoresItAtAnotherAddress(t *testing.T) {
	type variant struct {
		relayCount   int
		isRebalanced bool // otherwise the new shard has only accounts that are newer than the backup
	}
	relaytest.RunTable(t, map[string]variant{"rebalanced accounts": {5, true}, "new accounts among 40 relays": {40, false}}, func(_ *testing.T, mesh *relaytest.Mesh, current variant) {
		for range current.relayCount - 1 {
			mesh.AddRelay()
		}
		home := mesh.AddRelay(limitShards(4)...)
		_, users := mesh.Start(current.relayCount)
		hosted := append(addResidents(mesh, home, 3), users[home.Index])
		time.Sleep(3 * time.Second)
		keys := home.Keys.BackUp()
		for index := range 4 {
			hosted = append(hosted, home.CreateAccount(fmt.Sprint("late", index)))
			home.WaitForShards(2)
			time.Sleep(3 * time.Second) // until the shard is registered
		}
		mesh.PublishEpoch()
		if current.isRebalanced {
			home.Rebalance()
		}
		for _, account := range hosted {
			users[0].Deliver(account, "confirmed")
		}
		time.Sleep(20 * time.Second)
		home.Kill()
		home.ChangeAddress()
		replaceDisks(home, keys)
		for _, account := range hosted {
			account.WaitForBodies("confirmed")
		}
	})
}

// startWithAccountAfterBackup returns an account on the second shard of relay 1, and that relay's keys from before the account.
func startWithAccountAfterBackup(mesh *relaytest.Mesh) (newest *relaytest.Account, keys relaytest.Backup) {
	relays, users := mesh.Start(4)
	home := relays[1]
	home.CreateAccount("second")
	home.AddShards(2)
	time.Sleep(5 * time.Second)
	keys = home.Keys.BackUp()
	newest = addResidents(mesh, home, 1)[0]
	expectShardSizes(home, 2, 1)
	users[0].Deliver(newest, "confirmed")
	return newest, keys
}

func TestCreationDuringARestoreDoesNotSplitAnAccount(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		account, keys := startWithAccountAfterBackup(mesh)
		home, views := account.Home, []*relaytest.Account{account}
		replaceDisks(home, keys)
		if created, err := home.Admin.CreateAccount(t.Context(), client.NewAccount{Account: account.Handle}); err == nil {
			views = append(views, account.WithToken(created.Token))
		}
		for range 3 {
			home.WaitForShards(2)
			time.Sleep(2 * time.Second)
			for _, view := range views {
				view.ExpectBodies("confirmed")
			}
			home.Restart()
		}
	})
}

func TestRevocationDuringARestoreWaitsForTheAccount(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		account, keys := startWithAccountAfterBackup(mesh)
		home := account.Home
		issued := relaytest.Must(home.Admin.CreateToken(t.Context(), account.Handle))
		replaceDisks(home, keys)
		var err error
		relaytest.WaitUntil("the revocation has a final answer", func() bool {
			err = home.Admin.RevokeToken(t.Context(), account.Handle, issued.ID)
			return relaytest.GetRefusal(err).Status != http.StatusServiceUnavailable
		})
		relaytest.Check(err)
		home.WaitUntilReady()
		relaytest.ExpectRefusal(relaytest.GetError(account.WithToken(issued.Token).ReadEvents("")), client.CodeUnauthorized)
	})
}
