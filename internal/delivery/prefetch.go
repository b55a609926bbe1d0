package delivery

import (
	"mosaiccommons.example/hypermesh/internal/delivery/history"
	"mosaiccommons.example/hypermesh/internal/prefetch"
)

// prefetchForSubmission loads what saving a message touches, while its content is hashed.
func (e *Engine) prefetchForSubmission(key history.Key) {
	e.outbox.history.PrefetchSlot(key)
	e.outbox.spareMessages.prefetchNext()
	e.scheduler.spareConversations.prefetchNext()
	e.scheduler.spareDestinations.prefetchNext()
}

// prefetchForAnswer loads what a receipt touches, while its reply is decrypted.
func (e *Engine) prefetchForAnswer(c *conversation) {
	e.outbox.history.PrefetchSlot(c.newestKey)
	prefetch.StartLoad(c.destination)
	if c.queue.Len() > 0 {
		prefetch.StartLoad(c.queue.Front())
	}
	prefetch.StartLoad(c.sender.state)
}

func (l *freeList[T]) prefetchNext() {
	if len(l.items) > 0 {
		prefetch.StartLoad(l.items[len(l.items)-1])
	}
}
