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
	page.Accounts = replaceNil(page.Accounts)
	return writeResult(w, page, err)
}

func (h *Handler) createAccount(w http.ResponseWriter, r *http.Request) error {
	request, err := decodeRequest[client.NewAccount](w, r, maxRequestSize)
	if err != nil {
		return err
	}
	enrolment, err := h.createWithToken(r.Context(), request)
	return writeResult(w, enrolment, err)
}

// createWithToken generates the account's first token, unless the client has.
func (h *Handler) createWithToken(ctx context.Context, account client.NewAccount) (client.Enrolment, error) {
	var token string
	if account.TokenSHA256 == "" {
		token = message.GenerateAccountToken(true)
		account.TokenSHA256 = client.HashToken(token).SHA256
	}
	enrolment, err := h.config.Administration.CreateAccount(ctx, account)
	enrolment.Token = token
	return enrolment, err
}

// createAccounts creates a batch's accounts concurrently, so that they share their syncs and commits.
func (h *Handler) createAccounts(w http.ResponseWriter, r *http.Request) error {
	batch, err := decodeRequest[client.AccountBatch](w, r, maxAccountBatchSize)
	if err != nil {
		return err
	}
	if len(batch.Accounts) > client.MaxBatchAccounts {
		return message.Refuse(message.CodeTooLarge, "the batch has %d accounts, the limit is %d", len(batch.Accounts), client.MaxBatchAccounts)
	}
	results := make([]client.CreationResult, len(batch.Accounts))
	var creations sync.WaitGroup
	for index, account := range batch.Accounts {
		creations.Go(func() {
			if enrolment, err := h.createWithToken(r.Context(), account); err != nil {
				results[index].Error = h.reportError(err)
			} else {
				results[index].Created = &enrolment
			}
		})
	}
	creations.Wait()
	return writeResult(w, client.CreationResults{Results: results}, nil)
}
