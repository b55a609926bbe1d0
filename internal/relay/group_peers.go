package relay

import (
	"maps"
	"path/filepath"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/group/grouplink"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/overlay"
)

// The leader sends its peer list to the other machines, which stay linked to those peers for a takeover.
// The intervals between its checks for a change double from minPeerListInterval.
const maxSharingInterval = 8 * time.Second

func (m *groupMachine) getPeerListPath() string {
	return filepath.Join(getGroupDataPath(m.host.getDataDirectory(), m.settings.Self.ID), peerListFile)
}

// handlePeerList is grouplink.Config.HandleDocument. Like a file, a list that cannot be read only costs time.
func (m *groupMachine) handlePeerList(encoded []byte) {
	var list overlay.PeerList
	if list.UnmarshalBinary(encoded) == nil {
		m.peers.Store(&list)
		m.host.primary.postCompletion(func(now clock.Instant) { m.host.primary.node.WarmLinks.SetList(now, list) })
	}
}

// maintainPeerList saves the list for a start of the whole group.
func (m *groupMachine) maintainPeerList() {
	for isRunning := true; isRunning; {
		isRunning = clock.Sleep(m.host.running, maxPeerListInterval)
		m.host.savePeerList(m.getPeerListPath(), *m.peers.Load())
	}
}

func (t *term) maintainSharedPeers() {
	for interval := minPeerListInterval; clock.Sleep(t.running, interval); interval = min(2*interval, maxSharingInterval) {
		t.sharePeerList()
	}
}

// sharePeerList sends the node's list on each link that has not carried it yet.
func (t *term) sharePeerList() {
	m, list := t.machine, overlay.PeerList(nil)
	t.primary.ReadNode(func(n *node.Node) { list = n.Overlay.ListPeers() })
	if len(list) == 0 { // it has not joined yet
		return
	}
	t.sharingMutex.Lock()
	defer t.sharingMutex.Unlock()
	if previous := m.peers.Swap(&list); t.informed == nil || !list.HasSamePeers(*previous) {
		t.informed = map[*grouplink.Link]bool{}
	}
	maps.DeleteFunc(t.informed, func(link *grouplink.Link, _ bool) bool { return link.GetLifetime().Err() != nil })
	for _, other := range m.links.ListMachines() {
		if link := m.links.FindLink(other.ID); link != nil && !t.informed[link] {
			encoded, _ := list.MarshalBinary() // never fails
			link.SendDocument(encoded)
			t.informed[link] = true
		}
	}
}
