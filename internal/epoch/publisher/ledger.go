package publisher

import (
	"encoding/json"
	"fmt"

	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/smallfile"
)

const (
	ledgerSuffix = ".ledger"
	// maxNumberGap keeps one proposer from exhausting the epoch numbers.
	maxNumberGap = 1_000_000
)

// ledger records the last manifest that a key signed in each network. Numbers only rise, so that
// suffices to refuse a second manifest for any number.
type ledger struct {
	Version  int                        `json:"version"`
	Networks map[epoch.Hash]ledgerEntry `json:"networks"`
}

// ledgerEntry is zero for a network in which the key has not signed.
type ledgerEntry struct {
	Manifest epoch.Manifest `json:"manifest"`
	Snapshot graph.Summary  `json:"snapshot"`
	Base     graph.Hash     `json:"base,omitzero"` // of that snapshot; earlier versions omit it
}

func newLedger() ledger { return ledger{formatVersion, map[epoch.Hash]ledgerEntry{}} }

func readLedger(path string) (ledger, error) {
	data, err := smallfile.Read(path)
	if err != nil {
		return ledger{}, err
	}
	var result ledger
	if json.Unmarshal(data, &result) != nil || result.Version != formatVersion || result.Networks == nil {
		return ledger{}, fmt.Errorf("%s is not an intact ledger of version %d", path, formatVersion)
	}
	return result, nil
}

// checkNumber refuses a manifest that could conflict with one that the key has signed.
func (e ledgerEntry) checkNumber(manifest *epoch.Manifest) error {
	switch last := e.Manifest.Number; {
	case manifest.Hash() == e.Manifest.Hash():
	case manifest.Number <= last:
		return fmt.Errorf("refusing another manifest for epoch %d: this key has already signed epoch %d (%s)", manifest.Number, last, e.Manifest.Hash())
	case manifest.Number-last > maxNumberGap:
		return fmt.Errorf("refusing epoch %d: it is more than %d after epoch %d, the last that this key signed", manifest.Number, maxNumberGap, last)
	}
	return nil
}
