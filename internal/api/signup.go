package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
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
	Fill(ctx context.Context) error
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
	s := signUpService{h.config.Pool, h.config.Administration, h}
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
	handler *Handler
}

// Each shard of a group has a pool. Invitations come from each in turn, and a sign-up goes to the shard of its invitation.
const (
	callListRequests ShardCall[bool, []client.SignUpRequest]   = "list-signup-requests"
	callFillPool     ShardCall[bool, bool]                     = "fill-pool"
	callFindSignUp   ShardCall[client.SignUp, client.SignedUp] = "find-signup"
)

func (h *Handler) listSignUpHandlers() []ShardHandler {
	s := signUpService{h.config.Pool, h.config.Administration, h}
	return []ShardHandler{
		callListRequests.Bind(func(ctx context.Context, _ bool) ([]client.SignUpRequest, error) { return s.pool.ListRequests(ctx) }),
		callFillPool.Bind(func(ctx context.Context, _ bool) (bool, error) { return true, s.pool.Fill(ctx) }),
		callFindSignUp.Bind(s.findOwnAccount),
	}
}

// findSignUpShard reads the start of r, and leaves it to be read again. It returns NoShard if the request is malformed.
func (h *Handler) findSignUpShard(r *http.Request) int {
	var start bytes.Buffer
	var request client.SignUp
	_ = json.NewDecoder(io.TeeReader(io.LimitReader(r.Body, maxRequestSize), &start)).Decode(&request) // its shard refuses it
	r.Body = io.NopCloser(io.MultiReader(&start, r.Body))
	id, _ := message.ParseInvitation(request.Invite)
	shardIndexes := []int{NoShard}
	h.config.ShardMap.FindShards([]string{id.String()}, shardIndexes)
	return shardIndexes[0]
}

func (s signUpService) createInvitation(w http.ResponseWriter, r *http.Request) error {
	invitation, err := s.pool.CreateInvitation(r.Context())
	if remote := s.handler.remote; remote != nil && err == nil && !invitation.Ready { // so that one epoch lists all pools; a shard that fails fills its own later
		callFillPool.InvokeAll(r.Context(), remote.front, remote.ownIndex, true)
	}
	return writeResult(w, invitation, err)
}

func (s signUpService) listRequests(w http.ResponseWriter, r *http.Request) error {
	requests, err := s.pool.ListRequests(r.Context())
	if remote := s.handler.remote; remote != nil && err == nil {
		others, failures := callListRequests.InvokeAll(r.Context(), remote.front, remote.ownIndex, true)
		requests, err = append(requests, slices.Concat(others...)...), cmp.Or(failures...)
	}
	return writeResult(w, client.SignUpRequestList{Requests: replaceNil(requests)}, err)
}

// signUp generates the first token, unless the client has. Such a request cannot be repeated: whoever finds the used
// invitation later must not get the account.
func (s signUpService) signUp(w http.ResponseWriter, r *http.Request) error {
	request, err := decodeRequest[client.SignUp](w, r, maxRequestSize)
	if err != nil {
		return err
	}
	original, token := request, ""
	if request.TokenSHA256 == "" {
		token = message.GenerateAccountToken(true)
		request.TokenSHA256 = client.HashToken(token).SHA256
	}
	if listed, err := s.handler.backend.GetAddress(strings.TrimSpace(request.Handle)); err == nil {
		if _, err := s.findListedAccount(r.Context(), request, listed.ID); isTemporary(err) { // before the invitation is reserved for this token
			return err
		}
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
	if errors.Is(err, message.ErrInvalidInvitation) {
		body := appendValue(nil, original)
		r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
		return s.handler.forwardIfUnknown(w, r, err)
	}
	result.Token = token
	return writeResult(w, result, err)
}

// createListedAccount spends a reserved invitation on an account that the graph has. While a repetition may still create
// that account, the invitation stays reserved for it, and the refusal tells the client to keep its token.
func (s signUpService) createListedAccount(ctx context.Context, request client.SignUp, isRepeatable bool) (client.SignedUp, error) {
	created, err := s.admin.CreateAccount(ctx, client.NewAccount{Account: request.Handle, TokenSHA256: request.TokenSHA256})
	switch {
	case err == nil:
		return describeEnrolment(created), s.pool.FinishRedemption(ctx, request, true)
	case message.HasCode(err, message.CodeConflict):
		err = message.Refuse(message.CodeConflict, "this relay already hosts account %q, or another with that token; if it is yours, ask the operator for a token", request.Handle)
	case !message.HasCode(err, message.CodeNotReady):
		return client.SignedUp{}, err
	case isRepeatable:
		return client.SignedUp{}, message.RefuseTemporarily(message.CodeUnavailable, "the invitation is reserved for this token_sha256; repeat the same request: %v", err)
	}
	return client.SignedUp{}, errors.Join(s.pool.FinishRedemption(ctx, request, false), err)
}

// findCreatedAccount answers the repetition of a request for which createListedAccount has succeeded.
func (s signUpService) findCreatedAccount(ctx context.Context, request client.SignUp) (client.SignedUp, error) {
	listed, err := s.handler.backend.GetAddress(strings.TrimSpace(request.Handle))
	if isTemporary(err) {
		return client.SignedUp{}, err
	} else if err != nil {
		return client.SignedUp{}, message.ErrInvalidInvitation
	}
	return s.findListedAccount(ctx, request, listed.ID)
}

// findListedAccount is findOwnAccount at the shard of the account with that ID. It returns ErrInvalidInvitation in place of zero.
func (s signUpService) findListedAccount(ctx context.Context, request client.SignUp, id string) (found client.SignedUp, err error) {
	request.Handle = id
	if remote := s.handler.remote; remote != nil {
		shardIndexes := []int{NoShard}
		remote.routeNames([]string{id}, shardIndexes)
		found, err = callFindSignUp.Invoke(ctx, remote.front, shardIndexes[0], request)
	} else {
		found, err = s.findOwnAccount(ctx, request)
	}
	if err == nil && found.ID == "" {
		err = message.ErrInvalidInvitation
	}
	return found, err
}

// findOwnAccount returns the account whose ID is request.Handle if the request's token opens it, and otherwise zero.
func (s signUpService) findOwnAccount(ctx context.Context, request client.SignUp) (client.SignedUp, error) {
	tokens, err := s.admin.ListTokens(ctx, request.Handle)
	if isTemporary(err) {
		return client.SignedUp{}, err
	}
	hash, _ := message.ParseTokenDigest(request.TokenSHA256, true) // Redeem refuses a malformed one
	if !slices.ContainsFunc(tokens, func(token client.Token) bool { return !token.Void && token.ID == hash.FormatID() }) {
		return client.SignedUp{}, nil
	}
	created, err := s.admin.SignEnrolment(ctx, request.Handle)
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
