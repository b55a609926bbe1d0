package client

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestWindowServesEveryWaiterAndKeepsNoState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var window sendWindow
		var callers sync.WaitGroup
		for index := range 3 * maxPendingMessages {
			callers.Go(func() {
				account, timeout := strconv.Itoa(index%7), []time.Duration{time.Hour, time.Second}[index%2]
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				if err := window.acquireSlot(ctx, nil, account); err == nil {
					time.Sleep(time.Second)
					window.releaseSlot(account)
				} else if timeout == time.Hour || !errors.Is(err, context.DeadlineExceeded) {
					t.Errorf("acquireSlot with a timeout of %s returned %v", timeout, err)
				}
			})
		}
		synctest.Wait()
		window.mutex.Lock()
		if window.totalCount > maxPendingMessages || window.totalCount < maxPendingMessages/2 {
			t.Errorf("the window counts %d messages, expected at least half of its limit of %d", window.totalCount, maxPendingMessages)
		}
		window.mutex.Unlock()
		if callers.Wait(); window.totalCount+len(window.counts)+len(window.waiters) > 0 {
			t.Errorf("the idle window has the counts %v and the waiters %v", window.counts, window.waiters)
		}
	})
}
