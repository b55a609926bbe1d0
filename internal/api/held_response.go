package api

import (
	"io"
	"sync/atomic"
	"time"

	"mosaiccommons.example/hypermesh/internal/message"
)

const (
	// pauseTimeout is the silence after which a client is taken to wait for its results.
	pauseTimeout = time.Second
	// maxHoldDuration bounds the wait for results of a client that never pauses, and whose request may have no end.
	maxHoldDuration = 10 * time.Second
	// maxHeldSize holds the results of over 100,000 lines.
	maxHeldSize = 16 << 20
)

var errLineAfterResponse = message.RefuseTemporarily(message.CodeNotReady,
	"the line was read after the response had started, when a proxy can discard parts of a request; "+
		"the stream ends here, so resend this line and the later ones on a new one; "+openStreamAdvice)

// heldResponse is the carrier of a send stream without ndjson.Opening.
//
// Once a response starts, a half-duplex proxy discards parts of the request, and the rest looks like a valid
// stream: results would answer other lines, and the halves of two lines would form a message. Nothing in a request
// proves that there is no such proxy. So every accepted line is read before the first byte of the response is
// written. Lines are submitted as they arrive, and only their results are held.
//
// The timeouts decide only how many lines a stream carries. Safety does not depend on them.
type heldResponse struct {
	carrier
	reservation *reservation // is charged for held
	// isReleased is set before the first write to carrier.
	isReleased atomic.Bool
	held       []byte // guarded by the mutex of the stream
}

func (c *heldResponse) writeBatch(batch []byte) error {
	if !c.isReleased.Load() && len(c.held)+len(batch) <= maxHeldSize && c.reservation.tryAddCharge(len(batch)) {
		c.held = append(c.held, batch...)
		return nil
	}
	c.isReleased.Store(true)
	if c.held != nil {
		batch, c.held = append(c.held, batch...), nil
	}
	return c.carrier.writeBatch(batch)
}

// submitLines submits the lines of body that precede the response, and refuses the next one. The response
// starts when body ends or pauses or, unless hasKnownLength, after maxHoldDuration.
func (c *heldResponse) submitLines(lines *submitter, body io.Reader, hasKnownLength bool) {
	release := func() {
		c.isReleased.Store(true)
		lines.stream.writeBatch(nil)
	}
	if !hasKnownLength {
		defer time.AfterFunc(maxHoldDuration, release).Stop()
	}
	pause := time.AfterFunc(pauseTimeout, release)
	defer pause.Stop()
	// A release that follows this check also follows the read of the batch, so it cannot have damaged it.
	_ = submitBody(lines, pauseReader{body, pause}, func() bool { return !c.isReleased.Load() })
	release()
}

// pauseReader runs timer only while a read is blocked, so the relay's own delays do not count as a pause.
type pauseReader struct {
	source io.Reader
	timer  *time.Timer
}

func (r pauseReader) Read(buffer []byte) (int, error) {
	r.timer.Reset(pauseTimeout)
	defer r.timer.Stop()
	return r.source.Read(buffer)
}
