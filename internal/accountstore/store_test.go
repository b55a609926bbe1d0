package accountstore

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/smallfile"
)

type recordSet = map[identity.AccountID]Record

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newRecord(handle string) Record {
	return Record{
		ID: identity.DeriveAccountID(handle), Handle: handle, Keys: []*identity.PrivateKey{identity.GeneratePrivateKey()},
		Lineage: 7, MoveCounter: 3, Shard: 2, Tokens: []message.TokenHash{message.HashToken(handle)},
	}
}

func openStore(t testing.TB, directory config.Directory) (*Store, recordSet) {
	t.Helper()
	store, records, err := Open(directory)
	requireNoError(t, err)
	t.Cleanup(func() { store.Close() })
	set := recordSet{}
	for _, record := range records {
		set[record.ID] = record
	}
	return store, set
}

func readBytes(t testing.TB, directory config.Directory) []byte {
	data, err := os.ReadFile(directory.Resolve(config.AccountsFile))
	requireNoError(t, err)
	return data
}

func createDirectory(t testing.TB, name string, content []byte) config.Directory {
	directory := config.Directory(t.TempDir())
	requireNoError(t, os.WriteFile(directory.Resolve(name), content, 0o600))
	return directory
}

func TestRandomChangesMatchAMapAcrossRestarts(t *testing.T) {
	directory, expected, random := config.Directory(t.TempDir()), recordSet{}, rand.New(rand.NewPCG(1, 2))
	store, _ := openStore(t, directory)
	for step := range 300 {
		changed := newRecord(fmt.Sprint("user", random.IntN(8)))
		earlier, existed := expected[changed.ID]
		switch random.IntN(10) {
		case 0:
			var actual recordSet
			if store, actual = openStore(t, directory); !reflect.DeepEqual(actual, expected) {
				t.Fatalf("step %d: Open returned %v, expected %v", step, actual, expected)
			}
		case 1, 2, 3:
			requireNoError(t, store.Delete(changed.ID))
			delete(expected, changed.ID)
			for _, key := range earlier.Keys {
				if seed := key.Seed(); bytes.Contains(readBytes(t, directory), seed[:]) {
					t.Fatalf("step %d: the file still holds a seed of the deleted account", step)
				}
			}
		default:
			changed.AddEarlierKeys(earlier.Keys)
			requireNoError(t, store.Put(changed))
			expected[changed.ID] = changed
		}
		record, exists := expected[changed.ID]
		byID, err := store.Get(changed.ID)
		byHandle, _ := store.FindHandle(changed.Handle)
		if exists && (!reflect.DeepEqual(byID, record) || !reflect.DeepEqual(byHandle, []Record{record})) ||
			!exists && (!errors.Is(err, ErrNotFound) || len(byHandle) > 0) {
			t.Fatalf("step %d, existed %t: Get returned %v with error %v and FindHandle %v, expected %v", step, existed, byID, err, byHandle, record)
		}
	}
}

// A prefix is what a crash leaves, and what a backup of a running relay holds.
func TestEveryPrefixOfTheFileIsAnEarlierState(t *testing.T) {
	directory, state := config.Directory(t.TempDir()), recordSet{}
	store, _ := openStore(t, directory)
	statesBySize := map[int]recordSet{len(magic): {}}
	for _, handle := range []string{"alice", "bob", "alice"} {
		record := newRecord(handle)
		requireNoError(t, store.Put(record))
		state[record.ID] = record
		statesBySize[len(readBytes(t, directory))] = maps.Clone(state)
	}
	whole, expected := readBytes(t, directory), recordSet{}
	for size := len(magic); size <= len(whole); size++ {
		if complete, found := statesBySize[size]; found {
			expected = complete
		}
		for _, paddingSize := range []int{0, 300} { // a power loss can extend a file with zeros
			if paddingSize > 0 && size%7 != 0 {
				continue
			}
			content := append(bytes.Clone(whole[:size]), make([]byte, paddingSize)...)
			read, err := readContents(bytes.NewReader(content), 0)
			if err != nil || len(read.records) != len(expected) {
				t.Fatalf("size %d with %d zeros: read %d records with error %v, expected %d", size, paddingSize, len(read.records), err, len(expected))
			}
			for _, record := range read.records {
				if !reflect.DeepEqual(record, expected[record.ID]) {
					t.Fatalf("size %d: read %v, expected %v", size, record, expected[record.ID])
				}
			}
		}
	}
	torn := createDirectory(t, config.AccountsFile, whole[:len(whole)-5])
	store, _ = openStore(t, torn)
	requireNoError(t, store.Put(newRecord("carol")))
	if _, actual := openStore(t, torn); len(actual) != 3 {
		t.Errorf("after a Put on a torn file, it has %d accounts, expected 3", len(actual))
	}
}

func TestDamageBeforeTheLastFrameIsAnError(t *testing.T) {
	directory := config.Directory(t.TempDir())
	requireNoError(t, Write(directory, []Record{newRecord("alice"), newRecord("bobby")}))
	whole := readBytes(t, directory)
	for offset := range len(magic) + (len(whole)-len(magic))/2 {
		damaged := bytes.Clone(whole)
		damaged[offset] ^= 0x10
		if read, err := readContents(bytes.NewReader(damaged), 0); err == nil {
			t.Fatalf("with a flipped bit at offset %d, read %d records and no error", offset, len(read.records))
		}
	}
}

func TestOpenFinishesAnInterruptedDeletion(t *testing.T) {
	directory, deleted := config.Directory(t.TempDir()), newRecord("alice")
	requireNoError(t, Write(directory, []Record{deleted, newRecord("bob"), newRecord("carol")}))
	directory = createDirectory(t, config.AccountsFile, appendFrame(readBytes(t, directory), deleted.ID, nil, false))
	_, actual := openStore(t, directory)
	if seed := deleted.Keys[0].Seed(); len(actual) != 2 || bytes.Contains(readBytes(t, directory), seed[:]) {
		t.Errorf("the store has %d accounts, expected 2 and no trace of the deleted seed", len(actual))
	}
}

func TestJSONFileIsMigratedAndMerged(t *testing.T) {
	id, token := identity.DeriveAccountID("alice"), message.HashToken("token")
	tokenText, _ := token.MarshalText()
	text := fmt.Appendf(nil, `{"version": 1, "accounts": [{"id": %q, "handle": "alice", "seeds": [%q, %q], "move_counter": 4, "token_hashes": [%q]}]}`,
		id, "01"+strings.Repeat("0", 62), "02"+strings.Repeat("0", 62), tokenText)
	directory := createDirectory(t, config.AccountsJSONFile, text)
	alice := Record{ID: id, Handle: "alice", Keys: identity.NewPrivateKeys([]identity.Seed{{1}, {2}}), MoveCounter: 4, Tokens: []message.TokenHash{token}}
	store, actual := openStore(t, directory)
	if _, err := os.Stat(directory.Resolve(config.AccountsJSONFile)); !reflect.DeepEqual(actual, recordSet{id: alice}) || !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("Open returned %v and the JSON file's status is %v, expected %v and no file", actual, err, alice)
	}

	// An old backup that is copied over the directory loses none of the later keys.
	bob := newRecord("bob")
	alice.Keys = append(alice.Keys, identity.GeneratePrivateKey())
	requireNoError(t, errors.Join(store.Put(alice), store.Put(bob), os.WriteFile(directory.Resolve(config.AccountsJSONFile), text, 0o600)))
	if _, actual = openStore(t, directory); !reflect.DeepEqual(actual, recordSet{id: alice, bob.ID: bob}) {
		t.Errorf("Open returned %v, expected %v and %v", actual, alice, bob)
	}
}

func TestLargeJSONFileIsMigrated(t *testing.T) {
	const accountCount = 40_000
	accounts := make([]string, accountCount)
	for index := range accounts {
		handle := fmt.Sprint("user", index)
		accounts[index] = fmt.Sprintf(`{"id": %q, "handle": %q, "seeds": ["%064x"]}`, identity.DeriveAccountID(handle), handle, index+1)
	}
	text := fmt.Appendf(nil, `{"version": 1, "accounts": [%s]}`, strings.Join(accounts, ","))
	if len(text) <= smallfile.MaxSize {
		t.Fatalf("the file has %d bytes, expected more than smallfile.MaxSize", len(text))
	}
	if _, actual := openStore(t, createDirectory(t, config.AccountsJSONFile, text)); len(actual) != accountCount {
		t.Errorf("Open returned %d accounts, expected %d", len(actual), accountCount)
	}
}

func FuzzReadContents(f *testing.F) {
	record := newRecord("alice")
	f.Add(appendFrame(appendFrame([]byte(magic), record.ID, record.appendPayload(nil), false), record.ID, nil, false), record.appendPayload(nil))
	f.Fuzz(func(t *testing.T, file, payload []byte) {
		read, _ := readContents(bytes.NewReader(appendFrame(file, record.ID, payload, false)), 0)
		for _, record := range read.records {
			if len(record.Keys) == 0 {
				t.Error("accepted a record without keys")
			}
		}
	})
}

func BenchmarkStore(b *testing.B) {
	directory, template := config.Directory(b.TempDir()), newRecord("template")
	records := make([]Record, 600_000)
	for index := range records {
		records[index] = template
		records[index].Handle = fmt.Sprint("user", index)
		records[index].ID = identity.DeriveAccountID(records[index].Handle)
	}
	requireNoError(b, Write(directory, records))
	store, _ := openStore(b, directory)
	for name, operation := range map[string]func() error{
		"Open":       func() error { opened, _, err := Open(directory); return errors.Join(err, opened.Close()) },
		"Put":        func() error { return store.Put(template) },
		"FindHandle": func() error { _, err := store.FindHandle("user7"); return err },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				requireNoError(b, operation())
			}
		})
	}
}

func TestPowerLossLeavesAnyPartsOfTheLastBatchOnly(t *testing.T) {
	const batchSize, sectorSize = 12, 256
	directory := createDirectory(t, config.AccountsFile, []byte(magicVersion1))
	store, _ := openStore(t, directory)
	writeBatch := func(prefix string) []byte {
		var batch []*change
		for index := range batchSize {
			record := newRecord(fmt.Sprint(prefix, index))
			batch = append(batch, &change{id: record.ID, payload: record.appendPayload(nil), handleHash: hashHandle(record.Handle)})
		}
		requireNoError(t, store.writeBatch(batch))
		return readBytes(t, directory)
	}
	first, both := writeBatch("first"), writeBatch("second")
	if !bytes.HasPrefix(first, []byte(magic)) {
		t.Errorf("the file starts with %.21q, expected %q", first, magic)
	}
	sectorCount := (len(both) - len(first) + sectorSize - 1) / sectorSize
	for lostSectors := range 1 << sectorCount {
		torn := bytes.Clone(both)
		for sector := range sectorCount {
			if start := len(first) + sector*sectorSize; lostSectors>>sector&1 != 0 {
				clear(torn[start:min(start+sectorSize, len(torn))])
			}
		}
		if read, err := readContents(bytes.NewReader(torn), 0); err != nil || len(read.records) < batchSize || lostSectors == 0 && len(read.records) != 2*batchSize {
			t.Fatalf("with lost sectors %b, read %d records with error %v, expected the first batch at least", lostSectors, len(read.records), err)
		}
	}
	for offset := range first {
		damaged := bytes.Clone(both)
		damaged[offset] ^= 0x10
		if read, err := readContents(bytes.NewReader(damaged), 0); err == nil {
			t.Fatalf("with a flipped bit at offset %d of the first batch, read %d records and no error", offset, len(read.records))
		}
	}
}

func TestConcurrentChangesAreAllStored(t *testing.T) {
	const recordCount = 1000 // over maxBatchSize
	directory := config.Directory(t.TempDir())
	store, _ := openStore(t, directory)
	var writers errgroup.Group
	for index := range recordCount {
		writers.Go(func() error {
			record := newRecord(fmt.Sprint("account", index))
			if err := store.Put(record); err != nil || index%100 != 0 {
				return err
			}
			return store.Delete(record.ID)
		})
	}
	requireNoError(t, writers.Wait())
	if _, reopened := openStore(t, directory); len(reopened) != recordCount*99/100 || len(store.ListIDs()) != len(reopened) {
		t.Errorf("the file has %d accounts and the index %d, expected %d", len(reopened), len(store.ListIDs()), recordCount*99/100)
	}
}
