package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"mosaiccommons.example/hypermesh/internal/identity"
)

const validMembers = `"listen": ":7400", "api_listen": "127.0.0.1:7401", "data_dir": "data"`

var validSettings = Settings{Listen: ":7400", APIListen: "127.0.0.1:7401", DataDirectory: "data"}

func readSettingsText(t *testing.T, text string) (Settings, error) {
	directory := Directory(t.TempDir())
	if err := os.WriteFile(directory.Resolve(SettingsFile), []byte(text), privateMode); err != nil {
		t.Fatal(err)
	}
	return directory.ReadSettings()
}

func TestSettingsMayHaveByteOrderMarkAndCRLF(t *testing.T) {
	settings, err := readSettingsText(t, "\ufeff{\r\n\"version\": 1,\r\n"+validMembers+"\r\n}\r\n")
	if err != nil || !reflect.DeepEqual(settings, validSettings) {
		t.Errorf("settings are %+v with error %v, expected %+v", settings, err, validSettings)
	}
}

func TestSettingsErrorsNameFileAndCause(t *testing.T) {
	for members, expected := range map[string]string{
		`"version": 2, "added_later": true`:                "format version is 2",
		`"advertise": "host:1"`:                            "format version is 0",
		`"version": 1, "advertize": "host:1"`:              `unknown field "advertize"`,
		`"version": 1, "api": {"tls": true}`:               `unknown field "tls"`,
		`"version": 1, "api": {"tls_key_file": "key.pem"}`: "must be set together",
		`"version": 1, "advertise": "host"`:                `advertise is "host"`,
		`"version": 1, "bootstrap": ["host:65536"]`:        `bootstrap is "host:65536"`,
		"\n\"version\": 1,\n":                              "line 3",
		`"version": 1} {`:                                  "after top-level value",
	} {
		_, err := readSettingsText(t, "{"+validMembers+", "+members+"}")
		if text := fmt.Sprint(err); !strings.Contains(text, expected) || !strings.Contains(text, SettingsFile) {
			t.Errorf("%s: error is %v, expected the file's name and %q", members, err, expected)
		}
	}
}

func TestCreateWritesPrivateFilesAndNeverReplacesTheKey(t *testing.T) {
	directory := Directory(filepath.Join(t.TempDir(), "keys"))
	if err := directory.Create(validSettings, []byte("{}")); err != nil {
		t.Fatal(err)
	}
	first := identity.GeneratePrivateKey()
	firstError := directory.WriteKey(first)
	for _, name := range []string{".", SettingsFile, KeyFile, AdminTokenFile} {
		if info, err := os.Stat(directory.Resolve(name)); err != nil || info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s is missing or open to other users; error is %v", name, err)
		}
	}
	if err := directory.WriteKey(identity.GeneratePrivateKey()); err == nil {
		t.Error("a second GenerateKey succeeded")
	}
	if directory.Create(validSettings, nil) == nil {
		t.Error("a second Create succeeded")
	}
	if second, err := directory.ReadKey(); firstError != nil || err != nil || first.Public() != second.Public() {
		t.Errorf("the key changed; errors are %v and %v", firstError, err)
	}
}

func TestLockIsExclusiveUntilClosed(t *testing.T) {
	directory := Directory(t.TempDir())
	lock, err := directory.Lock()
	if err != nil {
		t.Fatal(err)
	}
	if _, err := directory.Lock(); !errors.Is(err, ErrLocked) || directory.FindLockHolder() != os.Getpid() {
		t.Errorf("a second Lock returned %v and the holder is %d, expected ErrLocked and this process", err, directory.FindLockHolder())
	}
	lock.Close()
	if holder := directory.FindLockHolder(); holder != 0 {
		t.Errorf("holder is %d after Close, expected 0", holder)
	}
}
