package identity

import (
	"crypto/ecdh"
	"errors"
	"testing"
)

func TestKeyAgreementMatchesStandardLibrary(t *testing.T) {
	for index := range byte(32) {
		first, second := NewPrivateKey(Seed{index}), NewPrivateKey(Seed{index, 1})
		scalar, peer := first.X25519(), second.Public().X25519()
		reference, _ := ecdh.X25519().NewPrivateKey(scalar[:])
		referencePeer, _ := ecdh.X25519().NewPublicKey(peer[:])
		expected, err := reference.ECDH(referencePeer)
		if err != nil {
			t.Fatal(err)
		}
		actual, err := second.AgreeSecret(first.Public().X25519())
		if err != nil || actual != [32]byte(expected) {
			t.Fatalf("seed %d: secret = %x, %v, expected %x", index, actual, err, expected)
		}
	}
}

func TestKeyAgreementRejectsLowOrderKeys(t *testing.T) {
	for _, key := range []PublicKey{{}, {1}} {
		if _, err := NewPrivateKey(Seed{}).AgreeSecret(key.X25519()); !errors.Is(err, ErrLowOrderKey) {
			t.Errorf("key %s: error = %v, expected ErrLowOrderKey", key, err)
		}
	}
}

func TestHostingClaimBindsEveryField(t *testing.T) {
	account := Account{ID: DeriveAccountID("alice"), Key: NewPrivateKey(Seed{1}), MoveCounter: 3}
	home, key := RelayID{2}, account.Key.Public()
	claim := account.SignHostingClaim(home)
	if !claim.Verify(account.ID, key, home) {
		t.Fatal("valid claim was rejected")
	}
	for field, accepted := range map[string]bool{
		"account":      claim.Verify(DeriveAccountID("bob"), key, home),
		"key":          claim.Verify(account.ID, NewPrivateKey(Seed{9}).Public(), home),
		"home":         claim.Verify(account.ID, key, RelayID{3}),
		"move counter": HostingClaim{4, claim.Signature}.Verify(account.ID, key, home),
	} {
		if accepted {
			t.Errorf("claim was accepted with another %s", field)
		}
	}
}
