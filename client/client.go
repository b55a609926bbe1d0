// Package client is the Go client of a hypermesh relay's HTTP API, and defines its JSON types.
//
// Applications use [Account.Send] or a [Sender] to send, and a [Follower] to receive. These
// reconnect, retry idempotently and keep order. [Account.SendOnce], [Socket], [SendStream] and
// [EventStream] are the same requests without retry. Operators use [Admin].
//
// If the relay is a group of machines, the client learns their URLs and leaves one that fails.
// Only [Admin] and the health checks always use the URL that was given.
package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"mosaiccommons.example/hypermesh/internal/ndjson"
)

const (
	connectTimeout = 10 * time.Second
	requestTimeout = 30 * time.Second
	// writeBufferSize holds the largest chunk that net/http writes, so a chunk is one system call.
	writeBufferSize  = 33 << 10
	maxErrorBodySize = 64 << 10
	// defaultMaxResponseSize is more than the largest page of events.
	defaultMaxResponseSize = 16 << 20
	// maxAdminResponseSize holds the list of several million accounts.
	maxAdminResponseSize = 1 << 30
)

// TimeHeader holds the relay's time, in RFC 3339, in each response that can contain a deadline. A proxy can replace Date.
const TimeHeader = "Hypermesh-Time"

// Options configures a Client. The zero value is valid.
type Options struct {
	// TLS configures connections to an https URL, for example with a private root certificate.
	TLS *tls.Config
	// NewHomeTLS, if it is not nil, replaces TLS at the relays that an account moves to, for a TLS that trusts only one relay.
	NewHomeTLS *tls.Config
	// Dial, if it is not nil, opens the connections instead of a net.Dialer, for example through a tunnel.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Transport, if it is not nil, replaces the client's own transport, and TLS and Dial are ignored.
	Transport http.RoundTripper
	// SendTimeout is how long Account.Send and a Sender retry a message, including any time for which the machine is suspended. See DefaultSendTimeout.
	SendTimeout time.Duration
	// MinResponseTimeout raises the 10 to 40 s after which a request or stream to a silent relay is
	// abandoned. The relay may still save an abandoned send, even after later ones, so a caller that
	// does not repeat such sends needs this to keep their order. A Sender repeats them, and ignores it.
	MinResponseTimeout time.Duration
	// OtherURLs names further machines of a relay that is a group. The client learns them from any machine that
	// answers, so this matters only if the first has failed before that.
	OtherURLs []string
	// ProbeInterval is how long a group's machine may be silent during a request or stream before the client probes
	// it. A frozen machine is replaced after 2.5 intervals. The default suits a server; a phone should raise it.
	ProbeInterval time.Duration
}

// Client is a connection pool to one relay. It is safe for concurrent use.
type Client struct {
	baseURL      string
	options      Options
	machines     *machineSet
	http         *http.Client
	sendTimeout  time.Duration
	minTimeout   time.Duration      // Options.MinResponseTimeout
	clockOffset  atomic.Int64       // the relay's clock minus the local one, in nanoseconds
	maxLifetime  atomic.Int64       // the longest time to a deadline in any confirmation, in nanoseconds; see estimateRemainingTime
	hasRelayTime atomic.Bool        // a response had TimeHeader, which earlier versions do not send
	hasSucceeded atomic.Bool        // a request got a 2xx status, so baseURL is right
	pins         *recipientPins     // shared with the results of ConnectHome
	untracked    *untrackedMessages // likewise
	followers    sync.Map           // its keys are the open Followers that track deadlines

	readWallClock func() time.Time
}

// New returns a client of the relay at baseURL, such as "http://127.0.0.1:7401". It does not connect.
func New(baseURL string, options Options) (*Client, error) {
	urls := append([]string{baseURL}, options.OtherURLs...)
	for index := range urls {
		var err error
		if urls[index], err = normalizeURL(urls[index]); err != nil {
			return nil, err
		}
	}
	if options.ProbeInterval < 0 {
		return nil, fmt.Errorf("probe interval is %s, expected a positive duration or 0", options.ProbeInterval)
	}
	if options.SendTimeout < 0 || options.SendTimeout > DefaultSendTimeout {
		return nil, fmt.Errorf("send timeout is %s, expected at most %s", options.SendTimeout, DefaultSendTimeout)
	}
	transport := options.Transport
	if transport == nil {
		transport = &http.Transport{
			DialContext:         options.dialRelay,
			TLSClientConfig:     options.TLS,
			TLSHandshakeTimeout: connectTimeout,
			MaxIdleConnsPerHost: 256,
			IdleConnTimeout:     45 * time.Second, // less than the relay's idle timeout
			DisableCompression:  true,
			WriteBufferSize:     writeBufferSize,
		}
	}
	// Request bodies can contain tokens, so redirects are not followed.
	stopRedirect := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	c := &Client{
		baseURL:     urls[0],
		options:     options,
		http:        &http.Client{Transport: transport, CheckRedirect: stopRedirect},
		sendTimeout: cmp.Or(options.SendTimeout, DefaultSendTimeout),
		minTimeout:  options.MinResponseTimeout,
		pins:        new(recipientPins),
		untracked:   new(untrackedMessages),

		readWallClock: time.Now,
	}
	c.machines = newMachineSet(urls, cmp.Or(options.ProbeInterval, DefaultProbeInterval), c.fetchHome)
	return c, nil
}

func normalizeURL(relayURL string) (string, error) {
	parsed, err := url.Parse(relayURL)
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Host == "" {
		return "", fmt.Errorf("relay URL %q must have the form http://HOST:PORT or https://HOST:PORT", relayURL)
	}
	return parsed.Scheme + strings.TrimRight(relayURL[len(parsed.Scheme):], "/"), nil
}

func (o Options) dialRelay(ctx context.Context, network, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	if o.Dial != nil {
		return o.Dial(ctx, network, address)
	}
	return new(net.Dialer).DialContext(ctx, network, address)
}

// Close closes the idle connections. Open streams are not affected.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// CheckHealth returns nil if the relay's process answers.
func (c *Client) CheckHealth(ctx context.Context) error {
	_, err := callJSON[struct{}](ctx, c, request{method: http.MethodGet, path: "/healthz", machineURL: c.baseURL}, nil)
	return err
}

// CheckReady returns nil if the relay serves its accounts and can receive. It does not predict a send:
// a ready relay with a full queue or disk refuses it, and one that is late for an epoch still takes it.
func (c *Client) CheckReady(ctx context.Context) error {
	_, err := callJSON[struct{}](ctx, c, request{method: http.MethodGet, path: "/readyz", machineURL: c.baseURL}, nil)
	return err
}

// GetAddress returns any account's address in the relay's active epoch.
func (c *Client) GetAddress(ctx context.Context, account string) (Address, error) {
	return callJSON[Address](ctx, c, request{method: http.MethodGet, path: "/v1/addresses/" + escapeSegment(account)}, nil)
}

// request describes one HTTP request.
type request struct {
	machineURL      string // if it is empty, any machine of the relay may answer
	method          string
	path            string // already escaped
	query           url.Values
	token           string
	contentType     string
	body            io.Reader
	contentLength   int64         // if 0, net/http derives it from body
	wait            time.Duration // how long the relay may hold the request by design
	mayLackContent  bool          // the response can be 204
	isOfSender      bool          // see Options.MinResponseTimeout
	maxResponseSize int64         // of a JSON response; if 0, defaultMaxResponseSize

	handleHeader func(http.Header) // if not nil, gets that of a 2xx response
}

// extendTimeout applies Options.MinResponseTimeout to a timeout of r.
func (c *Client) extendTimeout(r request, timeout time.Duration) time.Duration {
	if r.isOfSender {
		return timeout
	}
	return max(timeout, c.minTimeout)
}

// escapeSegment escapes one path segment. Dots are escaped too, because "." and ".." are valid handles.
func escapeSegment(segment string) string {
	return strings.ReplaceAll(url.PathEscape(segment), ".", "%2E")
}

func (r request) formatURL(machineURL string) string {
	if len(r.query) == 0 {
		return machineURL + r.path
	}
	return machineURL + r.path + "?" + r.query.Encode()
}

// sendRequest returns the body of a 2xx response. Any other status becomes an *Error.
func (c *Client) sendRequest(ctx context.Context, r request) (io.ReadCloser, error) {
	if r.machineURL != "" {
		body, _, err := c.sendRequestTo(ctx, r.machineURL, r)
		return body, err
	}
	return c.machines.openRequest(ctx, func(ctx context.Context, machineURL string) (io.ReadCloser, http.Header, error) {
		return c.sendRequestTo(ctx, machineURL, r)
	})
}

func (c *Client) sendRequestTo(ctx context.Context, machineURL string, r request) (io.ReadCloser, http.Header, error) {
	if buffered, isBuffered := r.body.(*bytes.Reader); isBuffered { // net/http can read such a body and then fail to dial, so each attempt has its own reader
		r.body = new(*buffered)
	}
	httpRequest, err := http.NewRequestWithContext(ctx, r.method, r.formatURL(machineURL), r.body)
	if err != nil {
		return nil, nil, err
	}
	httpRequest.ContentLength = cmp.Or(r.contentLength, httpRequest.ContentLength)
	httpRequest.Header.Set("User-Agent", ndjson.UserAgent)
	if r.token != "" {
		httpRequest.Header.Set("Authorization", "Bearer "+r.token)
	}
	if r.contentType != "" {
		httpRequest.Header.Set("Content-Type", r.contentType)
	}
	response, err := c.exchangeRequest(httpRequest)
	if err != nil {
		return nil, nil, err
	}
	if response.StatusCode/100 == 2 {
		c.recordClockOffset(response)
		c.hasSucceeded.Store(true)
		if r.handleHeader != nil {
			r.handleHeader(response.Header)
		}
		return response.Body, response.Header, nil
	}
	defer response.Body.Close()
	return nil, response.Header, c.decodeRefusal(r, response)
}

// EstimateRelayTime returns the present time on the relay's clock, from its offset in the latest response.
// Before the first response it returns the local time.
func (c *Client) EstimateRelayTime() time.Time {
	return time.Now().Add(time.Duration(c.clockOffset.Load()))
}

func (c *Client) recordClockOffset(response *http.Response) {
	if relayTime, err := time.Parse(time.RFC3339, response.Header.Get(TimeHeader)); err == nil {
		c.hasRelayTime.Store(true)
		c.clockOffset.Store(int64(time.Until(relayTime)))
	} else if date, err := http.ParseTime(response.Header.Get("Date")); err == nil && !c.hasRelayTime.Load() {
		c.clockOffset.Store(int64(time.Until(date)))
	}
}

// mayLackRoute reports whether a proxy can answer with status while it has no route to a stopped relay.
func mayLackRoute(status int) bool {
	return slices.Contains([]int{
		http.StatusFound, http.StatusSeeOther, http.StatusTemporaryRedirect, http.StatusNotFound, http.StatusMethodNotAllowed,
		http.StatusRequestTimeout, http.StatusMisdirectedRequest,
	}, status)
}

func (c *Client) decodeRefusal(r request, response *http.Response) *Error {
	var decoded ErrorResponse
	if json.NewDecoder(io.LimitReader(response.Body, maxErrorBodySize)).Decode(&decoded) != nil || decoded.Error == nil {
		decoded.Error = &Error{Code: CodeInternal, Message: fmt.Sprintf("%s %s returned %s without a relay error", r.method, r.path, response.Status)}
		if response.StatusCode == http.StatusInternalServerError || c.hasSucceeded.Load() && mayLackRoute(response.StatusCode) {
			decoded.Error.Code = CodeUnavailable
		}
	}
	decoded.Error.Status = response.StatusCode
	return decoded.Error
}

// callJSON sends input, unless it is nil, as the JSON body of r, and decodes the response.
// Its timeout restarts whenever a part of the response arrives.
func callJSON[Output any](ctx context.Context, c *Client, r request, input any) (Output, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timeout := c.extendTimeout(r, requestTimeout)
	watchdog := time.AfterFunc(timeout+r.wait, func() { cancel(context.DeadlineExceeded) })
	defer watchdog.Stop()
	var output Output
	if input != nil {
		encoded, err := json.Marshal(input)
		if err != nil {
			return output, err
		}
		r.body, r.contentType = bytes.NewReader(encoded), "application/json"
	}
	body, err := c.sendRequest(ctx, r)
	if err != nil {
		return output, err
	}
	defer body.Close()
	limit := cmp.Or(r.maxResponseSize, defaultMaxResponseSize)
	encoded, err := io.ReadAll(io.LimitReader(&watchedReader{ctx, body, watchdog, timeout}, limit))
	if err == nil && int64(len(encoded)) == limit {
		err = fmt.Errorf("the response has reached the limit of %d bytes", limit)
	}
	if err == nil && (len(encoded) > 0 || !r.mayLackContent) {
		err = json.Unmarshal(encoded, &output)
	}
	if err != nil {
		return output, fmt.Errorf("read response of %s %s: %w", r.method, r.path, err)
	}
	return output, nil
}
