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
	sealer, recipientKey := newTestSealer(), newTestPair(2, 1).DeriveKey()
	_, sealed, _ := ParseRequest(sealer.SealRequest(newTestPair(1, 2).DeriveKey(), testBinding, []byte("text")))
	for _, binding := range []Binding{{9, 2, 3}, {1, 3, 2}, {1, 2, 9}, {1, 9, 3}} {
		if _, err := sealer.OpenRequest(recipientKey, binding, sealed); err == nil {
			t.Errorf("the request opened with binding %v", binding)
		}
	}
	if _, err := sealer.OpenReply(recipientKey, testBinding, sealed); err == nil {
		t.Error("the request opened as a reply")
	}
	if _, err := sealer.OpenRequest(newTestPair(3, 1).DeriveKey(), testBinding, sealed); err == nil {
		t.Error("the request opened with a third account's key")
	}
	if plaintext, err := sealer.OpenRequest(recipientKey, testBinding, sealed); err != nil || string(plaintext) != "text" {
		t.Errorf("OpenRequest returned %q and %v", plaintext, err)
	}
}

func TestLowOrderKeyGivesNoPairKey(t *testing.T) {
	if key := (Pair{identity.NewPrivateKey(identity.Seed{}), identity.PublicKey{1}}).DeriveKey(); !key.IsZero() {
		t.Fatal("the neutral element gave a key")
	}
}

func TestKeyringKeepsUsedKeysWithinItsCapacity(t *testing.T) {
	const capacity, otherCount = 8, 50
	var agreements counter.Counter
	keyring, hot := NewKeyring(capacity, 1, nil, &agreements), newTestPair(0, 255)
	for remote := range byte(otherCount) {
		now := clock.Instant(remote) * clock.Instant(time.Second)
		keyring.GetKey(now, hot)
		keyring.GetKey(now, newTestPair(0, remote))
	}
	if keyring.Len() > capacity || agreements.Value != otherCount+1 {
		t.Fatalf("the keyring holds %d keys after %d agreements, expected at most %d after %d", keyring.Len(), agreements.Value, capacity, otherCount+1)
	}
}

func FuzzOpenPacket(f *testing.F) {
	sealer, key := newTestSealer(), newTestPair(1, 2).DeriveKey()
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

func TestWorkersDrainTheQueueWithoutAnotherCall(t *testing.T) {
	const pairCount, workerCount = 5*minBatchSize + 1, 3
	var agreements counter.Counter
	var batches []func()
	keyring := NewKeyring(2*pairCount, workerCount, func(work func(), done func(clock.Instant)) {
		batches = append(batches, func() { work(); done(0) })
	}, &agreements)
	for remote := range byte(pairCount) {
		keyring.AwaitKey(newTestPair(0, remote), func(clock.Instant, Key) {})
	}
	for keyring.StartBatches(0); len(batches) > 0; batches = batches[1:] {
		if len(batches) > workerCount {
			t.Fatalf("%d batches are in progress, expected at most %d", len(batches), workerCount)
		}
		batches[0]()
	}
	if agreements.Value != pairCount {
		t.Fatalf("%d agreements finished, expected %d", agreements.Value, pairCount)
	}
}

func TestOnlyAQuietRelayComputesAgreementsInline(t *testing.T) {
	keyring := NewKeyring(1000, 1, nil, &counter.Counter{})
	var now clock.Instant
	var remote byte
	countInline := func(count int, perSecond time.Duration) (inlineCount int) {
		for range count {
			now, remote = now.Add(time.Second/perSecond), remote+1
			if _, ready := keyring.GetKey(now, newTestPair(0, remote)); ready {
				inlineCount++
			}
		}
		return inlineCount
	}
	countInline(4*inlineBurst, 2*inlinePerSecond)
	if inlineCount := countInline(100, 2*inlinePerSecond); inlineCount != 0 {
		t.Errorf("a busy relay computed %d of 100 agreements inline, expected 0", inlineCount)
	}
	countInline(2*inlineBurst, inlinePerSecond/2)
	if inlineCount := countInline(50, inlinePerSecond/2); inlineCount != 50 {
		t.Errorf("a quiet relay computed %d of 50 agreements inline, expected all", inlineCount)
	}
}

func TestSlowStateMachineDoesNotLimitTheRateOfAgreements(t *testing.T) {
	const pairCount, stepInterval = 250, 300 * time.Millisecond
	var now clock.Instant
	var batches []func()
	keyring := NewKeyring(2*pairCount, 1, func(work func(), done func(clock.Instant)) {
		batches = append(batches, func() { work(); done(now) })
	}, &counter.Counter{})
	for remote := range byte(pairCount) {
		keyring.AwaitKey(newTestPair(0, remote), func(clock.Instant, Key) {})
	}
	for keyring.StartBatches(now); len(batches) > 0; batches = batches[1:] {
		now = now.Add(stepInterval)
		batches[0]()
	}
	if stepCount := time.Duration(now) / stepInterval; stepCount != 2 {
		t.Errorf("%d agreements took %d steps, expected 2", pairCount, stepCount)
	}
}

// Two sealers with one seed stand for a VM before and after a restore with its memory.
func TestRepeatedRandomNumbersRepeatNoNonce(t *testing.T) {
	key, nonces := newTestPair(1, 2).DeriveKey(), map[string]bool{}
	for _, binding := range []Binding{testBinding, {9, 2, 3}} {
		for _, plaintext := range []string{"one", "two"} {
			_, sealed, _ := ParseRequest(newTestSealer().SealRequest(key, binding, []byte(plaintext)))
			nonces[string(sealed[:nonceSize])] = true
		}
	}
	if len(nonces) != 4 {
		t.Fatalf("4 different packets have %d nonces", len(nonces))
	}
}

func TestSecondEndOfAPairGetsTheSharedKeyWithoutAnAgreement(t *testing.T) {
	shared := NewSharedKeys()
	for remote := range byte(50) {
		first, second := newTestPair(100, remote), newTestPair(remote, 100)
		if shared.deriveKey(first, first.Remote.X25519()) != first.DeriveKey() {
			t.Fatalf("pair %d got another key than its own", remote)
		}
		// An agreement with the zero key would fail.
		if shared.deriveKey(second, identity.MontgomeryKey{}) != second.DeriveKey() {
			t.Fatalf("the second end of pair %d did not get the shared key", remote)
		}
	}
}

func TestKeyCacheFollowsItsLoad(t *testing.T) {
	const capacity, busyCount, quietCount = 4096, 1000, 10
	cache, random := newKeyCache(capacity), rand.NewChaCha8([32]byte{})
	addKeys := func(now clock.Instant, count int) (names []pairName) {
		for range count {
			var name pairName
			_, _ = random.Read(name[:])
			cache.addKey(now, name, Key{name[0], name[1], 1})
			names = append(names, name)
		}
		return names
	}
	expectHits := func(stage string, names []pairName, expectedCount int) {
		hitCount := 0
		for _, name := range names {
			if key, exists := cache.findKey(name); exists && key != (Key{name[0], name[1], 1}) {
				t.Fatalf("%s: name %x has the key of another", stage, name)
			} else if exists {
				hitCount++
			}
		}
		if hitCount < expectedCount {
			t.Errorf("%s: %d of %d names have a key, expected at least %d", stage, hitCount, len(names), expectedCount)
		}
	}
	names := addKeys(1, busyCount)
	expectHits("after growth", names, busyCount*95/100)
	now := clock.Instant(1)
	for range 3 {
		now = now.Add(sizingInterval)
		addKeys(now, 1)
		expectHits("with hits alone", names, busyCount*95/100)
	}
	if addKeys(now, 3*capacity); cache.count > capacity || cache.count < capacity*95/100 {
		t.Errorf("a full cache has %d keys, expected nearly %d", cache.count, capacity)
	}
	for range 3 {
		now = now.Add(sizingInterval)
		names = addKeys(now, quietCount)
	}
	if expectHits("after shrinking", names, quietCount); len(cache.sets)*wayCount > 8*quietCount {
		t.Errorf("a quiet cache has %d sets, expected at most %d entries", len(cache.sets), 8*quietCount)
	}
}
