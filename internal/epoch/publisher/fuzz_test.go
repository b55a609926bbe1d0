package publisher

import (
	"os"
	"path/filepath"
	"testing"
)

func FuzzReadKeyAndLedger(f *testing.F) {
	path := filepath.Join(f.TempDir(), "key")
	if _, err := CreateKey(path); err != nil {
		f.Fatal(err)
	}
	for _, seedPath := range []string{path, path + ledgerSuffix} {
		content, err := os.ReadFile(seedPath)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(content)
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		if err := os.WriteFile(path, content, privateMode); err != nil {
			t.Fatal(err)
		}
		if key, err := ReadKey(path); (key == nil) == (err == nil) {
			t.Errorf("ReadKey returned error %v, expected either a key or an error", err)
		}
		if decoded, err := readLedger(path); err == nil && decoded.Networks == nil {
			t.Error("accepted a ledger without networks")
		}
	})
}
