package relay

import (
	"context"
	"encoding"
	"log/slog"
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
	minPeerListInterval      = time.Second
	maxPeerListInterval      = time.Minute
	maxPeerListFileSize      = 16 << 20
	maxRouteSnapshotFileSize = 256 << 20
)

func (r *Relay) getShardFilePath(shardIndex int, name string) string {
	return filepath.Join(getShardPath(r.getDataDirectory(), shardIndex), name)
}

// readPeerList ignores a missing or damaged file, because the list only makes a start faster.
func readPeerList(path string) (list overlay.PeerList) {
	if data, err := smallfile.ReadAtMost(path, maxPeerListFileSize); err == nil {
		_ = list.UnmarshalBinary(data)
	}
	return list
}

// readRouteSnapshot returns nil for a missing or damaged file.
func readRouteSnapshot(path string) *overlay.RouteSnapshot {
	data, err := smallfile.ReadAtMost(path, maxRouteSnapshotFileSize)
	if err != nil {
		return nil
	}
	if routes, err := overlay.ParseRouteSnapshot(data); err == nil {
		return routes
	}
	return nil
}

// maintainPeerLists saves the peer list of each shard for its next start, and the routes of a bulk one.
func (r *Relay) maintainPeerLists(ctx context.Context) {
	savedRevisions := map[int]overlay.RouteRevision{} // by shard index
	for interval, isRunning := minPeerListInterval, true; isRunning; {
		isRunning = clock.Sleep(ctx, interval)
		areAllJoined := true
		for _, s := range r.listShards() {
			var list overlay.PeerList
			var routes *overlay.RouteSnapshot
			s.ReadNode(func(n *node.Node) {
				list, areAllJoined = n.Overlay.ListPeers(), areAllJoined && n.Overlay.IsJoined()
				routes, savedRevisions[s.index] = n.Overlay.SnapshotChangedRoutes(savedRevisions[s.index])
			})
			r.savePeerList(r.getShardFilePath(s.index, peerListFile), list)
			if routes != nil {
				saveStartHint(r.logger, r.getShardFilePath(s.index, routeSnapshotFile), routes)
			}
		}
		if areAllJoined {
			interval = min(2*interval, maxPeerListInterval)
		}
	}
}

// savePeerList keeps the saved list if list is empty or has the same peers.
func (r *Relay) savePeerList(path string, list overlay.PeerList) {
	if len(list) > 0 && !list.HasSamePeers(readPeerList(path)) {
		saveStartHint(r.logger, path, list)
	}
}

func saveStartHint(logger *slog.Logger, path string, hint encoding.BinaryMarshaler) {
	err := atomicfile.Write(path, 0o600, func(file *os.File) error {
		data, _ := hint.MarshalBinary() // never fails
		_, err := file.Write(data)
		return err
	})
	if err != nil {
		logger.Warn("a file that makes the next start faster was not saved", "path", path, "error", err)
	}
}
