package relaytest

import (
	"encoding/json"
	"strings"

	"mosaiccommons.example/hypermesh/client"
)

// ReissueToken runs "account token reissue" on the account's Home, and takes the replacement of its Token, which must
// be void. It returns the new token of each of the account's devices, by the ID of the void one.
func (a *Account) ReissueToken() map[string]string {
	replacements := map[string]string{}
	for text := range strings.Lines(Must(a.Home.RunCommand("account", "token", "reissue", a.ID, "--json"))) {
		var line struct{ Replaces, Token string }
		Check(json.Unmarshal([]byte(text), &line))
		replacements[line.Replaces] = line.Token
	}
	id := GetTokenID(a.Token)
	if a.Token = replacements[id]; a.Token == "" {
		Failf("token %s of %s is not void; the void ones were %v", id, a, replacements)
	}
	return replacements
}

// GetTokenID returns the ID under which a relay lists token.
func GetTokenID(token string) string { return client.HashToken(token).SHA256[:16] }
