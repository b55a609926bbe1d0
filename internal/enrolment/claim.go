package enrolment

import (
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
	"unicode"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/wire"
)

const (
	claimTextPrefix    = "hmclaim1."
	claimSigningPrefix = "hypermesh handle claim v1\x00"
)

// The changes that a relay can request for its pool of accounts.
const (
	// ChangeReserve adds a pooled account under its provisional handle. Its value is a Record.
	ChangeReserve = "reserve"
	// ChangeClaim gives a pooled account the handle that its owner chose. Its value is a Claim.
	ChangeClaim = "claim"
)

// Claim asks the publishers to replace the provisional handle of a pooled account. The handle travels beside it.
type Claim struct {
	Account   identity.AccountID
	Signature identity.Signature
}

// SignClaim returns the claim of account for handle. key must be the one that the publishers list.
func SignClaim(account identity.AccountID, key *identity.PrivateKey, handle string) Claim {
	return Claim{account, key.Sign(buildClaimMessage(account, handle))}
}

// IsSignedBy reports whether the holder of key made the claim for handle.
func (c Claim) IsSignedBy(key identity.PublicKey, handle string) bool {
	return !key.IsZero() && key.Verify(buildClaimMessage(c.Account, handle), c.Signature)
}

func buildClaimMessage(account identity.AccountID, handle string) []byte {
	return append(append([]byte(claimSigningPrefix), account[:]...), handle...)
}

// String encodes the claim as one word, as Record.String does.
func (c Claim) String() string {
	return claimTextPrefix + base64.RawURLEncoding.EncodeToString(append(c.Account[:], c.Signature[:]...))
}

// ParseClaim decodes the output of Claim.String.
func ParseClaim(text string) (claim Claim, err error) {
	encoded, hasPrefix := strings.CutPrefix(text, claimTextPrefix)
	if !hasPrefix {
		return claim, fmt.Errorf("claim does not start with %q", claimTextPrefix)
	}
	data, err := base64.RawURLEncoding.Strict().DecodeString(encoded)
	reader := wire.NewReader(data)
	reader.Fill(claim.Account[:])
	reader.Fill(claim.Signature[:])
	if err != nil || reader.Finish() != nil {
		return Claim{}, errors.New("claim is truncated or has extra characters")
	}
	return claim, nil
}

// hasInvisibleCharacter reports whether handle can look like another. It excepts a joiner between two characters beyond ASCII, as some scripts need.
func hasInvisibleCharacter(handle string) bool {
	const brailleBlank = '\u2800'
	characters := []rune(" " + handle + " ")
	for index, character := range characters {
		if unicode.Is(unicode.Join_Control, character) && min(characters[index-1], characters[index+1]) > unicode.MaxASCII && !unicode.Is(unicode.Join_Control, characters[index+1]) {
			continue
		}
		if character == brailleBlank || unicode.In(character, unicode.Cf, unicode.Zl, unicode.Zp, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point) {
			return true
		}
	}
	return false
}

// CheckClaimedHandle returns why no pooled account may have handle, which is otherwise valid, or nil.
func CheckClaimedHandle(handle string) error {
	_, isID := identity.ParseAccountID(handle)
	_, isProvisional := identity.ParseProvisionalHandle(handle)
	switch {
	case isID || isProvisional:
		return fmt.Errorf("handle %q has the form of an account's ID or provisional handle", handle)
	case strings.TrimSpace(handle) != handle:
		return fmt.Errorf("handle %q starts or ends with white space", handle)
	case hasInvisibleCharacter(handle):
		return fmt.Errorf("handle %+q has a character that is invisible or changes the direction of the text", handle)
	case strings.IndexAny(handle, "=+-@#%") == 0: // a formula or a comment in the publishers' files
		return fmt.Errorf("handle %q starts with %q, expected none of = + - @ # %%", handle, handle[:1])
	}
	return nil
}
