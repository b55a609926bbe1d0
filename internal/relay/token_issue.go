package relay

import (
	"context"
	"encoding/hex"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/replica"
)

// tokenIssuer revokes the tokens of requests that failed or that a crash interrupted. A token that no client holds
// would never acknowledge, and so would fill the mailbox.
type tokenIssuer struct {
	relay *Relay
	// directory has a marker for each token that may be stored but that no response has carried: an empty file, named by
	// the token's hash. It is beside the volatile marks, because a marker from a restored disk would revoke an issued token.
	directory string
	unissued  sync.Map // its keys are the hashes whose revocation is not committed yet
	// inheritedHashes are those of the markers that earlier runs have left. Only runRevocations uses them after loadMarkers.
	inheritedHashes []message.TokenHash
}

func (i *tokenIssuer) getMarkerPath(hash message.TokenHash) string {
	return filepath.Join(i.directory, hex.EncodeToString(hash[:]))
}

// loadMarkers must precede the first request.
func (i *tokenIssuer) loadMarkers() {
	marks, err := openVolatileMarks()
	if err != nil {
		return // identifyMachine logs it
	}
	i.directory = marks.getPath(identity.RelayID(i.relay.key.Public())) + ".unissued-tokens"
	entries, err := os.ReadDir(i.directory)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		i.relay.logger.Warn("cannot list the tokens of interrupted requests", "error", err)
	}
	for _, entry := range entries {
		if hash, err := hex.DecodeString(entry.Name()); err == nil && len(hash) == len(message.TokenHash{}) {
			i.unissued.Store(message.TokenHash(hash), nil)
			i.inheritedHashes = append(i.inheritedHashes, message.TokenHash(hash))
		}
	}
}

func (i *tokenIssuer) createMarker(hash message.TokenHash) error {
	if i.directory == "" {
		return nil
	}
	return errors.Join(os.MkdirAll(i.directory, 0o700), os.WriteFile(i.getMarkerPath(hash), nil, 0o600))
}

func (i *tokenIssuer) removeMarker(hash message.TokenHash) error {
	if i.directory == "" {
		return nil
	}
	return os.RemoveAll(i.getMarkerPath(hash))
}

// issueToken implements api.Config.IssueToken. A marker that cannot be written does not prevent it.
func (i *tokenIssuer) issueToken(hash message.TokenHash, commit func() error) error {
	if err := i.createMarker(hash); err != nil {
		i.relay.logger.Warn("cannot mark a token as unissued, so a crash would leave it valid", "token_id", hash.FormatID(), "error", err)
	}
	err := commit()
	if err == nil {
		err = i.removeMarker(hash)
	}
	if err != nil {
		i.relay.postToAll(func(now clock.Instant, n *node.Node) { n.Delivery.RevokeUnissuedToken(now, hash, func(error) {}) })
		i.unissued.Store(hash, nil)
	}
	return err
}

func (i *tokenIssuer) runRevocations(ctx context.Context) {
	for clock.Sleep(ctx, maintenanceRetryInterval) {
		isSettled := i.relay.placement.isSettled() // first, because a shard reports a restore only once it has recovered
		i.dropRestoredMarkers()
		if !isSettled {
			continue
		}
		if err := i.revokeUnissuedTokens(ctx); err != nil {
			i.relay.logger.Warn("cannot remove the marker of a revoked token", "error", err)
		}
	}
	i.dropRestoredMarkers()
	// The markers of an overtaken process can be from a snapshot of its memory, after which their requests succeeded.
	if cause := context.Cause(ctx); errors.Is(cause, replica.ErrRolledBack) || errors.Is(cause, replica.ErrSuperseded) {
		if err := os.RemoveAll(i.directory); err != nil {
			i.relay.logger.Warn("cannot remove the token markers of an overtaken process", "error", err)
		}
	}
}

// dropRestoredMarkers keeps the tokens of inheritedHashes if this start has found evidence of a rollback. The markers can
// then be from a snapshot of the memory, after which their requests succeeded.
func (i *tokenIssuer) dropRestoredMarkers() {
	if len(i.inheritedHashes) == 0 || !slices.ContainsFunc(i.relay.listShards(), (*shard).wasRolledBack) {
		return
	}
	for _, hash := range i.inheritedHashes {
		i.unissued.Delete(hash)
		if err := i.removeMarker(hash); err != nil {
			i.relay.logger.Warn("cannot remove a token marker that precedes a restore", "token_id", hash.FormatID(), "error", err)
		}
	}
	i.inheritedHashes = nil
}

func (s *shard) wasRestored() (wasRestored bool) {
	s.query(func(n *node.Node) { wasRestored = n.Replicator.WasRestored() })
	return wasRestored
}

// revokeUnissuedTokens stops at the first shard that cannot commit, and leaves the rest to its next call.
func (i *tokenIssuer) revokeUnissuedTokens(ctx context.Context) (err error) {
	for key := range i.unissued.Range {
		hash, _ := key.(message.TokenHash)
		for _, s := range i.relay.listShards() {
			revoke := func(now clock.Instant, _ message.Service, done func(error)) {
				s.node.Delivery.RevokeUnissuedToken(now, hash, done)
			}
			if isCommitted := api.AwaitCommit(ctx, s, revoke) == nil; !isCommitted {
				return err
			}
		}
		i.unissued.Delete(hash)
		err = errors.Join(err, i.removeMarker(hash))
	}
	return err
}

// wasRolledBack excludes the first recovery of an added shard, which has no directories to trust either, but fetches nothing.
func (s *shard) wasRolledBack() (wasRolledBack bool) {
	s.query(func(n *node.Node) {
		wasRolledBack = n.Replicator.WasOutdated() && (s.index == 0 || n.Replicator.HasFetchedLog())
	})
	return wasRolledBack
}
