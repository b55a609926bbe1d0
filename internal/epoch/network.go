package epoch

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"unicode"

	textunicode "golang.org/x/text/encoding/unicode"

	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// MaxPublishers is the size limit of a set of publisher keys.
const MaxPublishers = 32

// formatVersion is the version of network files, manifests and the Manager's saved state.
const formatVersion = 1

// Publishers is a set of keys of which Threshold must sign a manifest. Threshold is a majority,
// so two manifests with one number need a key that signed both.
type Publishers struct {
	Threshold int                  `json:"threshold"`
	Keys      []identity.PublicKey `json:"keys"` // ascending
}

// NewPublishers returns the set of keys. A threshold of 0 selects the smallest majority.
func NewPublishers(keys []identity.PublicKey, threshold int) (Publishers, error) {
	if threshold == 0 {
		threshold = len(keys)/2 + 1
	}
	publishers := Publishers{threshold, slices.SortedFunc(slices.Values(keys), compareKeys)}
	return publishers, publishers.validate()
}

// IsZero reports whether p is the absent set.
func (p Publishers) IsZero() bool { return p.Threshold == 0 && len(p.Keys) == 0 }

// Equal reports whether both sets have the same keys and threshold.
func (p Publishers) Equal(other Publishers) bool {
	return p.Threshold == other.Threshold && slices.Equal(p.Keys, other.Keys)
}

func (p Publishers) validate() error {
	count := len(p.Keys)
	if count == 0 || count > MaxPublishers {
		return fmt.Errorf("there are %d publisher keys, expected 1 to %d", count, MaxPublishers)
	}
	if p.Threshold <= count/2 || p.Threshold > count {
		return fmt.Errorf("threshold %d is not a majority of %d publisher keys: expected %d to %d", p.Threshold, count, count/2+1, count)
	}
	for index, key := range p.Keys {
		if key.IsZero() || index > 0 && compareKeys(p.Keys[index-1], key) >= 0 {
			return fmt.Errorf("publisher key %s is zero, repeated or out of order", key)
		}
	}
	return nil
}

func (p Publishers) appendEncoding(buffer []byte) []byte {
	buffer = append(buffer, byte(p.Threshold), byte(len(p.Keys)))
	for _, key := range p.Keys {
		buffer = append(buffer, key[:]...)
	}
	return buffer
}

func readPublishers(reader *wire.Reader) Publishers {
	publishers := Publishers{Threshold: int(reader.Uint8())}
	for range reader.Uint8() {
		var key identity.PublicKey
		reader.Fill(key[:])
		publishers.Keys = append(publishers.Keys, key)
	}
	return publishers
}

func compareKeys(a, b identity.PublicKey) int { return bytes.Compare(a[:], b[:]) }

// Network is the configuration that all relays of one mesh share, and their root of trust.
type Network struct {
	Name       string     `json:"name"`
	Test       bool       `json:"test"`       // accepts snapshots with publicly derivable keys
	Publishers Publishers `json:"publishers"` // the signers of epoch 1
	Bootstrap  []string   `json:"bootstrap"`  // HOST:PORT; not part of the ID, so it may be edited
}

type networkFile struct {
	Version int  `json:"version"`
	ID      Hash `json:"id"`
	Network
}

// ID returns the hash of Name, Test and Publishers. Links and manifests are bound to it.
func (n Network) ID() [32]byte {
	encoding := wire.AppendBytes([]byte("hypermesh network v1\x00"), n.Name)
	return sha256.Sum256(n.Publishers.appendEncoding(wire.AppendBool(encoding, n.Test)))
}

// Validate checks the form of the configuration.
func (n Network) Validate() error {
	if n.Name == "" || strings.ContainsFunc(n.Name, func(r rune) bool { return unicode.IsControl(r) || r == unicode.ReplacementChar }) {
		return fmt.Errorf("network name %q is empty or not printable", n.Name)
	}
	for _, endpoint := range n.Bootstrap {
		host, portText, _ := net.SplitHostPort(endpoint)
		if port, err := strconv.ParseUint(portText, 10, 16); err != nil || port == 0 || host == "" {
			return fmt.Errorf("bootstrap endpoint is %q, expected HOST:PORT", endpoint)
		}
	}
	return n.Publishers.validate()
}

// ErrTestKeys reports a snapshot that only a test network accepts.
var ErrTestKeys = errors.New("snapshot was imported with --test-keys, and the network is not a test network")

// CheckSnapshot returns an error if the network's relays must not use snapshot.
func (n Network) CheckSnapshot(snapshot *graph.Snapshot) error {
	if snapshot.HasTestKeys() && !n.Test {
		return ErrTestKeys
	}
	return nil
}

// EncodeFile returns the content of the network file.
func (n Network) EncodeFile() []byte { return encodeFile(networkFile{formatVersion, n.ID(), n}) }

// ParseNetwork decodes and validates the content of a network file.
func ParseNetwork(data []byte) (Network, error) {
	var file networkFile
	if err := decodeFile(data, &file); err != nil {
		return Network{}, fmt.Errorf("not a network file: %w", err)
	}
	if file.ID != file.Network.ID() {
		return Network{}, errors.New(`"id" does not match "name", "test" and "publishers"; only "bootstrap" may be edited`)
	}
	return file.Network, file.Validate()
}

func encodeFile(file any) []byte {
	data, _ := json.MarshalIndent(file, "", "  ") // the file types hold only encodable values
	return append(data, '\n')
}

func decodeFile(data []byte, file any) error {
	text, err := textunicode.UTF8BOM.NewDecoder().Bytes(data)
	if err != nil {
		return err
	}
	var header struct{ Version int }
	if err := json.Unmarshal(text, &header); err != nil {
		return err
	} else if header.Version != formatVersion {
		return fmt.Errorf("format version is %d, and this program reads version %d", header.Version, formatVersion)
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	return decoder.Decode(file)
}
