package routeeval

import (
	"slices"

	"mosaiccommons.example/hypermesh/internal/embed"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/lab/workload"
	"mosaiccommons.example/hypermesh/internal/link"
	"mosaiccommons.example/hypermesh/internal/overlay"
	"mosaiccommons.example/hypermesh/internal/route"
)

// mesh is a converged overlay. It derives a relay's entries on demand, because the tables of 40,000
// relays would take 44 GB.
type mesh struct {
	snapshot  *graph.Snapshot
	addresses *embed.Table
	limits    overlay.Limits
	homes     []int32         // by account
	hosted    [][]route.Entry // by relay, as other relays see them
	ring      []graph.Index   // the hosted accounts in ring order
	ringRanks []int32         // by account, its index in ring
	// segmentLengths holds, by account, the steps in ring to the next and the previous account of its relay.
	segmentLengths [][2]int32
	isCrashed      []bool // by relay; crashed relays keep their entries in all tables
}

// convertToPeer returns the handle by which every other relay refers to relay.
func convertToPeer(relay int32) link.Peer { return link.NoPeer + 1 + link.Peer(relay) }

func convertToRelay(peer link.Peer) int32 { return int32(peer - link.NoPeer - 1) }

func newMesh(snapshot *graph.Snapshot, addresses *embed.Table, limits overlay.Limits, homes []int32, relayCount int) *mesh {
	m := &mesh{
		snapshot: snapshot, addresses: addresses, limits: limits, homes: homes,
		hosted: make([][]route.Entry, relayCount), ringRanks: make([]int32, len(homes)), isCrashed: make([]bool, relayCount),
	}
	for account, home := range homes {
		if home != workload.NoRelay {
			m.hosted[home] = append(m.hosted[home], m.makeEntry(graph.Index(account)))
		}
	}
	for rank := range addresses.Len() {
		if account := addresses.AccountAtRank(rank); homes[account] != workload.NoRelay {
			m.ringRanks[account], m.ring = int32(len(m.ring)), append(m.ring, account)
		}
	}
	m.measureSegments()
	return m
}

func (m *mesh) measureSegments() {
	m.segmentLengths = make([][2]int32, len(m.homes))
	lastSteps := make([]int32, len(m.hosted))
	for step := range int32(2 * len(m.ring)) { // the first turn only finds the last account of each relay
		account := m.ring[int(step)%len(m.ring)]
		previous := lastSteps[m.homes[account]]
		if int(step) >= len(m.ring) {
			m.segmentLengths[account][1], m.segmentLengths[m.ring[int(previous)%len(m.ring)]][0] = step-previous, step-previous
		}
		lastSteps[m.homes[account]] = step
	}
}

func (m *mesh) makeEntry(account graph.Index) route.Entry {
	return route.Entry{Account: account, Address: m.addresses.Address(account), Peer: convertToPeer(m.homes[account])}
}

func (m *mesh) isLive(account graph.Index) bool {
	return m.homes[account] != workload.NoRelay && !m.isCrashed[m.homes[account]]
}

// appendEntries appends the hosted, ring, follow and advertised entries of relay, some more than once.
func (m *mesh) appendEntries(entries []route.Entry, relay int32) []route.Entry {
	entries = append(entries, m.hosted[relay]...)
	var accounts []graph.Index
	var peers []int32
	limits := m.limits.Scale(len(m.hosted[relay]), m.measureLargestNeighbour(relay))
	offsets := slices.DeleteFunc(limits.ListRingOffsets(len(m.hosted[relay])), func(offset int) bool { return offset > len(m.ring)/2 })
	for _, own := range m.hosted[relay] {
		accounts = append(accounts, own.Account)
		for side, sign := range [...]int{1, -1} {
			for _, offset := range offsets {
				segmentLength := int(m.segmentLengths[own.Account][side])
				neighbour := m.ring[(int(m.ringRanks[own.Account])+len(m.ring)+sign*offset)%len(m.ring)]
				if overlay.IsOffsetKept(offset, segmentLength) {
					entries, peers = append(entries, m.makeEntry(neighbour)), append(peers, m.homes[neighbour])
				}
			}
		}
	}
	for _, account := range overlay.SelectFollows(m.snapshot, m.addresses, accounts, m.limits.FollowEntries) {
		if home := m.homes[account]; home != workload.NoRelay && home != relay {
			entries, peers = append(entries, m.makeEntry(account)), append(peers, home)
		}
	}
	slices.Sort(peers)
	return m.appendAdvertisedEntries(entries, relay, slices.Compact(peers), limits)
}

// measureLargestNeighbour returns the most accounts on the relay of any nearest entry of relay.
func (m *mesh) measureLargestNeighbour(relay int32) (accountCount int) {
	for _, own := range m.hosted[relay] {
		for _, step := range [...]int{1, len(m.ring) - 1} {
			neighbour := m.ring[(int(m.ringRanks[own.Account])+step)%len(m.ring)]
			accountCount = max(accountCount, len(m.hosted[m.homes[neighbour]]))
		}
	}
	return accountCount
}

// appendAdvertisedEntries takes from each of peers a run of accounts whose start depends on relay.
func (m *mesh) appendAdvertisedEntries(entries []route.Entry, relay int32, peers []int32, limits overlay.Limits) []route.Entry {
	offeredCounts := make([]int, len(peers))
	for index, peer := range peers {
		offeredCounts[index] = len(m.hosted[peer])
	}
	share, remaining := limits.ComputeAdvertisedShare(offeredCounts), limits.AdvertisedEntries
	for index := range peers {
		offered := m.hosted[peers[(index+int(relay))%len(peers)]]
		count := min(len(offered), share, remaining)
		entries = append(entries, offered[int(relay)%(len(offered)-count+1):][:count]...)
		remaining -= count
	}
	return entries
}
