package config

import (
	"os"
	"testing"
)

func FuzzReadFiles(f *testing.F) {
	f.Add([]byte(`{"version": 1, "listen": "a:1", "api_listen": "b:2", "data_dir": "data"}`))
	f.Add([]byte(`{"version": 1, "accounts": [{"handle": "a", "seeds": ["00"]}]}`))
	f.Add([]byte("\xef\xbb\xbf" + `{"version": 1, "loss": 0.5, "round_trip": "1s", "blocked": ["127.0.0.1:1"]}`))
	f.Add([]byte("{\n\"version\": 1, \"seed\":"))
	directory := Directory(f.TempDir())
	f.Fuzz(func(t *testing.T, content []byte) {
		for _, name := range []string{SettingsFile, AccountsJSONFile, ConditionsFile, KeyFile} {
			if err := os.WriteFile(directory.Resolve(name), content, privateMode); err != nil {
				t.Fatal(err)
			}
		}
		if settings, err := directory.ReadSettings(); err == nil && settings.DataDirectory == "" {
			t.Error("accepted settings without data_dir")
		}
		if accounts, err := directory.ReadAccountsJSON(); err == nil && len(accounts) > 0 && len(accounts[0].Seeds) == 0 {
			t.Error("accepted an account without seeds")
		}
		if conditions, err := directory.ReadConditions(); err == nil && (conditions.Loss < 0 || conditions.Loss > 1) {
			t.Errorf("accepted loss %v", conditions.Loss)
		}
		if key, err := directory.ReadKey(); err == nil && SecretSeed(key.Seed()) == (SecretSeed{}) {
			t.Error("accepted the zero seed")
		}
	})
}
