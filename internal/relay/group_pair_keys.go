package relay

import (
	"context"
	"time"

	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/sealing"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
	"mosaiccommons.example/hypermesh/internal/store"
)

// A key agreement costs almost as much as the rest of a message, so a new leader without its predecessor's pair keys would lose
// capacity just when it has a backlog. A release that derives or names the keys otherwise must use another call.
const callGetPairKeys api.ShardCall[sealing.KeyCursor, sealing.KeyUpdate] = "get-pair-keys"

var errNoLongerLeading = message.RefuseTemporarily(message.CodeNotReady, "this machine no longer leads the shard")

const (
	// A follower checks every pairKeyInterval whether the log has grown by pairKeyLogBytes since it had all keys. That is about 150
	// messages, so the calls' own bytes are 1% of the log's, and an idle shard makes none.
	pairKeyInterval                = 500 * time.Millisecond
	pairKeyLogBytes store.Position = 64 << 10
	// pairKeyPartInterval limits a copy of the whole cache to 5 MB/s.
	pairKeyPartInterval = 20 * time.Millisecond
)

// replicatePairKeys runs until ctx ends.
func (t *term) replicatePairKeys(ctx context.Context) {
	var duePosition store.Position
	for isRunning := true; isRunning; isRunning = clock.SleepUntilTick(ctx, pairKeyInterval) {
		if committed := t.member.GetStatus().Committed; committed >= duePosition && t.fetchPairKeys(ctx) {
			duePosition = committed + pairKeyLogBytes
		}
	}
}

// fetchPairKeys fails without a leader, or if that runs a release without the call.
func (t *term) fetchPairKeys(ctx context.Context) (isComplete bool) {
	for {
		update, err := callGetPairKeys.Invoke(ctx, t.front, t.owner.index, t.pairKeys.GetCursor())
		if err != nil {
			return false
		}
		if t.pairKeys.ApplyUpdate(update); update.IsComplete || !clock.Sleep(ctx, pairKeyPartInterval) {
			return update.IsComplete
		}
	}
}

func (t *term) getPairKeys(_ context.Context, cursor sealing.KeyCursor) (update sealing.KeyUpdate, err error) {
	t.primary.ReadNode(func(n *node.Node) {
		if t.running.Err() != nil { // the engine may have returned the keys, and a follower must not copy its empty cache
			err = errNoLongerLeading
		} else {
			update = n.Delivery.GetKeyUpdate(cursor)
		}
	})
	return update, err
}

// lendPairKeys gives the keys to the engine until the term ends. The next term then follows with them.
func (t *term) lendPairKeys() {
	swapKeys := func() {
		t.primary.ReadNode(func(*node.Node) { t.standby.SwapKeyCache(t.systemClock.readClock(), t.pairKeys) })
	}
	swapKeys()
	t.cleanups = append(t.cleanups, swapKeys)
}
