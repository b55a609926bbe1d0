package delivery

import (
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/delivery/record"
)

// CommitBarrier appends a record that changes nothing, and calls done as a message.Service would. A replica takes
// it only if it has no later state of this relay. It must not be called before Recover.
func (e *Engine) CommitBarrier(now clock.Instant, done func(error)) {
	e.events.appendRecord(now, &record.Record{Kind: record.KindHistory}, true)
	e.events.awaitCommit(now, completion{done: done})
}
