package sealing

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/identity"
)

var testBinding = Binding{Epoch: 1, Sender: 2, Recipient: 3}

func newTestPair(local, remote byte) Pair {
	return Pair{identity.NewPrivateKey(identity.Seed{local}), identity.NewPrivateKey(identity.Seed{remote}).Public()}
}

func newTestSealer() *Sealer { return NewSealer(rand.NewChaCha8([32]byte{})) }

func TestPacketOpensOnlyWithItsKeyBindingAndDirection(t *testing.T) {
	sealer, recipientKey := newTestSealer(), DeriveKeys(newTestPair(2, 1))[0]
	_, sealed, _ := ParseRequest(sealer.SealRequest(DeriveKeys(newTestPair(1, 2))[0], testBinding, []byte("text")))
	for _, binding := range []Binding{{9, 2, 3}, {1, 3, 2}, {1, 2, 9}, {1, 9, 3}} {
		if _, err := sealer.OpenRequest(recipientKey, binding, sealed); err == nil {
			t.Errorf("the request opened with binding %v", binding)
		}
	}
	if _, err := sealer.OpenReply(recipientKey, testBinding, sealed); err == nil {
		t.Error("the request opened as a reply")
	}
	if _, err := sealer.OpenRequest(DeriveKeys(newTestPair(3, 1))[0], testBinding, sealed); err == nil {
		t.Error("the request opened with a third account's key")
	}
	if plaintext, err := sealer.OpenRequest(recipientKey, testBinding, sealed); err != nil || string(plaintext) != "text" {
		t.Errorf("OpenRequest returned %q and %v", plaintext, err)
	}
}

func TestLowOrderKeyGivesNoPairKey(t *testing.T) {
	if key := DeriveKeys(Pair{identity.NewPrivateKey(identity.Seed{}), identity.PublicKey{1}})[0]; key != nil {
		t.Fatal("the neutral element gave a key")
	}
}

func TestKeyringKeepsUsedKeysWithinItsCapacity(t *testing.T) {
	const capacity, otherCount = 8, 50
	var agreements counter.Counter
	keyring, hot := NewKeyring(capacity, 1, nil, &agreements), newTestPair(0, 255)
	for remote := range byte(otherCount) {
		now := clock.Instant(remote) * clock.Instant(time.Second)
		for _, pair := range []Pair{hot, newTestPair(0, remote)} {
			if _, ready := keyring.GetKey(now, pair); !ready {
				keyring.AwaitKey(pair, func(clock.Instant, Key) {})
			}
		}
		keyring.StartAgreements(now)
	}
	if keyring.Len() > capacity || agreements.Value != otherCount+1 {
		t.Fatalf("the keyring holds %d keys after %d agreements, expected at most %d after %d", keyring.Len(), agreements.Value, capacity, otherCount+1)
	}
}

func FuzzOpenPacket(f *testing.F) {
	sealer, key := newTestSealer(), DeriveKeys(newTestPair(1, 2))[0]
	request := slices.Clone(sealer.SealRequest(key, testBinding, []byte("request")))
	reply := slices.Clone(sealer.SealReply(key, testBinding, []byte("reply")))
	f.Add(request)
	f.Add(reply)
	f.Fuzz(func(t *testing.T, packet []byte) {
		sender, sealed, err := ParseRequest(packet)
		if err == nil {
			_, err = sealer.OpenRequest(key, Binding{testBinding.Epoch, sender, testBinding.Recipient}, sealed)
		}
		if (err == nil) != bytes.Equal(packet, request) {
			t.Fatalf("opening request %x returned %v", packet, err)
		}
		tag, sealed, err := ParseReply(packet)
		if err == nil {
			_, err = sealer.OpenReply(key, Binding{tag, testBinding.Sender, testBinding.Recipient}, sealed)
		}
		if (err == nil) != bytes.Equal(packet, reply) {
			t.Fatalf("opening reply %x returned %v", packet, err)
		}
	})
}
