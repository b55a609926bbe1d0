package relay

import (
	"maps"
	"path/filepath"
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
	sent  map[sentPeerList]bool // for the present lists
}

type sentPeerList struct {
	link       *grouplink.Link
	shardIndex int
}

func (m *groupMachine) getPeerListPath(shardIndex int) string {
	return filepath.Join(m.getDataPath(shardIndex), peerListFile)
}

func (m *groupMachine) updateWarmLinks(now clock.Instant) {
	var all overlay.PeerList
	for index := range m.peers {
		if list := m.peers[index].Load(); list != nil {
			all = append(all, *list...)
		}
	}
	m.host.primary.node.WarmLinks.SetList(now, all)
}

// handlePeerList is grouplink.Config.HandleDocument. Like a file, a list that cannot be read only costs time.
func (m *groupMachine) handlePeerList(shardIndex int, encoded []byte) {
	var list overlay.PeerList
	if shardIndex < len(m.peers) && list.UnmarshalBinary(encoded) == nil {
		m.peers[shardIndex].Store(&list)
		m.host.primary.postCompletion(m.updateWarmLinks)
	}
}

// maintainPeerLists saves the lists for a start of the whole group.
func (m *groupMachine) maintainPeerLists() {
	for isRunning := true; isRunning; {
		isRunning = clock.Sleep(m.host.running, maxPeerListInterval)
		for index := range m.peers {
			m.host.savePeerList(m.getPeerListPath(index), *m.peers[index].Load())
		}
	}
}

func (t *term) maintainSharedPeers() {
	for interval := minPeerListInterval; clock.Sleep(t.running, interval); interval = min(2*interval, maxSharingInterval) {
		t.sharePeerLists()
	}
}

// sharePeerLists sends each node's list on the links that have not carried it yet.
func (t *term) sharePeerLists() {
	m, sharing := t.machine, &t.sharing
	sharing.mutex.Lock()
	defer sharing.mutex.Unlock()
	if sharing.sent == nil {
		sharing.sent = map[sentPeerList]bool{}
	}
	for index, part := range t.parts {
		var list overlay.PeerList
		if part.ReadNode(func(n *node.Node) { list = n.Overlay.ListPeers() }); len(list) == 0 { // it has not joined yet
			continue
		}
		hasChanged := !list.HasSamePeers(*m.peers[index].Swap(&list))
		maps.DeleteFunc(sharing.sent, func(sent sentPeerList, _ bool) bool {
			return hasChanged && sent.shardIndex == index || sent.link.GetLifetime().Err() != nil
		})
		for _, other := range m.links.ListMachines() {
			if link := m.links.FindLink(other.ID); link != nil && !sharing.sent[sentPeerList{link, index}] {
				encoded, _ := list.MarshalBinary() // never fails
				link.SendDocument(index, encoded)
				sharing.sent[sentPeerList{link, index}] = true
			}
		}
	}
}
