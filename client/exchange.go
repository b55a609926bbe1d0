package client

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
)

// errNotConnected marks a request of which no byte was written.
var errNotConnected = errors.New("no connection to the relay")

// exchangeRequest performs request. net/http returns the same error for a context that ends during
// the dial as for one that ends after the write, so the first case is marked with errNotConnected.
// A transport that ignores httptrace never gets that mark.
func (c *Client) exchangeRequest(request *http.Request) (*http.Response, error) {
	var isConnectionRequested, isConnected atomic.Bool
	// An http.Transport returns before GetConn if the context has already ended.
	_, supportsTrace := c.http.Transport.(*http.Transport)
	ctx := httptrace.WithClientTrace(request.Context(), &httptrace.ClientTrace{
		GetConn: func(string) { isConnectionRequested.Store(true) },
		GotConn: func(httptrace.GotConnInfo) { isConnected.Store(true) },
	})
	response, err := c.http.Do(request.WithContext(ctx))
	if err != nil && ctx.Err() != nil && (supportsTrace || isConnectionRequested.Load()) && !isConnected.Load() {
		err = fmt.Errorf("%w: %w", errNotConnected, err)
	}
	return response, err
}

func isDialFailure(err error) bool {
	failure, isOperation := errors.AsType[*net.OpError](err)
	return isOperation && failure.Op == "dial" || errors.Is(err, errNotConnected)
}
