package identity

import (
	"testing"

	"filippo.io/edwards25519"
)

func TestBatchConversionMatchesTheLibraryAroundTheNeutralElement(t *testing.T) {
	keys := []PublicKey{{1}}
	for number := range byte(20) {
		keys = append(keys, NewPrivateKey(Seed{number}).Public())
	}
	keys[7], keys[8] = PublicKey{1}, PublicKey{}
	for count := range len(keys) + 1 {
		for index, actual := range ConvertKeys(keys[:count]) {
			point, err := new(edwards25519.Point).SetBytes(keys[index][:])
			if err != nil {
				t.Fatal(err)
			}
			if expected := MontgomeryKey(point.BytesMontgomery()); actual != expected {
				t.Fatalf("key %d of %d is %x, expected %x", index, count, actual, expected)
			}
		}
	}
}
