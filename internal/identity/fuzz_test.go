package identity

import (
	"strings"
	"testing"
)

func FuzzDecodeHex(f *testing.F) {
	f.Add(DeriveAccountID("alice").String())
	f.Fuzz(func(t *testing.T, text string) {
		var id AccountID
		if id.UnmarshalText([]byte(text)) == nil && id.String() != strings.ToLower(text) {
			t.Errorf("%q was decoded as %s", text, id)
		}
	})
}
