package relay

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/replica"
)

// A log from before the shard registry does not name the shards that are newer than a backup, and their replicas
// dial only the old address. So a relay that is restored from such a backup asks its peers for each further shard.

const (
	// shardSearchFile is in the keys directory from the first start after an upgrade until the registry is complete.
	shardSearchFile = "shard-search.pending"
	// Its content is this for searchIfFetched, and that of formatAvoidedText for searchNever. Any other means searchAlways.
	ifFetchedText = "if-fetched\n"

	// A probe lasts at least minProbeDuration, in which the recovered shards link to their neighbours. After
	// probeTimeout it gives up the silent peers, if another one has answered.
	minProbeDuration = 3 * time.Second
	probeTimeout     = 20 * time.Second
)

// shardSearchCondition says when a start searches for shards.
type shardSearchCondition uint8

const (
	searchNever      shardSearchCondition = iota
	searchIfFetched                       // the keys directory has no membership: it is an earlier version's, from before its first replica
	searchIfRestored                      // the first start after an upgrade
	searchAlways                          // an unfinished start may have erased the evidence of a restore
)

// formatAvoidedText names the key, because an earlier release's backup that is unpacked over the directory keeps the file.
func formatAvoidedText(key *identity.PrivateKey) string {
	return fmt.Sprintln("never for", key.Public())
}

// avoidShardSearch records for good that this version has generated key, so every log of the relay has a registry.
func avoidShardSearch(directory config.Directory, key *identity.PrivateKey) error {
	return atomicfile.WriteBytes(directory.Resolve(shardSearchFile), []byte(formatAvoidedText(key)), 0o600)
}

// prepareShardSearch precedes the first shard's start, which adds the version marks. They are as old as the registry.
func (r *Relay) prepareShardSearch() error {
	if r.saveNewKey != nil {
		return nil
	}
	if text, err := os.ReadFile(r.directory.Resolve(shardSearchFile)); !errors.Is(err, fs.ErrNotExist) {
		switch string(text) {
		case formatAvoidedText(r.key):
			r.shardSearch = searchNever
		case ifFetchedText:
			r.shardSearch = searchIfFetched
		default:
			r.shardSearch = searchAlways
		}
		return err
	}
	keys, err := disk.OpenOS(string(r.directory), r.primary.post)
	if err != nil {
		return err
	}
	defer keys.Close()
	predatesRegistry, hasMembership, err := replica.PredatesVersionMarks(keys)
	if hasMembership {
		r.shardSearch = searchIfRestored
		r.recordPendingSearch("")
	} else if predatesRegistry {
		r.shardSearch = searchIfFetched
		r.recordPendingSearch(ifFetchedText)
	}
	return err
}

func (r *Relay) recordPendingSearch(text string) {
	if err := atomicfile.WriteBytes(r.directory.Resolve(shardSearchFile), []byte(text), 0o600); err != nil { // a full disk must not prevent the start
		r.logger.Warn("cannot record that the shard registry may be incomplete", "error", err)
	}
}

// completeShardRegistry registers the shards that only peers know of. The first shard must have recovered.
func (r *Relay) completeShardRegistry(ctx context.Context) {
	isSearchDue := true
	switch r.shardSearch {
	case searchNever:
		return
	case searchIfFetched:
		if r.primary.query(func(n *node.Node) { isSearchDue = n.Replicator.HasFetchedLog() }); isSearchDue {
			r.recordPendingSearch("")
		}
	case searchIfRestored:
		isSearchDue = r.primary.wasRestored()
	}
	if isSearchDue {
		r.isSearchingShards.Store(true)
		defer r.isSearchingShards.Store(false)
		for err := r.searchShards(ctx); err != nil; err = r.searchShards(ctx) {
			if !clock.Sleep(ctx, maintenanceRetryInterval) {
				return
			}
			r.logger.Warn("cannot search for shards", "error", err)
		}
	}
	if err := os.Remove(r.directory.Resolve(shardSearchFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		r.logger.Warn("the next start will search for shards again", "error", err)
	}
}

// searchShards ends at the first index that no peer knows, because shards are created in order.
func (r *Relay) searchShards(ctx context.Context) error {
	for index := 1; index < api.MaxShards; index++ {
		membership, err := r.probeShard(ctx, index)
		switch {
		case err != nil:
			return err
		case r.isShardKnown(index):
			continue
		case membership == nil:
			return nil
		}
		if err := r.registerShard(ctx, index, membership); err != nil {
			return err
		}
		r.logger.Info("peers store the log of a shard that is newer than the backup", "shard", index)
		r.reportUsedShard(index)
	}
	return nil
}

func (r *Relay) isShardKnown(index int) bool { return r.placement.knownShards.Load()&(1<<index) != 0 }

// probeShard returns the latest membership that any peer stores for the shard at index, or nil. It ends
// as soon as that shard is known otherwise, since a peer has only one link to its ID.
func (r *Relay) probeShard(ctx context.Context, index int) ([]byte, error) {
	if r.isShardKnown(index) {
		return nil, nil
	}
	probe, closeProbe, err := r.openShardProbe(ctx, index)
	if err != nil {
		return nil, err
	}
	defer closeProbe()
	peers, start := map[identity.RelayID]link.Info{}, r.systemClock.readClock()
	for clock.Sleep(ctx, conditionPollInterval) && !r.isShardKnown(index) {
		r.collectPeers(peers)
		silentCount, membership := probe.queryPeers(peers)
		duration := r.systemClock.readClock().Sub(start)
		switch {
		case duration < minProbeDuration:
		case membership != nil, silentCount == 0 && len(peers) > 0:
			return membership, nil
		case duration >= probeTimeout && silentCount < len(peers):
			r.logger.Warn("some peers did not say whether they store the log of a shard", "shard", index, "silent_count", silentCount, "peer_count", len(peers))
			return nil, nil
		}
	}
	return nil, ctx.Err()
}

// collectPeers adds the relays to which any shard has a link.
func (r *Relay) collectPeers(peers map[identity.RelayID]link.Info) {
	for _, s := range r.listShards() {
		s.query(func(n *node.Node) {
			for peer := range n.ExternalLinks().Peers() {
				info := n.Transport.Info(peer)
				peers[info.Relay] = info
			}
		})
	}
}

func (s *shard) wasRestored() (wasRestored bool) {
	s.query(func(n *node.Node) { wasRestored = n.Replicator.WasRestored() })
	return wasRestored
}
