package message

// ErrOutdatedHandle refuses a request whose result depends on which account has a handle.
var ErrOutdatedHandle = RefuseTemporarily(CodeNotReady,
	"the network may use a later epoch than this relay, in which the handle no longer names the same account; try again, or name the account by its ID")

// ErrTokenNotOnShard is a shard's answer to an unknown token with a handle that may have changed its account.
// The token is invalid if every shard gives this answer.
var ErrTokenNotOnShard = RefuseTemporarily(CodeNotReady,
	"the token is invalid, or the handle has passed to its account in a later epoch than this relay's; try again, or name the account by its ID")

// ErrRecovering and ErrNoEpoch are the answers of a shard that cannot look up a token yet.
var (
	ErrRecovering = RefuseTemporarily(CodeNotReady, "the relay is recovering its log")
	ErrNoEpoch    = RefuseTemporarily(CodeNotReady, "the relay has no active epoch")
)

// ErrVoidToken is the answer of the shard that has the named account, and knows the token as one of its own.
var ErrVoidToken = Refuse(CodeUnauthorized, "the token is void, because the account continued without records that may have revoked it, "+
	`as after a data loss or a forced move; the relay's operator issues this device's new token with "hypermesh account token reissue"`)

// ErrRevokedToken is the answer of the shard that serves the named account, and has revoked the token. No adopter can know better.
var ErrRevokedToken = Refuse(CodeUnauthorized, "the token has been revoked")

// RefuseOtherToken returns the refusal of a valid token that does not belong to the account with that name.
func RefuseOtherToken(name string) *Refusal {
	return Refuse(CodeForbidden, "the token does not open account %q", name)
}
