package relay

import "sync"

// commitMutex is a mutex whose holder may wait for a commit or a timeout. Its waiters block on a channel, because a
// goroutine that waits for a sync.Mutex keeps the virtual time of testing/synctest from advancing. The zero value is unlocked.
type commitMutex struct {
	initialization sync.Once
	holders        chan struct{} // of capacity 1
}

func (m *commitMutex) Lock() {
	m.initialization.Do(func() { m.holders = make(chan struct{}, 1) })
	m.holders <- struct{}{}
}

func (m *commitMutex) Unlock() { <-m.holders }
