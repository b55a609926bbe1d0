package relay

import (
	"cmp"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/enrolment"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// CreateAccountOffline adds an account to a stopped relay. It returns config.ErrLocked if the relay runs.
// No replica gets the key until the next start, and the relay's log may already have the account.
func CreateAccountOffline(directory config.Directory, account client.NewAccount) (client.Enrolment, error) {
	account, err := normalizeNewAccount(account)
	if err != nil {
		return client.Enrolment{}, err
	}
	lock, err := directory.Lock()
	if err != nil {
		return client.Enrolment{}, err
	}
	defer lock.Close()
	if err := ensureSavedKey(directory); err != nil {
		return client.Enrolment{}, err
	}
	store, records, err := accountstore.Open(directory)
	if err != nil {
		return client.Enrolment{}, err
	}
	defer store.Close()
	token := message.GenerateAccountToken(true)
	record := generateRecord(account.Account, deriveAccountID(account), message.HashToken(token))
	record.Shard = findSmallestShard(records)
	if err := addRecord(store, record); err != nil {
		return client.Enrolment{}, err
	}
	return client.Enrolment{HostedAccount: describeRecord(record), Record: signEnrolment(record, identity.PublicKey{}), Token: token}, nil
}

// ListAccountsOffline returns the accounts in a keys directory, without their state.
func ListAccountsOffline(directory config.Directory) ([]client.HostedAccount, error) {
	records, err := accountstore.Read(directory)
	return describeRecords(records, describeRecord), err
}

func describeRecords(records []accountstore.Record, describe func(accountstore.Record) client.HostedAccount) []client.HostedAccount {
	accounts := make([]client.HostedAccount, len(records))
	for index, record := range records {
		accounts[index] = describe(record)
	}
	slices.SortFunc(accounts, func(a, b client.HostedAccount) int { return cmp.Compare(a.Account, b.Account) })
	return accounts
}

// normalizeNewAccount validates account, and spells its handle as "graph import" does.
func normalizeNewAccount(account client.NewAccount) (client.NewAccount, error) {
	// A JSON encoder or decoder has replaced invalid bytes with U+FFFD by now. ContainsRune finds either.
	for _, text := range []string{account.Account, account.ExternalID} {
		if strings.ContainsRune(text, utf8.RuneError) {
			return account, message.Refuse(message.CodeInvalid, "%.80q is not valid UTF-8, or contains U+FFFD", text)
		}
	}
	// The publishers' import reads both fields in this form, and stops at a record for another ID.
	account.Account, account.ExternalID = norm.NFC.String(strings.TrimSpace(account.Account)), strings.TrimSpace(account.ExternalID)
	if err := graph.ValidateHandle(account.Account); err != nil {
		return account, message.Refuse(message.CodeInvalid, "%v", err)
	}
	return account, nil
}

func deriveAccountID(account client.NewAccount) identity.AccountID {
	return identity.DeriveAccountID(cmp.Or(account.ExternalID, account.Account))
}

// signEnrolment asks for the latest key in place of the record's earlier ones and of listedKey, which may be zero.
func signEnrolment(record accountstore.Record, listedKey identity.PublicKey) string {
	var replacedKeys []identity.PublicKey
	for _, key := range record.Keys {
		replacedKeys = append(replacedKeys, key.Public())
	}
	if !record.HasKey(listedKey) {
		replacedKeys = append(replacedKeys, listedKey)
	}
	return enrolment.SignSuccessor(record.ID, record.GetLatestKey(), replacedKeys, time.Now()).String()
}

func describeRecord(record accountstore.Record) client.HostedAccount {
	return client.HostedAccount{
		Account: record.Handle, ID: record.ID.String(),
		PublicKey: record.GetLatestKey().Public().String(), MoveCounter: record.MoveCounter,
	}
}

// generateRecord returns a new account with its first token.
func generateRecord(handle string, id identity.AccountID, token message.TokenHash) accountstore.Record {
	return accountstore.Record{
		ID: id, Handle: handle, Keys: []*identity.PrivateKey{identity.GeneratePrivateKey()},
		Lineage: 1 + rand.N[identity.Lineage](math.MaxUint32), // 0 is that of test clusters and of version 0.1
		Tokens:  []message.TokenHash{token},
	}
}

// addRecord stores record unless the account exists. The caller excludes concurrent changes.
func addRecord(store *accountstore.Store, record accountstore.Record) error {
	switch _, err := store.Get(record.ID); {
	case err == nil:
		return refuseExisting(record.Handle)
	case !errors.Is(err, accountstore.ErrNotFound):
		return err
	}
	return store.Put(record)
}

func refuseExisting(handle string) error {
	return message.Refuse(message.CodeConflict, "this relay already holds a key of account %q; use rotate-key for a new one, or delete the account first; "+
		`if its creation was interrupted, "account enrolment" prints its record, and "account token create --unrestricted" a token`, handle)
}
