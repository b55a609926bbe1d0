// Package config reads and writes a relay's keys directory: the small set of files that an
// operator backs up. Messages live elsewhere, in the data directory.
package config

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/text/encoding/unicode"

	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/smallfile"
)

// formatVersion is the "version" member of every JSON file that this package writes.
const formatVersion = 1

// The files of a keys directory.
const (
	SettingsFile   = "relay.json"
	NetworkFile    = "network.json"
	KeyFile        = "relay.key"
	AdminTokenFile = "admin.token"
	AccountsFile   = "accounts.db" // see package accountstore
	GroupFile      = "group.json"
	ConditionsFile = "conditions.json"
	LockFile       = "lock"
	// AccountsJSONFile is where version 0.1 kept the accounts. Package accountstore migrates it.
	AccountsJSONFile = "accounts.json"
)

const privateMode = 0o600

// Directory is the path of a keys directory.
type Directory string

// DirectoryVariable is the environment variable that names the default keys directory.
const DirectoryVariable = "HYPERMESH_DIR"

// FindDefaultDirectory returns the keys directory that commands use without --dir.
func FindDefaultDirectory() string {
	if directory := os.Getenv(DirectoryVariable); directory != "" {
		return directory
	}
	home, _ := os.UserHomeDir() // without one, the path is relative to the working directory
	return filepath.Join(home, ".hypermesh", "keys")
}

// Resolve returns path, taking a relative one from the directory.
func (d Directory) Resolve(path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(string(d), path)
}

type keyFile struct {
	Version int        `json:"version"`
	Seed    SecretSeed `json:"seed"`
}

// Create initialises the directory with a new admin token, but no relay key. network is the content
// of the network file. Create refuses a directory that already holds a relay.
func (d Directory) Create(settings Settings, network []byte) error {
	for _, name := range []string{KeyFile, SettingsFile} {
		if _, err := os.Stat(d.Resolve(name)); err == nil {
			return fmt.Errorf("%s already holds a relay; edit %s to change its settings", d, SettingsFile)
		}
	}
	if err := settings.Validate(); err != nil {
		return err
	}
	if err := atomicfile.CreateDirectory(string(d), 0o700); err != nil {
		return err
	}
	if err := errors.Join(
		atomicfile.WriteBytes(d.Resolve(NetworkFile), network, privateMode),
		d.WriteAdminToken(message.GenerateToken()),
	); err != nil {
		return err
	}
	// The settings come last, so that an interrupted Create can be repeated.
	return d.WriteSettings(settings)
}

// WriteKey durably writes the relay's key, unless the directory has one. Only the holder of the
// directory's lock may call it.
func (d Directory) WriteKey(key *identity.PrivateKey) error {
	if _, err := os.Lstat(d.Resolve(KeyFile)); err == nil {
		return fmt.Errorf("write %s: %w", d.Resolve(KeyFile), fs.ErrExist)
	}
	return d.writeJSON(KeyFile, keyFile{formatVersion, SecretSeed(key.Seed())})
}

// ReadKey returns the relay's private key.
func (d Directory) ReadKey() (*identity.PrivateKey, error) {
	var file keyFile
	if err := d.readJSON(KeyFile, &file); err != nil {
		return nil, err
	}
	if file.Seed == (SecretSeed{}) {
		return nil, fmt.Errorf("%s has no seed", d.Resolve(KeyFile))
	}
	return identity.NewPrivateKey(identity.Seed(file.Seed)), nil
}

// ReadAdminToken returns the bearer token of the relay's operator.
func (d Directory) ReadAdminToken() (string, error) {
	text, err := d.readText(AdminTokenFile)
	return strings.TrimSpace(string(text)), err
}

// maxAccountsFileSize allows several million accounts.
const maxAccountsFileSize = 1 << 30

func (d Directory) readText(name string) ([]byte, error) {
	maxSize := int64(smallfile.MaxSize)
	if name == AccountsJSONFile {
		maxSize = maxAccountsFileSize
	}
	data, err := smallfile.ReadAtMost(d.Resolve(name), maxSize)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w (\"hypermesh init\" creates a relay directory)", err)
	} else if err != nil {
		return nil, err
	}
	return unicode.UTF8BOM.NewDecoder().Bytes(data)
}

// readJSON decodes a versioned file. It rejects unknown members, so that a misspelt setting is
// not ignored.
func (d Directory) readJSON(name string, value any) error {
	text, err := d.readText(name)
	if err != nil {
		return err
	}
	var header struct{ Version int }
	if err = json.Unmarshal(text, &header); err == nil && header.Version != formatVersion {
		err = fmt.Errorf("format version is %d, and this program reads version %d", header.Version, formatVersion)
	}
	if syntaxError, ok := errors.AsType[*json.SyntaxError](err); ok {
		err = fmt.Errorf("line %d: %w", 1+bytes.Count(text[:syntaxError.Offset], []byte("\n")), err)
	}
	if err == nil {
		err = DecodeStrict(text, value)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", d.Resolve(name), err)
	}
	return nil
}

// DecodeStrict is json.Unmarshal, except that an unknown member is an error.
func DecodeStrict(text []byte, value any) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	return decoder.Decode(value)
}

func (d Directory) writeJSON(name string, value any) error {
	return atomicfile.WriteJSON(d.Resolve(name), value, privateMode)
}
