package message

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
)

// Size limits of a Device, in bytes.
const (
	MaxDeviceNameSize   = 128
	MaxPushEndpointSize = 2048
)

// Device describes one token of an account.
type Device struct {
	Token TokenHash
	Name  string
	// IsDormant marks a token for which the relay no longer keeps what the others have acknowledged.
	IsDormant bool
	IsVoid    bool // the token opens nothing, and keeps its events until the operator replaces it
	Push      PushSubscription
}

// PushSubscription is a Web Push subscription (RFC 8030 and 8291). The zero value is none.
type PushSubscription struct {
	Endpoint   string
	PublicKey  [65]byte // an uncompressed point of P-256
	AuthSecret [16]byte
	// Signer is the private key of the adopted relay that the device subscribed with, or zero for this relay's own.
	Signer [32]byte
}

// WakeUp asks for a push message to a device that has unacknowledged events.
type WakeUp struct {
	Session
	Push PushSubscription
}

// Acceptance says what happens to the messages of a stranger: an account that the recipient does not follow, has not
// allowed, and has not written to.
type Acceptance uint8

// The values of Acceptance.
const (
	AcceptAnyone   Acceptance = iota
	AcceptFollowed            // they are refused
	AcceptRequests            // the first MaxRequestMessages arrive without a wake-up, and the others wait
	AcceptanceCount
)

// MaxRequestMessages is the number of messages that one stranger can send under AcceptRequests.
const MaxRequestMessages = 10

// Preferences says whose messages an account accepts, and how long it keeps them.
type Preferences struct {
	Accept        Acceptance
	StrangerQuota uint32 // of the messages from each stranger that no token has acknowledged; 0 selects the relay's default
	HistoryDays   uint16 // for which it keeps acknowledged messages
}

// Restriction is an operator's limit on what a hosted account sends. The zero value is none.
type Restriction struct {
	IsSuspended     bool
	MessagesPerHour uint32 // 0 is unlimited
}

// PolicyField names one field of Preferences or Restriction.
type PolicyField uint8

// The fields of Preferences and Restriction.
const (
	FieldAccept PolicyField = iota
	FieldStrangerQuota
	FieldHistoryDays
	FieldIsSuspended
	FieldMessagesPerHour
	PolicyFieldCount
)

// OwnerService is the part of Service that manages an account's devices and settings. A token ID is
// the result of TokenHash.FormatID.
type OwnerService interface {
	// IdentifyToken returns the account that token opens, and its handle.
	IdentifyToken(token TokenHash) (session Session, handle string, err error)
	// CheckUnrestricted returns nil if the session's token is valid and not restricted. Unlike the
	// other calls, it accepts an account that has been exported.
	CheckUnrestricted(session Session) error
	// ListDevices returns the account's tokens, or only the session's own if that is restricted.
	ListDevices(session Session) ([]Device, error)
	// AddDevice adds the token of device, with its Name.
	AddDevice(now clock.Instant, session Session, device Device, done func(error))
	// RenameDevice names a token.
	RenameDevice(now clock.Instant, session Session, tokenID, name string, done func(error))
	// RemoveDevice revokes a token, unless it is the last unrestricted one.
	RemoveDevice(now clock.Instant, session Session, tokenID string, done func(error))
	// SetPushSubscription replaces the subscription of the session's token.
	SetPushSubscription(now clock.Instant, session Session, push PushSubscription, done func(error))

	// GetPreferences returns the preferences of the session's account.
	GetPreferences(session Session) (Preferences, error)
	// SetPreferences replaces the given fields of them. A late log tail can still restore the others.
	SetPreferences(now clock.Instant, session Session, preferences Preferences, fields []PolicyField, done func(error))

	// GetRestriction returns the restriction of account. The caller must have authenticated the operator.
	GetRestriction(account identity.AccountID) (Restriction, error)
	// SetRestriction replaces the given fields of it. The caller must have authenticated the operator.
	SetRestriction(now clock.Instant, account identity.AccountID, restriction Restriction, fields []PolicyField, done func(error))
}
