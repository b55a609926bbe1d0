package api

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/message"
)

// groupAccounts is the Administration of a Term. A request that names an account has reached that account's shard,
// so only the operations that concern several shards differ from those of the shard's own Administration.
type groupAccounts struct {
	Administration
	handler *Handler

	mutex         sync.Mutex
	pendingShards map[string]int // of the creations in progress, by the hash of their token
}

type pageRequest struct {
	After string
	Limit int // 0 for all accounts
}

type creationOutcome struct {
	Enrolment client.Enrolment
	Outcome   outcome
}

const (
	callCreateAccounts ShardCall[[]client.NewAccount, []creationOutcome] = "create-accounts"
	callListAccounts   ShardCall[pageRequest, client.AccountList]        = "list-accounts"
	callListTokens     ShardCall[string, []client.Token]                 = "list-tokens"
	callSignEnrolment  ShardCall[string, client.Enrolment]               = "sign-enrolment"
	callHasAccount     ShardCall[string, bool]                           = "has-account"
)

func (a *groupAccounts) listHandlers() []ShardHandler {
	own := a.Administration
	return []ShardHandler{
		callCreateAccounts.Bind(func(ctx context.Context, accounts []client.NewAccount) (outcomes []creationOutcome, _ error) {
			for _, created := range createEach(ctx, own, accounts) {
				outcomes = append(outcomes, creationOutcome{created.enrolment, a.handler.encodeOutcome(created.err)})
			}
			return outcomes, nil
		}),
		callListAccounts.Bind(func(ctx context.Context, request pageRequest) (page client.AccountList, err error) {
			if request.Limit > 0 {
				return own.ListAccountPage(ctx, request.After, request.Limit)
			}
			page.Accounts, err = own.ListAccounts(ctx)
			return page, err
		}),
		callListTokens.Bind(own.ListTokens), callSignEnrolment.Bind(own.SignEnrolment),
		callHasAccount.Bind(func(ctx context.Context, name string) (bool, error) {
			_, err := own.ListTokens(ctx, name)
			if isTemporary(err) {
				return false, err
			}
			return !message.HasCode(err, message.CodeNotFound), nil
		}),
	}
}

// locateAccount returns the shard with an account that was created as handle, which the active epoch lacks, or NoShard.
func (h *Handler) locateAccount(ctx context.Context, handle string) (shardIndex int, err error) {
	hasAccount, failures := callHasAccount.InvokeAll(ctx, h, NoShard, handle)
	if shardIndex = slices.Index(hasAccount, true); slices.Contains(hasAccount[shardIndex+1:], true) {
		return NoShard, message.Refuse(message.CodeConflict, "several accounts were created as %q; name one by its ID", handle)
	}
	return shardIndex, cmp.Or(failures...)
}

// invokeAtAccount is for the methods that a sign-up calls with an account of any shard.
func invokeAtAccount[Result any](ctx context.Context, a *groupAccounts, call ShardCall[string, Result], account string) (Result, error) {
	shardIndexes := []int{NoShard}
	a.handler.remote.routeNames([]string{account}, shardIndexes)
	return call.Invoke(ctx, a.handler.remote.front, shardIndexes[0], account)
}

func (a *groupAccounts) ListTokens(ctx context.Context, account string) ([]client.Token, error) {
	return invokeAtAccount(ctx, a, callListTokens, account)
}

func (a *groupAccounts) SignEnrolment(ctx context.Context, account string) (client.Enrolment, error) {
	return invokeAtAccount(ctx, a, callSignEnrolment, account)
}

func (a *groupAccounts) ListAccounts(ctx context.Context) ([]client.HostedAccount, error) {
	all, err := a.mergePages(ctx, pageRequest{})
	slices.SortFunc(all.Accounts, func(a, b client.HostedAccount) int { return cmp.Compare(a.Account, b.Account) })
	return all.Accounts, err
}

func (a *groupAccounts) ListAccountPage(ctx context.Context, after string, limit int) (client.AccountList, error) {
	const margin = 32 // with it, a shard's share of a page exceeds the request only by rare chance, which shortens that page
	page, err := a.mergePages(ctx, pageRequest{after, min(limit, 2*limit/a.handler.countShards()+margin)})
	page.Accounts = slices.DeleteFunc(page.Accounts, func(account client.HostedAccount) bool { return page.Next != "" && account.ID > page.Next })
	if slices.SortFunc(page.Accounts, func(a, b client.HostedAccount) int { return cmp.Compare(a.ID, b.ID) }); len(page.Accounts) >= limit {
		page.Accounts, page.Next = page.Accounts[:limit], page.Accounts[limit-1].ID
	}
	return page, err
}

// mergePages returns the accounts of all shards' pages, and the lowest of their Next. If outages are the only failures,
// the others' accounts and UnavailableShards accompany the error.
func (a *groupAccounts) mergePages(ctx context.Context, request pageRequest) (merged client.AccountList, err error) {
	pages, failures := callListAccounts.InvokeAll(ctx, a.handler.remote.front, NoShard, request)
	for shardIndex, page := range pages {
		if failure := failures[shardIndex]; message.HasCode(failure, message.CodeNotReady) {
			merged.UnavailableShards = append(merged.UnavailableShards, shardIndex)
		} else if failure != nil {
			return client.AccountList{}, failure
		}
		if merged.Accounts = append(merged.Accounts, page.Accounts...); page.Next != "" {
			merged.Next = min(cmp.Or(merged.Next, page.Next), page.Next)
		}
	}
	return merged, cmp.Or(failures...)
}

func (a *groupAccounts) CreateAccount(ctx context.Context, account client.NewAccount) (client.Enrolment, error) {
	created := a.createBatch(ctx, []client.NewAccount{account})[0]
	return created.enrolment, created.err
}

// createBatch makes one call to each shard.
func (a *groupAccounts) createBatch(ctx context.Context, accounts []client.NewAccount) []creation {
	remote, shardIndexes, hashes := a.handler.remote, make([]int, len(accounts)), make([]client.TokenHash, len(accounts))
	for index, account := range accounts {
		shardIndexes[index], hashes[index] = remote.PredictShard(account), client.TokenHash{SHA256: account.TokenSHA256, Unrestricted: true}
	}
	defer a.reserveTokens(hashes, shardIndexes)()
	a.excludeUsedTokens(ctx, hashes, shardIndexes)
	return ScatterItems(accounts, shardIndexes, func(shardIndex int, accounts []client.NewAccount) []creation {
		if shardIndex == NoShard {
			return slices.Repeat([]creation{{err: errTokenInUse}}, len(accounts))
		}
		outcomes, wasInterrupted, err := callCreateAccounts.invokeRepeatedly(ctx, remote.front, shardIndex, accounts)
		creations := slices.Repeat([]creation{{err: err}}, len(accounts))
		for index, result := range outcomes {
			creations[index] = creation{result.Enrolment, result.Outcome.decodeError()}
		}
		for index, created := range creations {
			if wasInterrupted && isTemporary(created.err) {
				creations[index].err = reportLateRefusal(created.err)
			}
		}
		return creations
	})
}

var errTokenInUse = message.Refuse(message.CodeConflict, "the token opens another account; generate one for each")

// reserveTokens sets shardIndexes to NoShard for each token that a concurrent creation takes to another shard.
func (a *groupAccounts) reserveTokens(hashes []client.TokenHash, shardIndexes []int) (release func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	var reserved []string
	for index, hash := range hashes {
		if pending, isPending := a.pendingShards[hash.SHA256]; !isPending {
			a.pendingShards[hash.SHA256], reserved = shardIndexes[index], append(reserved, hash.SHA256)
		} else if pending != shardIndexes[index] {
			shardIndexes[index] = NoShard
		}
	}
	return func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		for _, hash := range reserved {
			delete(a.pendingShards, hash)
		}
	}
}

// excludeUsedTokens sets shardIndexes to NoShard for each token that opens an account of another shard.
// That guards against a script's mistake, so a shard that cannot answer does not stop the others.
func (a *groupAccounts) excludeUsedTokens(ctx context.Context, hashes []client.TokenHash, shardIndexes []int) {
	probes := make([]tokenProbe, len(hashes))
	for index, hash := range hashes {
		probes[index].Token, _ = message.ParseTokenDigest(hash.SHA256, hash.Unrestricted) // its own shard refuses a malformed one
	}
	answersByShard, _ := a.handler.remote.front.probeShards(ctx, NoShard, probes)
	for shardIndex, answers := range answersByShard {
		for index, answer := range answers {
			if answer.Refusal == nil && shardIndex != shardIndexes[index] {
				shardIndexes[index] = NoShard
			}
		}
	}
}

func (a *groupAccounts) checkTokenUnused(ctx context.Context, hash client.TokenHash) error {
	shardIndexes := []int{a.handler.remote.ownIndex}
	if a.excludeUsedTokens(ctx, []client.TokenHash{hash}, shardIndexes); shardIndexes[0] == NoShard {
		return errTokenInUse
	}
	return nil
}

func (a *groupAccounts) PutToken(ctx context.Context, account string, hash client.TokenHash) (client.Token, error) {
	if err := a.checkTokenUnused(ctx, hash); err != nil {
		return client.Token{}, err
	}
	return a.Administration.PutToken(ctx, account, hash)
}

func (a *groupAccounts) ReplaceToken(ctx context.Context, account, tokenID string, hash client.TokenHash) (client.Token, error) {
	if err := a.checkTokenUnused(ctx, hash); err != nil {
		return client.Token{}, err
	}
	return a.Administration.ReplaceToken(ctx, account, tokenID, hash)
}
