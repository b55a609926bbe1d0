package api

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/dial"
	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/ndjson"
)

// maxIdleAdopterConnections is kept for each machine.
const maxIdleAdopterConnections = 64

var errAdopterLost = &message.Refusal{
	Code: message.CodeUnavailable, RetryAfter: time.Second,
	Detail: "the connection to the machine that now hosts the account has failed, and the outcome is unknown; repeat the same request",
}

// adopter is a relay that has adopted accounts of this one. This relay reaches it as any client does, with its clients' tokens.
// It implements MachineLink.
type adopter struct {
	destination message.Destination
	transport   *http.Transport
	running     context.Context

	mutex    sync.Mutex      // a probe does not hold it
	machine  *adopterMachine // nil until one has answered
	probedAt time.Time
	isStale  bool // a request to it has failed since
}

// adopterSet creates the adopters on their first use.
type adopterSet struct {
	dial dial.Func
	// known is an adopter that a denial has shown on any shard, or nil. A group's machine keeps it for all of its terms.
	known atomic.Pointer[message.Destination]

	mutex    sync.Mutex
	adopters map[message.Destination]*adopter
}

func (s *adopterSet) getAdopter(running context.Context, destination message.Destination) *adopter {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.adopters[destination] == nil {
		if s.adopters == nil {
			s.adopters = map[message.Destination]*adopter{}
		}
		transport := &http.Transport{
			DialContext: s.dial, TLSHandshakeTimeout: requestTimeout, DisableCompression: true,
			MaxIdleConnsPerHost: maxIdleAdopterConnections, IdleConnTimeout: 45 * time.Second, // less than a relay's idle timeout
		}
		context.AfterFunc(running, transport.CloseIdleConnections)
		s.adopters[destination] = &adopter{destination: destination, transport: transport, running: running}
	}
	return s.adopters[destination]
}

// GetLifetime implements MachineLink.
func (a *adopter) GetLifetime() context.Context { return a.running }

// RoundTrip sends the path and query of request to a machine of the adopter. This relay has checked its origin, and
// has set the headers of every response. The caller must end the request's context.
func (a *adopter) RoundTrip(request *http.Request) (*http.Response, error) {
	machine, err := a.selectMachine()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(request.Context())
	stop := context.AfterFunc(machine.lifetime, cancel)
	context.AfterFunc(ctx, func() { stop() })
	request = request.Clone(ctx)
	if request.URL, err = url.Parse(machine.baseURL.String() + request.URL.RequestURI()); err != nil {
		return nil, err
	}
	request.Host = ""
	request.Header.Del("Origin")
	response, err := a.transport.RoundTrip(request)
	if err != nil || response.StatusCode >= http.StatusBadGateway {
		a.mutex.Lock()
		a.isStale = true
		a.mutex.Unlock()
	}
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusSwitchingProtocols { // the transport no longer watches ctx
		body := response.Body
		context.AfterFunc(ctx, func() { body.Close() })
	}
	for _, name := range []string{client.GroupHeader, client.MachinesHeader, "Cache-Control", "X-Content-Type-Options"} {
		response.Header.Del(name)
	}
	return response, nil
}

// openRequest returns a successful response. Any error is a *message.Refusal.
func (a *adopter) openRequest(ctx context.Context, method, target, token string, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://adopter"+target, body)
	if err != nil {
		return nil, message.Refuse(message.CodeInvalid, "%v", err)
	}
	if !isValidHeaderValue(token) {
		return nil, message.Refuse(message.CodeUnauthorized, "the token is not valid on this relay")
	}
	if err := reserveOutbound(ctx); err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set("User-Agent", ndjson.UserAgent)
	response, err := a.RoundTrip(request)
	if refusal, isRefusal := errors.AsType[*message.Refusal](err); isRefusal {
		return nil, refusal
	} else if err != nil {
		return nil, errAdopterLost
	}
	if response.StatusCode < http.StatusMultipleChoices {
		return response, nil
	}
	defer response.Body.Close()
	if refusal := readRefusal(io.LimitReader(response.Body, maxRequestSize)); refusal != nil {
		return nil, refusal
	}
	return nil, errAdopterLost
}

func isValidHeaderValue(text string) bool {
	return !strings.ContainsFunc(text, func(character rune) bool { return character < ' ' || character > '~' })
}

// callJSON decodes the response into result. body is nil, or encoded as JSON.
func (a *adopter) callJSON(ctx context.Context, method, target, token string, body, result any) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var encoded io.Reader
	if body != nil {
		encoded = bytes.NewReader(appendValue(nil, body))
	}
	response, err := a.openRequest(ctx, method, target, token, encoded)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if text, err := io.ReadAll(io.LimitReader(response.Body, maxRequestSize)); err != nil || json.Unmarshal(text, result) != nil {
		return errAdopterLost
	}
	return nil
}
