package api

import (
	"context"
	"encoding/base64"
	"encoding/gob"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/ndjson"
)

const sendSubstreamName, socketSubstreamName, eventSubstreamName = "sends", "socket-sends", "events"

// No substream has a last event. The client's stream has its own.
var (
	substreamLines       = &framing{keepalive: "\n", keepaliveInterval: responseKeepaliveInterval, suffix: "\n", resultSuffix: "}\n"}
	socketSubstreamLines = &framing{keepalive: "\n", keepaliveInterval: responseKeepaliveInterval, resultSuffix: "}\n", hasOperations: true}
)

// remoteOpener is the account that has opened the client's stream. Its own shard has authenticated it, and watches for a revocation.
type remoteOpener struct {
	Handle  string
	Session message.Session
	Bearer  string // see caller
}

func (h *Handler) listSubstreamHandlers() []ShardHandler {
	return []ShardHandler{
		{sendSubstreamName, h.acceptSubstream(substreamLines, h.serveSendSubstream)},
		{socketSubstreamName, h.acceptSubstream(socketSubstreamLines, h.serveSendSubstream)},
		{eventSubstreamName, h.acceptSubstream(substreamLines, h.serveEventSubstream)},
	}
}

// acceptSubstream charges the substream to its opener, whose limits thus apply at each shard.
func (h *Handler) acceptSubstream(format *framing, serve func(r *http.Request, opener caller, output *stream, input io.Reader)) handlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		var opener remoteOpener
		if err := gob.NewDecoder(base64.NewDecoder(base64.StdEncoding, strings.NewReader(r.Header.Get(openerHeader)))).Decode(&opener); err != nil {
			return err
		}
		account := caller{handle: opener.Handle, session: opener.Session, bearer: opener.Bearer, shard: h.getShard(0), isRemote: true}
		return h.serveAccount(w, r, account, streamRequest, func(w http.ResponseWriter, r *http.Request, account caller) error {
			connection, buffers, err := http.NewResponseController(w).Hijack()
			if err != nil {
				return err
			}
			defer connection.Close()
			defer context.AfterFunc(h.draining, func() { connection.Close() })()
			_ = connection.SetDeadline(time.Time{}) // a failure shows in the write
			_, _ = io.WriteString(connection, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+substreamProtocol+"\r\n\r\n")
			output := h.openStream(connectionCarrier{connection}, format)
			defer output.close()
			serve(r, account, output, io.MultiReader(io.LimitReader(buffers, int64(buffers.Reader.Buffered())), connection))
			return nil
		})
	}
}

func (h *Handler) serveSendSubstream(_ *http.Request, opener caller, output *stream, input io.Reader) {
	lines := h.newSubmitter(opener, &pump{stream: output})
	defer lines.close()
	_ = submitBody(lines, input, func() bool { return true }) // the results, or their absence, report the end
}

func (h *Handler) serveEventSubstream(r *http.Request, opener caller, output *stream, input io.Reader) {
	if s, err := h.newEventStream(r, opener); err == nil { // the opener's shard has accepted the same query
		s.response = output
		output.end(s.serveCommands(ndjson.NewReader(input)))
		s.close()
	}
}

// connectionCarrier is the connection of a substream.
type connectionCarrier struct{ connection net.Conn }

func (c connectionCarrier) writeBatch(batch []byte) error {
	_, err := c.connection.Write(batch)
	return err
}

func (c connectionCarrier) setWriteDeadline(deadline time.Time) {
	_ = c.connection.SetWriteDeadline(deadline)
}

func (c connectionCarrier) interruptRead() { _ = c.connection.SetReadDeadline(time.Now()) }

// serveOutage answers a substream for a shard without a leader, until it has one. A Handler whose shard refuses
// everything with cause suspends the pairs and holds the subscriptions, as it does for one that recovers.
func (h *Handler) serveOutage(w http.ResponseWriter, r *http.Request, shardIndex int, cause error) error {
	config := h.config
	config.Group, config.Backend = nil, refusingBackend{h.backend, cause}
	substitute, err := h.NewTerm(config, shardIndex)
	if err != nil {
		return err
	}
	defer substitute.Close()
	go func() {
		defer substitute.Drain()
		for {
			route, changed := h.config.Group.FindRoute(shardIndex)
			if route.Term != nil || route.Leader != nil {
				return
			}
			select {
			case <-changed:
			case <-substitute.handler.running.Done():
				return
			case <-h.running.Done():
				return
			}
		}
	}()
	substitute.serveRequest(w, r)
	return nil
}

// refusingBackend has the shard of a machine's own node, which has no accounts and resolves names.
type refusingBackend struct {
	Backend
	cause error
}

func (b refusingBackend) GetShard(index int) Shard {
	return refusingShard{b.Backend.GetShard(index), b.cause}
}

type refusingShard struct {
	shard Shard
	cause error
}

func (s refusingShard) Do(work func(clock.Instant, message.Service)) {
	s.shard.Do(func(now clock.Instant, service message.Service) { work(now, refusingService{service, s.cause}) })
}

func (s refusingShard) DoInBatch(work func(clock.Instant, message.Service)) { s.Do(work) }

func (refusingShard) DefersInput() bool { return false }

func (s refusingShard) Query(work func(message.Service)) {
	s.shard.Query(func(service message.Service) { work(refusingService{service, s.cause}) })
}

type refusingService struct {
	message.Service
	cause error
}

func (s refusingService) Authenticate(string, message.TokenHash) (message.Session, error) {
	return message.Session{}, s.cause
}
