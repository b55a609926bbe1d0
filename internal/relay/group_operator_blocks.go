package relay

import (
	"cmp"
	"context"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/node"
)

// The first shard's log decides which senders the operator blocks, as on a single relay. Every other shard fetches that
// list when it is told of a change, and every blockFetchInterval in case that change was interrupted.
const blockFetchInterval = 10 * time.Second

const (
	callListBlocks  api.ShardCall[bool, []identity.AccountID] = "list-operator-blocks"
	callFetchBlocks api.ShardCall[bool, bool]                 = "fetch-operator-blocks"
)

// termAdministration is the api.Administration of one shard of a group.
type termAdministration struct {
	administration
	term       *term
	fetchMutex commitMutex // keeps an earlier list from replacing a later one
}

// SetBlocked runs at the first shard.
func (a *termAdministration) SetBlocked(ctx context.Context, sender string, isBlocked bool) error {
	if err := a.administration.SetBlocked(ctx, sender, isBlocked); err != nil {
		return err
	}
	_, failures := callFetchBlocks.InvokeAll(ctx, a.term.front, 0, true)
	return cmp.Or(failures...)
}

func (a *termAdministration) listHandlers() []api.ShardHandler {
	return []api.ShardHandler{
		callFindHandleUse.Bind(a.term.findHandleUse),
		callGetPairKeys.Bind(a.term.getPairKeys),
		callListBlocks.Bind(func(ctx context.Context, _ bool) ([]identity.AccountID, error) { return a.listBlocks(ctx) }),
		callFetchBlocks.Bind(func(ctx context.Context, _ bool) (bool, error) { return true, a.fetchBlocks(ctx, true) }),
	}
}

// listBlocks returns a committed list that no successor had changed at the time of the call.
func (a *termAdministration) listBlocks(ctx context.Context) ([]identity.AccountID, error) {
	s := a.term.primary
	if _, err := a.term.AwaitReadBarrier(ctx, 0); err != nil {
		return nil, err
	}
	return api.AwaitResult(ctx, s, func(now clock.Instant, service message.Service, done func([]identity.AccountID, error)) {
		ids, listError := s.node.Delivery.OperatorBlocks.ListIDs()
		service.AwaitCommit(now, func(err error) { done(ids, cmp.Or(listError, err)) })
	})
}

func (a *termAdministration) fetchBlocks(ctx context.Context, awaitsCommit bool) error {
	a.fetchMutex.Lock()
	defer a.fetchMutex.Unlock()
	s := a.term.primary
	expected, err := callListBlocks.Invoke(ctx, a.term.front, 0, true)
	var actual []identity.AccountID
	if s.ReadNode(func(n *node.Node) { actual, _ = n.Delivery.OperatorBlocks.ListIDs() }); err != nil || !awaitsCommit && slices.Equal(actual, expected) {
		return err
	}
	return api.AwaitCommit(ctx, s, func(now clock.Instant, _ message.Service, done func(error)) {
		s.node.Delivery.OperatorBlocks.Replace(now, expected, done)
	})
}

func (a *termAdministration) maintainBlocks() {
	for running := a.term.running; a.term.owner.index > 0 && clock.Sleep(running, blockFetchInterval); {
		_ = a.fetchBlocks(running, false) // the next round repeats it
	}
}
