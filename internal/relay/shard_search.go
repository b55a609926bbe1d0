package relay

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"mosaiccommons.example/hypermesh/internal/accounts"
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

	searchPollInterval  = 100 * time.Millisecond
	searchRetryInterval = time.Second
)

// shardSearch is that search.
type shardSearch struct {
	relay            *Relay
	condition        shardSearchCondition // constant once a shard runs
	isCountConfirmed atomic.Bool          // by the operator, which ends the search
}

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
func (search *shardSearch) loadSearchScope() (scope searchScope) {
	text, _ := os.ReadFile(search.relay.directory.Resolve(shardSearchFile))
	if encoded, hasScope := bytes.CutPrefix(text, []byte(scopePrefix)); hasScope {
		if json.Unmarshal(encoded, &scope) != nil {
			return searchScope{}
		}
		return scope
	}
	search.relay.primary.ReadNode(func(n *node.Node) {
		named, isFull := n.Replicator.ListNamedRelays()
		scope = searchScope{named, !isFull && !n.HasLostData()} // an accepted loss has given up some relays
	})
	encoded, _ := json.Marshal(scope) // its types cannot fail
	search.recordPendingSearch(scopePrefix + string(encoded))
	return scope
}

// ConfirmShardCount ends the search, and has the shards that it did not find started as after a restore.
func (a administration) ConfirmShardCount(_ context.Context, count int) error {
	search := a.relay.search
	switch knownCount := search.relay.placement.CountKnownShards(); {
	case count < 1 || count > api.MaxShards:
		return message.Refuse(message.CodeInvalid, "shard_count is %d, expected 1 to %d", count, api.MaxShards)
	case !search.relay.placement.IsSearching():
		return message.Refuse(message.CodeConflict, "the relay is not searching for shards")
	case count < knownCount:
		return message.Refuse(message.CodeConflict, "shard_count is %d, but the relay has found %d shards", count, knownCount)
	}
	search.relay.accounts.coordinator.ReportUsedShard(count - 1)
	search.isCountConfirmed.Store(true)
	search.relay.logger.Warn("ending the search for shards on the operator's order", "shard_count", count)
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

// prepareSearch precedes the first shard's start, which adds the version marks. They are as old as the registry.
func (search *shardSearch) prepareSearch() error {
	if search.relay.saveNewKey != nil {
		return nil
	}
	if text, err := os.ReadFile(search.relay.directory.Resolve(shardSearchFile)); !errors.Is(err, fs.ErrNotExist) {
		switch string(text) {
		case formatAvoidedText(search.relay.key):
			search.condition = searchNever
		case ifFetchedText:
			search.condition = searchIfFetched
		default:
			search.condition = searchAlways
		}
		return err
	}
	keys, err := disk.OpenOS(string(search.relay.directory), search.relay.primary.postCompletion)
	if err != nil {
		return err
	}
	defer keys.Close()
	predatesRegistry, hasMembership, err := replica.PredatesVersionMarks(keys)
	if hasMembership {
		search.condition = searchIfRestored
		search.recordPendingSearch("")
	} else if predatesRegistry {
		search.condition = searchIfFetched
		search.recordPendingSearch(ifFetchedText)
	}
	return err
}

func (search *shardSearch) recordPendingSearch(text string) {
	if err := atomicfile.WriteBytes(search.relay.directory.Resolve(shardSearchFile), []byte(text), 0o600); err != nil { // a full disk must not prevent the start
		search.relay.logger.Warn("cannot record that the shard registry may be incomplete", "error", err)
	}
}

// completeRegistry registers the shards that only peers know of. The first shard must have recovered.
func (search *shardSearch) completeRegistry(ctx context.Context) {
	isSearchDue := true
	switch search.condition {
	case searchNever:
		return
	case searchIfFetched:
		search.relay.primary.ReadNode(func(n *node.Node) { isSearchDue = n.Replicator.HasFetchedLog() })
	case searchIfRestored:
		isSearchDue = search.relay.primary.wasRestored()
	}
	if isSearchDue {
		scope := search.loadSearchScope()
		search.relay.placement.SetSearching(true)
		defer search.relay.placement.SetSearching(false)
		for err := search.searchShards(ctx, scope); err != nil; err = search.searchShards(ctx, scope) {
			if !clock.Sleep(ctx, searchRetryInterval) {
				return
			}
			search.relay.logger.Warn("cannot search for shards", "error", err)
		}
	}
	for len(search.relay.listShards()) < search.relay.placement.CountKnownShards() { // until its directory exists, a restart would forget a stated shard
		if !clock.Sleep(ctx, searchPollInterval) {
			return
		}
	}
	if err := os.Remove(search.relay.directory.Resolve(shardSearchFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		search.relay.logger.Warn("the next start will search for shards again", "error", err)
	}
}

// searchShards ends at the first index that does not exist, because shards are created in order.
func (search *shardSearch) searchShards(ctx context.Context, scope searchScope) error {
	for index := 1; index < api.MaxShards; index++ {
		membership, err := search.probeShard(ctx, index, scope)
		switch {
		case err != nil:
			return err
		case search.isShardKnown(index):
			continue
		case membership == nil:
			return nil
		}
		if err := search.relay.accounts.runCommand(ctx, func(t *accounts.Task) error {
			return search.relay.accounts.coordinator.RegisterShard(t, index, membership)
		}); err != nil {
			return err
		}
		search.relay.logger.Info("peers store the log of a shard that is newer than the backup", "shard", index)
		search.relay.accounts.coordinator.ReportUsedShard(index)
	}
	return nil
}

func (search *shardSearch) isShardKnown(index int) bool {
	return index < search.relay.placement.CountKnownShards()
}

// probeShard returns the latest membership that any peer stores for the shard at index, or nil if there is no such shard. It ends
// as soon as that shard is known otherwise, since a peer has only one link to its ID.
func (search *shardSearch) probeShard(ctx context.Context, index int, scope searchScope) ([]byte, error) {
	if search.isShardKnown(index) {
		return nil, nil
	}
	probe, closeProbe, err := search.relay.openShardProbe(ctx, index)
	if err != nil {
		return nil, err
	}
	defer closeProbe()
	peers, start := map[identity.RelayID]link.Info{}, search.relay.systemClock.readClock()
	for clock.Sleep(ctx, searchPollInterval) && !search.isShardKnown(index) && !search.isCountConfirmed.Load() {
		search.collectPeers(peers)
		silentCount, membership := probe.queryPeers(peers)
		isAbsent := scope.IsWholeNetwork && silentCount == 0 && len(peers) > 0 &&
			!slices.ContainsFunc(scope.NamedRelays, func(id identity.RelayID) bool { _, isPeer := peers[id]; return !isPeer })
		if search.relay.systemClock.readClock().Sub(start) >= minProbeDuration && (membership != nil || isAbsent) {
			return membership, nil
		}
	}
	return nil, ctx.Err()
}

// collectPeers adds the relays to which any shard has a link.
func (search *shardSearch) collectPeers(peers map[identity.RelayID]link.Info) {
	for _, s := range search.relay.listShards() {
		s.ReadNode(func(n *node.Node) {
			for peer := range n.ExternalLinks().Peers() {
				info := n.Links.Info(peer)
				peers[info.Relay] = info
			}
		})
	}
}

func (s *shard) wasRestored() (wasRestored bool) {
	s.ReadNode(func(n *node.Node) { wasRestored = n.Replicator.WasRestored() })
	return wasRestored
}
