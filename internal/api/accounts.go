package api

import (
	"context"
	"net/http"
	"sync"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/message"
)

// maxAccountBatchSize holds client.MaxBatchAccounts accounts with long handles and identifiers.
const maxAccountBatchSize = 1 << 20

func (h *Handler) listAccounts(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	if !query.Has("limit") && !query.Has("after") {
		accounts, err := h.config.Administration.ListAccounts(r.Context())
		return writeResult(w, client.AccountList{Accounts: replaceNil(accounts)}, err)
	}
	limit, err := parseLimit(query, client.MaxPageAccounts, client.MaxPageAccounts)
	if err != nil {
		return err
	}
	page, err := h.config.Administration.ListAccountPage(r.Context(), query.Get("after"), limit)
	if page.Accounts = replaceNil(page.Accounts); query.Get("partial") == "true" && len(page.UnavailableShards) > 0 {
		err = nil
	}
	return writeResult(w, page, err)
}

func (h *Handler) createAccount(w http.ResponseWriter, r *http.Request) error {
	request, err := decodeRequest[client.NewAccount](w, r, maxRequestSize)
	if err != nil {
		return err
	}
	created := h.createWithTokens(r.Context(), []client.NewAccount{request})[0]
	return writeResult(w, created.enrolment, created.err)
}

// creation is the result for one new account.
type creation struct {
	enrolment client.Enrolment
	err       error
}

// createWithTokens generates each account's first token, unless the client has. It modifies accounts.
func (h *Handler) createWithTokens(ctx context.Context, accounts []client.NewAccount) (creations []creation) {
	tokens := make([]string, len(accounts))
	for index := range accounts {
		if accounts[index].TokenSHA256 == "" {
			tokens[index] = message.GenerateAccountToken(true)
			accounts[index].TokenSHA256 = client.HashToken(tokens[index]).SHA256
		}
	}
	if group, isGroup := h.config.Administration.(*groupAccounts); isGroup {
		creations = group.createBatch(ctx, accounts)
	} else {
		creations = createEach(ctx, h.config.Administration, accounts)
	}
	for index, token := range tokens {
		creations[index].enrolment.Token = token
	}
	return creations
}

// createEach creates accounts concurrently, so that they share their syncs and commits.
func createEach(ctx context.Context, admin Administration, accounts []client.NewAccount) []creation {
	creations := make([]creation, len(accounts))
	var calls sync.WaitGroup
	for index, account := range accounts {
		calls.Go(func() { creations[index].enrolment, creations[index].err = admin.CreateAccount(ctx, account) })
	}
	calls.Wait()
	return creations
}

func (h *Handler) createAccounts(w http.ResponseWriter, r *http.Request) error {
	batch, err := decodeRequest[client.AccountBatch](w, r, maxAccountBatchSize)
	if err != nil {
		return err
	}
	if len(batch.Accounts) > client.MaxBatchAccounts {
		return message.Refuse(message.CodeTooLarge, "the batch has %d accounts, the limit is %d", len(batch.Accounts), client.MaxBatchAccounts)
	}
	results := make([]client.CreationResult, len(batch.Accounts))
	for index, created := range h.createWithTokens(r.Context(), batch.Accounts) {
		if created.err != nil {
			results[index].Error = h.reportError(created.err)
		} else {
			results[index].Created = &created.enrolment
		}
	}
	return writeResult(w, client.CreationResults{Results: results}, nil)
}
