package config

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// SecretSeed is a key's seed as a file holds it. identity.Seed has no text form, so that it
// cannot be printed by accident.
type SecretSeed identity.Seed

// MarshalText encodes the seed as hexadecimal.
func (s SecretSeed) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText decodes a hexadecimal seed.
func (s *SecretSeed) UnmarshalText(text []byte) error { return identity.DecodeHex(s[:], text, "seed") }

// Account is the record of one hosted account.
type Account struct {
	ID          identity.AccountID  `json:"id"`
	Handle      string              `json:"handle"` // at creation; the active epoch has the current one
	Seeds       []SecretSeed        `json:"seeds"`  // oldest first; more than one after a key change
	MoveCounter uint32              `json:"move_counter,omitzero"`
	Tokens      []message.TokenHash `json:"token_hashes,omitzero"` // the initial ones; changes are in the log
}

type accountsFile struct {
	Version  int       `json:"version"`
	Accounts []Account `json:"accounts"`
}

// ReadAccounts returns the hosted accounts. There are none before the first WriteAccounts.
func (d Directory) ReadAccounts() ([]Account, error) {
	var file accountsFile
	if err := d.readJSON(AccountsFile, &file); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, account := range file.Accounts {
		if len(account.Seeds) == 0 {
			return nil, fmt.Errorf("%s: account %q has no seeds", d.Resolve(AccountsFile), account.Handle)
		}
	}
	return file.Accounts, nil
}

// WriteAccounts durably replaces the hosted accounts. Only the holder of the directory's lock
// may call it.
func (d Directory) WriteAccounts(accounts []Account) error {
	return d.writeJSON(AccountsFile, accountsFile{formatVersion, accounts})
}
