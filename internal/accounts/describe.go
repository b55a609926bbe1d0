package accounts

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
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

// ListAccountPage returns up to limit accounts, those with the lowest IDs above after, which is empty for the first page.
func (c *Coordinator) ListAccountPage(t *Task, after string, limit int) (page client.AccountList, err error) {
	afterID, isID := identity.ParseAccountID(after)
	if !isID && after != "" {
		return page, message.Refuse(message.CodeInvalid, "after is %.80q, expected the next of an earlier page", after)
	}
	shards := *c.shards // as in ListAccounts
	err = t.offload(func() error {
		ids := selectLowestIDs(c.config.Store.ListIDs(), afterID, limit)
		if len(ids) == limit {
			page.Next = ids[limit-1].String()
		}
		records, err := getRecords(c.config.Store, ids)
		for _, record := range records {
			page.Accounts = append(page.Accounts, shards.describeAccount(record))
		}
		return err
	})
	return page, err
}

// selectLowestIDs returns, in order, the count lowest of ids that are above after. It sorts only candidates for that.
func selectLowestIDs(ids []identity.AccountID, after identity.AccountID, count int) (lowest []identity.AccountID) {
	compareIDs := func(a, b identity.AccountID) int { return bytes.Compare(a[:], b[:]) }
	isFull := false // lowest starts with count sorted IDs
	for _, id := range ids {
		if compareIDs(id, after) > 0 && (!isFull || compareIDs(id, lowest[count-1]) < 0) {
			lowest = append(lowest, id)
		}
		if len(lowest) == 2*count {
			slices.SortFunc(lowest, compareIDs)
			lowest, isFull = lowest[:count], true
		}
	}
	slices.SortFunc(lowest, compareIDs)
	return lowest[:min(count, len(lowest))]
}

// getRecords omits the accounts that have been deleted since ids were listed.
func getRecords(store Store, ids []identity.AccountID) (records []accountstore.Record, err error) {
	for _, id := range ids {
		if record, err := store.Get(id); err == nil {
			records = append(records, record)
		} else if !errors.Is(err, accountstore.ErrNotFound) {
			return nil, err
		}
	}
	return records, nil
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
		restriction := n.Delivery.Accounts.GetKeptRestriction(record.ID)
		account.Restriction = client.Restriction{Suspended: restriction.IsSuspended, MessagesPerHour: restriction.MessagesPerHour}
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
