package accountstore

import (
	"bufio"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// Write durably replaces all accounts of directory. The caller holds its lock, and has no open Store.
func Write(directory config.Directory, records []Record) error {
	return atomicfile.Write(directory.Resolve(config.AccountsFile), 0o600, func(file *os.File) error {
		writer := bufio.NewWriterSize(file, 64<<10)
		_, _ = writer.WriteString(magicVersion1) // Flush reports the first error
		var payload []byte
		for index := range records {
			payload = records[index].appendPayload(payload[:0])
			_, _ = writer.Write(appendFrame(writer.AvailableBuffer(), records[index].ID, payload, false))
		}
		return writer.Flush()
	})
}

// Read returns all accounts of directory. It changes nothing, and needs no lock.
func Read(directory config.Directory) ([]Record, error) {
	// The JSON file comes first, because a concurrent migration deletes it after it has written the other.
	listed, err := directory.ReadAccountsJSON()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	read, err := readFile(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return mergeJSONAccounts(read.records, listed), nil
}

func readFile(directory config.Directory) (contents, error) {
	file, err := os.Open(directory.Resolve(config.AccountsFile))
	if err != nil {
		return contents{}, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return contents{}, err
	}
	read, err := readContents(file, info.Size())
	if err != nil {
		return read, fmt.Errorf("%s: %w", file.Name(), err)
	}
	return read, nil
}

// mergeJSONAccounts adds the accounts and keys of config.AccountsJSONFile that records lack. Both files
// exist after an interrupted migration, and after an old backup was copied over the directory.
func mergeJSONAccounts(records []Record, listed []config.JSONAccount) []Record {
	if len(listed) == 0 {
		return records
	}
	var seeds []identity.Seed
	for _, account := range listed {
		for _, seed := range account.Seeds {
			seeds = append(seeds, identity.Seed(seed))
		}
	}
	keys, indexes := identity.NewPrivateKeys(seeds), make(map[identity.AccountID]int, len(records))
	for index := range records {
		indexes[records[index].ID] = index
	}
	for _, account := range listed {
		own := keys[:len(account.Seeds):len(account.Seeds)]
		keys = keys[len(own):]
		if index, found := indexes[account.ID]; !found {
			records = append(records, Record{ID: account.ID, Handle: account.Handle, Keys: own, MoveCounter: account.MoveCounter, Tokens: account.Tokens})
		} else if records[index].Lineage == 0 { // otherwise the account was created again since
			records[index].AddEarlierKeys(own)
		}
	}
	return records
}

// prepareFile creates the store's file if it is absent, and moves config.AccountsJSONFile into it.
func prepareFile(directory config.Directory) error {
	jsonPath := directory.Resolve(config.AccountsJSONFile)
	_, jsonError := os.Stat(jsonPath)
	_, storeError := os.Stat(directory.Resolve(config.AccountsFile))
	if errors.Is(jsonError, fs.ErrNotExist) && storeError == nil {
		return nil
	}
	records, err := Read(directory)
	if err == nil {
		err = Write(directory, records)
	}
	if err != nil || jsonError != nil {
		return err
	}
	if err := os.Remove(jsonPath); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(string(directory))
}
