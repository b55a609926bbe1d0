// Package webpush wakes sleeping devices through standard Web Push: RFC 8030 for the request,
// RFC 8291 for its encryption and RFC 8292 for the relay's identity.
package webpush

import (
	"bytes"
	"context"
	"crypto/ecdh"
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/internal/message"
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

// retryDelays follow a network error, 429 or 5xx.
var retryDelays = []time.Duration{5 * time.Second, time.Minute, 10 * time.Minute}

// outcome is the result of one request, and the cause in its counter's name.
type outcome string

const (
	outcomeAccepted    outcome = "accepted"
	outcomeGone        outcome = "subscription_gone"
	outcomeRefused     outcome = "refused"
	outcomeNotAllowed  outcome = "address_not_allowed"
	outcomeUnavailable outcome = "unavailable"
	outcomeWithdrawn   outcome = "subscription_withdrawn" // no request was made
)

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
	retryTimers   map[message.Session]*time.Timer
	outcomeCounts map[outcome]uint64
}

// New returns a Pusher that works until ctx ends. Its key is derived from secret. Before each request it asks
// isCurrent whether the device still has the subscription. It calls handleGone for one that its push service has ended.
func New(ctx context.Context, settings Settings, secret []byte, isCurrent func(message.WakeUp) bool, handleGone func(message.WakeUp)) (*Pusher, error) {
	key, err := deriveServerKey(secret)
	transport := &http.Transport{
		ForceAttemptHTTP2: true, DisableCompression: true, TLSHandshakeTimeout: requestTimeout,
		MaxIdleConns: maxWorkers / 2, MaxIdleConnsPerHost: maxWorkers / 2, IdleConnTimeout: time.Minute, MaxResponseHeaderBytes: maxResponseSize,
		// A request timeout resets only its stream, so a connection that was dropped silently needs a ping.
		HTTP2: &http.HTTP2Config{SendPingTimeout: requestTimeout / 2, PingTimeout: requestTimeout / 2},
	}
	transport.DialContext = newDialer(settings, transport.CloseIdleConnections).openConnection
	stopRedirect := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return &Pusher{
		settings: settings, key: key, running: ctx, isCurrent: isCurrent, handleGone: handleGone,
		client:   &http.Client{Transport: transport, CheckRedirect: stopRedirect, Timeout: requestTimeout},
		jobQueue: newJobQueue(), retryTimers: map[message.Session]*time.Timer{}, outcomeCounts: map[outcome]uint64{},
	}, err
}

// PublicKey returns the applicationServerKey of subscriptions, in base64url.
func (p *Pusher) PublicKey() string { return p.key.public }

// AddCounters adds the number of requests with each outcome to counters.
func (p *Pusher) AddCounters(counters map[string]uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for result, count := range p.outcomeCounts {
		counters["push_requests."+string(result)] = count
	}
}

// Wake queues a wake-up, which replaces any earlier one of that device. It does not block.
func (p *Pusher) Wake(wakeUp message.WakeUp) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.addJobLocked(job{WakeUp: wakeUp})
}

func (p *Pusher) addJobLocked(added job) {
	if timer := p.retryTimers[added.Session]; timer != nil {
		timer.Stop()
		delete(p.retryTimers, added.Session)
	}
	p.addJob(added)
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
	result := outcomeWithdrawn
	if p.isCurrent(started.WakeUp) {
		result = p.postWakeUp(&started.Push)
	}
	if result == outcomeGone {
		p.handleGone(started.WakeUp)
	}
	p.finishJob(started, result)
}

func (p *Pusher) finishJob(finished *job, result outcome) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.outcomeCounts[result]++
	isReplaced := p.jobs[finished.Session] != nil
	p.releaseJob(finished)
	p.startJobsLocked()
	if result != outcomeUnavailable || isReplaced || finished.attemptCount == len(retryDelays) {
		return
	}
	p.retryTimers[finished.Session] = time.AfterFunc(retryDelays[finished.attemptCount], func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if p.retryTimers[finished.Session] != nil {
			p.addJobLocked(job{finished.WakeUp, finished.attemptCount + 1})
		}
	})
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
	authorization, signatureError := p.key.signAuthorization(endpoint.Scheme+"://"+endpoint.Host, p.settings.Contact, time.Now())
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

func (p *Pusher) postWakeUp(subscription *message.PushSubscription) outcome {
	request, err := p.buildRequest(subscription)
	if err != nil {
		return outcomeNotAllowed
	}
	response, err := p.client.Do(request)
	if errors.Is(err, errAddressNotAllowed) {
		return outcomeNotAllowed
	} else if err != nil {
		return outcomeUnavailable
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxResponseSize) // so that the connection is reused
	switch status := response.StatusCode; {
	case status/100 == 2:
		return outcomeAccepted
	case status == http.StatusNotFound || status == http.StatusGone:
		return outcomeGone
	case status == http.StatusTooManyRequests || status >= http.StatusInternalServerError:
		return outcomeUnavailable
	}
	return outcomeRefused
}
