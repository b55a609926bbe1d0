package udp

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/counter"
	"mosaiccommons.example/hypermesh/internal/rawio"
)

// The test waits only on rawio timers, so the runtime's monitor thread is asleep when the backlog starts.
func TestSocketThatNeverEmptiesDoesNotStarveATimerOnOneProcessor(t *testing.T) {
	const idleDuration, maxBacklogDuration = 200 * time.Millisecond, 20 * time.Second
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	socket, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	sender, err := socket.NewSender(&counter.Set{})
	if err != nil {
		t.Fatal(err)
	}
	var hasBacklogStarted, hasExpired atomic.Bool
	var senderMutex sync.Mutex
	sendDatagrams := func(count int) {
		senderMutex.Lock()
		defer senderMutex.Unlock()
		for index := range count {
			sender.Reserve()
			sender.Commit(socket.LocalEndpoint(), 1+index) // rising sizes are not coalesced
		}
		sender.Flush()
	}
	timer, err := rawio.NewTimer(func() (suspend bool) {
		if hasBacklogStarted.Swap(true) {
			hasExpired.Store(true)
		} else {
			sendDatagrams(2 * receiveBatchSize)
		}
		return false
	})
	if err != nil {
		t.Fatal(err)
	}
	defer timer.Close()
	timer.Reset(idleDuration)

	var startedAt time.Time
	isStarved := false
	_ = socket.Receive(func(batch []Datagram, hasMore bool) { // returns once the deadline below is set
		if startedAt.IsZero() {
			startedAt = time.Now()
			timer.Reset(time.Millisecond)
		}
		isStarved = isStarved || time.Since(startedAt) > maxBacklogDuration
		if hasMore && !hasExpired.Load() && !isStarved {
			sendDatagrams(len(batch))
		} else {
			_ = socket.connection.SetReadDeadline(time.Now())
		}
	})
	if isStarved {
		t.Errorf("a timer of 1 ms did not expire during a backlog of %v", maxBacklogDuration)
	}
}
