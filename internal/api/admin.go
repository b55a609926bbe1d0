package api

import (
	"context"
	"io"
	"net/http"
	"strings"
	"time"

	"mosaiccommons.example/hypermesh/client"
)

// Administration changes a relay for its operator. client.Admin has the same methods, and
// documents them. An account is named by its handle or its hexadecimal ID.
type Administration interface {
	ConfirmFirstStart(ctx context.Context) error
	ConfirmShardCount(ctx context.Context, count int) error
	AcceptDataLoss(ctx context.Context) error
	Rebalance(ctx context.Context) error
	ListAccounts(ctx context.Context) ([]client.HostedAccount, error)
	ListAccountPage(ctx context.Context, after string, limit int) (client.AccountList, error)
	CreateAccount(ctx context.Context, account client.NewAccount) (client.Enrolment, error)
	SignEnrolment(ctx context.Context, account string) (client.Enrolment, error)
	RotateKey(ctx context.Context, account string) (client.Enrolment, error)
	GetRestriction(ctx context.Context, account string) (client.Restriction, error)
	UpdateRestriction(ctx context.Context, account string, update client.RestrictionUpdate) (client.Restriction, error)
	PutToken(ctx context.Context, account string, hash client.TokenHash) (client.Token, error)
	ReplaceToken(ctx context.Context, account, tokenID string, hash client.TokenHash) (client.Token, error)
	ListTokens(ctx context.Context, account string) ([]client.Token, error)
	RevokeToken(ctx context.Context, account, tokenID string) error
	ExportAccount(ctx context.Context, account string, move client.Move, output io.Writer) error
	ImportAccount(ctx context.Context, export io.Reader) (client.HostedAccount, error)
	DiscardAccount(ctx context.Context, account string, force bool) error
	DeleteAccount(ctx context.Context, account string) error
	ForceDeleteAccount(ctx context.Context, account string) error
	ListBlocked(ctx context.Context) ([]string, error)
	SetBlocked(ctx context.Context, sender string, isBlocked bool) error
	ListQuarantine(ctx context.Context) ([]client.QuarantinedAccount, error)
	ApplyQuarantine(ctx context.Context, account string) error
	DiscardQuarantine(ctx context.Context, account string) error
}

var _ Administration = (*client.Admin)(nil)

func (h *Handler) listAdminRoutes() []route {
	const accountPath = "/v1/admin/accounts/{account}"
	admin := h.config.Administration
	if admin == nil {
		return nil
	}
	routes := []route{
		{http.MethodPost, "/v1/admin/confirm-first-start", allowVerification(serveOverride(admin.ConfirmFirstStart))},
		{http.MethodPost, "/v1/admin/confirm-shard-count", h.confirmShardCount},
		{http.MethodPost, "/v1/admin/accept-data-loss", allowVerification(serveOverride(admin.AcceptDataLoss))},
		{http.MethodPost, "/v1/admin/rebalance", serveOverride(admin.Rebalance)},
		{http.MethodGet, "/v1/admin/accounts", h.listAccounts},
		{http.MethodPost, "/v1/admin/accounts", allowVerification(h.createAccount)},
		{http.MethodPost, "/v1/admin/account-batches", allowVerification(h.createAccounts)},
		{http.MethodDelete, accountPath, h.discardAccount},
		{http.MethodPost, accountPath + "/delete", h.deleteAccount},
		{http.MethodPost, accountPath + "/enrolment", allowVerification(serveAccountCall(admin.SignEnrolment))},
		{http.MethodPost, accountPath + "/keys", allowVerification(serveAccountCall(admin.RotateKey))},
		{http.MethodPost, accountPath + "/tokens", h.createToken},
		{http.MethodPut, accountPath + "/token-hashes/{sha256}", h.putToken},
		{http.MethodGet, accountPath + "/tokens", h.listTokens},
		{http.MethodDelete, accountPath + "/tokens/{token_id}", h.revokeToken},
		{http.MethodGet, accountPath + "/restriction", serveAccountCall(admin.GetRestriction)},
		{http.MethodPut, accountPath + "/restriction", h.updateRestriction},
		{http.MethodPost, accountPath + "/export", h.exportAccount},
		{http.MethodPost, "/v1/admin/imports", h.importAccount},
		{http.MethodGet, "/v1/admin/blocks", h.listOperatorBlocks},
		{http.MethodPut, "/v1/admin/blocks/{handle}", h.setOperatorBlock},
		{http.MethodDelete, "/v1/admin/blocks/{handle}", h.setOperatorBlock},
		{http.MethodGet, "/v1/admin/quarantine", h.listQuarantine},
		{http.MethodPost, "/v1/admin/quarantine/{account}/apply", serveQuarantineDecision(admin.ApplyQuarantine)},
		{http.MethodDelete, "/v1/admin/quarantine/{account}", serveQuarantineDecision(admin.DiscardQuarantine)},
	}
	for index := range routes {
		routes[index].handle = h.requireAdmin(routes[index].handle)
	}
	return routes
}

// maxVerificationTime replaces requestTimeout for the response of a command that waits for a start to verify its log.
const maxVerificationTime = 24 * time.Hour

func allowVerification(handle handlerFunc) handlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(maxVerificationTime)) // a failure shows in the write
		return handle(w, r)
	}
}

func serveAccountCall[T any](call func(ctx context.Context, account string) (T, error)) handlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		result, err := call(r.Context(), r.PathValue("account"))
		return writeResult(w, result, err)
	}
}

func serveOverride(call func(ctx context.Context) error) handlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		return writeResult(w, struct{}{}, call(r.Context()))
	}
}

func (h *Handler) confirmShardCount(w http.ResponseWriter, r *http.Request) error {
	request, err := decodeRequest[client.ShardCount](w, r, maxRequestSize)
	if err != nil {
		return err
	}
	return writeResult(w, struct{}{}, h.config.Administration.ConfirmShardCount(r.Context(), request.ShardCount))
}

func (h *Handler) discardAccount(w http.ResponseWriter, r *http.Request) error {
	force, err := parseFlag(r.URL.Query(), "force")
	if err != nil {
		return err
	}
	return writeResult(w, struct{}{}, h.config.Administration.DiscardAccount(r.Context(), r.PathValue("account"), force))
}

func (h *Handler) deleteAccount(w http.ResponseWriter, r *http.Request) error {
	force, err := parseFlag(r.URL.Query(), "force")
	switch {
	case err != nil:
		return err
	case force:
		return writeResult(w, struct{}{}, h.config.Administration.ForceDeleteAccount(r.Context(), r.PathValue("account")))
	}
	return writeResult(w, struct{}{}, h.config.Administration.DeleteAccount(r.Context(), r.PathValue("account")))
}

func (h *Handler) listTokens(w http.ResponseWriter, r *http.Request) error {
	tokens, err := h.config.Administration.ListTokens(r.Context(), r.PathValue("account"))
	return writeResult(w, client.TokenList{Tokens: replaceNil(tokens)}, err)
}

func (h *Handler) revokeToken(w http.ResponseWriter, r *http.Request) error {
	return writeResult(w, struct{}{}, h.config.Administration.RevokeToken(r.Context(), r.PathValue("account"), r.PathValue("token_id")))
}

// transfer is a request or response body of any size: its timeout restarts with each read or write.
type transfer struct {
	response   http.ResponseWriter
	request    *http.Request
	hasWritten bool
}

func (t *transfer) Read(buffer []byte) (int, error) {
	return t.runOperation(t.request.Body.Read, buffer)
}

func (t *transfer) Write(data []byte) (int, error) {
	t.hasWritten = true
	return t.runOperation(t.response.Write, data)
}

// runOperation ends with the request's context, so that a client which has stopped cannot delay the end of a group's term.
func (t *transfer) runOperation(operation func([]byte) (int, error), data []byte) (int, error) {
	extendDeadlines(t.response, requestTimeout)
	interrupted := make(chan struct{})
	stop := context.AfterFunc(t.request.Context(), func() {
		extendDeadlines(t.response, -time.Second)
		close(interrupted)
	})
	defer func() {
		if !stop() {
			<-interrupted // the response must not be used after its handler has returned
		}
	}()
	return operation(data)
}

func (h *Handler) exportAccount(w http.ResponseWriter, r *http.Request) error {
	isAdoption, err := parseFlag(r.URL.Query(), "adoption")
	if isAdoption {
		err = h.checkAdopter(r)
	}
	if err != nil {
		return err
	}
	return h.writeExport(w, r, r.PathValue("account"), isAdoption)
}

func (h *Handler) writeExport(w http.ResponseWriter, r *http.Request, account string, isAdoption bool) error {
	redirect, err := parseFlag(r.URL.Query(), "redirect")
	if err != nil {
		return err
	}
	force, err := parseFlag(r.URL.Query(), "force")
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	body := &transfer{response: w, request: r}
	move := client.Move{To: r.URL.Query().Get("to"), URLs: strings.Fields(r.URL.Query().Get("urls")), Adoption: isAdoption, Redirect: redirect, Force: force}
	err = h.config.Administration.ExportAccount(r.Context(), account, move, body)
	if err != nil && body.hasWritten {
		h.config.Logger.Warn("account export was interrupted", "error", err)
		panic(http.ErrAbortHandler) // breaks the connection, so that the client sees the truncation
	}
	return err
}

func (h *Handler) importAccount(w http.ResponseWriter, r *http.Request) error {
	account, err := h.config.Administration.ImportAccount(r.Context(), &transfer{response: w, request: r})
	return writeResult(w, account, err)
}
