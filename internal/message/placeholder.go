package message

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"io"
	"strings"

	"mosaiccommons.example/hypermesh/internal/identity"
)

// Placeholder is a kind of entry in an account's tokens that no bearer token matches. Sign-up keeps its state in such entries,
// so that it is replicated, moved and voided as tokens are. The value replaces the end of the hash, which keeps 192 bits.
type Placeholder string

// The kinds of placeholder.
const (
	PlaceholderPool       Placeholder = "hm_ph_pl" // nobody has been given the account
	PlaceholderInvitation Placeholder = "hm_ph_iv" // an invitation to the account has been issued
	PlaceholderRedemption Placeholder = "hm_ph_rd" // that invitation is being spent on another account
)

// ErrInvalidInvitation says no more, because a relay does not remember an invitation that has ended.
var ErrInvalidInvitation = Refuse(CodeForbidden, "the invitation has been used, revoked or voided by a data loss, or is not one of this relay; ask its operator for another")

var placeholderNames = map[Placeholder]string{
	PlaceholderPool: "sign-up pool", PlaceholderInvitation: "invitation", PlaceholderRedemption: "sign-up in progress",
}

// DeriveHash returns the entry that only a holder of secret can compute for subject.
func (p Placeholder) DeriveHash(secret, subject []byte) TokenHash {
	mac := hmac.New(sha256.New, secret)
	mac.Write(append([]byte(p), subject...))
	hash := TokenHash(mac.Sum(nil))
	copy(hash[len(hash)-len(p):], p)
	return hash
}

// Matches reports whether hash is of this kind.
func (p Placeholder) Matches(hash TokenHash) bool { return bytes.HasSuffix(hash[:], []byte(p)) }

// GetPlaceholderName describes h, and is empty for the hash of a token.
func (h TokenHash) GetPlaceholderName() string {
	return placeholderNames[Placeholder(h[len(h)-len(PlaceholderPool):])]
}

// IsPlaceholder reports whether h is not the hash of a token.
func (h TokenHash) IsPlaceholder() bool { return h.GetPlaceholderName() != "" }

const invitationPrefix = "hm_invite_"

// GenerateInvitation returns a new secret that names the pooled account id. random must be a secure source that does not fail.
func GenerateInvitation(id identity.AccountID, random io.Reader) string {
	var secret [16]byte
	if _, err := io.ReadFull(random, secret[:]); err != nil {
		panic(fmt.Sprint("read the secret of an invitation: ", err))
	}
	return invitationPrefix + id.String() + "_" + base32.StdEncoding.WithPadding(base32.NoPadding).EncodeToString(secret[:])
}

// ParseInvitation returns the account that a result of GenerateInvitation names. It ignores surrounding white space.
func ParseInvitation(invite string) (id identity.AccountID, isValid bool) {
	rest, hasPrefix := strings.CutPrefix(strings.TrimSpace(invite), invitationPrefix)
	digits, _, _ := strings.Cut(rest, "_")
	id, isID := identity.ParseAccountID(digits)
	return id, hasPrefix && isID && id.IsPooled()
}
