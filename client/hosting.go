package client

// AccountState is the stage of an account on a relay that holds its key.
type AccountState string

// The states of a hosted account.
const (
	AccountActive    AccountState = "active"    // the active epoch lists its latest key
	AccountEnrolling AccountState = "enrolling" // the active epoch lists none of its keys
	AccountRotating  AccountState = "rotating"  // it works with an earlier key until an epoch lists the latest
	AccountRetired   AccountState = "retired"   // it was exported, or its import is incomplete
)

// HostedAccount is an account whose private key a relay holds.
type HostedAccount struct {
	Account     string       `json:"account"` // the handle
	ID          string       `json:"id"`
	PublicKey   string       `json:"public_key"`     // the latest
	State       AccountState `json:"state,omitzero"` // empty if the relay is stopped or recovering
	MoveCounter uint32       `json:"move_counter"`
	StoredBytes int64        `json:"stored_bytes,omitzero"` // its unacknowledged events, undelivered messages and history
	// ExportedTo has the first 16 digits of the ID of another relay to which a retired account was last exported.
	ExportedTo string `json:"exported_to,omitzero"`
	// ImportConfirmed is set once a later home has answered for that export.
	ImportConfirmed bool `json:"import_confirmed,omitzero"`
	// Restriction is the operator's. It stays on this relay when the account leaves.
	Restriction Restriction `json:"restriction,omitzero"`
}

// StorageUse is what one account stores on its relay.
type StorageUse struct {
	Account       string `json:"account"`
	ReceivedBytes int64  `json:"received_bytes"` // unacknowledged messages
	OtherBytes    int64  `json:"other_bytes"`    // other events, undelivered messages and the block list
	Full          bool   `json:"full"`           // the account or one of its senders has reached its share
}

// AccountList is the response body that lists a relay's accounts.
type AccountList struct {
	Accounts []HostedAccount `json:"accounts"`
	// Next is the after of the following page. It is empty if there is none.
	Next string `json:"next,omitzero"`
	// UnavailableShards are those of a group whose accounts are missing. Only ListAvailableAccounts permits any.
	UnavailableShards []int `json:"unavailable_shards,omitzero"`
}

// NewAccount is the request body that creates an account.
type NewAccount struct {
	Account string `json:"account"` // the handle
	// ExternalID is the publishing network's immutable identifier. By default the account is the one
	// with that handle in the active epoch or, if there is none, the identifier is the handle.
	ExternalID string `json:"external_id,omitzero"`
	// TokenSHA256 is TokenHash.SHA256 of the first token, which must be unrestricted. It makes the request idempotent.
	TokenSHA256 string `json:"token_sha256,omitzero"`
}

// ShardCount is the request body that states the number of a relay's shards.
type ShardCount struct {
	ShardCount int `json:"shard_count"`
}

// Enrolment holds the record with which an account's owner asks the publishers to list a key.
type Enrolment struct {
	HostedAccount
	Record string `json:"enrolment"`      // not secret
	Token  string `json:"token,omitzero"` // the first token of a new account
}

// Move selects the relay to which an account is exported.
type Move struct {
	// To is the ID of the only relay that will import the export, or its first 16 digits.
	To string
	// URLs are those of that relay. The old home tells them to the account's devices; see Client.DescribeMove.
	URLs []string
	// Adoption is for a relay of the same operator, and needs URLs and the admin token. The restriction and the push
	// subscriptions move too, and the old home forwards the account's requests once it has discarded its copy.
	Adoption bool
	// Redirect replaces the destination of an earlier export, once that relay has confirmed that it never imported it.
	Redirect bool
	// Force makes a Redirect without that confirmation. If the earlier export was imported, messages can be repeated, reordered or left there.
	Force bool
}

// Token describes a bearer token. A relay stores only its hash, so Token is set only on creation.
type Token struct {
	ID    string `json:"id"` // the first 8 bytes of the token's SHA-256 hash, in hexadecimal
	Token string `json:"token,omitzero"`
	// Only a list of tokens has the following fields, which are those of Device.
	Name         string `json:"name,omitzero"`
	Unrestricted bool   `json:"unrestricted,omitzero"`
	Void         bool   `json:"void,omitzero"`
	// Placeholder marks an entry that is no device's token: an invitation, or the membership in the sign-up pool.
	Placeholder bool `json:"placeholder,omitzero"`
}

// TokenList is the response body that lists an account's tokens.
type TokenList struct {
	Tokens []Token `json:"tokens"`
}
