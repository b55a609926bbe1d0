package client

import (
	"context"
	"net/http"
)

// Invitation lets one person sign up on the relay that has issued it.
type Invitation struct {
	Invite string `json:"invite"` // secret
	// ID is that of the pooled account to which it leads. Revoking TokenID of that account cancels the invitation.
	ID      string `json:"id"`
	TokenID string `json:"token_id"`
	// Ready is false until the publishers have listed that account. A sign-up with a new handle gets 503 until then.
	Ready bool `json:"ready"`
}

// SignUp is the request body that redeems an invitation.
type SignUp struct {
	Handle string `json:"handle"`
	Invite string `json:"invite"`
	// TokenSHA256 is TokenHash.SHA256 of the first token, which must be unrestricted. It makes the request idempotent.
	TokenSHA256 string `json:"token_sha256,omitzero"`
}

// HandleStatus has the present handle of an account, and the one that it has asked the publishers for.
type HandleStatus struct {
	ID      string `json:"id"`
	Account string `json:"account"` // the handle in the active epoch
	// RequestedHandle is set while Account is a provisional handle.
	RequestedHandle string `json:"requested_handle,omitzero"`
	// Taken means that another account has got RequestedHandle, so that the owner has to choose again.
	Taken bool `json:"taken,omitzero"`
}

// SignedUp is the result of a SignUp. Name the account by its ID, which works at once and never changes.
type SignedUp struct {
	HandleStatus
	Token string `json:"token,omitzero"`
	// Enrolment is set if the graph already has the account, and lacks its key. The owner submits it to the publishing
	// network. Until an epoch lists it, the account's sends wait, and nobody can send to it.
	Enrolment string `json:"enrolment,omitzero"`
}

// HandleRequest is the request body that changes HandleStatus.RequestedHandle.
type HandleRequest struct {
	Handle string `json:"handle"`
}

// SignUpRequest is one change of the graph that a relay's pool needs: a row for "graph apply --requests".
type SignUpRequest struct {
	Change  string `json:"change"` // "reserve" or "claim"
	Account string `json:"account"`
	Value   string `json:"value"`
}

// SignUpRequestList is the response body that lists them.
type SignUpRequestList struct {
	Requests []SignUpRequest `json:"requests"`
}

// SignUp redeems an invitation. Unless signUp.TokenSHA256 is set, it generates the first token, and repeats the request after
// a lost response. An application that must survive its own crash stores a GenerateToken(true) first, and passes its hash.
func (c *Client) SignUp(ctx context.Context, signUp SignUp) (SignedUp, error) {
	redeem := func(hash TokenHash) (SignedUp, error) {
		signUp.TokenSHA256 = hash.SHA256
		return callJSON[SignedUp](ctx, c, request{method: http.MethodPost, path: "/v1/signup"}, signUp)
	}
	if signUp.TokenSHA256 != "" {
		return redeem(TokenHash{SHA256: signUp.TokenSHA256})
	}
	token := GenerateToken(true)
	created, err := storeToken(ctx, token, redeem)
	if err == nil {
		created.Token = token
	}
	return created, err
}

// GetHandle returns the account's handle, and what has become of the one that it chose at its sign-up.
func (a *Account) GetHandle(ctx context.Context) (HandleStatus, error) {
	return callAccount[HandleStatus](ctx, a, http.MethodGet, "/handle", nil)
}

// RequestHandle asks for another handle while the account has a provisional one. It needs an unrestricted token.
func (a *Account) RequestHandle(ctx context.Context, handle string) (HandleStatus, error) {
	return callAccount[HandleStatus](ctx, a, http.MethodPut, "/handle", HandleRequest{handle})
}

// CreateInvitation sets an account of the relay's pool aside for one sign-up, and refills the pool.
func (a *Admin) CreateInvitation(ctx context.Context) (Invitation, error) {
	return callJSON[Invitation](ctx, a.client, a.newRequest(http.MethodPost, "/v1/admin/invites"), nil)
}

// ListSignUpRequests returns what the active epoch lacks of the pool's accounts and their owners' handles.
func (a *Admin) ListSignUpRequests(ctx context.Context) ([]SignUpRequest, error) {
	list, err := callJSON[SignUpRequestList](ctx, a.client, a.newRequest(http.MethodGet, "/v1/admin/signup-requests"), nil)
	return list.Requests, err
}
