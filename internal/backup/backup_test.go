package backup

import (
	"archive/tar"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/identity"
)

func requireNoError(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// createDirectory returns a keys directory without a key, whose data directory is inside it.
func createDirectory(t *testing.T) config.Directory {
	directory := config.Directory(filepath.Join(t.TempDir(), "keys"))
	requireNoError(t, directory.Create(config.Settings{Listen: ":7400", APIListen: ":7401", DataDirectory: "data"}, []byte("{}")))
	return directory
}

func generateKey(directory config.Directory) error {
	err := directory.WriteKey(identity.GeneratePrivateKey())
	return err
}

// readArchive returns the content of each entry by its name.
func readArchive(t *testing.T, path string) map[string][]byte {
	file, err := os.Open(path)
	requireNoError(t, err)
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	requireNoError(t, err)
	for entries, reader := map[string][]byte{}, tar.NewReader(decompressor); ; {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return entries
		}
		requireNoError(t, err)
		entries[header.Name], err = io.ReadAll(reader)
		requireNoError(t, err)
	}
}

func TestArchiveHasTheKeysAndNothingElse(t *testing.T) {
	directory, outside := createDirectory(t), t.TempDir()
	keyPath, outputPath := directory.Resolve(config.KeyFile), filepath.Join(outside, "keys.tar.gz")
	requireNoError(t, generateKey(directory), os.MkdirAll(directory.Resolve("shards/1"), 0o700), os.Mkdir(directory.Resolve("data"), 0o700),
		os.Rename(keyPath, filepath.Join(outside, "key")), os.Symlink(filepath.Join(outside, "key"), keyPath), os.Symlink("missing", directory.Resolve("dangling")))
	for _, name := range []string{"shards/1/state", "data/log", config.LockFile, "relay.json.1" + atomicfile.TemporarySuffix} {
		requireNoError(t, os.WriteFile(directory.Resolve(name), nil, 0o600))
	}
	_, err := WriteFile(directory, outputPath)
	info, statError := os.Stat(outputPath)
	requireNoError(t, err, statError)
	entries := readArchive(t, outputPath)
	const expected = "keys/ keys/admin.token keys/dangling keys/network.json keys/relay.json keys/relay.key keys/shards/ keys/shards/1/ keys/shards/1/state"
	if names := strings.Join(slices.Sorted(maps.Keys(entries)), " "); names != expected || len(entries["keys/relay.key"]) == 0 || info.Mode().Perm() != 0o600 {
		t.Errorf("the archive has mode %v, a key of %d bytes and the entries %s, expected %s", info.Mode(), len(entries["keys/relay.key"]), names, expected)
	}
}

func TestRefusedBackupKeepsTheEarlierOne(t *testing.T) {
	directory, outputPath := createDirectory(t), filepath.Join(t.TempDir(), "keys.tar.gz")
	requireNoError(t, os.WriteFile(outputPath, []byte("earlier"), 0o600))
	expectRefusal := func(source config.Directory, path, expected string) {
		t.Helper()
		if _, err := WriteFile(source, path); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
	}
	expectRefusal(config.Directory(t.TempDir()), outputPath, config.SettingsFile)
	expectRefusal(directory, outputPath, "start the relay first")
	requireNoError(t, generateKey(directory))
	expectRefusal(directory, directory.Resolve(config.KeyFile), "inside the keys directory")
	expectRefusal(directory, t.TempDir(), "not a regular file")
	if content, err := os.ReadFile(outputPath); string(content) != "earlier" {
		t.Errorf("the earlier backup is %q with error %v", content, err)
	}
}

func TestBackupSucceedsWhileFilesChangeAndVanish(t *testing.T) {
	directory, restored := createDirectory(t), config.Directory(t.TempDir())
	store, _, err := accountstore.Open(directory)
	requireNoError(t, err, generateKey(directory))
	defer store.Close()
	keys := []*identity.PrivateKey{identity.GeneratePrivateKey()}
	kept := accountstore.Record{ID: identity.AccountID{1}, Handle: "kept", Keys: keys}
	requireNoError(t, store.Put(kept))

	var writers sync.WaitGroup
	defer writers.Wait()
	const writeCount = 1000 // bounds the account store, whose growth slows each backup
	var finishedCount atomic.Int64
	for _, write := range []func(index int) error{
		func(index int) error {
			temporary := accountstore.Record{ID: identity.AccountID{2}, Handle: fmt.Sprint("user", index), Keys: keys}
			return errors.Join(store.Put(temporary), store.Delete(temporary.ID))
		},
		func(index int) error {
			name := directory.Resolve(fmt.Sprint("directory", index))
			return errors.Join(os.Mkdir(name, 0o700), os.WriteFile(filepath.Join(name, "file"), make([]byte, index%5000), 0o600), os.RemoveAll(name))
		},
	} {
		writers.Go(func() {
			defer finishedCount.Add(1)
			for index := range writeCount {
				if err := write(index); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	for backupCount := 0; backupCount == 0 || finishedCount.Load() < 2; backupCount++ {
		outputPath := restored.Resolve("keys.tar.gz")
		_, err := WriteFile(directory, outputPath)
		requireNoError(t, err)
		requireNoError(t, os.WriteFile(restored.Resolve(config.AccountsFile), readArchive(t, outputPath)["keys/"+config.AccountsFile], 0o600))
		if records, err := accountstore.Read(restored); err != nil || len(records) == 0 || records[0].Handle != kept.Handle {
			t.Fatalf("the backup has %d accounts with error %v, expected the one that stays", len(records), err)
		}
	}
}
