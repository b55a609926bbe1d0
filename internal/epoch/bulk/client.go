package bulk

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"time"

	"mosaiccommons.example/hypermesh/internal/dial"
	"mosaiccommons.example/hypermesh/internal/epoch"
	"mosaiccommons.example/hypermesh/internal/graph"
	"mosaiccommons.example/hypermesh/internal/identity"
)

const (
	// publicationTimeout allows a small, busy relay to apply an uploaded snapshot.
	publicationTimeout = 5 * time.Minute
	maxErrorSize       = 512
)

var errStalled = errors.New("relay stopped responding")

// ErrRefused matches every error that is the relay's own answer, as opposed to a failure of the connection.
var ErrRefused = errors.New("relay refused the request")

// refusal adds ErrRefused to an error without changing its text.
type refusal struct{ error }

func (r refusal) Unwrap() []error { return []error{r.error, ErrRefused} }

// Client makes requests to one relay, each on its own connection.
type Client struct {
	Endpoint string           // HOST:PORT
	Relay    identity.RelayID // if zero, any relay at Endpoint is accepted
	SourceIP net.IP           // if nil, the operating system chooses
	// Dial, if set, replaces TCP. Endpoint is then only a name.
	Dial func(identity.RelayID) (net.Conn, error)
}

// FetchProbe returns the relay's description of itself.
func (c Client) FetchProbe(ctx context.Context) (probe Probe, err error) {
	err = c.exchange(ctx, call{
		method: http.MethodGet, path: probePath, timeout: handshakeTimeout,
		consume: func(_ http.Header, body io.Reader) error { return readJSON(body, &probe) },
	})
	return probe, err
}

// Download asks for the transfer of Target, which omits what it can of Bases.
type Download struct {
	Target graph.Hash
	Bases  []graph.Hash
	From   Position
}

// DownloadTransfer passes consume an unverified transfer: from download.From if isResumed, and otherwise
// from its start. It waits for as long as bytes arrive.
func (c Client) DownloadTransfer(ctx context.Context, download Download, consume func(transfer io.Reader, isResumed bool) error) error {
	query := url.Values{}
	for _, base := range download.Bases {
		query.Add(baseParameter, base.String())
	}
	download.From.addTo(query)
	return c.exchange(ctx, call{
		method: http.MethodGet, path: snapshotsPath + download.Target.String(), query: query, timeout: chunkTimeout, progressSize: 1,
		consume: func(header http.Header, body io.Reader) error { return consume(body, header.Get(resumedHeader) != "") },
	})
}

// PublishEpoch hands a manifest to the relay. If delta is nil and the relay lacks the snapshot, the
// result is ErrNoSnapshot and nothing is published.
func (c Client) PublishEpoch(ctx context.Context, manifest *epoch.SignedManifest, delta io.Reader) error {
	return c.postManifest(ctx, epochsPath, manifest, delta)
}

// PublishHandover hands a manifest that names successors to the relay, whether or not it has the snapshot.
func (c Client) PublishHandover(ctx context.Context, manifest *epoch.SignedManifest) error {
	return c.postManifest(ctx, handoversPath, manifest, nil)
}

func (c Client) postManifest(ctx context.Context, path string, manifest *epoch.SignedManifest, delta io.Reader) error {
	header := http.Header{manifestHeader: {base64.StdEncoding.EncodeToString(manifest.AppendEncoding(nil))}}
	return c.exchange(ctx, call{method: http.MethodPost, path: path, header: header, body: delta, timeout: publicationTimeout})
}

type call struct {
	method, path string
	query        url.Values
	header       http.Header
	body         io.Reader
	timeout      time.Duration // restarts whenever either body advances by progressSize
	progressSize int           // 0 selects chunkSize
	consume      func(header http.Header, body io.Reader) error
}

func (c Client) exchange(ctx context.Context, current call) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(current.timeout, func() { cancel(errStalled) })
	defer watchdog.Stop()
	watchProgress := func(body io.Reader) io.Reader {
		return &progressReader{input: body, stepSize: cmp.Or(current.progressSize, chunkSize), extendDeadline: func() { watchdog.Reset(current.timeout) }}
	}
	if current.body != nil {
		current.body = watchProgress(current.body)
	}
	response, err := c.sendRequest(ctx, current)
	if err == nil {
		defer response.Body.Close()
		if err = readError(response); err != nil {
			err = refusal{err}
		} else if current.consume != nil {
			err = current.consume(response.Header, watchProgress(response.Body))
		}
	}
	if err != nil {
		return fmt.Errorf("%s: %w", c.Endpoint, err)
	}
	return nil
}

// sendRequest uses no proxy and follows no redirect.
func (c Client) sendRequest(ctx context.Context, current call) (*http.Response, error) {
	location := url.URL{Scheme: "https", Host: c.Endpoint, Path: current.path, RawQuery: current.query.Encode()}
	request, err := http.NewRequestWithContext(ctx, current.method, location.String(), current.body)
	if err != nil {
		return nil, err
	}
	if current.header != nil {
		request.Header = current.header
	}
	transport := &http.Transport{
		DialContext:     c.dialRelay,
		TLSClientConfig: newClientTLSConfig(c.Relay), TLSHandshakeTimeout: handshakeTimeout,
		DisableKeepAlives: true, DisableCompression: true, MaxResponseHeaderBytes: maxHeaderSize,
	}
	return transport.RoundTrip(request)
}

func (c Client) dialRelay(ctx context.Context, network, address string) (net.Conn, error) {
	if c.Dial != nil {
		return c.Dial(c.Relay)
	}
	dialer := net.Dialer{Timeout: handshakeTimeout}
	if c.SourceIP != nil {
		dialer.LocalAddr = &net.TCPAddr{IP: c.SourceIP}
	}
	return dial.Select(ctx, &dialer)(ctx, network, address)
}

// dialTLS returns a connection whose handshake is complete.
func dialTLS(ctx context.Context, endpoint netip.AddrPort, config *tls.Config) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	plain, err := dial.Select(ctx, &net.Dialer{})(ctx, "tcp", endpoint.String())
	if err != nil {
		return nil, err
	}
	connection := tls.Client(plain, config)
	if err := connection.HandshakeContext(ctx); err != nil {
		plain.Close()
		return nil, err
	}
	return connection, nil
}

// readError quotes the server's message, which is untrusted text.
func readError(response *http.Response) error {
	if response.StatusCode == http.StatusOK {
		return nil
	}
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorSize))
	message := strings.TrimSpace(string(body))
	switch response.StatusCode {
	case http.StatusNotFound:
		return ErrNoSnapshot
	case http.StatusForbidden:
		return fmt.Errorf("%w: %q", ErrRejected, strings.TrimPrefix(message, ErrRejected.Error()+": "))
	default:
		return fmt.Errorf("status %d: %q", response.StatusCode, message)
	}
}
