package relay

import (
	"cmp"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/enrolment"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// CreateAccountOffline adds an account to a stopped relay. It returns config.ErrLocked if the relay runs.
func CreateAccountOffline(directory config.Directory, account client.NewAccount) (client.Enrolment, error) {
	lock, err := directory.Lock()
	if err != nil {
		return client.Enrolment{}, err
	}
	defer lock.Close()
	if _, err := EnsureKey(directory); err != nil {
		return client.Enrolment{}, err
	}
	record, token, err := createRecord(directory, account.Account, deriveAccountID(account))
	if err != nil {
		return client.Enrolment{}, err
	}
	return client.Enrolment{HostedAccount: describeRecord(record), Record: signEnrolment(record), Token: token}, nil
}

// ListAccountsOffline returns the accounts in a keys directory, without their state.
func ListAccountsOffline(directory config.Directory) ([]client.HostedAccount, error) {
	return describeRecords(directory, describeRecord)
}

func describeRecords(directory config.Directory, describe func(config.Account) client.HostedAccount) ([]client.HostedAccount, error) {
	records, err := directory.ReadAccounts()
	accounts := make([]client.HostedAccount, len(records))
	for index, record := range records {
		accounts[index] = describe(record)
	}
	slices.SortFunc(accounts, func(a, b client.HostedAccount) int { return cmp.Compare(a.Account, b.Account) })
	return accounts, err
}

func deriveAccountID(account client.NewAccount) identity.AccountID {
	return identity.DeriveAccountID(cmp.Or(account.ExternalID, account.Account))
}

func generateSeed() config.SecretSeed { return config.SecretSeed(identity.GeneratePrivateKey().Seed()) }

func deriveLatestKey(record config.Account) *identity.PrivateKey {
	return identity.NewPrivateKey(identity.Seed(record.Seeds[len(record.Seeds)-1]))
}

func signEnrolment(record config.Account) string {
	return enrolment.Sign(record.ID, deriveLatestKey(record), time.Now()).String()
}

func describeRecord(record config.Account) client.HostedAccount {
	return client.HostedAccount{
		Account: record.Handle, ID: record.ID.String(),
		PublicKey: deriveLatestKey(record).Public().String(), MoveCounter: record.MoveCounter,
	}
}

func createRecord(directory config.Directory, handle string, id identity.AccountID) (record config.Account, token string, err error) {
	if err := graph.ValidateHandle(handle); err != nil {
		return record, "", message.Refuse(message.CodeInvalid, "%v", err)
	}
	token = config.GenerateToken()
	record, err = updateRecord(directory, id, func(record *config.Account) error {
		if len(record.Seeds) > 0 {
			return message.Refuse(message.CodeConflict, "this relay already holds a key of account %q", handle)
		}
		record.Handle, record.Seeds, record.Tokens = handle, []config.SecretSeed{generateSeed()}, []message.TokenHash{message.HashToken(token)}
		return nil
	})
	return record, token, err
}

// updateRecord durably applies update to the record of id. A record without seeds is absent, both
// before and after update. The caller has exclusive access to the accounts file.
func updateRecord(directory config.Directory, id identity.AccountID, update func(*config.Account) error) (config.Account, error) {
	record := config.Account{ID: id}
	records, err := directory.ReadAccounts()
	if err != nil {
		return record, err
	}
	if index := slices.IndexFunc(records, func(stored config.Account) bool { return stored.ID == id }); index >= 0 {
		record = records[index]
		records = slices.Delete(records, index, index+1)
	}
	if err := update(&record); err != nil {
		return record, err
	}
	if len(record.Seeds) > 0 {
		records = append(records, record)
	}
	return record, directory.WriteAccounts(records)
}
