package command

import (
	"sync"
	"time"
)

const (
	// transferTime is about how long a transfer takes once the link is saturated.
	transferTime = time.Second
	// minWindowBytes takes under 2 s on the slowest uplink that a relay may have.
	minWindowBytes = 1 << 20
	// transferOverheadBytes covers an empty account's export and requests.
	transferOverheadBytes = 2 << 10
)

// transferWindow limits the bytes in transit to those that were completed in the last transferTime. An account is offline
// while it is in transit, and concurrent transfers share the link, so more of them would only keep each offline for longer.
// The zero value is not valid.
type transferWindow struct {
	changed                      *sync.Cond
	transitBytes, completedBytes int64
}

func newTransferWindow() *transferWindow {
	return &transferWindow{changed: sync.NewCond(&sync.Mutex{})}
}

// beginTransfer waits until the window has room for an account with storedBytes, or is empty.
func (w *transferWindow) beginTransfer(storedBytes int64) (endTransfer func()) {
	size := storedBytes + transferOverheadBytes
	w.changed.L.Lock()
	defer w.changed.L.Unlock()
	for w.transitBytes > 0 && w.transitBytes+size > max(minWindowBytes, w.completedBytes) {
		w.changed.Wait()
	}
	w.transitBytes += size
	return func() {
		w.addBytes(-size, size)
		time.AfterFunc(transferTime, func() { w.addBytes(0, -size) })
	}
}

func (w *transferWindow) addBytes(transitBytes, completedBytes int64) {
	w.changed.L.Lock()
	defer w.changed.L.Unlock()
	w.transitBytes, w.completedBytes = w.transitBytes+transitBytes, w.completedBytes+completedBytes
	w.changed.Broadcast()
}
