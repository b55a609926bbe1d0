package api

import (
	"context"
	"errors"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/message"
)

const (
	// maxBatchSize is the most lines or events in one call of a Shard, which bounds the mutex hold time.
	maxBatchSize = 256
	// stallTimeout ends the stream of a client that has stopped reading. The write deadline is
	// extended once every deadlineResolution, which saves a timer update for each batch.
	stallTimeout       = 75 * time.Second
	deadlineResolution = 5 * time.Second
	// mergeHorizon is several batch intervals. Writes that are further apart could not have shared one.
	mergeHorizon = 50 * time.Millisecond
)

var errShuttingDown = message.Refuse(message.CodeNotReady, "the relay is shutting down")

// signal wakes one goroutine. Notifications that precede its next wait are merged.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// carrier is the HTTP response or WebSocket below a stream. Its methods ignore errors from setting
// a deadline, which mean that the connection is closed: the next read or write reports that.
type carrier interface {
	writeBatch(batch []byte) error
	setWriteDeadline(deadline time.Time)
	// interruptRead makes the current and later reads of the request fail.
	interruptRead()
}

// stream is output without a time limit. Any goroutine can write to it, and none waits on its behalf.
type stream struct {
	handler *Handler
	format  *framing
	// ctx ends when the stream must. If its cause is a refusal, that is the last event.
	ctx context.Context
	end context.CancelCauseFunc
	// gate is the opener's, and confirms that refusal. It is nil if only a malformed request or a temporary refusal can be the cause.
	gate *gate

	mutex                 sync.Mutex // held during a write
	carrier               carrier
	keepalive             *time.Timer
	writtenAt, extendedAt time.Time
	isBroken              bool

	interruptMutex sync.Mutex
	interruptible  carrier // nil once the stream is closed
}

func (h *Handler) openStream(below carrier, format *framing) *stream {
	s := &stream{handler: h, format: format, carrier: below, interruptible: below}
	s.ctx, s.end = context.WithCancelCause(h.running)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.keepalive = time.AfterFunc(format.keepaliveInterval, s.writeKeepalive)
	context.AfterFunc(s.ctx, func() { s.interruptRead(false) })
	return s
}

func (s *stream) interruptRead(isLast bool) {
	s.interruptMutex.Lock()
	defer s.interruptMutex.Unlock()
	if s.interruptible != nil {
		s.interruptible.interruptRead()
	}
	if isLast {
		s.interruptible = nil
	}
}

// writeBatch ends the stream if the write fails.
func (s *stream) writeBatch(batch []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writeLocked(batch)
}

func (s *stream) writeLocked(batch []byte) {
	if s.isBroken {
		return
	}
	now := time.Now()
	if now.Sub(s.writtenAt) > mergeHorizon {
		s.handler.config.ExchangeCount.Add(1)
	}
	s.writtenAt = now
	if s.writtenAt.Sub(s.extendedAt) > deadlineResolution {
		s.extendedAt = s.writtenAt
		s.carrier.setWriteDeadline(s.writtenAt.Add(stallTimeout))
	}
	if err := s.carrier.writeBatch(batch); err != nil {
		s.isBroken = true
		s.end(err)
	}
}

func (s *stream) writeKeepalive() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.writtenAt) >= s.format.keepaliveInterval {
		s.writeLocked([]byte(s.format.keepalive))
	}
	if !s.isBroken {
		s.keepalive.Reset(s.format.keepaliveInterval - time.Since(s.writtenAt))
	}
}

// close writes the last event, if there is one. The carrier is not used afterwards.
func (s *stream) close() {
	s.end(nil)
	s.interruptRead(true)
	var lastEvent []byte
	cause := context.Cause(s.ctx)
	if _, isRefusal := errors.AsType[*message.Refusal](cause); isRefusal && s.format.hasEvents {
		if s.gate != nil {
			cause = s.gate.confirmRefusal(s.handler.draining, cause)
		}
		lastEvent = s.format.appendControl(nil, client.Event{Type: client.EventError, Error: s.handler.reportError(cause)})
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if lastEvent != nil {
		s.writeLocked(lastEvent)
	}
	s.isBroken = true
	s.keepalive.Stop()
}
