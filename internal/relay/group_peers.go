package relay

import (
	"path/filepath"
	"slices"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/group/grouplink"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/overlay"
)

// The leader sends each shard's peer list to the other machines, which stay linked to those peers for a takeover.
// The intervals between its checks for a change double from minPeerListInterval.
const maxSharingInterval = 8 * time.Second

// peerSharing is what a term has sent.
type peerSharing struct {
	mutex sync.Mutex
	links []*grouplink.Link // that have carried the present list
}

func (s *groupShard) getPeerListPath() string {
	return filepath.Join(s.machine.getLogPath(s.index), peerListFile)
}

func (m *groupMachine) updateWarmLinks(now clock.Instant) {
	var all overlay.PeerList
	for _, shard := range m.shards {
		if list := shard.peers.Load(); list != nil {
			all = append(all, *list...)
		}
	}
	m.host.primary.node.WarmLinks.SetList(now, all)
}

// handlePeerList ignores a list that it cannot read. Like a missing file, that only costs time.
func (s *groupShard) handlePeerList(encoded []byte) {
	var list overlay.PeerList
	if list.UnmarshalBinary(encoded) == nil {
		s.peers.Store(&list)
		s.machine.host.primary.postCompletion(s.machine.updateWarmLinks)
	}
}

// maintainPeerLists saves the lists for a start of the whole group.
func (m *groupMachine) maintainPeerLists() {
	for isRunning := true; isRunning; {
		isRunning = clock.Sleep(m.host.running, maxPeerListInterval)
		for _, shard := range m.shards {
			if shard.member.Load() != nil {
				m.host.savePeerList(shard.getPeerListPath(), *shard.peers.Load())
			}
		}
	}
}

func (t *term) maintainSharedPeers() {
	for interval := minPeerListInterval; clock.Sleep(t.running, interval); interval = min(2*interval, maxSharingInterval) {
		t.sharePeerList()
	}
}

// sharePeerList sends the node's list on the links that have not carried it yet.
func (t *term) sharePeerList() {
	m, sharing := t.machine, &t.sharing
	sharing.mutex.Lock()
	defer sharing.mutex.Unlock()
	var list overlay.PeerList
	if t.primary.ReadNode(func(n *node.Node) { list = n.Overlay.ListPeers() }); len(list) == 0 { // it has not joined yet
		return
	}
	hasChanged := !list.HasSamePeers(*t.owner.peers.Swap(&list))
	sharing.links = slices.DeleteFunc(sharing.links, func(link *grouplink.Link) bool { return hasChanged || link.GetLifetime().Err() != nil })
	for _, other := range m.links.ListMachines() {
		if link := m.links.FindLink(other.ID); link != nil && !slices.Contains(sharing.links, link) {
			encoded, _ := list.MarshalBinary() // never fails
			link.SendDocument(t.owner.index, encoded)
			sharing.links = append(sharing.links, link)
		}
	}
}
