package client

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
)

// The limits of one request.
const (
	MaxBatchAccounts = 1000   // that CreateAccounts takes
	MaxPageAccounts  = 10_000 // that ListAccountPage returns
)

// AccountBatch is the request body that creates several accounts.
type AccountBatch struct {
	Accounts []NewAccount `json:"accounts"`
}

// CreationResult has either the Enrolment of one account of a batch, or its Error.
type CreationResult struct {
	Created *Enrolment `json:"created,omitzero"`
	Error   *Error     `json:"error,omitzero"`
}

// CreationResults is the response to an AccountBatch, in its order.
type CreationResults struct {
	Results []CreationResult `json:"results"`
}

// CreateAccounts is CreateAccount for up to MaxBatchAccounts accounts, each of which succeeds or fails by itself. It repeats
// the request while any of them may have been created without a result.
func (a *Admin) CreateAccounts(ctx context.Context, accounts []NewAccount) ([]CreationResult, error) {
	batch, tokens := AccountBatch{slices.Clone(accounts)}, make([]string, len(accounts))
	for index := range batch.Accounts {
		if account := &batch.Accounts[index]; account.TokenSHA256 == "" {
			tokens[index] = GenerateToken(true)
			account.TokenSHA256 = HashToken(tokens[index]).SHA256
		}
	}
	results := make([]CreationResult, len(accounts))
	err := repeatWhileUnknown(ctx, func() (unknown error) {
		response, err := callWhileHealthy[CreationResults](ctx, a.client, a.newRequest(http.MethodPost, "/v1/admin/account-batches"), batch)
		if err != nil {
			return err
		} else if len(response.Results) != len(results) {
			return fmt.Errorf("the response has %d results, expected %d", len(response.Results), len(results))
		}
		for index, result := range response.Results {
			earlier := results[index]
			switch {
			case earlier.Created != nil:
				continue
			case result.Created != nil:
				result.Created.Token = tokens[index]
			case result.Error != nil && result.Error.Code == CodeUnavailable:
				unknown = result.Error
			case earlier.Error != nil && earlier.Error.Code == CodeUnavailable: // this refusal says nothing of that attempt
				result, unknown = earlier, earlier.Error
			}
			results[index] = result
		}
		return unknown
	})
	if len(results) > 0 && results[0] == (CreationResult{}) { // no request had a response
		return nil, err
	}
	return results, nil
}

// ListAccountPage returns up to limit accounts, by ascending ID. after is empty, or the Next of an earlier page.
func (a *Admin) ListAccountPage(ctx context.Context, after string, limit int) (AccountList, error) {
	return a.requestAccountPage(ctx, after, limit, false)
}

func (a *Admin) requestAccountPage(ctx context.Context, after string, limit int, isPartial bool) (AccountList, error) {
	r := a.newRequest(http.MethodGet, "/v1/admin/accounts")
	if r.query = (url.Values{"after": {after}, "limit": {strconv.Itoa(limit)}}); isPartial {
		r.query.Set("partial", "true")
	}
	return callJSON[AccountList](ctx, a.client, r, nil)
}

// ListAccounts returns the accounts whose keys the relay holds, ordered by handle.
func (a *Admin) ListAccounts(ctx context.Context) ([]HostedAccount, error) {
	all, err := a.collectAccounts(ctx, false)
	return all.Accounts, err
}

// ListAvailableAccounts is ListAccounts without the shards of a group that have an outage, which the result names.
func (a *Admin) ListAvailableAccounts(ctx context.Context) (AccountList, error) {
	return a.collectAccounts(ctx, true)
}

func (a *Admin) collectAccounts(ctx context.Context, isPartial bool) (AccountList, error) {
	all := AccountList{Accounts: []HostedAccount{}}
	for after := ""; ; {
		page, err := a.requestAccountPage(ctx, after, MaxPageAccounts, isPartial)
		if err != nil {
			return AccountList{}, err
		}
		all.UnavailableShards = slices.Compact(slices.Sorted(slices.Values(append(all.UnavailableShards, page.UnavailableShards...))))
		if all.Accounts, after = append(all.Accounts, page.Accounts...), page.Next; after == "" {
			slices.SortFunc(all.Accounts, func(a, b HostedAccount) int { return cmp.Compare(a.Account, b.Account) })
			return all, nil
		}
	}
}
