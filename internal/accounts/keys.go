package accounts

import (
	"errors"
	"slices"

	"golang.org/x/text/unicode/norm"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
)

// maxKeysPerAccount bounds an account's record. Earlier keys are kept for the epochs that list them.
const maxKeysPerAccount = 256

// A new key is written to the Store before a shard uses it, so that a keys directory which cannot be written refuses
// the command without any change. No key is disclosed before its shard has committed it.

// CreateAccount succeeds without a change if the token already opens the account, because the request is then a repetition.
func (c *Coordinator) CreateAccount(t *Task, account client.NewAccount) (client.Enrolment, error) {
	normalized, err := normalizeNewAccount(account)
	if err != nil {
		return client.Enrolment{}, err
	}
	token, err := message.ParseTokenDigest(account.TokenSHA256, true)
	if err != nil {
		return client.Enrolment{}, err
	}
	return c.commitEnrolment(t, func() (accountstore.Record, error) {
		untrimmed := norm.NFC.String(account.Account)
		if _, isListed := c.shards.findListedID(untrimmed, (*graph.Snapshot).FindHandle); isListed { // its white space belongs to it
			normalized.Account = untrimmed
		}
		id, err := c.resolveNewAccount(t, normalized)
		if err != nil {
			return accountstore.Record{}, err
		}
		return c.createAccount(t, id, normalized.Account, token, generateKey(c.config.Random))
	})
}

// resolveNewAccount returns the ID that the active epoch has for the handle of account, or else a derived one.
func (c *Coordinator) resolveNewAccount(t *Task, account client.NewAccount) (identity.AccountID, error) {
	derived := deriveAccountID(account)
	// Only an identifier that matches the listed one makes the result independent of the epoch.
	if id, isListed := c.shards.findListedID(account.Account, (*graph.Snapshot).FindHandle); isListed && (account.ExternalID == "" || id != derived) {
		if err := c.shards.waitUntilResolvable(t, account.Account); err != nil {
			return id, err
		}
	}
	id, isListed := c.shards.findListedID(account.Account, (*graph.Snapshot).FindHandle)
	if !isListed {
		return derived, nil
	}
	if account.ExternalID != "" && id != derived {
		return id, message.Refuse(message.CodeConflict, "in the active epoch, the identifier of account %q is not %.80q", account.Account, account.ExternalID)
	}
	return id, nil
}

func (c *Coordinator) createAccount(t *Task, id identity.AccountID, handle string, token message.TokenHash, key *identity.PrivateKey) (accountstore.Record, error) {
	if err := c.checkOwnAccount(id); err != nil {
		return accountstore.Record{}, err
	}
	if err := c.operations.begin(t, id, operationCreating); err != nil {
		return accountstore.Record{}, err
	}
	defer c.operations.end(id)
	stored, storeError := c.index.getRecord(t, id)
	if storeError == nil && readValue(c.shards.getHome(stored), func(n *node.Node) bool {
		tokens, _ := n.Delivery.ListTokens(id) // a refusal lists none
		return slices.Contains(tokens, token)
	}) {
		return stored, nil
	}
	if !t.waitUntil(noTimeout, func() bool { return !c.pendingTokens[token] }) {
		return accountstore.Record{}, errCancelled
	}
	if err := c.shards.checkTokenUnused(id, token); err != nil {
		return accountstore.Record{}, err
	}
	home := c.shards.chooseShard(id)
	if hosting, _ := home.getHosting(id); len(hosting.Keys) > 0 || storeError == nil { // the Store may lack what the log has
		return accountstore.Record{}, RefuseExisting(handle)
	} else if !errors.Is(storeError, accountstore.ErrNotFound) {
		return accountstore.Record{}, storeError
	}
	c.pendingTokens[token], home.pendingCreationCount = true, home.pendingCreationCount+1
	defer func() { delete(c.pendingTokens, token); home.pendingCreationCount-- }()
	record := generateRecord(handle, id, token, key, c.config.Random)
	record.Shard = uint8(home.index)
	return record, c.addKeys(t, record)
}

// addKeys stores record, and appends its new keys. It changes nothing if the shard cannot commit.
func (c *Coordinator) addKeys(t *Task, record accountstore.Record) error {
	if err := c.shards.getHome(record).checkCommits(t); err != nil {
		return err
	}
	if err := c.index.putRecord(t, record); err != nil {
		return err
	}
	c.hostAccount(record)
	return nil
}

// hostAccount appends the keys of a stored record, and routes its clients.
func (c *Coordinator) hostAccount(record accountstore.Record) {
	c.shards.getHome(record).addKeys(record)
	c.placement.setShard(record.ID, record.Shard)
	c.Pool.invalidateIndexIfNew(record.ID)
	c.requestMaintenance()
}

// SignEnrolment returns a new enrolment record for the latest key of account.
func (c *Coordinator) SignEnrolment(t *Task, account string) (client.Enrolment, error) {
	return c.commitEnrolment(t, func() (accountstore.Record, error) { return c.index.findRecord(t, account) })
}

// RotateKey adds a key to account. It also serves a superseded account again.
func (c *Coordinator) RotateKey(t *Task, account string) (client.Enrolment, error) {
	return c.commitEnrolment(t, func() (accountstore.Record, error) {
		record, err := c.index.findRecord(t, account)
		if err != nil {
			return record, err
		}
		return c.rotateKey(t, record.ID, account)
	})
}

func (c *Coordinator) rotateKey(t *Task, id identity.AccountID, name string) (accountstore.Record, error) {
	if err := c.operations.begin(t, id, operationRotatingKey); err != nil {
		return accountstore.Record{}, err
	}
	defer c.operations.end(id)
	record, _, err := c.findDevices(t, id.String()) // fails unless this relay is the account's home
	home := c.shards.getHome(record)
	if err != nil && !readValue(home, func(n *node.Node) bool { return n.Delivery.Accounts.IsSuperseded(record.ID) }) {
		return record, err
	}
	if len(record.Keys) >= maxKeysPerAccount {
		return record, message.Refuse(message.CodeConflict, "account %q has the limit of %d keys", name, maxKeysPerAccount)
	}
	record.Keys = append(record.Keys, generateKey(c.config.Random))
	if err := c.addKeys(t, record); err != nil {
		return record, err
	}
	home.runStep(func(now clock.Instant, n *node.Node) {
		n.Delivery.Moves.ReclaimAccount(now, id)
		n.AnnounceAccount(now, id)
	})
	return record, nil
}

// commitEnrolment returns the enrolment of the record that command returns, once its keys are committed.
func (c *Coordinator) commitEnrolment(t *Task, command func() (accountstore.Record, error)) (client.Enrolment, error) {
	if err := c.shards.getFirst().waitUntilVerified(t); err != nil {
		return client.Enrolment{}, err
	}
	if err := c.waitUntilReconciled(t); err != nil {
		return client.Enrolment{}, err
	}
	record, err := command()
	if err != nil {
		return client.Enrolment{}, err
	}
	account, listedKey := c.shards.inspectAccount(record)
	if err := c.shards.chooseShard(record.ID).awaitCommit(t); err != nil {
		return client.Enrolment{}, message.Refuse(message.CodeUnavailable, "the key of account %q is stored, but no replica has confirmed it: %v; once the relay is ready, "+
			`"account enrolment" prints its record, and "account token create --unrestricted" a token`, account.Account, err)
	}
	return client.Enrolment{HostedAccount: account, Record: signEnrolment(record, listedKey, c.config.Wall(c.now))}, nil
}
