package relay

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"math/bits"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
)

// settlementTimeout is how long an account command waits for the shards before it is refused.
const settlementTimeout = 10 * time.Second

// settledAdministration runs the commands that add, remove or disclose keys only once the account store
// agrees with every shard's log, and confirms a key only once it is committed.
type settledAdministration struct{ *administration }

// checkSettled returns why the relay cannot account for all of its shards and accounts, or nil.
func (r *Relay) checkSettled() error {
	if r.placement.isSettled() {
		return nil
	}
	if r.isSearchingShards.Load() {
		return message.RefuseTemporarily(message.CodeNotReady, "the relay is asking its peers, from another UDP port, for shards that are newer than its keys directory; "+
			`it has found %d in all, and only the answers of a whole network of up to 10 relays rule out more; if this lasts over a minute, run "hypermesh confirm-shard-count COUNT"`,
			bits.Len32(r.placement.knownShards.Load()))
	}
	if missing := r.placement.knownShards.Load() &^ r.placement.replayedShards.Load(); missing != 0 {
		return message.RefuseTemporarily(message.CodeNotReady, "the log of shard %d is not recovered and replicated yet, so accounts or keys may be missing", bits.TrailingZeros32(missing))
	}
	return message.RefuseTemporarily(message.CodeNotReady, "the relay is updating its keys directory from its logs")
}

// checkServable is checkSettled for the readiness of the relay.
func (r *Relay) checkServable() error {
	if r.placement.isServable() {
		return nil
	}
	return r.checkSettled()
}

func (r *Relay) waitUntilSettled(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, settlementTimeout)
	defer cancel()
	for {
		switch err := r.checkSettled(); {
		case err == nil:
			return nil
		case !clock.Sleep(ctx, drainPollInterval):
			return cmp.Or(r.checkHasReplica(), err)
		}
	}
}

// checkHasReplica explains the wait of a new relay.
func (r *Relay) checkHasReplica() (err error) {
	r.primary.query(func(n *node.Node) {
		if !n.Replicator.IsVerifying() && !n.Replicator.HasHistory() {
			err = message.RefuseTemporarily(message.CodeNotReady, "the relay has no replica yet, so a key would be on one disk only; "+
				`it needs a link to another relay, and a new network needs two relays; "hypermesh status" says what it waits for`)
		}
	})
	return err
}

// checkCommits returns an error if the log of home cannot commit, so that a command is refused before it changes anything.
func (r *Relay) checkCommits(ctx context.Context, home *shard) error {
	return api.AwaitCommit(ctx, home, func(now clock.Instant, _ message.Service, done func(error)) { home.node.CommitBarrier(now, done) })
}

// commitEnrolment returns the result of command once the keys that it names are committed.
func (a settledAdministration) commitEnrolment(ctx context.Context, command func() (client.Enrolment, error)) (client.Enrolment, error) {
	a.relay.primary.waitUntil(ctx, func(n *node.Node) bool { return !n.Replicator.IsVerifying() })
	if ctx.Err() != nil {
		return client.Enrolment{}, ctx.Err()
	}
	if err := a.relay.waitUntilSettled(ctx); err != nil {
		return client.Enrolment{}, err
	}
	enrolment, err := command()
	if err != nil {
		return client.Enrolment{}, err
	}
	id, _ := identity.ParseAccountID(enrolment.ID)
	home := a.relay.chooseShard(id)
	err = api.AwaitCommit(ctx, home, func(now clock.Instant, _ message.Service, done func(error)) {
		home.node.Delivery.AwaitCommit(now, done)
	})
	if err == nil {
		return enrolment, nil
	}
	return client.Enrolment{}, message.Refuse(message.CodeUnavailable, "the key of account %q is stored, but no replica has confirmed it: %v; once the relay is ready, "+
		`"account enrolment" prints its record, and "account token create --unrestricted" a token`, enrolment.Account, err)
}

func (a settledAdministration) CreateAccount(ctx context.Context, account client.NewAccount) (client.Enrolment, error) {
	if _, err := normalizeNewAccount(account); err != nil {
		return client.Enrolment{}, err
	}
	token, err := message.ParseTokenDigest(account.TokenSHA256, true)
	if err != nil {
		return client.Enrolment{}, err
	}
	return a.commitEnrolment(ctx, func() (client.Enrolment, error) { return a.createAccount(ctx, account, token) })
}

func (a settledAdministration) RotateKey(ctx context.Context, account string) (client.Enrolment, error) {
	return a.commitEnrolment(ctx, func() (client.Enrolment, error) { return a.administration.RotateKey(ctx, account) })
}

func (a settledAdministration) SignEnrolment(ctx context.Context, account string) (client.Enrolment, error) {
	return a.commitEnrolment(ctx, func() (client.Enrolment, error) { return a.administration.SignEnrolment(ctx, account) })
}

func (a settledAdministration) ExportAccount(ctx context.Context, account string, move client.Move, output io.Writer) error {
	if err := a.relay.waitUntilSettled(ctx); err != nil {
		return err
	}
	return a.administration.ExportAccount(ctx, account, move, output)
}

// ImportAccount also refuses an export that any shard has seen superseded, whichever shard would import it.
func (a settledAdministration) ImportAccount(ctx context.Context, export io.Reader) (client.HostedAccount, error) {
	var consumed bytes.Buffer
	header, err := a.readHeader(io.TeeReader(export, &consumed))
	if err == nil {
		err = a.relay.waitUntilSettled(ctx)
	}
	if err != nil {
		return client.HostedAccount{}, err
	}
	if later := a.relay.findDepartureShard(header.ID, header.Lineage, header.MoveCounter); later != nil && later != a.relay.chooseShard(header.ID) {
		return client.HostedAccount{}, message.Refuse(message.CodeConflict,
			"account %s has already reached the export's move counter, %d, on shard %d of this relay", header.ID, header.MoveCounter, later.index)
	}
	a.relay.shareLossEnd()
	return a.administration.ImportAccount(ctx, io.MultiReader(&consumed, export))
}

// shareLossEnd tells each shard of the others' data losses, because an import that was lost leaves no trace of its shard.
func (r *Relay) shareLossEnd() {
	var lossEnd, voidEnd uint64
	for _, s := range r.listShards() {
		s.query(func(n *node.Node) {
			if n.IsRecovered() {
				lossEnd, voidEnd = max(lossEnd, n.Delivery.GetLossEnd()), max(voidEnd, n.Delivery.GetVoidEnd())
			}
		})
	}
	r.postToAll(func(_ clock.Instant, n *node.Node) { n.Delivery.SetRelayLossEnd(lossEnd, voidEnd) })
}

func (a settledAdministration) DiscardAccount(ctx context.Context, account string, force bool) error {
	if err := a.relay.waitUntilSettled(ctx); err != nil {
		return err
	}
	return a.administration.DiscardAccount(ctx, account, force)
}

func (a settledAdministration) DeleteAccount(ctx context.Context, account string) error {
	if err := a.relay.waitUntilSettled(ctx); err != nil {
		return err
	}
	return a.administration.DeleteAccount(ctx, account)
}

func (a settledAdministration) ForceDeleteAccount(ctx context.Context, account string) error {
	if err := a.relay.waitUntilSettled(ctx); err != nil {
		return err
	}
	return a.administration.ForceDeleteAccount(ctx, account)
}
