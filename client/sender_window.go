package client

import (
	"container/list"
	"context"
	"sync"
)

// maxPendingMessages bounds the messages that a Sender has accepted and not yet completed.
const maxPendingMessages = 8192

// sendWindow counts the pending messages of a Sender. An account gets at most half of what the others leave, because
// the messages of one that the relay refuses stay pending for minutes. The zero value is ready for use, also concurrently.
type sendWindow struct {
	mutex      sync.Mutex
	totalCount int
	counts     map[string]int        // by account
	waiters    map[string]*list.List // by account; each element is a channel that is closed once its message is counted
}

// acquireSlot counts a message of account, unless ctx ends or stopped is closed first.
func (w *sendWindow) acquireSlot(ctx context.Context, stopped <-chan struct{}, account string) error {
	w.mutex.Lock()
	if w.counts == nil {
		w.counts, w.waiters = map[string]int{}, map[string]*list.List{}
	}
	if w.tryCountLocked(account) { // it has no waiter then
		w.mutex.Unlock()
		return nil
	}
	if w.waiters[account] == nil {
		w.waiters[account] = list.New()
	}
	granted, err := make(chan struct{}), ErrClosed
	waiter := w.waiters[account].PushBack(granted)
	w.mutex.Unlock()
	select {
	case <-granted:
		return nil
	case <-stopped:
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	select {
	case <-granted:
		return nil
	default:
		w.removeWaiterLocked(account, waiter)
		return err
	}
}

func (w *sendWindow) releaseSlot(account string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.totalCount--
	if w.counts[account]--; w.counts[account] == 0 {
		delete(w.counts, account)
	}
	for waiting, waiters := range w.waiters {
		for waiters.Len() > 0 && w.tryCountLocked(waiting) {
			close(w.removeWaiterLocked(waiting, waiters.Front()))
		}
		if w.totalCount == maxPendingMessages {
			return
		}
	}
}

func (w *sendWindow) tryCountLocked(account string) bool {
	hasSlot := w.counts[account] < maxPendingMessages-w.totalCount
	if hasSlot {
		w.counts[account]++
		w.totalCount++
	}
	return hasSlot
}

func (w *sendWindow) removeWaiterLocked(account string, waiter *list.Element) chan struct{} {
	granted := w.waiters[account].Remove(waiter).(chan struct{})
	if w.waiters[account].Len() == 0 {
		delete(w.waiters, account)
	}
	return granted
}
