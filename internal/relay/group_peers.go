package relay

import (
	"context"
	"encoding"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/group/grouplink"
	"mosaiccommons.example/hypermesh/internal/group/layout"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/overlay"
)

// The leader sends each shard's peer list and routes to the other machines, which stay linked to those peers for a takeover.
// The intervals between its checks for a change double from minPeerListInterval.
const maxSharingInterval = 8 * time.Second

// sharingTimeout is how long a shard that need not move goes on serving while those leave for its successor. It is enough for 30 MB.
const sharingTimeout = 5 * time.Second

// peerSharing is what a term has sent.
type peerSharing struct {
	mutex         sync.Mutex
	links         []*grouplink.Link // that have carried the present list
	routeLinks    []*grouplink.Link // and the routes of routeRevision
	routeRevision overlay.RouteRevision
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

// handleDocument takes a peer list or routes, and ignores what it cannot read. Like a missing file, that only costs time.
func (s *groupShard) handleDocument(encoded []byte) {
	var list overlay.PeerList
	if routes, err := overlay.ParseRouteSnapshot(encoded); err == nil {
		s.routes.Store(routes)
	} else if list.UnmarshalBinary(encoded) == nil {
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
		t.sharePeersAndRoutes(true)
	}
}

// sharePeersAndRoutes sends the node's list and routes on the links that have not carried them yet. A copy of the routes has
// megabytes and holds the node's mutex for some milliseconds, so with allowsNear the former ones stay while they are nearly current.
func (t *term) sharePeersAndRoutes(allowsNear bool) {
	sharing := &t.sharing
	sharing.mutex.Lock()
	defer sharing.mutex.Unlock()
	var isNear, hasNewRoutes bool
	list := *t.owner.peers.Load()
	t.primary.ReadNode(func(n *node.Node) {
		if isNear = allowsNear && len(list) > 0 && n.Overlay.GetRouteRevision().IsNear(sharing.routeRevision); !isNear {
			list = n.Overlay.ListPeers()
		}
	})
	if len(list) > 0 { // otherwise it has not joined yet
		sharing.links = t.sendToNewLinks(sharing.links, !isNear && !list.HasSamePeers(*t.owner.peers.Swap(&list)), list)
	}
	if !isNear {
		t.primary.ReadNode(func(n *node.Node) {
			if routes, revision := n.Overlay.SnapshotChangedRoutes(sharing.routeRevision); routes != nil {
				sharing.routeRevision, hasNewRoutes = revision, true
				t.owner.routes.Store(routes)
			}
		})
	}
	if routes := t.owner.routes.Load(); routes != nil {
		sharing.routeLinks = t.sendToNewLinks(sharing.routeLinks, hasNewRoutes, routes)
	}
}

// shareWithSuccessor gives the latest list and routes up to timeout to leave. Without them, successor exchanges with every peer.
func (t *term) shareWithSuccessor(successor layout.MachineID, timeout time.Duration) {
	t.sharePeersAndRoutes(false)
	if link := t.machine.links.FindLink(successor); link != nil {
		t.awaitSharing(link.IsSendingInBackground, timeout)
	}
}

// awaitSharing also returns once the machine drains, because a stop has no time for it.
func (t *term) awaitSharing(isSending func(shardIndex int) bool, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(t.running, timeout)
	defer cancel()
	for isWaiting := true; isWaiting; {
		isWaiting = isSending(t.owner.index) && !t.machine.isDraining.Load() && clock.Sleep(ctx, termPollInterval)
	}
}

// sendToNewLinks sends document on the links that are not in sent, or on all if it has changed. It returns those that have carried it.
func (t *term) sendToNewLinks(sent []*grouplink.Link, hasChanged bool, document encoding.BinaryMarshaler) []*grouplink.Link {
	sent = slices.DeleteFunc(sent, func(link *grouplink.Link) bool { return hasChanged || link.GetLifetime().Err() != nil })
	for _, other := range t.machine.links.ListMachines() {
		if link := t.machine.links.FindLink(other.ID); link != nil && !slices.Contains(sent, link) {
			link.SendInBackground(t.owner.index, document)
			sent = append(sent, link)
		}
	}
	return sent
}
