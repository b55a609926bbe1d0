package relay

import (
	"context"
	"time"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// transferWaitTimeout is how long a command waits for a transfer of its account before it is refused.
const transferWaitTimeout = 15 * time.Second

// lockAccount locks changeMutex once no transfer of id is in progress. After an error it is not locked.
func (a *administration) lockAccount(ctx context.Context, id identity.AccountID) error {
	ctx, cancel := context.WithTimeout(ctx, transferWaitTimeout)
	defer cancel()
	for {
		a.changeMutex.Lock()
		ended := a.transfers[id]
		if ended == nil {
			return nil
		}
		a.changeMutex.Unlock()
		select {
		case <-ended:
		case <-ctx.Done():
			return message.RefuseTemporarily(message.CodeNotReady, "account %s is being imported, or moved between shards", id)
		}
	}
}

// runTransfer calls transfer, whose duration grows with the data of ids, and meanwhile admits commands for all other
// accounts. The caller holds changeMutex before and afterwards, and none of ids is in another transfer.
func (a *administration) runTransfer(transfer func() error, ids ...identity.AccountID) error {
	if a.transfers == nil {
		a.transfers = map[identity.AccountID]chan struct{}{}
	}
	ended := make(chan struct{})
	for _, id := range ids {
		a.transfers[id] = ended
	}
	a.changeMutex.Unlock()
	defer func() {
		a.changeMutex.Lock()
		for _, id := range ids {
			delete(a.transfers, id)
		}
		close(ended)
	}()
	return transfer()
}
