package publisher

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/embed"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// Terms is what a publisher agrees to sign. A zero field means "as in the previous epoch".
type Terms struct {
	Previous           *epoch.Manifest // default: the last manifest that the key signed
	Snapshot           *graph.Snapshot
	AllowShrink        bool
	Successors         epoch.Publishers
	MinSoftwareVersion uint32
	EmbeddingVersion   uint32
}

// Proposal describes a new manifest.
type Proposal struct {
	Terms
	Number   uint64 // default: one above Previous
	IssuedAt time.Time
	LeadTime time.Duration
}

// Signer signs manifests with one key. It writes each manifest to the key's ledger before it
// returns the signature, and never signs two manifests with one number.
type Signer struct {
	network    epoch.Network
	key        *identity.PrivateKey
	lock       *os.File
	ledgerPath string
	ledger     ledger
	ledgerLost bool
}

// OpenSigner locks the key at keyPath and reads its ledger.
func OpenSigner(keyPath string, network epoch.Network) (*Signer, error) {
	key, err := ReadKey(keyPath)
	if err != nil {
		return nil, err
	}
	s := &Signer{network: network, key: key, ledgerPath: keyPath + ledgerSuffix}
	if s.lock, err = lockKey(keyPath); err != nil {
		return nil, err
	}
	if s.ledger, err = readLedger(s.ledgerPath); errors.Is(err, fs.ErrNotExist) {
		s.ledger, s.ledgerLost = newLedger(), true
	} else if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// Close releases the key.
func (s *Signer) Close() error { return s.lock.Close() }

const (
	// DefaultLeadTime is the time that relays get for an ordinary epoch.
	DefaultLeadTime = 5 * time.Minute
	// NewBaseLeadTime is the time that they get to download and embed a new base, and replace most links.
	NewBaseLeadTime = 30 * time.Minute
	// minLineBytesPerSecond is the smallest supported connection, of 5 Mbit/s.
	minLineBytesPerSecond = 625_000
)

// computeBaseLeadTime extends NewBaseLeadTime for a large base. A base travels at under half of its
// size, so the smallest line then needs under half of the lead time.
func computeBaseLeadTime(baseSize int64) time.Duration {
	return max(NewBaseLeadTime, time.Duration(baseSize/minLineBytesPerSecond)*time.Second)
}

// ChooseLeadTime returns at least NewBaseLeadTime for a base that replaces a revised snapshot. A revision
// gets DefaultLeadTime, but does not cut short the lead time of its base.
func (s *Signer) ChooseLeadTime(snapshot *graph.Snapshot, now time.Time) time.Duration {
	last := s.ledger.Networks[s.network.ID()]
	hasOtherBase := last.Base != graph.Hash{} && last.Base != snapshot.Base().Hash()
	baseLeadTime := computeBaseLeadTime(snapshot.Base().Size())
	switch {
	case snapshot.RevisionCount() > 0 && !hasOtherBase:
		return max(DefaultLeadTime, min(last.Manifest.ActivatesAt.Sub(now), baseLeadTime))
	case last.Snapshot.RevisionCount > 0:
		return baseLeadTime
	default:
		return DefaultLeadTime
	}
}

// choosePrevious returns given, or else the last manifest that the key signed, or nil if it has signed none.
func (s *Signer) choosePrevious(given *epoch.Manifest) (*epoch.Manifest, error) {
	last, hasSigned := s.ledger.Networks[s.network.ID()]
	switch {
	case given == nil && s.ledgerLost:
		return nil, fmt.Errorf("%s is missing: restore it, or pass the network's newest manifest as --previous", s.ledgerPath)
	case given == nil && hasSigned:
		return &last.Manifest, nil
	case given != nil && given.Network != s.network.ID():
		return nil, errors.New("the previous manifest belongs to another network")
	}
	return given, nil
}

// ProposeManifest creates and signs a manifest. If the proposal repeats the key's last one, it
// returns that manifest again, so that an interrupted run can be repeated.
func (s *Signer) ProposeManifest(proposal Proposal) (*epoch.SignedManifest, error) {
	last := s.ledger.Networks[s.network.ID()]
	previous, err := s.choosePrevious(proposal.Previous)
	if err != nil {
		return nil, err
	}
	manifest := epoch.NewManifest(s.network, previous, proposal.Snapshot, proposal.IssuedAt, proposal.LeadTime)
	if proposal.Number != 0 && proposal.Number < manifest.Number {
		return nil, fmt.Errorf("number %d does not follow the previous epoch, %d", proposal.Number, manifest.Number-1)
	}
	manifest.Number = max(manifest.Number, proposal.Number)
	manifest.Successors = proposal.Successors
	manifest.MinSoftwareVersion = cmp.Or(proposal.MinSoftwareVersion, manifest.MinSoftwareVersion)
	manifest.EmbeddingVersion = cmp.Or(proposal.EmbeddingVersion, manifest.EmbeddingVersion)
	hasSamePosition := proposal.Previous == nil && proposal.Number == 0 ||
		manifest.Number == last.Manifest.Number && manifest.Previous == last.Manifest.Previous
	if hasSamePosition && haveSameTerms(&manifest, &last.Manifest) {
		manifest = last.Manifest
	}
	signed := &epoch.SignedManifest{Manifest: manifest}
	return s.signManifest(signed, proposal.Terms)
}

// CosignManifest returns another publisher's manifest with this key's signature added. terms must
// confirm the manifest's snapshot and everything else that it changes, so that a co-signer that runs
// unattended cannot be led to hand over the network.
func (s *Signer) CosignManifest(proposed *epoch.SignedManifest, terms Terms) (*epoch.SignedManifest, error) {
	last, err := s.choosePrevious(terms.Previous)
	if err != nil {
		return nil, err
	}
	last = cmp.Or(last, &epoch.Manifest{})
	switch {
	case terms.Previous != nil && proposed.Number <= last.Number && proposed.Hash() != last.Hash():
		return nil, fmt.Errorf("refusing epoch %d: it does not follow the previous epoch, %d", proposed.Number, last.Number)
	case proposed.Network != s.network.ID():
		return nil, errors.New("manifest belongs to another network")
	case proposed.Snapshot != terms.Snapshot.Hash() || proposed.SnapshotSize != terms.Snapshot.Size():
		return nil, fmt.Errorf("manifest names snapshot %s, but the given snapshot is %s", proposed.Snapshot, terms.Snapshot.Hash())
	case !proposed.Successors.Equal(terms.Successors):
		return nil, fmt.Errorf("manifest names the successor keys %v with threshold %d; --successor and --successor-threshold must match",
			proposed.Successors.Keys, proposed.Successors.Threshold)
	case proposed.MinSoftwareVersion != cmp.Or(terms.MinSoftwareVersion, last.MinSoftwareVersion, 1):
		return nil, fmt.Errorf("manifest changes the minimum software version; confirm with --min-software-version %d", proposed.MinSoftwareVersion)
	case proposed.EmbeddingVersion != cmp.Or(terms.EmbeddingVersion, last.EmbeddingVersion, embed.Version):
		return nil, fmt.Errorf("manifest changes the embedding version; confirm with --embedding-version %d", proposed.EmbeddingVersion)
	}
	return s.signManifest(new(*proposed), terms)
}

func (s *Signer) signManifest(manifest *epoch.SignedManifest, terms Terms) (*epoch.SignedManifest, error) {
	last, summary := s.ledger.Networks[s.network.ID()], terms.Snapshot.Summarize()
	if err := cmp.Or(s.network.CheckSnapshot(terms.Snapshot), last.checkNumber(&manifest.Manifest)); err != nil {
		return nil, err
	}
	if err := summary.CheckShrink(last.Snapshot, fmt.Sprintf("epoch %d", last.Manifest.Number)); err != nil && !terms.AllowShrink {
		return nil, err
	}
	if err := manifest.Sign(s.key); err != nil {
		return nil, err
	}
	s.ledger.Networks[s.network.ID()], s.ledgerLost = ledgerEntry{manifest.Manifest, summary, terms.Snapshot.Base().Hash()}, false
	if err := atomicfile.WriteJSON(s.ledgerPath, s.ledger, privateMode); err != nil {
		return nil, err
	}
	return manifest, nil
}

func haveSameTerms(a, b *epoch.Manifest) bool {
	return a.Snapshot == b.Snapshot && a.Successors.Equal(b.Successors) &&
		a.MinSoftwareVersion == b.MinSoftwareVersion && a.EmbeddingVersion == b.EmbeddingVersion
}
