package relay

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/text/unicode/norm"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/replica"
)

// maxKeysPerAccount bounds an account's record. Earlier keys are kept for the epochs that list them.
const maxKeysPerAccount = 256

// administration implements api.Administration. Keys are written to the account store before the
// node uses them, and the store is never accessed under the driver's mutex.
type administration struct {
	relay *Relay
	// changeMutex serialises changes of the account store, and moves. See lockAccount.
	changeMutex   commitMutex
	transfers     map[identity.AccountID]chan struct{} // guarded by changeMutex; see runTransfer
	exporting     sync.Map                             // its keys are the IDs of the accounts whose export is being written
	conflicts     sync.Map                             // from an account's ID to the result of describeConflict
	isRebalancing atomic.Bool
	// unfinishedExports maps an account's ID to a renunciation.Subject; see isExportUnfinished.
	unfinishedExports sync.Map
	// failedBatchCount counts consecutive failures of moveAccounts, and rebalanceError is the one that ended the last rebalance.
	failedBatchCount int
	rebalanceError   atomic.Pointer[error]
}

func (a *administration) ConfirmFirstStart(ctx context.Context) error {
	return a.applyOverride(ctx, (*replica.Replicator).ConfirmFirstStart)
}

func (a *administration) AcceptDataLoss(ctx context.Context) error {
	return a.applyOverride(ctx, (*replica.Replicator).AcceptDataLoss)
}

// applyOverride succeeds if any shard was waiting for override. The others refuse it, and are unchanged.
// A shard that is still verifying its log does not know yet what it waits for.
func (a *administration) applyOverride(ctx context.Context, override func(*replica.Replicator, clock.Instant) error) error {
	for _, s := range a.relay.listShards() {
		s.waitUntil(ctx, func(n *node.Node) bool { return !n.Replicator.IsVerifying() })
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	var results []error
	for _, s := range a.relay.listShards() {
		s.run(func(now clock.Instant) { results = append(results, override(s.node.Replicator, now)) })
	}
	if !slices.Contains(results, nil) {
		return message.Refuse(message.CodeConflict, "%v", results[0])
	}
	return nil
}

// findListedID returns the ID of the account that find returns for name in the active epoch, or zero.
func (a *administration) findListedID(name string, find func(*graph.Snapshot, string) (graph.Index, bool)) (identity.AccountID, bool) {
	primary := a.relay.primary
	primary.mutex.Lock()
	defer primary.mutex.Unlock()
	if active := primary.node.Epochs.Active(); active != nil {
		if index, found := find(active.Snapshot, name); found {
			return active.Snapshot.ID(index), true
		}
	}
	return identity.AccountID{}, false
}

// findRecord resolves a hexadecimal ID, a handle of the active epoch, or else the handle at creation
// of an account that the active epoch does not list. A former handle names no account.
func (a *administration) findRecord(name string) (accountstore.Record, error) {
	if err := a.relay.waitUntilResolvable(name); err != nil {
		return accountstore.Record{}, err
	}
	settlementError := a.relay.checkSettled() // before the search, which a restore can overtake
	id, isListed := a.findListedID(name, (*graph.Snapshot).FindName)
	candidates := []identity.AccountID{id}
	if parsed, isID := identity.ParseAccountID(name); isID { // also of an account that no epoch lists
		candidates = []identity.AccountID{parsed, id}
	}
	for _, candidate := range candidates {
		if record, err := a.relay.accounts.Get(candidate); !errors.Is(err, accountstore.ErrNotFound) {
			return record, err
		}
	}
	var records []accountstore.Record
	var err error
	if !isListed {
		records, err = a.relay.accounts.FindHandle(norm.NFC.String(name))
	}
	if !isListed && err == nil && len(records) == 0 { // an account that returned from the log has its ID as its handle
		records, err = a.relay.accounts.FindHandle(identity.DeriveAccountID(norm.NFC.String(name)).String())
	}
	records = slices.DeleteFunc(records, func(record accountstore.Record) bool { return a.describeAccount(record).Account != record.Handle })
	switch {
	case err != nil:
		return accountstore.Record{}, err
	case len(records) == 0:
		if settlementError != nil {
			return accountstore.Record{}, settlementError
		}
		return accountstore.Record{}, message.Refuse(message.CodeNotFound, "this relay holds no key of account %.80q", name)
	case len(records) > 1:
		return accountstore.Record{}, message.Refuse(message.CodeConflict, "%d accounts were created as %q; name one by its ID", len(records), name)
	}
	return records[0], nil
}

// describeAccount adds the current handle and state to describeRecord.
func (a *administration) describeAccount(record accountstore.Record) client.HostedAccount {
	account, _ := a.inspectAccount(record)
	return account
}

// inspectAccount is describeAccount, and also returns the key that the active epoch lists, or zero.
func (a *administration) inspectAccount(record accountstore.Record) (account client.HostedAccount, listedKey identity.PublicKey) {
	var isRecovered, isRetired bool
	account = describeRecord(record)
	a.relay.getShard(record).query(func(n *node.Node) {
		isRecovered, isRetired, account.StoredBytes = n.IsRecovered(), n.Delivery.IsRetired(record.ID), n.Delivery.GetStoredBytes(record.ID)
		if _, destination := n.Delivery.FindExport(record.ID); destination != 0 && a.relay.findShardIndex(destination) < 0 {
			account.ExportedTo, account.ImportConfirmed = destination.String(), n.Delivery.IsImportConfirmed(record.ID)
		}
		if active := n.Epochs.Active(); active != nil {
			if index, found := active.Snapshot.FindID(record.ID); found {
				account.Account, listedKey = active.Snapshot.Handle(index), active.Snapshot.PublicKey(index)
			}
		}
	})
	switch {
	case !isRecovered:
	case isRetired:
		account.State = client.AccountRetired
	case listedKey == record.GetLatestKey().Public():
		account.State = client.AccountActive
	case record.HasKey(listedKey):
		account.State = client.AccountRotating
	default:
		account.State = client.AccountEnrolling
	}
	return account, listedKey
}

func (a *administration) ListAccounts(context.Context) ([]client.HostedAccount, error) {
	records, err := a.relay.accounts.List()
	return describeRecords(records, a.describeAccount), err
}

func (a *administration) hostAccount(record accountstore.Record) {
	home := a.relay.getShard(record)
	home.run(func(now clock.Instant) {
		for _, key := range appendAccountKeys(nil, record) {
			home.node.AddAccount(now, key)
		}
	})
	a.relay.placement.setShard(record.ID, record.Shard)
	a.relay.requestMaintenance()
}

func (a *administration) describeEnrolment(record accountstore.Record) client.Enrolment {
	account, listedKey := a.inspectAccount(record)
	return client.Enrolment{HostedAccount: account, Record: signEnrolment(record, listedKey)}
}

// createAccount succeeds without a change if token already opens the account, because the request is then a repetition.
func (a *administration) createAccount(ctx context.Context, account client.NewAccount, token message.TokenHash) (client.Enrolment, error) {
	untrimmed := norm.NFC.String(account.Account)
	account, err := normalizeNewAccount(account)
	if err != nil {
		return client.Enrolment{}, err
	}
	if _, isListed := a.findListedID(untrimmed, (*graph.Snapshot).FindHandle); isListed { // its white space belongs to it
		account.Account = untrimmed
	}
	// Only an identifier that matches the listed one makes the result independent of the epoch.
	if id, isListed := a.findListedID(account.Account, (*graph.Snapshot).FindHandle); isListed && (account.ExternalID == "" || id != deriveAccountID(account)) {
		if err := a.relay.waitUntilResolvable(account.Account); err != nil {
			return client.Enrolment{}, err
		}
	}
	id, isListed := a.findListedID(account.Account, (*graph.Snapshot).FindHandle)
	if !isListed {
		id = deriveAccountID(account)
	} else if account.ExternalID != "" && id != deriveAccountID(account) {
		return client.Enrolment{}, message.Refuse(message.CodeConflict,
			"in the active epoch, the identifier of account %q is not %.80q", account.Account, account.ExternalID)
	}
	if err := a.lockAccount(ctx, id); err != nil {
		return client.Enrolment{}, err
	}
	defer a.changeMutex.Unlock()
	if stored, err := a.relay.accounts.Get(id); err == nil {
		var tokens []message.TokenHash
		a.relay.getShard(stored).Query(func(service message.Service) { tokens, _ = service.ListTokens(id) })
		if slices.Contains(tokens, token) {
			return a.describeEnrolment(stored), nil
		}
	}
	if err := a.checkTokenUnused(id, token); err != nil {
		return client.Enrolment{}, err
	}
	record := generateRecord(account.Account, id, token)
	home := a.relay.chooseShard(id)
	record.Shard = uint8(home.index)
	if hosting, _ := home.getHosting(id); len(hosting.Keys) > 0 { // reconcileAccounts may not have stored them yet
		return client.Enrolment{}, refuseExisting(account.Account)
	}
	if err := a.relay.checkCommits(ctx, home); err != nil {
		return client.Enrolment{}, err
	}
	if err := addRecord(a.relay.accounts, record); err != nil {
		return client.Enrolment{}, err
	}
	a.hostAccount(record)
	return a.describeEnrolment(record), nil
}

func (a *administration) SignEnrolment(_ context.Context, account string) (client.Enrolment, error) {
	record, err := a.findRecord(account)
	if err != nil {
		return client.Enrolment{}, err
	}
	return a.describeEnrolment(record), nil
}

func (a *administration) RotateKey(ctx context.Context, account string) (client.Enrolment, error) {
	record, err := a.findRecord(account)
	if err != nil {
		return client.Enrolment{}, err
	}
	if err := a.lockAccount(ctx, record.ID); err != nil {
		return client.Enrolment{}, err
	}
	defer a.changeMutex.Unlock()
	record, err = a.findServedRecord(ctx, record.ID.String()) // fails unless this relay is the account's home
	var isSuperseded bool
	a.relay.getShard(record).query(func(n *node.Node) { isSuperseded = n.Delivery.IsSuperseded(record.ID) })
	if err != nil && !isSuperseded {
		return client.Enrolment{}, err
	}
	if len(record.Keys) >= maxKeysPerAccount {
		return client.Enrolment{}, message.Refuse(message.CodeConflict, "account %q has the limit of %d keys", account, maxKeysPerAccount)
	}
	if err := a.relay.checkCommits(ctx, a.relay.getShard(record)); err != nil {
		return client.Enrolment{}, err
	}
	record.Keys = append(record.Keys, identity.GeneratePrivateKey())
	if err := a.relay.accounts.Put(record); err != nil {
		return client.Enrolment{}, err
	}
	a.hostAccount(record)
	home := a.relay.getShard(record)
	home.run(func(now clock.Instant) {
		home.node.Delivery.ReclaimAccount(now, record.ID)
		home.node.AnnounceAccount(now, record.ID)
	})
	return a.describeEnrolment(record), nil
}

// findServedRecord is findRecord for an account that this relay serves. It waits until the account's settings are committed.
func (a *administration) findServedRecord(ctx context.Context, account string) (accountstore.Record, error) {
	record, _, err := a.findDevices(ctx, account)
	return record, err
}

func (a *administration) findDevices(ctx context.Context, account string) (record accountstore.Record, devices []message.Device, err error) {
	if record, err = a.findRecord(account); err == nil {
		home := a.relay.getShard(record)
		devices, err = api.QueryCommitted(ctx, home, record.ID, message.ID{}, func(message.Service) ([]message.Device, error) {
			return home.node.Delivery.ListAccountDevices(record.ID)
		})
	}
	return record, devices, err
}

func (a *administration) ListTokens(ctx context.Context, account string) (tokens []client.Token, err error) {
	_, devices, err := a.findDevices(ctx, account)
	for _, device := range devices {
		tokens = append(tokens, client.Token{ID: device.Token.FormatID(), Name: device.Name, Unrestricted: device.Token.IsUnrestricted(), Void: device.IsVoid})
	}
	return tokens, err
}

func (a *administration) PutToken(ctx context.Context, account string, digest client.TokenHash) (client.Token, error) {
	return a.storeToken(ctx, account, digest, (*delivery.Engine).AddToken)
}

func (a *administration) ReplaceToken(ctx context.Context, account, tokenID string, digest client.TokenHash) (client.Token, error) {
	return a.storeToken(ctx, account, digest, func(engine *delivery.Engine, now clock.Instant, id identity.AccountID, hash message.TokenHash, done func(error)) {
		engine.ReplaceToken(now, id, tokenID, hash, done)
	})
}

// tokenAddition makes hash a token of an account.
type tokenAddition func(engine *delivery.Engine, now clock.Instant, id identity.AccountID, hash message.TokenHash, done func(error))

func (a *administration) storeToken(ctx context.Context, account string, digest client.TokenHash, add tokenAddition) (client.Token, error) {
	hash, err := message.ParseTokenDigest(digest.SHA256, digest.Unrestricted)
	if err != nil {
		return client.Token{}, err
	}
	record, err := a.findServedRecord(ctx, account)
	if err == nil {
		err = a.checkTokenUnused(record.ID, hash)
	}
	if err != nil {
		return client.Token{}, err
	}
	home := a.relay.getShard(record)
	return client.Token{ID: hash.FormatID()}, api.AwaitCommit(ctx, home, func(now clock.Instant, _ message.Service, done func(error)) {
		add(home.node.Delivery, now, record.ID, hash, done)
	})
}

// checkTokenUnused refuses a token that opens an account other than id, as when a script reuses one secret.
func (a *administration) checkTokenUnused(id identity.AccountID, hash message.TokenHash) (err error) {
	for _, s := range a.relay.listShards() {
		s.Query(func(service message.Service) {
			if session, _, refusal := service.IdentifyToken(hash); refusal == nil && session.Account != id {
				err = message.Refuse(message.CodeConflict, "token %s opens another account; generate one for each", hash.FormatID())
			}
		})
	}
	return err
}

func (a *administration) RevokeToken(ctx context.Context, account, tokenID string) error {
	var devices []message.Device
	record, err := a.findRecord(account)
	if err == nil { // a revocation waits for no earlier commit
		a.relay.getShard(record).query(func(n *node.Node) { devices, err = n.Delivery.ListAccountDevices(record.ID) })
	}
	if err != nil {
		return err
	}
	index := slices.IndexFunc(devices, func(device message.Device) bool { return device.Token.FormatID() == tokenID })
	if index < 0 {
		if _, err := a.findServedRecord(ctx, record.ID.String()); err != nil { // the absence may be uncommitted
			return err
		}
		return message.Refuse(message.CodeNotFound, "account %q has no such token", account)
	}
	return api.AwaitCommit(ctx, a.relay.getShard(record), func(now clock.Instant, service message.Service, done func(error)) {
		service.RevokeToken(now, record.ID, devices[index].Token, done)
	})
}
