package command

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestTransferWindowFillsTheLinkAndKeepsTransfersShort(t *testing.T) {
	const accountCount, accountBytes, commitTime = 2000, 160_000, 300 * time.Millisecond
	for _, bytesPerSecond := range []int64{625_000, 2_500_000, 25_000_000} {
		synctest.Test(t, func(t *testing.T) {
			window, start, sendingTime := newTransferWindow(), time.Now(), time.Duration(accountBytes*int64(time.Second)/bytesPerSecond)
			var transfers sync.WaitGroup
			linkFreeAt, longest := start, time.Duration(0)
			for range accountCount {
				endTransfer := window.beginTransfer(accountBytes)
				duration := max(0, time.Until(linkFreeAt)) + sendingTime
				linkFreeAt, longest = time.Now().Add(duration), max(longest, duration+commitTime)
				transfers.Go(func() {
					time.Sleep(duration + commitTime)
					endTransfer()
				})
			}
			transfers.Wait()
			if elapsed, least := time.Since(start), accountCount*sendingTime; longest > 2*time.Second || elapsed > least*5/4 {
				t.Errorf("at %d bytes/s the longest transfer took %v and all took %v, expected at most 2s, and about %v", bytesPerSecond, longest, elapsed, least)
			}
		})
	}
}
