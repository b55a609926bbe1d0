package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net/url"
	"strings"
	"sync"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/message"
)

// forwardedLine is a send that waits for an adopter.
type forwardedLine struct {
	destination message.Destination
	from, token string
	text        []byte
	result      *sendResult
}

// adoptedSends forwards the lines of a send stream whose senders are adopted, in order. The adopter suspends their pairs.
// Any failure ends the client's stream, and so no line overtakes a failed one.
type adoptedSends struct {
	owner *submitter

	mutex     sync.Mutex
	queue     []forwardedLine
	isWriting bool
	cause     error // of the failure
	streams   map[message.Destination]*adoptedSendStream
	cancel    context.CancelFunc
	ctx       context.Context
}

type adoptedSendStream struct {
	requests   io.Writer
	unanswered deque.Deque[*sendResult] // guarded by adoptedSends.mutex
}

// forwardLine takes a line that its shard has refused with cause, and reports whether it has copied it for an adopter.
// It does not block. A WebSocket ends instead, and is proxied when its client connects again.
func (s *adoptedSends) forwardLine(line *requestLine, cause error, result *sendResult) bool {
	refusal, token := findAdoption(cause), cmp.Or(line.request.Token, s.owner.opener.bearer)
	if refusal == nil || !refusal.CanForward {
		return false
	} else if s.owner.stream.format.hasOperations || token == "" {
		s.owner.stream.end(refusal)
		return false
	}
	s.addLine(forwardedLine{refusal.NewHome, strings.Clone(line.request.From), strings.Clone(token), bytes.Clone(line.text), result})
	return true
}

func (s *adoptedSends) addLine(added forwardedLine) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.cause != nil {
		added.result.complete(message.Saved{}, s.cause)
		return
	}
	if s.streams == nil {
		s.streams = map[message.Destination]*adoptedSendStream{}
		s.ctx, s.cancel = context.WithCancel(s.owner.opener.attachTo(s.owner.handler.draining))
	}
	if s.queue = append(s.queue, added); !s.isWriting {
		s.isWriting = true
		go s.writeQueue()
	}
}

// completeLine returns text, which is a valid send, with its sender and token, since the adopter's stream has another opener.
func completeLine(text []byte, from, token string) []byte {
	var members map[string]json.RawMessage
	_ = json.Unmarshal(text, &members)
	members["from"], members["token"] = appendValue(nil, from), appendValue(nil, token)
	var output bytes.Buffer
	encoder := json.NewEncoder(&output)
	encoder.SetEscapeHTML(false) // which could exceed the limit of a line
	_ = encoder.Encode(members)
	return output.Bytes()
}

func (s *adoptedSends) writeQueue() {
	for {
		s.mutex.Lock()
		taken := s.queue
		s.queue, s.isWriting = nil, len(taken) > 0
		s.mutex.Unlock()
		if len(taken) == 0 {
			return
		}
		texts := map[*adoptedSendStream][]byte{}
		for _, line := range taken {
			if stream := s.registerLine(line); stream != nil {
				texts[stream] = append(texts[stream], completeLine(line.text, line.from, line.token)...)
			}
		}
		for stream, text := range texts {
			_, _ = stream.requests.Write(text) // after an error the stream's end follows
		}
	}
}

// registerLine returns the stream that will answer line, or completes it.
func (s *adoptedSends) registerLine(line forwardedLine) *adoptedSendStream {
	stream, err := s.streams[line.destination], error(nil)
	if stream == nil {
		stream = &adoptedSendStream{}
		stream.requests, err = s.owner.handler.getAdopter(line.destination).openStream(s.ctx, "/v1/streams/messages", url.Values{}, line.from, line.token,
			func(lines []byte) { s.handleResults(stream, lines) }, func() { s.fail(errAdopterLost) })
	}
	if isTemporary(err) {
		s.fail(err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err = cmp.Or(s.cause, err); err != nil { // a permanent refusal concerns only this line's token
		line.result.complete(message.Saved{}, err)
		return nil
	}
	s.streams[line.destination] = stream
	stream.unanswered.PushBack(line.result)
	return stream
}

func (s *adoptedSends) handleResults(stream *adoptedSendStream, lines []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for line := range bytes.Lines(lines) {
		if start, end := bytes.IndexByte(line, ','), bytes.LastIndexByte(line, '}'); start >= 0 && end > start && stream.unanswered.Len() > 0 {
			result := stream.unanswered.PopFront()
			result.remoteMembers = append(result.remoteMembers, line[start:end]...)
			result.complete(message.Saved{}, nil)
		}
	}
}

func (s *adoptedSends) fail(cause error) {
	s.owner.stream.end(cause)
	s.cancel()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cause = cmp.Or(s.cause, cause)
	for _, stream := range s.streams {
		for stream.unanswered.Len() > 0 {
			stream.unanswered.PopFront().complete(message.Saved{}, errAdopterLost)
		}
	}
}

// close follows the last result.
func (s *adoptedSends) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.cancel != nil {
		s.cancel()
	}
}
