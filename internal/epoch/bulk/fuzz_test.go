package bulk

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/wire"
)

// emptyBackend has no snapshot.
type emptyBackend struct{ Backend }

func (emptyBackend) WriteTransfer(io.Writer, graph.Hash, []graph.Hash) error { return ErrNoSnapshot }

func (emptyBackend) PublishHandover(*epoch.SignedManifest) error { return ErrNoSnapshot }

func (emptyBackend) PublishEpoch(*epoch.SignedManifest, io.Reader) error { return ErrNoSnapshot }

func FuzzDecodeRequest(f *testing.F) {
	f.Add(graph.Hash{}.String(), baseParameter+"="+graph.Hash{}.String(), "AQ"+strings.Repeat("A", 190))
	s := &server{uploads: newUploadTable(1, chunkSize, emptyBackend{}.ReserveUplink), ServerConfig: ServerConfig{Backend: emptyBackend{}}}
	f.Fuzz(func(t *testing.T, hash, query, manifest string) {
		request := &http.Request{URL: &url.URL{RawQuery: query}, Header: http.Header{manifestHeader: {manifest}}}
		request.SetPathValue("hash", hash)
		for _, err := range []error{s.handleDownload(httptest.NewRecorder(), request), s.handlePublication(nil, request), s.handleHandover(nil, request)} {
			if !errors.Is(err, wire.ErrMalformed) && !errors.Is(err, ErrNoSnapshot) {
				t.Errorf("got error %v", err)
			}
		}
	})
}

func FuzzParseDialBackDatagram(f *testing.F) {
	f.Add(dialBackPrefix + "0123456789abcdef")
	f.Fuzz(func(t *testing.T, datagram string) {
		if nonce, ok := ParseDialBackDatagram([]byte(datagram)); ok && dialBackPrefix+string(nonce[:]) != datagram {
			t.Errorf("%q was decoded as nonce %x", datagram, nonce)
		}
	})
}

func (emptyBackend) ReserveUplink(int) func() { return func() {} }
