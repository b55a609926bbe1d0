package relay

import (
	"context"
	"encoding/hex"
	"errors"
	"os"
	"path/filepath"
	"sync"

	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
)

// unissuedTokensDirectory, in the data directory, has a marker for each token that may be stored but that no response
// has carried. A marker is an empty file, named by the token's hash.
const unissuedTokensDirectory = "unissued-tokens"

// tokenIssuer revokes the tokens of requests that failed or that a crash interrupted. A token that no client holds
// would never acknowledge, and so would fill the mailbox.
type tokenIssuer struct {
	relay    *Relay
	unissued sync.Map // its keys are the hashes whose revocation is not committed yet
}

func (i *tokenIssuer) getDirectory() string {
	return filepath.Join(i.relay.getDataDirectory(), unissuedTokensDirectory)
}

func (i *tokenIssuer) getMarkerPath(hash message.TokenHash) string {
	return filepath.Join(i.getDirectory(), hex.EncodeToString(hash[:]))
}

// loadMarkers must precede the first request.
func (i *tokenIssuer) loadMarkers() {
	entries, err := os.ReadDir(i.getDirectory())
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		i.relay.logger.Warn("cannot list the tokens of interrupted requests", "error", err)
	}
	for _, entry := range entries {
		if hash, err := hex.DecodeString(entry.Name()); err == nil && len(hash) == len(message.TokenHash{}) {
			i.unissued.Store(message.TokenHash(hash), nil)
		}
	}
}

func (i *tokenIssuer) createMarker(hash message.TokenHash) error {
	return errors.Join(atomicfile.CreateDirectory(i.getDirectory(), 0o700), os.WriteFile(i.getMarkerPath(hash), nil, 0o600), atomicfile.SyncDirectory(i.getDirectory()))
}

func (i *tokenIssuer) removeMarker(hash message.TokenHash) error {
	err := os.Remove(i.getMarkerPath(hash))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return errors.Join(err, atomicfile.SyncDirectory(i.getDirectory()))
}

// issueToken implements api.Config.IssueToken. A full disk does not prevent it, since a token may be needed to free space.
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
		if err := i.revokeUnissuedTokens(ctx); err != nil {
			i.relay.logger.Warn("cannot remove the marker of a revoked token", "error", err)
		}
	}
}

// revokeUnissuedTokens stops at the first shard that cannot commit, and leaves the rest to its next call.
func (i *tokenIssuer) revokeUnissuedTokens(ctx context.Context) (err error) {
	if !i.relay.placement.isSettled() {
		return nil
	}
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
