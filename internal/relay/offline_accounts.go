package relay

import (
	"cmp"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/accounts"
	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/dense"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/message"
)

// CreateAccountOffline adds an account to a stopped relay. It returns config.ErrLocked if the relay runs.
// No replica gets the key until the next start, and the relay's log may already have the account.
func CreateAccountOffline(directory config.Directory, account client.NewAccount) (client.Enrolment, error) {
	record, enrolment, err := accounts.GenerateOfflineAccount(account, message.GenerateAccountToken(true), rand.Reader, time.Now())
	if err != nil {
		return client.Enrolment{}, err
	}
	lock, err := directory.Lock()
	if err != nil {
		return client.Enrolment{}, err
	}
	defer lock.Close()
	if err := checkNoGroup(directory); err != nil {
		return client.Enrolment{}, err
	}
	if err := ensureSavedKey(directory); err != nil {
		return client.Enrolment{}, err
	}
	store, records, err := accountstore.Open(directory)
	if err != nil {
		return client.Enrolment{}, err
	}
	defer store.Close()
	if slices.ContainsFunc(records, func(stored accountstore.Record) bool { return stored.ID == record.ID }) {
		return client.Enrolment{}, accounts.RefuseExisting(record.Handle)
	}
	record.Shard = findSmallestShard(records)
	if err := store.Put(record); err != nil {
		return client.Enrolment{}, err
	}
	return enrolment, nil
}

// ListAccountsOffline returns the accounts in a keys directory, without their state.
func ListAccountsOffline(directory config.Directory) ([]client.HostedAccount, error) {
	records, err := accountstore.Read(directory)
	return accounts.DescribeRecords(records), cmp.Or(checkNoGroup(directory), err)
}

func checkNoGroup(directory config.Directory) error {
	group, err := directory.ReadGroup()
	if group != nil {
		return errors.New("the accounts of a group are only in its log; start this machine, or use another")
	}
	return err
}

// InitializeAccounts gives a test network's relay that has never run its key, its shards and records as its accounts.
// It sets the Shard of each record. The caller has exclusive access to directory.
func InitializeAccounts(directory config.Directory, records []accountstore.Record) error {
	loaded, err := loadConfiguration(directory)
	if err != nil {
		return err
	}
	err = pregenerateKey(directory)
	count := loaded.limits.Process.ChooseShardCount(len(records))
	for index := 1; index < count; index++ {
		err = cmp.Or(err, initializeShard(string(directory), index, disk.OpenSystemDirectory))
	}
	if err != nil {
		return err
	}
	for offset := range records {
		records[offset].Shard = uint8(offset % count)
	}
	return accountstore.Write(directory, records)
}

// findSmallestShard returns the shard that has the fewest of records, up to the highest that has one.
func findSmallestShard(records []accountstore.Record) uint8 {
	counts := []int{0}
	for _, record := range records {
		*dense.Locate(&counts, record.Shard)++
	}
	return uint8(slices.Index(counts, slices.Min(counts)))
}
