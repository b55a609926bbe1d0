package relay

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"mosaiccommons.example/hypermesh/internal/atomicfile"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/overlay"
	"mosaiccommons.example/hypermesh/internal/smallfile"
)

const (
	// The peer lists are compared with the saved ones at intervals that double between these bounds, and when the relay stops.
	minPeerListInterval = time.Second
	maxPeerListInterval = time.Minute
	maxPeerListFileSize = 16 << 20
)

func (r *Relay) getPeerListPath(shardIndex int) string {
	return filepath.Join(getShardPath(r.getDataDirectory(), shardIndex), peerListFile)
}

// readPeerList ignores a missing or damaged file, because the list only makes a start faster.
func readPeerList(path string) (list overlay.PeerList) {
	if data, err := smallfile.ReadAtMost(path, maxPeerListFileSize); err == nil {
		_ = list.UnmarshalBinary(data)
	}
	return list
}

// maintainPeerLists saves the peer list of each shard for its next start.
func (r *Relay) maintainPeerLists(ctx context.Context) {
	for interval, isRunning := minPeerListInterval, true; isRunning; {
		isRunning = clock.Sleep(ctx, interval)
		areAllJoined := true
		for _, s := range r.listShards() {
			var list overlay.PeerList
			s.ReadNode(func(n *node.Node) { list, areAllJoined = n.Overlay.ListPeers(), areAllJoined && n.Overlay.IsJoined() })
			r.savePeerList(r.getPeerListPath(s.index), list)
		}
		if areAllJoined {
			interval = min(2*interval, maxPeerListInterval)
		}
	}
}

// savePeerList keeps the saved list if list is empty or has the same peers.
func (r *Relay) savePeerList(path string, list overlay.PeerList) {
	if len(list) == 0 || list.HasSamePeers(readPeerList(path)) {
		return
	}
	err := atomicfile.Write(path, 0o600, func(file *os.File) error {
		data, _ := list.MarshalBinary() // never fails
		_, err := file.Write(data)
		return err
	})
	if err != nil {
		r.logger.Warn("the peer list was not saved", "path", path, "error", err)
	}
}
