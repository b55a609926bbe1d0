package relay

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/bits"
	"os"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/config"
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/replica"
)

// A log from before the shard registry does not name the shards that are newer than a backup, and their replicas
// dial only the old address. So a relay that is restored from such a backup asks its peers for each further shard.
//
// One answer proves that a shard exists. That none exists follows only from the answers of the whole network, which the relay
// can list only if the first shard names all of it. In any other case it goes on asking until the operator states the count.

const (
	// shardSearchFile is in the keys directory from the first start after an upgrade until the registry is complete.
	shardSearchFile = "shard-search.pending"
	// Its content is this for searchIfFetched, and that of formatAvoidedText for searchNever. Any other means searchAlways.
	ifFetchedText = "if-fetched\n"
	// Once a search has begun, it is this and a searchScope in JSON, because later memberships omit the silent relays.
	scopePrefix = "scope "

	// A probe lasts at least minProbeDuration, in which the recovered shards link to their neighbours.
	minProbeDuration = 3 * time.Second
)

// shardSearchCondition says when a start searches for shards.
type shardSearchCondition uint8

const (
	searchNever      shardSearchCondition = iota
	searchIfFetched                       // the keys directory has no membership: it is an earlier version's, from before its first replica
	searchIfRestored                      // the first start after an upgrade
	searchAlways                          // an unfinished start may have erased the evidence of a restore
)

// searchScope is what the first shard knew of the network when its search began.
type searchScope struct {
	NamedRelays    []identity.RelayID `json:"named_relays"`
	IsWholeNetwork bool               `json:"is_whole_network"`
}

// loadSearchScope returns the scope of an interrupted search, or else records a new one.
func (r *Relay) loadSearchScope() (scope searchScope) {
	text, _ := os.ReadFile(r.directory.Resolve(shardSearchFile))
	if encoded, hasScope := bytes.CutPrefix(text, []byte(scopePrefix)); hasScope {
		if json.Unmarshal(encoded, &scope) != nil {
			return searchScope{}
		}
		return scope
	}
	var isFull bool
	r.primary.query(func(n *node.Node) { scope.NamedRelays, isFull = n.Replicator.ListNamedRelays() })
	scope.IsWholeNetwork = !isFull && !r.hasLostRegistry() // an accepted loss has given up some relays
	encoded, _ := json.Marshal(scope)                      // its types cannot fail
	r.recordPendingSearch(scopePrefix + string(encoded))
	return scope
}

// ConfirmShardCount ends the search, and has the shards that it did not find started as after a restore.
func (a *administration) ConfirmShardCount(_ context.Context, count int) error {
	r := a.relay
	switch knownCount := bits.Len32(r.placement.knownShards.Load()); {
	case count < 1 || count > api.MaxShards:
		return message.Refuse(message.CodeInvalid, "shard_count is %d, expected 1 to %d", count, api.MaxShards)
	case !r.isSearchingShards.Load():
		return message.Refuse(message.CodeConflict, "the relay is not searching for shards")
	case count < knownCount:
		return message.Refuse(message.CodeConflict, "shard_count is %d, but the relay has found %d shards", count, knownCount)
	}
	r.reportUsedShard(count - 1)
	r.isShardCountConfirmed.Store(true)
	r.logger.Warn("ending the search for shards on the operator's order", "shard_count", count)
	return nil
}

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
		r.primary.query(func(n *node.Node) { isSearchDue = n.Replicator.HasFetchedLog() })
	case searchIfRestored:
		isSearchDue = r.primary.wasRestored()
	}
	if isSearchDue {
		scope := r.loadSearchScope()
		r.isSearchingShards.Store(true)
		defer r.isSearchingShards.Store(false)
		for err := r.searchShards(ctx, scope); err != nil; err = r.searchShards(ctx, scope) {
			if !clock.Sleep(ctx, maintenanceRetryInterval) {
				return
			}
			r.logger.Warn("cannot search for shards", "error", err)
		}
	}
	for len(r.listShards()) < bits.Len32(r.placement.knownShards.Load()) { // until its directory exists, a restart would forget a stated shard
		if !clock.Sleep(ctx, conditionPollInterval) {
			return
		}
	}
	if err := os.Remove(r.directory.Resolve(shardSearchFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		r.logger.Warn("the next start will search for shards again", "error", err)
	}
}

// searchShards ends at the first index that does not exist, because shards are created in order.
func (r *Relay) searchShards(ctx context.Context, scope searchScope) error {
	for index := 1; index < api.MaxShards; index++ {
		membership, err := r.probeShard(ctx, index, scope)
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

// probeShard returns the latest membership that any peer stores for the shard at index, or nil if there is no such shard. It ends
// as soon as that shard is known otherwise, since a peer has only one link to its ID.
func (r *Relay) probeShard(ctx context.Context, index int, scope searchScope) ([]byte, error) {
	if r.isShardKnown(index) {
		return nil, nil
	}
	probe, closeProbe, err := r.openShardProbe(ctx, index)
	if err != nil {
		return nil, err
	}
	defer closeProbe()
	peers, start := map[identity.RelayID]link.Info{}, r.systemClock.readClock()
	for clock.Sleep(ctx, conditionPollInterval) && !r.isShardKnown(index) && !r.isShardCountConfirmed.Load() {
		r.collectPeers(peers)
		silentCount, membership := probe.queryPeers(peers)
		isAbsent := scope.IsWholeNetwork && silentCount == 0 && len(peers) > 0 &&
			!slices.ContainsFunc(scope.NamedRelays, func(id identity.RelayID) bool { _, isPeer := peers[id]; return !isPeer })
		if r.systemClock.readClock().Sub(start) >= minProbeDuration && (membership != nil || isAbsent) {
			return membership, nil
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
