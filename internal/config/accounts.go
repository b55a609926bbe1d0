package config

import (
	"encoding/hex"
	"fmt"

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

// JSONAccount is an account in AccountsJSONFile.
type JSONAccount struct {
	ID          identity.AccountID  `json:"id"`
	Handle      string              `json:"handle"`
	Seeds       []SecretSeed        `json:"seeds"` // oldest first
	MoveCounter uint32              `json:"move_counter,omitzero"`
	Tokens      []message.TokenHash `json:"token_hashes,omitzero"`
}

// ReadAccountsJSON reads AccountsJSONFile. The error is fs.ErrNotExist if the directory has none.
func (d Directory) ReadAccountsJSON() ([]JSONAccount, error) {
	var file struct {
		Version  int           `json:"version"`
		Accounts []JSONAccount `json:"accounts"`
	}
	if err := d.readJSON(AccountsJSONFile, &file); err != nil {
		return nil, err
	}
	for _, account := range file.Accounts {
		if len(account.Seeds) == 0 {
			return nil, fmt.Errorf("%s: account %q has no seeds", d.Resolve(AccountsJSONFile), account.Handle)
		}
	}
	return file.Accounts, nil
}
