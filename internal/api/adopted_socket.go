package api

import (
	"bytes"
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
	return a.dialSocket(ctx, readAccountName(r), r.URL.RawQuery, http.Header{"Authorization": {"Bearer " + readBearerToken(r)}, "Last-Event-Id": r.Header.Values("Last-Event-Id")})
}

// openSendSocket is openStream for sends, over a WebSocket, which passes a half-duplex proxy. It takes and gives the lines of a send stream.
func (a *adopter) openSendSocket(ctx context.Context, name, token string, handleLines func([]byte), handleEnd func()) (io.Writer, error) {
	if !isValidHeaderValue(token) {
		return nil, message.Refuse(message.CodeUnauthorized, "the token is not valid on this relay")
	}
	opened, err := a.dialSocket(ctx, name, "send_only=true", http.Header{"Authorization": {"Bearer " + token}})
	if err != nil {
		return nil, err
	}
	go func() {
		defer handleEnd()
		defer opened.cancel()
		defer func() { _ = opened.connection.CloseNow() }()
		for lines, err := opened.readLines(); err == nil; lines, err = opened.readLines() {
			var results []byte
			for line := range bytes.Lines(lines) {
				if members, isResult := bytes.CutSuffix(line, []byte(socketLines.resultSuffix)); isResult {
					results = append(append(results, members...), resultLines.resultSuffix...)
				}
			}
			handleLines(results)
		}
	}()
	return socketSendWriter{opened}, nil
}

// socketSendWriter takes whole lines of completeLine.
type socketSendWriter struct{ *adoptedSocket }

func (w socketSendWriter) Write(lines []byte) (int, error) {
	for line := range bytes.Lines(lines) {
		if err := w.connection.Write(w.ctx, websocket.MessageText, append([]byte(`{"op":"`+client.OperationSend+`",`), line[1:]...)); err != nil {
			return 0, err
		}
	}
	return len(lines), nil
}

func (a *adopter) dialSocket(ctx context.Context, name, query string, header http.Header) (*adoptedSocket, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer time.AfterFunc(requestTimeout, cancel).Stop()
	if err := reserveOutbound(ctx); err != nil {
		cancel()
		return nil, err
	}
	target := "http://adopter/v1/accounts/" + escapeSegment(name) + "/socket?" + query
	connection, response, err := websocket.Dial(ctx, target, &websocket.DialOptions{ //nolint:bodyclose // Dial closes it
		HTTPClient: &http.Client{Transport: a}, Subprotocols: []string{client.SocketSubprotocol},
		HTTPHeader: header,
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

func (s *adoptedSocket) readLines() ([]byte, error) {
	ctx, cancel := context.WithTimeout(s.ctx, 2*socketKeepaliveInterval+5*time.Second)
	defer cancel()
	_, lines, err := s.connection.Read(ctx)
	return lines, err
}

// copyEvents ends output when the adopter's WebSocket ends. After an orderly end, output has had that one's last event.
func (s *adoptedSocket) copyEvents(output *stream) {
	for {
		switch lines, err := s.readLines(); {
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
