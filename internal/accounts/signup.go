package accounts

import (
	"slices"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
)

// redemption is a validated client.SignUp.
type redemption struct {
	invitation
	handle string
	token  message.TokenHash
}

func parseRedemption(request client.SignUp) (parsed redemption, err error) {
	if parsed.invitation, err = parseInvitation(request.Invite); err != nil {
		return parsed, err
	}
	normalized, err := normalizeNewAccount(client.NewAccount{Account: request.Handle})
	if err != nil {
		return parsed, err
	}
	parsed.handle = normalized.Account
	parsed.token, err = message.ParseTokenDigest(request.TokenSHA256, true)
	return parsed, err
}

// derivePlaceholder returns the entry that reserves the invitation for this request and its repetitions.
func (r redemption) derivePlaceholder() message.TokenHash {
	return message.PlaceholderRedemption.DeriveHash(r.hash[:], append(r.token[:], r.handle...))
}

// isOpenTo reports whether the invitation is valid, and no request but r has begun to redeem it.
func (r redemption) isOpenTo(account pooledAccount) bool {
	return account.hasValidToken(r.hash) && !slices.ContainsFunc(account.tokens, func(held message.Device) bool {
		return !message.PlaceholderPool.Matches(held.Token) && held.Token != r.hash && held.Token != r.derivePlaceholder()
	})
}

// Redeem gives the invitation's account to the holder of the request's token. A repetition succeeds.
//
// If the graph has the handle without a key, Redeem only reserves the invitation, and returns needsCreation. The caller then
// creates that account, which may be on another machine, and calls FinishRedemption.
func (p *Pool) Redeem(t *Task, request client.SignUp) (status client.HandleStatus, needsCreation bool, err error) {
	c := p.coordinator
	r, err := parseRedemption(request)
	if err == nil {
		err = p.prepareIndex(t)
	}
	if err != nil {
		return status, false, err
	}
	if account := p.inspectAccount(r.account); !account.hasValidToken(r.token) {
		if !r.isOpenTo(account) {
			return status, false, p.refuseInvitation(t, r.account)
		}
		if err := c.shards.waitUntilResolvable(t, r.handle); err != nil {
			return status, false, err
		}
		listedID, isListed := c.shards.findListedID(r.handle, (*graph.Snapshot).FindHandle)
		if account.hasValidToken(r.derivePlaceholder()) || isListed && c.shards.findListedKey(listedID).IsZero() {
			return status, true, p.reserveInvitation(t, r)
		}
		if err := p.checkOwnable(t, r); err != nil {
			return status, false, err
		}
		if err := p.markHandle(t, r.account, r.handle); err != nil {
			return status, false, err
		}
		defer delete(p.markedHandles, r.handle)
	}
	status, err = p.changeHandle(t, r.account, func(now clock.Instant, n *node.Node, account pooledAccount) error {
		return p.transferAccount(now, n, account, r)
	})
	return status, false, err
}

// refuseInvitation first makes sure that the log is current, because a client takes the refusal as final.
func (p *Pool) refuseInvitation(t *Task, id identity.AccountID) error {
	c := p.coordinator
	if _, isPlaced := c.placement.FindByID(id); !isPlaced {
		return message.ErrInvalidInvitation
	} else if c.operations[id].isTransfer() || c.placement.isMoving(id) || c.shards.chooseShard(id).findExport(id).Destination != 0 {
		return refuseTransferring(id)
	} else if err := c.shards.chooseShard(id).checkCommits(t); err != nil {
		return err
	}
	return message.ErrInvalidInvitation
}

// checkOwnable waits for an epoch that lists the account, so that it works as soon as its owner has it.
func (p *Pool) checkOwnable(t *Task, r redemption) error {
	if err := p.checkHandle(r.account, r.handle); err != nil {
		return err
	}
	if !t.pollUntil(readinessTimeout, func() bool { return p.inspectAccount(r.account).findListedKey() != nil }) {
		return message.RefuseTemporarily(message.CodeNotReady, "the invitation is valid, but the publishers have not listed its account yet; "+
			`the relay's operator sends them the output of "hypermesh account requests"`)
	}
	return p.coordinator.shards.checkTokenUnused(r.account, r.token)
}

// transferAccount appends the records of a sign-up. After a crash between any two, the account is not free, and the
// invitation is open to at most one token.
func (p *Pool) transferAccount(now clock.Instant, n *node.Node, account pooledAccount, r redemption) (err error) {
	keepError := func(result error) { err = result } // a refusal comes at once; the caller awaits the commit
	switch {
	case account.hasValidToken(r.token) && !account.hasValidToken(r.hash):
		return nil
	case !account.hasValidToken(r.token) && !r.isOpenTo(account):
		return message.ErrInvalidInvitation
	}
	for _, held := range account.tokens {
		if message.PlaceholderPool.Matches(held.Token) {
			n.Delivery.RevokeToken(now, r.account, held.Token, func(error) {})
		}
	}
	if n.Delivery.AddToken(now, r.account, r.token, keepError); !inspectPooledAccount(n, r.account).hasValidToken(r.token) {
		return err
	}
	n.Delivery.Accounts.SetHandle(now, r.account, r.handle)
	n.Delivery.RevokeToken(now, r.account, r.hash, func(error) {})
	return nil
}

// changeHandle runs change as one step of the account's shard. It then waits for the commit, and updates the Store.
func (p *Pool) changeHandle(t *Task, id identity.AccountID, change func(clock.Instant, *node.Node, pooledAccount) error) (client.HandleStatus, error) {
	c := p.coordinator
	if err := c.operations.begin(t, id, operationChangingHandle); err != nil {
		return client.HandleStatus{}, err
	}
	defer c.operations.end(id)
	home := c.shards.chooseShard(id)
	if err := home.checkCommits(t); err != nil {
		return client.HandleStatus{}, err
	}
	err := home.commitChange(t, func(now clock.Instant, n *node.Node, done func(error)) {
		if err := change(now, n, inspectPooledAccount(n, id)); err != nil {
			done(err)
			return
		}
		p.requested[inspectPooledAccount(n, id).storedHandle] = id
		n.Delivery.AwaitCommit(now, done)
	})
	if err != nil || c.index.storeHosting(t, home, id) != nil { // the log is the authority
		c.reconciler.enqueueAfterCommit(home, id)
	}
	return p.inspectAccount(id).describeHandle(), err
}

func (p *Pool) reserveInvitation(t *Task, r redemption) error {
	return p.coordinator.shards.chooseShard(r.account).commitChange(t, func(now clock.Instant, n *node.Node, done func(error)) {
		if r.isOpenTo(inspectPooledAccount(n, r.account)) {
			n.Delivery.AddToken(now, r.account, r.derivePlaceholder(), done)
		} else {
			done(message.ErrInvalidInvitation)
		}
	})
}

// FinishRedemption ends the reservation of Redeem. If isSpent, it ends the invitation too, whose account is then free again.
func (p *Pool) FinishRedemption(t *Task, request client.SignUp, isSpent bool) error {
	r, err := parseRedemption(request)
	if err != nil {
		return err
	}
	p.indexedEpoch = 0
	return p.coordinator.shards.chooseShard(r.account).commitChange(t, func(now clock.Instant, n *node.Node, done func(error)) {
		if isSpent {
			n.Delivery.RevokeToken(now, r.account, r.hash, func(error) {}) // a repetition finds neither
		}
		n.Delivery.RevokeToken(now, r.account, r.derivePlaceholder(), func(error) {})
		n.Delivery.AwaitCommit(now, done)
	})
}

// GetHandle describes the handle of an account that the relay serves.
func (p *Pool) GetHandle(t *Task, id identity.AccountID) (client.HandleStatus, error) {
	return p.inspectAccount(id).describeHandle(), p.coordinator.shards.chooseShard(id).awaitCommit(t)
}

// RequestHandle replaces the handle that an account with a provisional one asks for.
func (p *Pool) RequestHandle(t *Task, id identity.AccountID, handle string) (client.HandleStatus, error) {
	normalized, err := normalizeNewAccount(client.NewAccount{Account: handle})
	if err == nil {
		err = p.prepareIndex(t)
	}
	if err == nil {
		err = p.markHandle(t, id, normalized.Account)
	}
	if err != nil {
		return client.HandleStatus{}, err
	}
	defer delete(p.markedHandles, normalized.Account)
	return p.changeHandle(t, id, func(now clock.Instant, n *node.Node, account pooledAccount) error {
		if !account.isProvisional() {
			return message.Refuse(message.CodeConflict, "account %s has no provisional handle; only the publishing network can rename it", id)
		}
		n.Delivery.Accounts.SetHandle(now, id, normalized.Account)
		return nil
	})
}
