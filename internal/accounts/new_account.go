package accounts

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/enrolment"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// GenerateOfflineAccount returns the record and the enrolment of a new account for a stopped relay, with its first token.
func GenerateOfflineAccount(account client.NewAccount, token string, random io.Reader, now time.Time) (accountstore.Record, client.Enrolment, error) {
	account, err := normalizeNewAccount(account)
	if err != nil {
		return accountstore.Record{}, client.Enrolment{}, err
	}
	record := generateRecord(account.Account, deriveAccountID(account), message.HashToken(token), generateKey(random), random)
	return record, client.Enrolment{HostedAccount: describeRecord(record), Record: signEnrolment(record, identity.PublicKey{}, now), Token: token}, nil
}

// RefuseExisting returns the error for the creation of an account that the relay has.
func RefuseExisting(handle string) error {
	return message.Refuse(message.CodeConflict, "this relay already holds a key of account %q; use rotate-key for a new one, or delete the account first; "+
		`if its creation was interrupted, "account enrolment" prints its record, and "account token create --unrestricted" a token`, handle)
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

func generateKey(random io.Reader) *identity.PrivateKey {
	var seed identity.Seed
	fillRandom(random, seed[:])
	return identity.NewPrivateKey(seed)
}

func fillRandom(random io.Reader, buffer []byte) {
	if _, err := io.ReadFull(random, buffer); err != nil {
		panic(fmt.Errorf("accounts: Config.Random failed: %w", err))
	}
}

// generateRecord returns a new account with its first token.
func generateRecord(handle string, id identity.AccountID, token message.TokenHash, key *identity.PrivateKey, random io.Reader) accountstore.Record {
	record := accountstore.Record{ID: id, Handle: handle, Keys: []*identity.PrivateKey{key}, Tokens: []message.TokenHash{token}}
	for record.Lineage == 0 { // which is that of test clusters and of version 0.1
		var drawn [4]byte
		fillRandom(random, drawn[:])
		record.Lineage = identity.Lineage(binary.LittleEndian.Uint32(drawn[:]))
	}
	return record
}

// signEnrolment asks for the latest key in place of the record's earlier ones and of listedKey, which may be zero.
func signEnrolment(record accountstore.Record, listedKey identity.PublicKey, now time.Time) string {
	var replacedKeys []identity.PublicKey
	for _, key := range record.Keys {
		replacedKeys = append(replacedKeys, key.Public())
	}
	if !record.HasKey(listedKey) {
		replacedKeys = append(replacedKeys, listedKey)
	}
	return enrolment.SignSuccessor(record.ID, record.GetLatestKey(), replacedKeys, now).String()
}
