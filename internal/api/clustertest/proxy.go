package clustertest

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/api/apitest"
)

// ThrottledBody yields at most BytesPerSecond.
type ThrottledBody struct {
	io.ReadCloser
	BytesPerSecond int
}

func (b ThrottledBody) Read(buffer []byte) (int, error) {
	size, err := b.ReadCloser.Read(buffer[:min(len(buffer), b.BytesPerSecond)])
	time.Sleep(time.Duration(size) * time.Second / time.Duration(b.BytesPerSecond))
	return size, err
}

// NewForwarder returns an unbuffered proxy to the home of handle.
func (c *Cluster) NewForwarder(handle string) *httputil.ReverseProxy {
	target, err := url.Parse(c.FindHome(handle).APIURL)
	apitest.RequireNoError(c.T, err)
	forwarder := httputil.NewSingleHostReverseProxy(target)
	forwarder.FlushInterval = -1
	return forwarder
}

// StartHTTPServer serves handler until the test ends.
func StartHTTPServer(t *testing.T, handler http.Handler) (serverURL string) {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}
