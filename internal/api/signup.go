package api

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// Pool is the relay's accounts for sign-ups. accounts.Pool has the same methods, and documents them.
type Pool interface {
	CreateInvitation(ctx context.Context) (client.Invitation, error)
	ListRequests(ctx context.Context) ([]client.SignUpRequest, error)
	Redeem(ctx context.Context, request client.SignUp) (status client.HandleStatus, needsCreation bool, err error)
	FinishRedemption(ctx context.Context, request client.SignUp, isSpent bool) error
	GetHandle(ctx context.Context, account identity.AccountID) (client.HandleStatus, error)
	RequestHandle(ctx context.Context, account identity.AccountID, handle string) (client.HandleStatus, error)
}

func (h *Handler) listSignUpRoutes() []route {
	if h.config.Pool == nil {
		return nil
	}
	s := signUpService{h.config.Pool, h.config.Administration, h.backend}
	return []route{
		{http.MethodPost, "/v1/admin/invites", h.requireAdmin(s.createInvitation)},
		{http.MethodGet, "/v1/admin/signup-requests", h.requireAdmin(s.listRequests)},
		{http.MethodPost, "/v1/signup", s.signUp},
		{http.MethodGet, "/v1/accounts/{account}/handle", h.requireAccount(s.getHandle)},
		{http.MethodPut, "/v1/accounts/{account}/handle", h.requireAccount(s.requestHandle)},
	}
}

type signUpService struct {
	pool    Pool
	admin   Administration
	backend Backend
}

func (s signUpService) createInvitation(w http.ResponseWriter, r *http.Request) error {
	invitation, err := s.pool.CreateInvitation(r.Context())
	return writeResult(w, invitation, err)
}

func (s signUpService) listRequests(w http.ResponseWriter, r *http.Request) error {
	requests, err := s.pool.ListRequests(r.Context())
	return writeResult(w, client.SignUpRequestList{Requests: replaceNil(requests)}, err)
}

// signUp generates the first token, unless the client has. Such a request cannot be repeated: whoever finds the used
// invitation later must not get the account.
func (s signUpService) signUp(w http.ResponseWriter, r *http.Request) error {
	request, err := decodeRequest[client.SignUp](w, r, maxRequestSize)
	if err != nil {
		return err
	}
	var token string
	if request.TokenSHA256 == "" {
		token = message.GenerateAccountToken(true)
		request.TokenSHA256 = client.HashToken(token).SHA256
	}
	var result client.SignedUp
	var needsCreation bool
	result.HandleStatus, needsCreation, err = s.pool.Redeem(r.Context(), request)
	switch {
	case err == nil && needsCreation:
		result, err = s.createListedAccount(context.WithoutCancel(r.Context()), request, token == "")
	case errors.Is(err, message.ErrInvalidInvitation) && token == "":
		result, err = s.findCreatedAccount(r.Context(), request)
	}
	result.Token = token
	return writeResult(w, result, err)
}

// createListedAccount spends a reserved invitation on an account that the graph has. While a repetition may still create
// that account, the invitation stays reserved for it.
func (s signUpService) createListedAccount(ctx context.Context, request client.SignUp, isRepeatable bool) (client.SignedUp, error) {
	created, err := s.admin.CreateAccount(ctx, client.NewAccount{Account: request.Handle, TokenSHA256: request.TokenSHA256})
	switch {
	case err == nil:
		return describeEnrolment(created), s.pool.FinishRedemption(ctx, request, true)
	case message.HasCode(err, message.CodeConflict):
		err = message.Refuse(message.CodeConflict, "this relay already hosts account %q, or another with that token; if it is yours, ask the operator for a token", request.Handle)
	case isRepeatable || !message.HasCode(err, message.CodeNotReady):
		return client.SignedUp{}, err
	}
	return client.SignedUp{}, errors.Join(s.pool.FinishRedemption(ctx, request, false), err)
}

// findCreatedAccount answers the repetition of a request for which createListedAccount has succeeded.
func (s signUpService) findCreatedAccount(ctx context.Context, request client.SignUp) (client.SignedUp, error) {
	var tokens []client.Token
	listed, err := s.backend.GetAddress(strings.TrimSpace(request.Handle))
	if err == nil {
		tokens, err = s.admin.ListTokens(ctx, listed.ID)
	}
	if isTemporary(err) {
		return client.SignedUp{}, err
	}
	if !slices.ContainsFunc(tokens, func(token client.Token) bool { return !token.Void && strings.HasPrefix(request.TokenSHA256, token.ID) }) {
		return client.SignedUp{}, message.ErrInvalidInvitation
	}
	created, err := s.admin.SignEnrolment(ctx, listed.ID)
	return describeEnrolment(created), err
}

func describeEnrolment(created client.Enrolment) client.SignedUp {
	return client.SignedUp{HandleStatus: client.HandleStatus{ID: created.ID, Account: created.Account}, Enrolment: created.Record}
}

func (s signUpService) getHandle(w http.ResponseWriter, r *http.Request, account caller) error {
	status, err := s.pool.GetHandle(r.Context(), account.session.Account)
	return writeResult(w, status, err)
}

func (s signUpService) requestHandle(w http.ResponseWriter, r *http.Request, account caller) error {
	request, err := decodeRequest[client.HandleRequest](w, r, maxRequestSize)
	if err == nil {
		account.shard.shard.Query(func(service message.Service) { err = service.CheckUnrestricted(account.session) })
	}
	if err != nil {
		return err
	}
	status, err := s.pool.RequestHandle(r.Context(), account.session.Account, request.Handle)
	return writeResult(w, status, err)
}
