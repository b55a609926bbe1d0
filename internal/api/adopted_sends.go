package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/url"
	"sync"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/internal/message"
)

// forwardedLine is a send that waits for an adopter. It holds a reference to its batch, which thus stays charged to the opener.
type forwardedLine struct {
	*requestLine
	batch  *lineBatch
	result *sendResult
	target *adopter // nil until resolveDenials, if this relay does not know the token
	cause  error    // its shard's refusal
}

// adoptedSends forwards the lines of a send stream whose senders are adopted, in order. The adopter suspends their pairs.
// Any failure ends the client's stream, and so no line overtakes a failed one.
type adoptedSends struct {
	owner  *submitter
	socket *adoptedSocket // nil unless the stream is a WebSocket whose opener is adopted
	// deferral is the temporary refusal of a line with an unknown token. Only writeQueue uses it.
	deferral error

	mutex     sync.Mutex
	queue     []forwardedLine
	isWriting bool
	cause     error // of the failure
	streams   map[*adopter]*adoptedSendStream
	cancel    context.CancelFunc
	ctx       context.Context
}

type adoptedSendStream struct {
	requests   io.Writer
	unanswered deque.Deque[*sendResult] // guarded by adoptedSends.mutex
}

// authenticateLineLocked is authenticateLocked, but leaves a handle that may change to the adopter of its present account. Other
// requests get there after every shard has denied their token. A line cannot wait for that, since its pair would be suspended.
func authenticateLineLocked(service message.Service, line *requestLine) (message.Session, error) {
	session, err := authenticateLocked(service, line.request.From, line.token)
	if errors.Is(err, message.ErrTokenNotOnShard) {
		id, _, _ := service.ResolveAccountName(line.request.From)
		if _, errByID := service.Authenticate(id.String(), line.token); findAdoption(errByID) != nil {
			return session, errByID
		}
	}
	return session, err
}

// forwardLine reports whether it has taken a line of batch, which its shard has refused with cause. It does not block.
func (s *adoptedSends) forwardLine(batch *lineBatch, line *requestLine, cause error, result *sendResult) bool {
	h, added := s.owner.handler, forwardedLine{requestLine: line, batch: batch, result: result, cause: cause}
	switch refusal := findAdoption(cause); {
	case refusal != nil && refusal.CanForward && s.selectToken(line) == "": // the machine of the opener runs an earlier release
		s.owner.stream.end(refusal)
		return false
	case refusal != nil && refusal.CanForward:
		added.target = h.getAdopter(refusal.NewHome)
	case h.config.FindAdopter == nil || !message.HasCode(cause, message.CodeUnauthorized):
		return false
	}
	s.addLine(added)
	return true
}

func (s *adoptedSends) selectToken(line *requestLine) string {
	return cmp.Or(line.request.Token, s.owner.opener.bearer)
}

func (s *adoptedSends) addLine(added forwardedLine) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.cause != nil {
		added.result.complete(message.Saved{}, s.cause)
		return
	}
	if s.streams == nil {
		s.streams = map[*adopter]*adoptedSendStream{}
		s.ctx, s.cancel = context.WithCancel(s.owner.opener.attachTo(s.owner.handler.draining))
	}
	added.batch.referenceCount.Add(1)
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
	delete(members, "op") // of a WebSocket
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
		s.resolveDenials(taken)
		texts := map[*adoptedSendStream][]byte{}
		for _, line := range taken {
			if line.target == nil {
				line.result.complete(message.Saved{}, line.cause)
			} else if stream := s.registerLine(line); stream != nil {
				texts[stream] = append(texts[stream], completeLine(line.text, line.request.From, s.selectToken(line.requestLine))...)
			}
		}
		for stream, text := range texts {
			_, _ = stream.requests.Write(text) // after an error the stream's end follows
		}
		for _, line := range taken {
			line.batch.releaseReference()
		}
	}
}

// resolveDenials gives each line with an unknown token its adopter, or else a cause that has passed the gate.
func (s *adoptedSends) resolveDenials(lines []forwardedLine) {
	h, confirmations := s.owner.handler, map[*shardQueue]error{}
	var denied []*forwardedLine
	for index := range lines {
		if lines[index].target == nil {
			denied = append(denied, &lines[index])
		}
	}
	h.resolveRefusals(len(denied), func(index int) error { return denied[index].cause })
	destination := h.getKnownAdopter().Load()
	for _, line := range denied {
		queue := h.findShard(line.request.From)
		if _, isAsked := confirmations[queue]; !isAsked {
			confirmations[queue] = queue.gate.awaitConfirmation(s.ctx, denialAnswer, nil)
		}
		switch line.cause = cmp.Or(confirmations[queue], removeShardRefusal(line.cause)); {
		case isTemporary(line.cause):
			s.deferral = line.cause
		case destination == nil || !mayBeAdoptersToken(line.cause):
		case s.deferral != nil: // the adopter could save this line before the repetition of that one
			line.cause = s.deferral
			s.fail(s.deferral)
		default:
			line.target = h.getAdopter(*destination)
		}
	}
}

// registerLine returns the stream that will answer line, or completes it.
func (s *adoptedSends) registerLine(line forwardedLine) *adoptedSendStream {
	stream, err := s.streams[line.target], error(nil)
	name, token, isOpener := line.target.selectOpener(&s.owner.opener, line.request.From, s.selectToken(line.requestLine))
	if stream == nil {
		stream = &adoptedSendStream{}
		handleLines, handleEnd := func(lines []byte) { s.handleResults(stream, lines) }, func() { s.fail(errAdopterLost) }
		isSocket := s.owner.stream.format.hasOperations
		if isSocket {
			stream.requests, err = line.target.openSendSocket(s.ctx, name, token, handleLines, handleEnd)
		}
		if !isSocket || message.HasCode(err, codeUpgradeRequired) {
			stream.requests, err = line.target.openStream(s.ctx, "/v1/streams/messages", url.Values{}, name, token, handleLines, handleEnd)
		}
	}
	if isTemporary(err) || err != nil && isOpener {
		s.fail(err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err = cmp.Or(s.cause, err); err != nil { // a permanent refusal concerns only this line's token
		line.result.complete(message.Saved{}, err)
		return nil
	}
	s.streams[line.target] = stream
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
	s.socket.close()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.cancel != nil {
		s.cancel()
	}
}
