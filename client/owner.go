package client

import (
	"context"
	"io"
	"net/http"
	"time"
)

// Device describes one token of an account. A relay stores only a token's hash, so Token is set
// only on creation.
type Device struct {
	ID    string `json:"id"` // as in Token
	Token string `json:"token,omitzero"`
	Name  string `json:"name"`
	// Unrestricted tokens can manage the account's other tokens, and export its key.
	Unrestricted bool `json:"unrestricted"`
	Current      bool `json:"current"` // this token made the request
	// Dormant tokens have not acknowledged for so long that the relay keeps no events for their sake.
	Dormant bool `json:"dormant"`
	Push    bool `json:"push"` // the token has a push subscription
	// Void tokens open nothing, as after a data loss. They keep their events until [Admin.ReplaceToken] or a revocation.
	Void bool `json:"void,omitzero"`
}

// CreatedToken describes the token of an EventTokenCreated.
type CreatedToken struct {
	ID           string    `json:"id"`
	Name         string    `json:"name"`
	Unrestricted bool      `json:"unrestricted"`
	ByOperator   bool      `json:"by_operator"` // and not by a token of the account
	CreatedAt    time.Time `json:"created_at"`
}

// DeviceList is the response body that lists an account's tokens to its owner.
type DeviceList struct {
	Tokens []Device `json:"tokens"`
}

// NewDevice is the request body that creates a token.
type NewDevice struct {
	Name         string `json:"name"`
	Unrestricted bool   `json:"unrestricted,omitzero"`
}

// DeviceName is the request body that names a token.
type DeviceName struct {
	Name string `json:"name"`
}

// Identity is the account that a token opens.
type Identity struct {
	Account string `json:"account"` // the handle, or the ID if the active epoch does not list the account
	ID      string `json:"id"`
	TokenID string `json:"token_id"`
}

// PushSubscription is a Web Push subscription, as PushSubscription.toJSON of a browser gives it.
type PushSubscription struct {
	Endpoint       string   `json:"endpoint"`
	ExpirationTime *float64 `json:"expirationTime,omitzero"` // ignored
	Keys           PushKeys `json:"keys"`
}

// PushKeys holds the keys of a PushSubscription, in base64url.
type PushKeys struct {
	PublicKey  string `json:"p256dh"`
	AuthSecret string `json:"auth"`
}

// PushKey holds the applicationServerKey (VAPID key) of a relay, in base64url.
type PushKey struct {
	PublicKey string `json:"public_key"`
}

// Acceptance says what happens to the messages of a stranger: an account that the recipient does not follow, has not
// allowed, and has not written to as a stranger. The relay remembers at least the last 256 of those.
type Acceptance string

// The values of Acceptance.
const (
	AcceptAnyone   Acceptance = "anyone"
	AcceptFollowed Acceptance = "followed" // they fail as blocked
	AcceptRequests Acceptance = "requests" // the first 10 arrive without a push wake-up, and the others wait
)

// Preferences says whose messages an account accepts, and how long it keeps them.
type Preferences struct {
	Accept Acceptance `json:"accept"`
	// StrangerQuota limits the messages from each stranger that no token has acknowledged. 0 selects the relay's default.
	StrangerQuota uint32 `json:"stranger_quota"`
	// HistoryDays is how long the relay keeps message and sent events after their first acknowledgement. 0 keeps none.
	HistoryDays uint32 `json:"history_days"`
}

// Restriction is an operator's limit on what a hosted account sends.
type Restriction struct {
	Suspended       bool   `json:"suspended"`
	MessagesPerHour uint32 `json:"messages_per_hour"` // 0 is unlimited
}

// PreferencesUpdate changes Preferences. A nil field keeps its value.
type PreferencesUpdate struct {
	Accept        *Acceptance `json:"accept,omitzero"`
	StrangerQuota *uint32     `json:"stranger_quota,omitzero"`
	HistoryDays   *uint32     `json:"history_days,omitzero"` // 0 deletes the history
}

// RestrictionUpdate changes a Restriction. A nil field keeps its value.
type RestrictionUpdate struct {
	Suspended       *bool   `json:"suspended,omitzero"`
	MessagesPerHour *uint32 `json:"messages_per_hour,omitzero"`
}

// Identify returns the account that token opens.
func (c *Client) Identify(ctx context.Context, token string) (Identity, error) {
	return callJSON[Identity](ctx, c, request{method: http.MethodGet, path: "/v1/whoami", token: token}, nil)
}

// GetPushKey returns the key that a push subscription for this relay must name.
func (c *Client) GetPushKey(ctx context.Context) (PushKey, error) {
	return callJSON[PushKey](ctx, c, request{method: http.MethodGet, path: "/v1/push/key"}, nil)
}

// call makes a request whose response has no content.
func (a *Account) call(ctx context.Context, method, subpath string, input any) error {
	_, err := callAccount[struct{}](ctx, a, method, subpath, input)
	return err
}

// ListDevices returns the account's tokens, or only this one if it is restricted.
func (a *Account) ListDevices(ctx context.Context) ([]Device, error) {
	list, err := callAccount[DeviceList](ctx, a, http.MethodGet, "/tokens", nil)
	return list.Tokens, err
}

// RenameDevice names the token with that ID.
func (a *Account) RenameDevice(ctx context.Context, tokenID, name string) error {
	return a.call(ctx, http.MethodPut, "/tokens/"+escapeSegment(tokenID), DeviceName{name})
}

// RevokeDevice invalidates the token with that ID and ends its streams.
func (a *Account) RevokeDevice(ctx context.Context, tokenID string) error {
	return a.call(ctx, http.MethodDelete, "/tokens/"+escapeSegment(tokenID), nil)
}

// SubscribePush has the relay wake this token's device when it leaves a message unacknowledged.
func (a *Account) SubscribePush(ctx context.Context, subscription PushSubscription) error {
	return a.call(ctx, http.MethodPut, "/push", subscription)
}

// UnsubscribePush undoes SubscribePush.
func (a *Account) UnsubscribePush(ctx context.Context) error {
	return a.call(ctx, http.MethodDelete, "/push", nil)
}

// GetPreferences returns the account's preferences.
func (a *Account) GetPreferences(ctx context.Context) (Preferences, error) {
	return callAccount[Preferences](ctx, a, http.MethodGet, "/preferences", nil)
}

// UpdatePreferences applies update atomically, and returns the resulting preferences.
func (a *Account) UpdatePreferences(ctx context.Context, update PreferencesUpdate) (Preferences, error) {
	return callAccount[Preferences](ctx, a, http.MethodPut, "/preferences", update)
}

// SetPreferences replaces the account's preferences. It ignores a HistoryDays of 0, so that it deletes no history.
func (a *Account) SetPreferences(ctx context.Context, preferences Preferences) error {
	update := PreferencesUpdate{Accept: &preferences.Accept, StrangerQuota: &preferences.StrangerQuota}
	if preferences.HistoryDays > 0 {
		update.HistoryDays = &preferences.HistoryDays
	}
	return a.call(ctx, http.MethodPut, "/preferences", update)
}

// Export is Admin.ExportAccount for the account's owner. It needs an unrestricted token.
func (a *Account) Export(ctx context.Context, move Move, output io.Writer) error {
	return a.client.downloadExport(ctx, a.newRequest(http.MethodPost, "/export"), move, output)
}

// GetRestriction returns the operator's restriction of an account.
func (a *Admin) GetRestriction(ctx context.Context, account string) (Restriction, error) {
	return callJSON[Restriction](ctx, a.client, a.newAccountRequest(http.MethodGet, account, "/restriction"), nil)
}

// UpdateRestriction applies update atomically, and returns the resulting restriction.
func (a *Admin) UpdateRestriction(ctx context.Context, account string, update RestrictionUpdate) (Restriction, error) {
	return callJSON[Restriction](ctx, a.client, a.newAccountRequest(http.MethodPut, account, "/restriction"), update)
}

// SetRestriction replaces the operator's restriction of an account.
func (a *Admin) SetRestriction(ctx context.Context, account string, restriction Restriction) error {
	_, err := callJSON[struct{}](ctx, a.client, a.newAccountRequest(http.MethodPut, account, "/restriction"), restriction)
	return err
}

// ListBlocked returns the handles of the senders that the operator blocks.
func (a *Admin) ListBlocked(ctx context.Context) ([]string, error) {
	list, err := callJSON[BlockList](ctx, a.client, a.newRequest(http.MethodGet, "/v1/admin/blocks"), nil)
	return list.Blocked, err
}

// SetBlocked makes the messages of sender, an account of any relay, fail as blocked for every account of this one, or undoes that.
func (a *Admin) SetBlocked(ctx context.Context, sender string, isBlocked bool) error {
	_, err := callJSON[struct{}](ctx, a.client, a.newRequest(getMembershipMethod(isBlocked), "/v1/admin/blocks/"+escapeSegment(sender)), nil)
	return err
}
