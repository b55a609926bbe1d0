package api

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/gammazero/deque"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/message"
)

const (
	// adopterSilenceTimeout is two keepalive intervals and a margin.
	adopterSilenceTimeout = 2*responseKeepaliveInterval + 5*time.Second
	// maxAdopterLineSize exceeds that of any event.
	maxAdopterLineSize = 1 << 20
)

// openStream opens a stream as the account name, and returns its request body. It passes the adopter's lines, several at a
// time, to handleLines, and then calls handleEnd. Both run on one goroutine. The stream ends with ctx.
func (a *adopter) openStream(ctx context.Context, path string, query url.Values, name, token string, handleLines func([]byte), handleEnd func()) (io.Writer, error) {
	ctx, cancel := context.WithCancel(ctx)
	watchdog := time.AfterFunc(adopterSilenceTimeout, cancel)
	reader, writer := io.Pipe()
	context.AfterFunc(ctx, func() { reader.Close() })
	query.Set("account", name)
	response, err := a.openRequest(ctx, http.MethodPost, path+"?"+query.Encode(), token, io.MultiReader(strings.NewReader(strings.Repeat("\n", openingLineCount)), reader))
	if err != nil {
		watchdog.Stop()
		cancel()
		return nil, err
	}
	go func() {
		defer handleEnd()
		defer response.Close()
		defer cancel()
		defer watchdog.Stop()
		lines := bufio.NewScanner(response)
		lines.Buffer(nil, maxAdopterLineSize)
		lines.Split(func(data []byte, _ bool) (int, []byte, error) {
			if size := bytes.LastIndexByte(data, '\n') + 1; size > 0 {
				return size, data[:size], nil
			}
			return 0, nil, nil // a line that the end has cut off is dropped
		})
		for lines.Scan() {
			watchdog.Stop() // a slow client is not a silent adopter
			handleLines(lines.Bytes())
			watchdog.Reset(adopterSilenceTimeout)
		}
	}()
	return writer, nil
}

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
		s.ctx, s.cancel = context.WithCancel(s.owner.handler.draining)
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

// adoptedEvents forwards the commands of an event stream for adopted accounts, and their events back. eventStream.mutex guards it.
type adoptedEvents struct {
	query      url.Values
	streams    map[message.Destination]io.Writer
	subscribed map[string]io.Writer // by name

	hasAdopter bool
	checkedAt  time.Time
}

// mayForward spares the subscriptions that wait for a recovering shard a turn each at its mutex.
func (a *adoptedEvents) mayForward(h *Handler) bool {
	if !a.hasAdopter && h.config.FindAdopter != nil && time.Since(a.checkedAt) >= waitingRetryInterval {
		a.hasAdopter, a.checkedAt = h.config.FindAdopter().IsAdoption, time.Now()
	}
	return a.hasAdopter
}

// forwardCommand takes a command that no shard has applied, and reports whether it was an adopted account's.
func (a *adoptedEvents) forwardCommand(s *eventStream, command *streamCommand) bool {
	if !a.mayForward(s.handler) {
		return false
	}
	forwarded, requests := command.StreamCommand, a.subscribed[command.Account]
	switch command.Operation {
	case client.OperationSubscribe:
		refusal, _ := s.handler.queryAdoption(command.Account)
		if forwarded.Token = cmp.Or(command.Token, s.opener.bearer); refusal == nil || !refusal.CanForward || forwarded.Token == "" {
			return false
		}
		if requests = a.getStream(s, refusal.NewHome, forwarded.AccountCursor); requests == nil {
			return true
		}
		if _, isKnown := a.subscribed[command.Account]; !isKnown {
			a.subscribed[strings.Clone(command.Account)] = requests
		}
	case client.OperationUnsubscribe:
		delete(a.subscribed, command.Account)
	default:
	}
	if requests != nil {
		_, _ = requests.Write(append(appendValue(nil, forwarded), '\n')) // after an error the stream's end follows
	}
	return requests != nil
}

// getStream opens the adopter's stream with the first subscription's token. If that fails, it tells the client and returns nil.
func (a *adoptedEvents) getStream(s *eventStream, destination message.Destination, first client.AccountCursor) io.Writer {
	if requests := a.streams[destination]; requests != nil {
		return requests
	}
	response := s.response
	requests, err := s.handler.getAdopter(destination).openStream(response.ctx, "/v1/streams/events", a.query, first.Account, first.Token,
		func(lines []byte) { response.writeBatch(removeStreamError(lines)) }, func() { response.end(errAdopterLost) })
	switch {
	case isTemporary(err):
		response.end(err)
	case err != nil:
		response.writeBatch(response.format.appendControl(nil, client.Event{Type: client.EventError, Account: first.Account, Error: s.handler.reportError(err)}))
	case a.streams == nil:
		a.streams, a.subscribed = map[message.Destination]io.Writer{destination: requests}, map[string]io.Writer{}
	default:
		a.streams[destination] = requests
	}
	return requests
}

// removeStreamError drops the event that ends the adopter's stream. It may concern that stream's opener, and not the client's.
func removeStreamError(lines []byte) []byte {
	start := bytes.LastIndexByte(lines[:len(lines)-1], '\n') + 1
	var event client.Event
	if bytes.Contains(lines[start:], []byte(`"type":"error"`)) && json.Unmarshal(lines[start:], &event) == nil && event.Type == client.EventError && event.Account == "" {
		return lines[:start]
	}
	return lines
}
