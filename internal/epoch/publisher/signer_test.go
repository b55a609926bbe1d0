package publisher

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// quorum is a network of three publishers. Each call opens a new Signer, as each command does.
type quorum struct {
	t        *testing.T
	network  epoch.Network
	keyPaths []string
	now      time.Time
}

func newQuorum(t *testing.T) *quorum {
	q := &quorum{t: t, network: epoch.Network{Name: "test"}, now: time.Unix(1_800_000_000, 0)}
	var keys []identity.PublicKey
	for range 3 {
		path := filepath.Join(t.TempDir(), "publisher.key")
		key, err := CreateKey(path)
		if err != nil {
			t.Fatal(err)
		}
		keys, q.keyPaths = append(keys, key), append(q.keyPaths, path)
	}
	q.network.Publishers, _ = epoch.NewPublishers(keys, 0)
	return q
}

// useSigner expects an error that contains expectedError, or success if that is empty.
func (q *quorum) useSigner(index int, expectedError string, sign func(*Signer) (*epoch.SignedManifest, error)) (manifest *epoch.SignedManifest) {
	q.t.Helper()
	signer, err := OpenSigner(q.keyPaths[index], q.network)
	if err == nil {
		defer signer.Close()
		manifest, err = sign(signer)
	}
	if (err == nil) != (expectedError == "") || err != nil && (manifest != nil || !strings.Contains(err.Error(), expectedError)) {
		q.t.Fatalf("got error %v, expected %q", err, expectedError)
	}
	return manifest
}

func (q *quorum) proposeManifest(index int, proposal Proposal, expectedError string) *epoch.SignedManifest {
	q.t.Helper()
	q.now = q.now.Add(time.Minute)
	proposal.IssuedAt = q.now
	return q.useSigner(index, expectedError, func(s *Signer) (*epoch.SignedManifest, error) { return s.ProposeManifest(proposal) })
}

func (q *quorum) cosignManifest(index int, manifest *epoch.SignedManifest, terms Terms, expectedError string) *epoch.SignedManifest {
	q.t.Helper()
	return q.useSigner(index, expectedError, func(s *Signer) (*epoch.SignedManifest, error) { return s.CosignManifest(manifest, terms) })
}

func newTerms(accountCount int, testKeys bool) Terms {
	builder := graph.Builder{TestKeys: testKeys}
	for index := range accountCount {
		builder.AddAccount(graph.Account{Handle: fmt.Sprint(index)})
	}
	snapshot, _ := builder.Build()
	return Terms{Snapshot: snapshot}
}

func newProposal(accountCount int, previous *epoch.Manifest) Proposal {
	proposal := Proposal{Terms: newTerms(accountCount, false)}
	proposal.Previous = previous
	return proposal
}

func TestSignerNeverSignsTwoManifestsWithOneNumber(t *testing.T) {
	q := newQuorum(t)
	first := q.proposeManifest(0, Proposal{Terms: newTerms(10, false)}, "")
	second := q.proposeManifest(0, Proposal{Terms: newTerms(11, false)}, "")
	if second.Number != 2 || second.Previous != first.Hash() {
		t.Fatalf("epoch %d does not follow epoch 1", second.Number)
	}
	for _, previous := range []*epoch.Manifest{nil, &first.Manifest} {
		if q.proposeManifest(0, newProposal(11, previous), "").Hash() != second.Hash() {
			t.Fatal("repeating a proposal created another manifest")
		}
	}
	conflicting := newProposal(12, &first.Manifest)
	q.proposeManifest(0, conflicting, "refusing another manifest for epoch 2")
	if q.cosignManifest(1, second, newTerms(11, false), "").CountMissingSignatures() != 0 {
		t.Fatal("two of three signatures are not enough")
	}
	q.cosignManifest(1, q.proposeManifest(2, conflicting, ""), conflicting.Terms, "refusing another manifest for epoch 2")
	conflicting.Number = 3
	q.cosignManifest(1, q.proposeManifest(2, conflicting, ""), conflicting.Terms, "")
}

func TestSignerRefusesWithoutItsLedger(t *testing.T) {
	q, proposal := newQuorum(t), Proposal{Terms: newTerms(10, false)}
	first := q.proposeManifest(0, proposal, "")
	_ = os.WriteFile(q.keyPaths[0]+ledgerSuffix, []byte("{"), 0o600)
	q.proposeManifest(0, proposal, "not an intact ledger")
	_ = os.Remove(q.keyPaths[0] + ledgerSuffix)
	q.proposeManifest(0, proposal, "is missing")
	proposal.Previous = &first.Manifest
	q.proposeManifest(0, proposal, "")
}

func TestKeyIsExclusiveAndNeverOverwritten(t *testing.T) {
	q := newQuorum(t)
	q.useSigner(0, "", func(*Signer) (*epoch.SignedManifest, error) {
		return q.proposeManifest(0, Proposal{Terms: newTerms(1, false)}, "in use by another signer"), nil
	})
	if _, err := CreateKey(q.keyPaths[0]); err == nil {
		t.Fatal("overwrote a key")
	}
}

func TestSignerRefusesSuspiciousSnapshots(t *testing.T) {
	q := newQuorum(t)
	q.proposeManifest(0, Proposal{Terms: newTerms(0, false)}, "no accounts")
	q.proposeManifest(0, Proposal{Terms: newTerms(5, true)}, "not a test network")
	q.proposeManifest(0, Proposal{Terms: newTerms(100, false)}, "")
	q.proposeManifest(0, Proposal{Terms: newTerms(90, false)}, "")
	shrunk := Proposal{Terms: newTerms(80, false)}
	q.proposeManifest(0, shrunk, "80 accounts, down from 90")
	shrunk.AllowShrink = true
	q.proposeManifest(0, shrunk, "")
}

func TestCosignerMustConfirmEveryChange(t *testing.T) {
	q, proposed, confirmed := newQuorum(t), newTerms(10, false), newTerms(11, false)
	proposed.Successors, _ = epoch.NewPublishers([]identity.PublicKey{{1}}, 0)
	proposed.MinSoftwareVersion, proposed.EmbeddingVersion = 7, 9
	manifest := q.proposeManifest(0, Proposal{Terms: proposed}, "")
	q.cosignManifest(1, manifest, confirmed, "the given snapshot")
	confirmed.Snapshot = proposed.Snapshot
	q.cosignManifest(1, manifest, confirmed, "successor keys")
	confirmed.Successors = proposed.Successors
	q.cosignManifest(1, manifest, confirmed, "--min-software-version 7")
	confirmed.MinSoftwareVersion = 7
	q.cosignManifest(1, manifest, confirmed, "--embedding-version 9")
	q.cosignManifest(1, manifest, proposed, "")
	manifest.Number = 1 << 63
	q.cosignManifest(2, manifest, proposed, "it is more than")
}
