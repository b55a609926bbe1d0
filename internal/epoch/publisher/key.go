package publisher

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// formatVersion is the version of key files and ledgers.
const formatVersion = 1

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
	if err := writeJSON(path, keyFile{formatVersion, key.Public(), hex.EncodeToString(seed[:])}); err != nil {
		return identity.PublicKey{}, err
	}
	return key.Public(), writeJSON(path+ledgerSuffix, newLedger())
}

// ReadKey returns the publisher key in the file at path.
func ReadKey(path string) (*identity.PrivateKey, error) {
	data, err := os.ReadFile(path)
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
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("%s is in use by another signer: %w", path, err), file.Close())
	}
	return file, nil
}

func writeJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.WriteBytes(path, append(data, '\n'), 0o600)
}
