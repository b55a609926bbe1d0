package publisher

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/filelock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/smallfile"
)

// formatVersion is the version of key files and ledgers.
const formatVersion = 1

const privateMode = 0o600

type keyFile struct {
	Version   int                `json:"version"`
	PublicKey identity.PublicKey `json:"publisher_key"`
	Seed      string             `json:"seed"`
}

// CreateKey writes a new publisher key to path, which must not exist, and an empty ledger beside it.
func CreateKey(path string) (identity.PublicKey, error) {
	for _, existing := range []string{path, path + ledgerSuffix} {
		if _, err := os.Lstat(existing); err == nil {
			return identity.PublicKey{}, fmt.Errorf("%s already exists", existing)
		}
	}
	key := identity.GeneratePrivateKey()
	seed := key.Seed()
	if err := atomicfile.WriteJSON(path, keyFile{formatVersion, key.Public(), hex.EncodeToString(seed[:])}, privateMode); err != nil {
		return identity.PublicKey{}, err
	}
	return key.Public(), atomicfile.WriteJSON(path+ledgerSuffix, newLedger(), privateMode)
}

// ReadKey returns the publisher key in the file at path.
func ReadKey(path string) (*identity.PrivateKey, error) {
	data, err := smallfile.Read(path)
	if err != nil {
		return nil, err
	}
	var file keyFile
	var seed identity.Seed
	if json.Unmarshal(data, &file) == nil && file.Version == formatVersion && identity.DecodeHex(seed[:], []byte(file.Seed), "seed") == nil {
		if key := identity.NewPrivateKey(seed); key.Public() == file.PublicKey {
			return key, nil
		}
	}
	return nil, fmt.Errorf("%s is not an intact publisher key file of version %d", path, formatVersion)
}

// lockKey excludes other signers with the same key file until the result is closed.
func lockKey(path string) (*os.File, error) {
	file, err := filelock.Open(path, os.O_RDONLY, 0, filelock.Exclusive)
	if errors.Is(err, filelock.ErrHeld) {
		return nil, fmt.Errorf("%s is in use by another signer", path)
	}
	return file, err
}
