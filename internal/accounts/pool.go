package accounts

import (
	"bytes"
	"maps"
	"slices"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/enrolment"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
)

// The pool is a number of accounts that the publishers list before anyone owns them, so that a sign-up waits for no epoch.
// It has no durable state but the placeholders among those accounts' tokens:
//
//	free     {pool}
//	invited  {pool, invitation}
//	owned    {the owner's token}
//
// Each transition is decided and appended in one step of the account's shard. Wherever an account continues without
// records that may have been committed, all its tokens become void. So no account or invitation is handed out twice.

// Pool issues and redeems the invitations of one Coordinator.
type Pool struct {
	coordinator *Coordinator

	// These index the shards, and every use checks them there.
	provisional  map[identity.AccountID]bool // the pooled accounts that have no other handle yet
	free         []identity.AccountID        // those that the epoch lists come first
	requested    map[string]identity.AccountID
	indexedEpoch uint64 // 0 if the index must be rebuilt
	isIndexing   bool

	markedHandles map[string]bool // see markHandle
	creationCount int             // in progress
}

func (p *Pool) inspectAccount(id identity.AccountID) pooledAccount {
	return readValue(p.coordinator.shards.chooseShard(id), func(n *node.Node) pooledAccount { return inspectPooledAccount(n, id) })
}

// deriveMarker uses the relay's secret, so that no imported account, whose key others know, can enter the pool.
func (p *Pool) deriveMarker(id identity.AccountID) message.TokenHash {
	return message.PlaceholderPool.DeriveHash(p.coordinator.config.PoolSecret, id[:])
}

func (p *Pool) isFree(account pooledAccount) bool {
	return len(account.tokens) == 1 && account.isProvisional() && account.hasValidToken(p.deriveMarker(account.id))
}

// prepareIndex waits for the shards, and rebuilds the index once for each epoch.
func (p *Pool) prepareIndex(t *Task) error {
	c := p.coordinator
	if err := c.waitUntilReconciled(t); err != nil {
		return err
	}
	if !t.waitUntil(noTimeout, func() bool { return !p.isIndexing }) {
		return errCancelled
	}
	activeNumber := readValue(c.shards.getFirst(), func(n *node.Node) (number uint64) {
		if active := n.Epochs.Active(); active != nil {
			number = active.Number
		}
		return number
	})
	if activeNumber == 0 {
		return message.RefuseTemporarily(message.CodeNotReady, "the relay has no active epoch")
	}
	if activeNumber == p.indexedEpoch {
		return nil
	}
	p.isIndexing, p.indexedEpoch = true, activeNumber
	defer func() { p.isIndexing = false }()
	first, found := c.shards.getFirst(), []identity.AccountID(nil)
	_ = t.offload(func() error { // it visits every account, and cannot fail
		found = slices.DeleteFunc(c.config.Store.ListIDs(), func(id identity.AccountID) bool {
			return !id.IsPooled() || readValue(first, func(n *node.Node) bool {
				handle := inspectPooledAccount(n, id).listedHandle
				return handle != "" && handle != id.FormatProvisionalHandle()
			})
		})
		return nil
	})
	for _, id := range found {
		p.provisional[id] = true
	}
	p.classifyAccounts()
	return nil
}

// listProvisional is ordered by ID.
func (p *Pool) listProvisional() (accounts []pooledAccount) {
	for _, id := range slices.SortedFunc(maps.Keys(p.provisional), func(a, b identity.AccountID) int { return bytes.Compare(a[:], b[:]) }) {
		if account := p.inspectAccount(id); account.isProvisional() {
			accounts = append(accounts, account)
		}
	}
	return accounts
}

func (p *Pool) classifyAccounts() {
	accounts := p.listProvisional()
	var unlisted []identity.AccountID
	p.provisional, p.free, p.requested = map[identity.AccountID]bool{}, nil, map[string]identity.AccountID{}
	for _, account := range accounts {
		switch p.provisional[account.id] = true; {
		case !p.isFree(account):
			p.requested[account.storedHandle] = account.id
		case account.findListedKey() != nil:
			p.free = append(p.free, account.id)
		default:
			unlisted = append(unlisted, account.id)
		}
	}
	p.free = append(p.free, unlisted...)
}

// invalidateIndexIfNew takes an account that has been created or imported.
func (p *Pool) invalidateIndexIfNew(id identity.AccountID) {
	if id.IsPooled() && !p.provisional[id] {
		p.indexedEpoch = 0
	}
}

// Fill creates accounts until one more than Limits.SignUpPool are free or being created.
func (p *Pool) Fill(t *Task) error {
	if err := p.prepareIndex(t); err != nil {
		return err
	}
	c := p.coordinator
	missingCount := max(0, c.config.Limits.SignUpPool+1-len(p.free)-p.creationCount)
	p.creationCount += missingCount
	return runEach(t, make([]struct{}, missingCount), func(t *Task, _ int, _ struct{}) error {
		defer func() { p.creationCount-- }()
		key, id := p.generateAccount()
		p.provisional[id] = true
		_, err := c.commitEnrolment(t, func() (accountstore.Record, error) {
			return c.createAccount(t, id, id.FormatProvisionalHandle(), p.deriveMarker(id), key)
		})
		if p.provisional[id] = true; err == nil && !slices.Contains(p.free, id) { // the index may have been rebuilt meanwhile
			p.free = append(p.free, id)
		}
		return err
	})
}

// generateAccount draws keys until the ID is one that the Coordinator can host.
func (p *Pool) generateAccount() (*identity.PrivateKey, identity.AccountID) {
	for {
		key := generateKey(p.coordinator.config.Random)
		if id := identity.DerivePooledID(key.Public()); p.coordinator.checkOwnAccount(id) == nil {
			return key, id
		}
	}
}

// ListRequests returns the changes that the publishers have yet to make. It omits a claim of a handle that is taken.
func (p *Pool) ListRequests(t *Task) (requests []client.SignUpRequest, err error) {
	c := p.coordinator
	if err := p.prepareIndex(t); err != nil {
		return nil, err
	}
	for _, account := range p.listProvisional() {
		isUnowned := slices.ContainsFunc(account.tokens, func(token message.Device) bool { return token.Token.IsPlaceholder() && !token.IsVoid })
		switch status, key := account.describeHandle(), account.findListedKey(); {
		case account.listedHandle == "" && isUnowned:
			record := enrolment.Sign(account.id, account.keys[0], c.config.Wall(c.now))
			requests = append(requests, client.SignUpRequest{Change: enrolment.ChangeReserve, Account: account.id.FormatProvisionalHandle(), Value: record.String()})
		case status.RequestedHandle != "" && !status.Taken && key != nil:
			claim := enrolment.SignClaim(account.id, key, status.RequestedHandle)
			requests = append(requests, client.SignUpRequest{Change: enrolment.ChangeClaim, Account: status.RequestedHandle, Value: claim.String()})
		}
	}
	if len(requests) == 0 {
		return nil, nil
	}
	return requests, runEach(t, c.shards.running, func(t *Task, _ int, s *shard) error {
		if c.placement.IsSpare(s.index) {
			return nil
		}
		return s.awaitCommit(t)
	})
}
