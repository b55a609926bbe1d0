package accounts

import (
	"cmp"
	"slices"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/node"
)

// ListAccounts returns every account in the Store, ordered by handle.
func (c *Coordinator) ListAccounts(t *Task) (accounts []client.HostedAccount, err error) {
	var records []accountstore.Record
	if err := t.offload(func() (err error) { records, err = c.config.Store.List(); return err }); err != nil {
		return nil, err
	}
	shards := *c.shards // a copy, because 600,000 descriptions would delay every other task by a second
	err = t.offload(func() error { accounts = describeRecords(records, shards.describeAccount); return nil })
	return accounts, err
}

// DescribeRecords is Coordinator.ListAccounts for a stopped relay, whose accounts have no state.
func DescribeRecords(records []accountstore.Record) []client.HostedAccount {
	return describeRecords(records, describeRecord)
}

func describeRecords(records []accountstore.Record, describe func(accountstore.Record) client.HostedAccount) []client.HostedAccount {
	accounts := make([]client.HostedAccount, len(records))
	for index, record := range records {
		accounts[index] = describe(record)
	}
	slices.SortFunc(accounts, func(a, b client.HostedAccount) int { return cmp.Compare(a.Account, b.Account) })
	return accounts
}

func describeRecord(record accountstore.Record) client.HostedAccount {
	return client.HostedAccount{
		Account: record.Handle, ID: record.ID.String(),
		PublicKey: record.GetLatestKey().Public().String(), MoveCounter: record.MoveCounter,
	}
}

// describeAccount adds the current handle and state to describeRecord.
func (set *shardSet) describeAccount(record accountstore.Record) client.HostedAccount {
	account, _ := set.inspectAccount(record)
	return account
}

// inspectAccount is describeAccount, and also returns the key that the active epoch lists, or zero.
func (set *shardSet) inspectAccount(record accountstore.Record) (account client.HostedAccount, listedKey identity.PublicKey) {
	var isRecovered, isRetired bool
	account = describeRecord(record)
	set.getHome(record).driver.ReadNode(func(n *node.Node) {
		isRecovered, isRetired, account.StoredBytes = n.IsRecovered(), n.Delivery.Accounts.IsRetired(record.ID), n.Delivery.GetStoredBytes(record.ID)
		if _, destination := n.Delivery.Accounts.FindExport(record.ID); destination != 0 && set.findIndex(destination) < 0 {
			account.ExportedTo, account.ImportConfirmed = destination.String(), n.Delivery.Accounts.IsImportConfirmed(record.ID)
		}
		if active := n.Epochs.Active(); active != nil {
			if index, found := active.Snapshot.FindID(record.ID); found {
				account.Account, listedKey = active.Snapshot.Handle(index), active.Snapshot.PublicKey(index)
			}
		}
	})
	switch {
	case !isRecovered:
	case isRetired:
		account.State = client.AccountRetired
	case listedKey == record.GetLatestKey().Public():
		account.State = client.AccountActive
	case record.HasKey(listedKey):
		account.State = client.AccountRotating
	default:
		account.State = client.AccountEnrolling
	}
	return account, listedKey
}
