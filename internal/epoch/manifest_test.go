package epoch_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"reflect"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/epoch/epochtest"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/wire"
)

func TestPublishRequiresAuthority(t *testing.T) {
	var keys []*identity.PrivateKey
	var publicKeys []identity.PublicKey
	for index := range byte(4) {
		keys = append(keys, identity.NewPrivateKey(identity.Seed{index}))
		publicKeys = append(publicKeys, keys[index].Public())
	}
	m := newMesh(t, 0, 0)
	founders, _ := epoch.NewPublishers(publicKeys[:3], 0)
	successors, _ := epoch.NewPublishers(publicKeys[3:], 0)
	m.publisher.Network.Publishers = founders
	manager, snapshot := m.addRelay().manager, epochtest.New(4, 1).Snapshot
	for _, step := range []struct {
		name     string
		edit     func(*epoch.Manifest)
		signers  []int
		expected error
	}{
		{"below threshold", nil, []int{0}, epoch.ErrUnauthorized},
		{"repeated signer", nil, []int{0, 0}, epoch.ErrUnauthorized},
		{"self-appointed", func(m *epoch.Manifest) { m.Publishers = successors }, []int{3}, epoch.ErrUnauthorized},
		{"other network", func(m *epoch.Manifest) { m.Network[0]++ }, []int{0, 1}, epoch.ErrUnauthorized},
		{"majority", nil, []int{0, 2}, nil},
		{"same with other signers", nil, []int{1, 2}, nil},
		{"same number", func(m *epoch.Manifest) { m.Snapshot[0]++ }, []int{0, 1}, epoch.ErrConflict},
		{"successor too early", func(m *epoch.Manifest) { m.Number, m.KeyGeneration, m.Publishers = 6, 1, successors }, []int{3}, epoch.ErrUnknownKeys},
		{"rotation", func(m *epoch.Manifest) { m.Number, m.Successors = 5, successors }, []int{0, 1}, nil},
		{"replaced keys", func(m *epoch.Manifest) { m.Number = 6 }, []int{0, 1}, epoch.ErrRetiredKeys},
		{"successor before rotation", func(m *epoch.Manifest) { m.Number, m.KeyGeneration, m.Publishers = 4, 1, successors }, []int{3}, epoch.ErrUnauthorized},
		{"successor", func(m *epoch.Manifest) { m.Number, m.KeyGeneration, m.Publishers = 6, 1, successors }, []int{3}, nil},
	} {
		signed := &epoch.SignedManifest{Manifest: epoch.NewManifest(m.publisher.Network, nil, snapshot, m.getTrueTime(), 0)}
		if step.edit != nil {
			step.edit(&signed.Manifest)
		}
		for _, signer := range step.signers {
			single := epoch.SignedManifest{Manifest: signed.Manifest}
			if err := single.Sign(keys[signer]); err != nil {
				t.Fatal(err)
			}
			signed.Signatures = append(signed.Signatures, single.Signatures...)
		}
		if err := manager.Publish(m.Now(), signed); !errors.Is(err, step.expected) {
			t.Errorf("%s: got error %v, expected %v", step.name, err, step.expected)
		}
	}
}

func TestThresholdMustBeAMajority(t *testing.T) {
	keys := []identity.PublicKey{{1}, {2}, {3}, {4}}
	for threshold, isValid := range map[int]bool{-1: false, 0: true, 2: false, 3: true, 4: true, 5: false} {
		if _, err := epoch.NewPublishers(keys, threshold); (err == nil) != isValid {
			t.Errorf("threshold %d of 4: got error %v", threshold, err)
		}
	}
	if _, err := epoch.NewPublishers([]identity.PublicKey{{1}, {1}, {2}}, 2); err == nil {
		t.Error("accepted a repeated key")
	}
}

func TestFilesRoundTripAndDetectEdits(t *testing.T) {
	m := newMesh(t, 1, 0)
	manifest, network := m.publishRotation(), m.publisher.Network
	network.Bootstrap = []string{"relay.example:7400"}
	reader := wire.NewReader(manifest.AppendEncoding(nil))
	fromFile, err := epoch.ParseManifest(manifest.EncodeFile())
	if err != nil || !reflect.DeepEqual(fromFile, manifest) || !reflect.DeepEqual(epoch.ReadSignedManifest(&reader), manifest) {
		t.Errorf("manifest changed in a round trip: %v", err)
	}
	if parsed, err := epoch.ParseNetwork(network.EncodeFile()); err != nil || !reflect.DeepEqual(parsed, network) || parsed.ID() != m.publisher.Network.ID() {
		t.Errorf("network changed in a round trip: %v", err)
	}
	if _, err := epoch.ParseManifest(bytes.Replace(manifest.EncodeFile(), []byte(`"number": 1`), []byte(`"number": 2`), 1)); err == nil {
		t.Error("accepted an edited manifest")
	}
	if _, err := epoch.ParseNetwork(bytes.Replace(network.EncodeFile(), []byte("true"), []byte("false"), 1)); err == nil {
		t.Error("accepted an edited network")
	}
}

func FuzzParseFiles(f *testing.F) {
	publisher := epochtest.NewPublisher()
	f.Add(publisher.Network.EncodeFile())
	f.Add(publisher.SignNext(epochtest.New(4, 1), time.Unix(0, 0), 0).EncodeFile())
	f.Fuzz(func(t *testing.T, data []byte) {
		if network, err := epoch.ParseNetwork(data); err == nil && network.Validate() != nil {
			t.Fatal("accepted an invalid network")
		}
		if manifest, err := epoch.ParseManifest(data); err == nil {
			reader := wire.NewReader(manifest.AppendEncoding(nil))
			if epoch.ReadSignedManifest(&reader).Hash() != manifest.Hash() || reader.Finish() != nil {
				t.Fatal("the wire form differs from the file")
			}
		}
	})
}

func FuzzRestoreState(f *testing.F) {
	m := newMesh(f, 1, 0)
	m.publishRotation()
	m.RunFor(time.Second)
	r := m.relays[0]
	f.Add(r.savedState[crc32.Size:])
	f.Fuzz(func(t *testing.T, body []byte) {
		r.savedState = append(binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE(body)), body...)
		if r.Restart(); len(r.manager.Status(m.Now()).Epochs) > 1 {
			t.Fatal("restored a manifest that was never signed")
		}
	})
}
