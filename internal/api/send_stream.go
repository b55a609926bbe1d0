package api

import (
	"context"
	"errors"
	"hash/maphash"
	"net/http"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/ndjson"
)

// maxSuspendedPairs bounds sendStream.suspended. At the limit the stream ends.
const maxSuspendedPairs = 1 << 18

var (
	errPredecessorRefused = message.Refuse(codePredecessorRefused,
		`an earlier message to this recipient was refused; resend from that message on, with "resume": true on the first line`)
	errLineTooLong = message.Refuse(message.CodeTooLarge, "the line exceeds the limit of %d bytes; the stream ends here", ndjson.MaxLineSize)
)

var pairSeed = maphash.MakeSeed()

// sendLine is a decoded request line. Its strings alias the stream's read buffer.
type sendLine struct {
	request    client.SendRequest
	submission message.Submission
	token      message.TokenHash
	err        error
}

// sendStream is the state of the goroutine that reads a send stream.
type sendStream struct {
	backend Backend
	opener  caller
	results *resultQueue
	backlog backlogDetector
	lines   []sendLine
	batch   *resultBatch // receives the results of lines
	// suspended holds the hashes of the pairs whose latest line got a temporary refusal. The client
	// may have sent more lines since, and accepting one would reorder it with the resent line.
	suspended map[uint64]struct{}
}

func (h *Handler) serveSendStream(w http.ResponseWriter, r *http.Request, opener caller) error {
	backlog, err := newBacklogDetector(r)
	if err != nil {
		return err
	}
	if connection := findConnection(r); connection != nil {
		connection.enableReadAhead()
	}
	response := startResponseStream(w, r, ndjson.ContentType)
	defer response.close()
	reading, stopReading := context.WithCancel(h.running)
	defer stopReading()
	stream := &sendStream{backend: h.backend, opener: opener, results: newResultQueue(), backlog: backlog, suspended: map[uint64]struct{}{}}
	if response.writeBatch(nil) == nil {
		response.reader.Go(func() { stream.readRequests(reading, ndjson.NewReader(r.Body)) })
		h.writeResults(response, stream.results)
	}
	return nil
}

// writeResults returns once every line that was read has its result, or the client is gone.
func (h *Handler) writeResults(response *responseStream, results *resultQueue) {
	var output []byte
	var index uint64
	var shutdownExpired <-chan time.Time
	for shutdown := h.running.Done(); !results.isDrained(); output = output[:0] {
		select {
		case <-results.completed:
		case <-response.keepalive.C:
			response.extendWriteDeadline()
			output = append(releaseLargeBuffer(output), '\n')
		case <-shutdown:
			response.interruptReader()
			shutdown, shutdownExpired = nil, time.After(shutdownTimeout)
		case <-shutdownExpired:
			return
		}
		for batch := results.popCompleteBatch(); batch != nil; batch = results.popCompleteBatch() {
			output = h.appendResults(output, index, batch)
			index += uint64(batch.size)
			results.releaseBatch(batch)
			if len(output) >= maxIdleBufferSize {
				results.completed.notify()
				break
			}
		}
		if len(output) > 0 && response.writeBatch(output) != nil {
			return
		}
	}
}

func (h *Handler) appendResults(output []byte, firstIndex uint64, batch *resultBatch) []byte {
	for offset := range batch.size {
		if result, index := &batch.results[offset], firstIndex+uint64(offset); result.err == nil {
			output = appendSaved(output, index, &result.saved)
		} else {
			output = appendRefused(output, index, h.reportError(result.err))
		}
		output = append(output, '\n')
	}
	return output
}

func (s *sendStream) readRequests(ctx context.Context, reader *ndjson.Reader) {
	defer s.results.close()
	submitLines := s.submitLines
	var texts [][]byte
	for err := error(nil); err == nil && len(s.suspended) < maxSuspendedPairs; {
		texts, err = reader.ReadBatch(texts[:0], maxBatchSize)
		s.lines = slices.Grow(s.lines[:0], len(texts))[:len(texts)]
		for index, text := range texts {
			s.decodeLine(text, &s.lines[index])
		}
		if errors.Is(err, ndjson.ErrLineTooLong) {
			s.lines = append(s.lines, sendLine{err: errLineTooLong})
		}
		if len(s.lines) == 0 || s.results.window.Acquire(ctx, int64(len(s.lines))) != nil {
			return
		}
		s.batch = s.results.allocateBatch(len(s.lines))
		s.backend.Do(submitLines)
		s.results.pushBatch(s.batch)
	}
}

func (s *sendStream) decodeLine(text []byte, line *sendLine) {
	request := &line.request
	*request = client.SendRequest{}
	line.err = decodeSubmission(text, request, &request.Message, &line.submission)
	if request.From == "" {
		request.From = s.opener.handle
	} else if len(request.From) > maxHandleSize {
		line.err = message.Refuse(message.CodeInvalid, `field "from" must be the sender's handle`)
	}
	line.token = s.opener.selectToken(request.Token)
}

// selectToken returns the hash of a line's own token, or of the caller's if the line has none.
func (c *caller) selectToken(token string) message.TokenHash {
	if token == "" {
		return c.session.Token
	}
	return message.HashToken(token)
}

func (s *sendStream) submitLines(now clock.Instant, service message.Service) {
	backlogError := s.backlog.checkBatch(now)
	for index := range s.lines {
		line, result := &s.lines[index], &s.batch.results[index]
		key := maphash.Comparable(pairSeed, [2]string{line.request.From, line.request.To})
		var session message.Session
		if line.err == nil {
			line.err = backlogError
		}
		if line.err == nil {
			session, line.err = service.Authenticate(line.request.From, line.token)
		}
		if _, isSuspended := s.suspended[key]; isSuspended && line.request.Resume {
			delete(s.suspended, key)
		} else if isSuspended && line.err == nil {
			line.err = errPredecessorRefused
		}
		if result.err = line.err; line.err == nil {
			service.Submit(now, session, &line.submission, result.complete)
		} else {
			result.complete(message.Saved{}, line.err)
		}
		// Submit refuses during the call. A later CodeUnavailable concerns a message that is in the log in order.
		if result.err != nil && isTemporary(result.err) {
			s.suspended[key] = struct{}{}
		}
	}
}

// isTemporary reports whether err describes the relay's condition and not the request.
func isTemporary(err error) bool {
	refusal, ok := errors.AsType[*message.Refusal](err)
	return ok && refusal.Code.IsTemporary()
}
