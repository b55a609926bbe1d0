package api

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/coder/websocket"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/message"
)

// adoptedSocket carries the events and acknowledgements of a WebSocket whose opener is adopted. Its sends take the
// path of a send stream's, because their senders may still be on this relay.
type adoptedSocket struct {
	connection *websocket.Conn
	ctx        context.Context
	cancel     context.CancelFunc
}

// openSocket repeats the handshake of r at the adopter. Any error is a *message.Refusal.
func (a *adopter) openSocket(ctx context.Context, r *http.Request) (*adoptedSocket, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer time.AfterFunc(requestTimeout, cancel).Stop()
	if err := reserveOutbound(ctx); err != nil {
		cancel()
		return nil, err
	}
	target := "http://adopter/v1/accounts/" + escapeSegment(readAccountName(r)) + "/socket?" + r.URL.RawQuery
	connection, response, err := websocket.Dial(ctx, target, &websocket.DialOptions{ //nolint:bodyclose // Dial closes it
		HTTPClient: &http.Client{Transport: a}, Subprotocols: []string{client.SocketSubprotocol},
		HTTPHeader: http.Header{"Authorization": {"Bearer " + readBearerToken(r)}, "Last-Event-Id": r.Header.Values("Last-Event-Id")},
	})
	if err == nil {
		connection.SetReadLimit(maxAdopterMessageSize)
		return &adoptedSocket{connection, ctx, cancel}, nil
	}
	cancel()
	refusal, _ := errors.AsType[*message.Refusal](err)
	if response != nil && response.Body != nil {
		refusal = readRefusal(response.Body)
	}
	if refusal == nil {
		return nil, errAdopterLost
	}
	return nil, refusal
}

// maxAdopterMessageSize exceeds a pump's largest write.
const maxAdopterMessageSize = flushSize + maxAdopterLineSize

// copyEvents ends output when the adopter's WebSocket ends. After an orderly end, output has had that one's last event.
func (s *adoptedSocket) copyEvents(output *stream) {
	for {
		ctx, cancel := context.WithTimeout(s.ctx, 2*socketKeepaliveInterval+5*time.Second)
		_, lines, err := s.connection.Read(ctx)
		cancel()
		switch {
		case err == nil:
			output.writeBatch(lines)
		case websocket.CloseStatus(err) == websocket.StatusNormalClosure:
			output.end(io.EOF)
			return
		default:
			output.end(errAdopterLost)
			return
		}
	}
}

// writeAcknowledgements passes on those of lines. After an error the end of the socket follows.
func (s *adoptedSocket) writeAcknowledgements(lines []requestLine) {
	for index := range lines {
		if lines[index].resultIndex < 0 {
			_ = s.connection.Write(s.ctx, websocket.MessageText, lines[index].text)
		}
	}
}

// close accepts a nil s.
func (s *adoptedSocket) close() {
	if s != nil {
		_ = s.connection.Close(websocket.StatusNormalClosure, "") // its last acknowledgements go first
		s.cancel()
	}
}
