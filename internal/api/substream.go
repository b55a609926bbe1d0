package api

import (
	"bufio"
	"bytes"
	"context"
	"encoding/base64"
	"encoding/gob"
	"io"
	"net/http"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/internal/message"
)

// A substream carries the lines of a client's stream that concern one remote shard. That shard's Handler serves it as it
// serves a client, and both directions stay text, so an operation or a field needs no code of its own to cross machines.
//
//	client <-> stream at the opener's shard <-> substream <-> stream at another shard
//
// It is an upgraded request on the group's links. It is never reopened, because its shard holds the stream's suspended
// pairs and its subscriptions. The client's stream ends with it.
const (
	substreamProtocol = "hypermesh-substream"
	openerHeader      = "Hypermesh-Opener"
	// maxSubstreamBacklog is the unwritten bytes from which the client's stream is read no further.
	maxSubstreamBacklog = 1 << 20
	// maxSubstreamLineSize exceeds that of any event.
	initialSubstreamBufferSize, maxSubstreamLineSize = 32 << 10, 1 << 20
)

var errSubstreamEnded = &message.Refusal{
	Code: message.CodeUnavailable, RetryAfter: resumptionDelay,
	Detail: "the leader of a shard that the stream uses has changed, and the outcome of its latest lines is unknown; connect again and repeat them",
}

// substream is the client's end.
type substream struct {
	abort context.CancelFunc

	mutex    sync.Mutex
	changed  sync.Cond
	backlog  []byte
	isClosed bool // nothing more is written
}

// substreamOutput takes what the shard writes, on one goroutine.
type substreamOutput interface {
	// handleLines takes whole lines, and must not retain them.
	handleLines(lines []byte)
	// handleEnd is the last call. cause is a *message.Refusal.
	handleEnd(cause error)
}

// openSubstream returns at once. target is the substream's name and query.
func (h *Handler) openSubstream(shardIndex int, target string, opener *caller, output substreamOutput) *substream {
	var encoded bytes.Buffer
	_ = gob.NewEncoder(&encoded).Encode(remoteOpener{opener.handle, opener.session, opener.bearer}) // this type always encodes
	ctx, abort := context.WithCancel(opener.attachTo(h.draining))
	s := &substream{abort: abort}
	s.changed.L = &s.mutex
	context.AfterFunc(ctx, s.close)
	go func() {
		defer abort()
		output.handleEnd(h.remote.front.runSubstream(ctx, shardIndex, func(link MachineLink) error {
			request := newShardRequest(ctx, shardIndex, target, nil)
			request.Header.Set("Connection", "Upgrade")
			request.Header.Set("Upgrade", substreamProtocol)
			request.Header.Set(openerHeader, base64.StdEncoding.EncodeToString(encoded.Bytes()))
			return s.exchangeLines(link, request, output)
		}))
	}()
	return s
}

// runSubstream asks this machine's own Handler if the shard has no leader. See serveOutage.
func (h *Handler) runSubstream(ctx context.Context, shardIndex int, attempt func(MachineLink) error) error {
	var isAnswered bool
	err := h.tryShardLinks(ctx, shardIndex, func(link MachineLink) error {
		err := attempt(link)
		isAnswered = err != errNotForwarded //nolint:errorlint // it is never wrapped
		return err
	})
	if !isAnswered {
		return attempt(h.config.Group.GetLoopback())
	}
	return err
}

// exchangeLines returns errNotForwarded only if it has written no line.
func (s *substream) exchangeLines(link MachineLink, request *http.Request, output substreamOutput) error {
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	defer context.AfterFunc(link.GetLifetime(), cancel)()
	watchdog := time.AfterFunc(streamSilenceTimeout, cancel) // one connection can stall while those of the link's lanes go on
	defer watchdog.Stop()
	body, err := requestShard(link, request.WithContext(ctx))
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { body.Close() })
	connection, isUpgraded := body.(io.Writer)
	if !isUpgraded {
		return errSubstreamEnded
	}
	go func() {
		if s.writeBacklog(connection) == nil { // after an error, the shard's last lines may be unread
			cancel()
		}
	}()
	lines := bufio.NewScanner(body)
	lines.Buffer(make([]byte, initialSubstreamBufferSize), maxSubstreamLineSize)
	scanWatchedLines(lines, watchdog, func(received []byte) {
		if received = bytes.TrimLeft(received, "\n"); len(received) > 0 { // not only keepalives
			output.handleLines(received)
		}
	})
	return errSubstreamEnded
}

// writeBacklog returns nil once it has written everything that preceded close.
func (s *substream) writeBacklog(connection io.Writer) error {
	for taken := []byte(nil); ; {
		s.mutex.Lock()
		for len(s.backlog) == 0 && !s.isClosed {
			s.changed.Wait()
		}
		taken, s.backlog = s.backlog, taken[:0]
		s.changed.Broadcast()
		s.mutex.Unlock()
		if len(taken) == 0 {
			return nil
		} else if _, err := connection.Write(taken); err != nil {
			return err
		} else if cap(taken) > max(initialSubstreamBufferSize, 8*len(taken)) { // a burst has passed
			taken = nil
		}
	}
}

// writeLines adds those of texts whose element of shardIndexes is shardIndex. It waits while the backlog is full.
func (s *substream) writeLines(texts [][]byte, shardIndexes []int, shardIndex int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.backlog) >= maxSubstreamBacklog && !s.isClosed {
		s.changed.Wait()
	}
	for index, text := range texts {
		if shardIndexes[index] == shardIndex && !s.isClosed {
			s.backlog = append(append(s.backlog, text...), '\n')
		}
	}
	s.changed.Broadcast()
}

// close ends the substream after its backlog.
func (s *substream) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	s.changed.Broadcast()
}
