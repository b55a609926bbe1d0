package relay

import (
	"mosaiccommons.example/hypermesh/internal/disk"
	"mosaiccommons.example/hypermesh/internal/epoch/bulk"
	"mosaiccommons.example/hypermesh/internal/group/grouplink"
	"mosaiccommons.example/hypermesh/internal/tcpcarrier"
	"mosaiccommons.example/hypermesh/internal/webpush"
)

const (
	// fixedShardDescriptors covers a shard's timer, its completion queue, and the registers in its keys directory.
	fixedShardDescriptors = 16
	// fixedProcessDescriptors covers what no client or peer can multiply: the listeners, locks, account store and
	// poller, the pipes of the embedding, and the downloads, dial-backs, name lookups and file replacements in progress.
	fixedProcessDescriptors = 64
)

// countReservedDescriptors returns the most descriptors that a relay has open beside its clients' connections.
func countReservedDescriptors(shardCount int) int {
	const perShard = disk.MaxDescriptors + tcpcarrier.MaxConnections + fixedShardDescriptors
	return bulk.MaxDescriptors + webpush.MaxDescriptors + fixedProcessDescriptors + shardCount*perShard
}

// countReservedDescriptors is the function of that name for a machine of a group, which can also hold the roster and the log of
// every shard. Each serving term has a webpush.Pusher of its own.
func (m *groupMachine) countReservedDescriptors(hostShardCount int) int {
	const perLog = disk.MaxDescriptors + fixedShardDescriptors
	roster := &m.view.Load().roster.Configuration
	count := countReservedDescriptors(hostShardCount) + (len(m.shards)+1)*perLog + grouplink.MaxHandshakes
	count += max(len(roster.ListMembers())-1, 0) * grouplink.MaxDescriptorsPerMachine
	for _, shard := range m.shards {
		if shard.serving.Load() != nil {
			count += webpush.MaxDescriptors
		}
	}
	return count
}
