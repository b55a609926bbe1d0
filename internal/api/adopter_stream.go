package api

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"mosaiccommons.example/hypermesh/internal/ndjson"
)

const (
	// streamSilenceTimeout ends a stream from another machine. It is two keepalive intervals and a margin.
	streamSilenceTimeout = 2*responseKeepaliveInterval + 5*time.Second
	// maxAdopterLineSize exceeds that of any event.
	maxAdopterLineSize = 1 << 20
)

// selectOpener returns the account that opens the stream for the lines of opener's own. That is opener itself if a has adopted it, so
// that the stream does not depend on the shard of its first line. Otherwise it is that line's account, name with token.
func (a *adopter) selectOpener(opener *caller, name, token string) (openerName, openerToken string, isOpener bool) {
	if opener.adopter == a {
		return opener.session.Account.String(), opener.bearer, true
	}
	return name, token, false
}

// openStream opens a stream as the account name, and returns its request body. It passes the adopter's lines, several at a
// time, to handleLines, and then calls handleEnd. Both run on one goroutine. The stream ends with ctx.
func (a *adopter) openStream(ctx context.Context, path string, query url.Values, name, token string, handleLines func([]byte), handleEnd func()) (io.Writer, error) {
	ctx, cancel := context.WithCancel(ctx)
	watchdog := time.AfterFunc(streamSilenceTimeout, cancel)
	reader, writer := io.Pipe()
	context.AfterFunc(ctx, func() { reader.Close() })
	query.Set("account", name)
	response, err := a.openRequest(ctx, http.MethodPost, path+"?"+query.Encode(), token, io.MultiReader(strings.NewReader(ndjson.Opening), reader)) //nolint:bodyclose // the goroutine closes it
	if err != nil {
		watchdog.Stop()
		cancel()
		return nil, err
	}
	go func() {
		defer handleEnd()
		defer response.Body.Close()
		defer cancel()
		defer watchdog.Stop()
		lines := bufio.NewScanner(response.Body)
		lines.Buffer(nil, maxAdopterLineSize)
		scanWatchedLines(lines, watchdog, handleLines)
	}()
	_, _ = io.WriteString(writer, ndjson.FormatNonceLine(response.Header)) // after a failure, later writes fail too
	return writer, nil
}

// scanWatchedLines passes whole lines to handleLines, several at a time. It runs watchdog only between those calls, because
// a slow client is not a silent source.
func scanWatchedLines(lines *bufio.Scanner, watchdog *time.Timer, handleLines func([]byte)) {
	lines.Split(ndjson.ScanCompleteLines)
	for lines.Scan() {
		watchdog.Stop()
		handleLines(lines.Bytes())
		watchdog.Reset(streamSilenceTimeout)
	}
}
