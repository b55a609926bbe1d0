package grouplink

import (
	"context"
	"io"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
)

// maxDelayedWrites is far more than the writes of one round trip.
const maxDelayedWrites = 4096

// delayingWriter adds the latency of a test network. It passes writes straight to output until the first delay.
type delayingWriter struct {
	lifetime context.Context
	output   io.Writer
	getDelay func() time.Duration
	delayed  chan delayedWrite
}

type delayedWrite struct {
	data []byte
	due  time.Time
}

func (w *delayingWriter) Write(data []byte) (int, error) {
	delay := w.getDelay()
	if w.delayed == nil {
		if delay == 0 {
			return w.output.Write(data)
		}
		w.delayed = make(chan delayedWrite, maxDelayedWrites)
		go w.writeWhenDue()
	}
	select {
	case w.delayed <- delayedWrite{slices.Clone(data), time.Now().Add(delay)}:
	case <-w.lifetime.Done():
	}
	return len(data), nil
}

func (w *delayingWriter) writeWhenDue() {
	for {
		select {
		case next := <-w.delayed:
			clock.Sleep(w.lifetime, time.Until(next.due))
			_, _ = w.output.Write(next.data) // the link's reader notices a broken connection
		case <-w.lifetime.Done():
			return
		}
	}
}
