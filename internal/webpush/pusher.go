// Package webpush wakes sleeping devices through standard Web Push: RFC 8030 for the request,
// RFC 8291 for its encryption and RFC 8292 for the relay's identity.
package webpush

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ecdh"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"mosaiccommons.example/hypermesh/internal/message"
	"mosaiccommons.example/hypermesh/internal/problem"
)

const (
	// Payload is the whole content of every push message.
	Payload = `{"type":"wake"}`
	// topic lets the push service replace a wake-up that it has not delivered yet.
	topic      = "wake"
	timeToLive = 7 * 24 * time.Hour

	maxWorkers      = 64
	requestTimeout  = 10 * time.Second
	maxResponseSize = 16 << 10
)

// outcome is the result of one request, and the cause in its counter's name.
type outcome string

const (
	outcomeAccepted    outcome = "accepted"
	outcomeGone        outcome = "subscription_gone"
	outcomeRefused     outcome = "refused"
	outcomeNotAllowed  outcome = "address_not_allowed"
	outcomeThrottled   outcome = "throttled"
	outcomeUnavailable outcome = "unavailable"
	outcomeWithdrawn   outcome = "subscription_withdrawn" // no request was made
)

// result describes one request.
type result struct {
	outcome    outcome
	reason     string        // of a refusal
	retryAfter time.Duration // 0 unless the service has sent it
}

// Pusher sends wake-ups in the background. A device has one job, so the hosted devices bound the memory.
type Pusher struct {
	settings   Settings
	key        serverKey
	client     *http.Client
	running    context.Context
	isCurrent  func(message.WakeUp) bool
	handleGone func(message.WakeUp)

	mutex sync.Mutex
	jobQueue
	retries       map[message.Session]*pendingRetry
	refusals      refusalList
	outcomeCounts map[outcome]uint64
}

// New returns a Pusher that works until ctx ends. Its key is derived from secret. Before each request it asks
// isCurrent whether the device still has the subscription. It calls handleGone for one that its push service has ended.
func New(ctx context.Context, settings Settings, secret []byte, logger *slog.Logger, isCurrent func(message.WakeUp) bool, handleGone func(message.WakeUp)) (*Pusher, error) {
	key, err := deriveServerKey(secret)
	transport := &http.Transport{
		ForceAttemptHTTP2: true, DisableCompression: true, TLSHandshakeTimeout: requestTimeout,
		MaxIdleConns: maxWorkers / 2, MaxIdleConnsPerHost: maxWorkers / 2, IdleConnTimeout: time.Minute, MaxResponseHeaderBytes: maxResponseSize,
		// A request timeout resets only its stream, so a connection that was dropped silently needs a ping.
		HTTP2: &http.HTTP2Config{SendPingTimeout: requestTimeout / 2, PingTimeout: requestTimeout / 2},
	}
	transport.DialContext = newDialer(ctx, settings, transport.CloseIdleConnections).openConnection
	stopRedirect := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return &Pusher{
		settings: settings, key: key, running: ctx, isCurrent: isCurrent, handleGone: handleGone,
		client:   &http.Client{Transport: transport, CheckRedirect: stopRedirect, Timeout: requestTimeout},
		jobQueue: newJobQueue(), retries: map[message.Session]*pendingRetry{}, refusals: refusalList{logger: logger, logLimiter: rate.Sometimes{Interval: refusalLogInterval}},
		// Every counter starts at 0, or Prometheus would miss its first increase.
		outcomeCounts: map[outcome]uint64{outcomeAccepted: 0, outcomeGone: 0, outcomeRefused: 0, outcomeNotAllowed: 0, outcomeThrottled: 0, outcomeUnavailable: 0, outcomeWithdrawn: 0},
	}, err
}

// PublicKey returns the applicationServerKey of subscriptions, in base64url.
func (p *Pusher) PublicKey() string { return p.key.public }

// AddCounters adds the number of requests with each outcome to counters.
func (p *Pusher) AddCounters(counters map[string]uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for cause, count := range p.outcomeCounts {
		counters["push_requests."+string(cause)] += count
	}
}

// ListProblems describes the push services that refuse this relay's requests.
func (p *Pusher) ListProblems() []problem.Problem {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.refusals.listProblems(p.settings)
}

// Wake queues a wake-up, which replaces any earlier one of that device. It does not block.
func (p *Pusher) Wake(wakeUp message.WakeUp) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch retry := p.retries[wakeUp.Session]; {
	case retry == nil:
	case retry.throttledEndpoint == wakeUp.Push.Endpoint:
		retry.next = &job{WakeUp: wakeUp}
		return
	default:
		retry.timer.Stop()
		delete(p.retries, wakeUp.Session)
	}
	p.addJob(job{WakeUp: wakeUp})
	p.startJobsLocked()
}

func (p *Pusher) startJobsLocked() {
	if p.running.Err() != nil {
		return
	}
	for next := p.takeJob(); next != nil; next = p.takeJob() {
		go p.runJob(next)
	}
}

func (p *Pusher) runJob(started *job) {
	answer := result{outcome: outcomeWithdrawn}
	if p.isCurrent(started.WakeUp) {
		answer = p.postWakeUp(&started.Push)
	}
	if answer.outcome == outcomeGone {
		p.handleGone(started.WakeUp)
	}
	p.finishJob(started, answer)
}

func (p *Pusher) finishJob(finished *job, answer result) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.outcomeCounts[answer.outcome]++
	switch answer.outcome {
	case outcomeAccepted:
		p.refusals.removeHost(finished.parseHost())
	case outcomeRefused, outcomeNotAllowed:
		p.refusals.addRefusal(finished.parseHost(), answer.reason)
	case outcomeThrottled, outcomeUnavailable:
		p.scheduleRetryLocked(finished, answer)
	case outcomeGone, outcomeWithdrawn:
	}
	p.releaseJob(finished)
	p.startJobsLocked()
}

func (p *Pusher) buildRequest(subscription *message.PushSubscription) (*http.Request, error) {
	endpoint, err := p.settings.checkEndpoint(subscription.Endpoint) // the settings may have changed since it was stored
	if err != nil {
		return nil, err
	}
	ephemeral, err := ecdh.P256().GenerateKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	var salt [saltSize]byte
	_, _ = rand.Read(salt[:]) // documented never to fail
	body, bodyError := encryptPayload([]byte(Payload), subscription, ephemeral, salt)
	key := p.key
	if subscription.Signer != [32]byte{} {
		if key, err = parseServerKey(subscription.Signer); err != nil {
			return nil, err
		}
	}
	authorization, signatureError := key.signAuthorization(formatOrigin(endpoint), cmp.Or(p.settings.Contact, placeholderContact), time.Now())
	request, requestError := http.NewRequestWithContext(p.running, http.MethodPost, subscription.Endpoint, bytes.NewReader(body))
	if err := errors.Join(bodyError, signatureError, requestError); err != nil {
		return nil, err
	}
	request.Header = http.Header{
		"Authorization": {authorization}, "Content-Encoding": {"aes128gcm"}, "Content-Type": {"application/octet-stream"},
		"Ttl": {strconv.Itoa(int(timeToLive.Seconds()))}, "Topic": {topic}, "Urgency": {"high"},
	}
	return request, nil
}

func (p *Pusher) postWakeUp(subscription *message.PushSubscription) result {
	request, err := p.buildRequest(subscription)
	if err != nil {
		return result{outcome: outcomeNotAllowed, reason: err.Error()}
	}
	response, err := p.client.Do(request)
	if errors.Is(err, errAddressNotAllowed) {
		return result{outcome: outcomeNotAllowed, reason: errAddressNotAllowed.Error()} // err contains the whole endpoint
	} else if err != nil {
		return result{outcome: outcomeUnavailable}
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxResponseSize)) // the status decides, even if the body is cut off
	return classifyResponse(response, body)
}

func classifyResponse(response *http.Response, body []byte) result {
	status, retryAfter := response.StatusCode, parseRetryAfter(response.Header.Get("Retry-After"))
	isTemporary := status >= http.StatusInternalServerError || status == http.StatusRequestTimeout
	switch {
	case status/100 == 2:
		return result{outcome: outcomeAccepted}
	case status == http.StatusNotFound || status == http.StatusGone:
		return result{outcome: outcomeGone}
	case status == http.StatusTooManyRequests, isTemporary && retryAfter > 0, status == http.StatusNotAcceptable: // Microsoft's service throttles with 406
		return result{outcome: outcomeThrottled, retryAfter: retryAfter}
	case isTemporary:
		return result{outcome: outcomeUnavailable}
	}
	return result{outcome: outcomeRefused, reason: fmt.Sprintf("HTTP %d %.200q", status, bytes.TrimSpace(body))}
}
