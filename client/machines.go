package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
)

// GroupHeader is in every response of a relay that runs on several machines. Its client then asks for the Home.
const GroupHeader = "Hypermesh-Group"

// MachinesHeader accompanies GroupHeader, and changes with Home.URLs. Its client then asks for the Home again.
const MachinesHeader = "Hypermesh-Machines"

// DefaultProbeInterval is the default of Options.ProbeInterval.
const DefaultProbeInterval = 500 * time.Millisecond

const maxTimeoutFactor = 16

var errMachineFailed = errors.New("the relay's machine has stopped serving, and the next request goes to another")

// Home says where a relay serves its API.
type Home struct {
	RelayID string `json:"relay_id"`
	// URLs has one entry for each machine of a group, and none for a single relay. Each serves every request.
	URLs []string `json:"urls"`
	// LeaderURL is that of the machine that leads the most shards. It is empty while the one that answers knows no leader.
	LeaderURL string `json:"leader_url,omitzero"`
	// ShardURLs has that of each shard's leader, or "". A stream is not forwarded if it is opened there, and has only
	// accounts of that shard: those whose ID's first four bytes, little-endian, are its index modulo the number of shards.
	ShardURLs []string `json:"shard_urls,omitzero"`
	// TimeoutFactor is how many times longer than usual a group's machines wait for each other, from 1 to 16, because they have lately been slow.
	TimeoutFactor float64 `json:"timeout_factor,omitzero"`
}

// GetHome asks the machine at the client's own URL.
func (c *Client) GetHome(ctx context.Context) (Home, error) {
	return c.fetchHome(ctx, c.baseURL)
}

func (c *Client) fetchHome(ctx context.Context, machineURL string) (Home, error) {
	return callJSON[Home](ctx, c, request{method: http.MethodGet, path: "/v1/home", machineURL: machineURL}, nil)
}

// machineSet sends a client's requests to one machine of its relay, and replaces that machine when it fails.
//
// A machine is probed when a request to it has failed, or when all its open requests have been silent for
// probeInterval. It has failed if it does not answer or knows no leader, while another machine knows one. Its
// requests are then aborted, so every caller sees a broken connection, which it already handles.
type machineSet struct {
	fetchHome     func(ctx context.Context, machineURL string) (Home, error)
	probeInterval time.Duration
	requiresTLS   bool
	isGroup       atomic.Bool
	reviews       singleflight.Group
	listChecksum  atomic.Value  // the latest MachinesHeader
	answerCount   atomic.Uint64 // of probes

	mutex         sync.Mutex
	current       *machine
	givenURLs     []string
	listedURLs    []string // by the latest Home
	relayID       string   // of the latest Home
	hasSeenLeader bool     // until then a given URL may change relayID, because a removed machine has an ID of its own
	timeoutFactor float64  // of the latest Home
}

// machine is one period in which a machineSet uses a URL.
type machine struct {
	url       string
	usable    context.Context // ends when the machine is replaced
	abort     context.CancelFunc
	lastHeard atomic.Pointer[time.Time]

	// The machineSet's mutex guards these.
	openCount  int
	isTimerSet bool
}

func newMachineSet(urls []string, probeInterval time.Duration, fetchHome func(context.Context, string) (Home, error)) *machineSet {
	s := &machineSet{
		fetchHome: fetchHome, probeInterval: probeInterval, requiresTLS: strings.HasPrefix(urls[0], "https:"),
		current: newMachine(urls[0]), givenURLs: urls,
	}
	s.isGroup.Store(len(urls) > 1)
	return s
}

func newMachine(url string) *machine {
	m := &machine{url: url}
	m.usable, m.abort = context.WithCancel(context.Background())
	m.markHeard()
	return m
}

func (m *machine) markHeard() { m.lastHeard.Store(new(time.Now())) }

// openFunc starts a request at the machine with that URL. It returns the response's header also with an error, if there is one.
type openFunc func(ctx context.Context, machineURL string) (io.ReadCloser, http.Header, error)

// openRequest calls open for the current machine. If that cannot be dialled or verified, and so has read nothing of the
// request, it calls open once more for its replacement.
func (s *machineSet) openRequest(ctx context.Context, open openFunc) (io.ReadCloser, error) {
	for isFirst := true; ; isFirst = false {
		m, answerCount := s.acquireCurrent(), s.answerCount.Load()
		body, err := s.openAt(ctx, m, open)
		if refusal, isRefusal := errors.AsType[*Error](err); err == nil || !s.isGroup.Load() || isRefusal && refusal.Status < http.StatusBadGateway {
			return body, err
		}
		select {
		case <-s.startReview(m):
		case <-ctx.Done():
		}
		if isHandshakeFailure(err) && (m.usable.Err() != nil || s.answerCount.Load() != answerCount) {
			err = fmt.Errorf("%w: %s", errNotConnected, err.Error()) // not wrapped: another machine has answered, so it is not permanent
		}
		if !isFirst || m.usable.Err() == nil || !isDialFailure(err) {
			return nil, err
		}
	}
}

// openAt releases m once the request has ended.
func (s *machineSet) openAt(ctx context.Context, m *machine, open openFunc) (io.ReadCloser, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	stopAbort := context.AfterFunc(m.usable, func() { cancel(errMachineFailed) })
	context.AfterFunc(ctx, func() {
		stopAbort()
		s.release(m)
	})
	body, header, err := open(ctx, m.url)
	checksum := header.Get(MachinesHeader)
	if isChanged := checksum != "" && s.listChecksum.Swap(checksum) != checksum; header.Get(GroupHeader) != "" && (!s.isGroup.Swap(true) || isChanged) {
		s.startReview(m)
	}
	if err != nil {
		cancel(nil)
		return nil, err
	}
	m.markHeard()
	context.AfterFunc(ctx, func() { body.Close() }) // ctx alone does not end a WebSocket
	return &machineBody{body, ctx, cancel, m}, nil
}

// machineBody is the response of an open request.
type machineBody struct {
	io.ReadCloser
	ctx     context.Context
	cancel  context.CancelCauseFunc
	machine *machine
}

func (b *machineBody) Read(buffer []byte) (int, error) {
	size, err := b.ReadCloser.Read(buffer)
	if err == nil {
		b.machine.markHeard()
	} else if errors.Is(context.Cause(b.ctx), errMachineFailed) {
		err = errMachineFailed
	}
	return size, err
}

func (b *machineBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}

func (s *machineSet) acquireCurrent() *machine {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	m := s.current
	if m.openCount++; m.openCount == 1 {
		m.markHeard() // it had nothing to answer until now
		s.setTimer(m)
	}
	return m
}

func (s *machineSet) release(m *machine) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	m.openCount--
}

// setTimer arranges a review of m for when it has been silent for probeInterval. The caller holds the mutex.
func (s *machineSet) setTimer(m *machine) {
	if m.isTimerSet || m.openCount == 0 || m != s.current || !s.isGroup.Load() {
		return
	}
	m.isTimerSet = true
	time.AfterFunc(s.probeInterval-time.Since(*m.lastHeard.Load()), func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		m.isTimerSet = false
		if m.openCount > 0 && time.Since(*m.lastHeard.Load()) >= s.probeInterval {
			s.startReview(m)
		} else {
			s.setTimer(m)
		}
	})
}

// startReview starts reviewMachine unless it runs. The result is readable once it has ended.
func (s *machineSet) startReview(m *machine) <-chan singleflight.Result {
	return s.reviews.DoChan(m.url, func() (any, error) {
		s.reviewMachine(m)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		m.markHeard() // so that the next review is a whole interval later
		s.setTimer(m)
		s.reviews.Forget(m.url) // before the timer can run
		return struct{}{}, nil
	})
}

// reviewMachine replaces m if it has failed.
func (s *machineSet) reviewMachine(m *machine) {
	lastHeard := m.lastHeard.Load()
	isServing, err := s.probeMachine(m.usable, m.url, 1)
	if isServing || m.usable.Err() != nil {
		return
	}
	replacement, isFound := s.findServingMachine(m.url)
	// The group keeps a slow machine as its leader, so leaving that one would only add to its work.
	if factor := s.getTimeoutFactor(); isFound && factor > 1 && errors.Is(err, context.DeadlineExceeded) {
		if isServing, err = s.probeMachine(m.usable, m.url, factor-1); isServing {
			return
		}
	}
	isOnlySlow := errors.Is(err, context.DeadlineExceeded) && m.lastHeard.Load() != lastHeard
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isFound && !isOnlySlow && m == s.current {
		s.current = newMachine(replacement)
		m.abort()
	}
}

func (s *machineSet) getTimeoutFactor() float64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return min(s.timeoutFactor, maxTimeoutFactor)
}

// findServingMachine returns the first machine other than excludedURL whose probe succeeds.
func (s *machineSet) findServingMachine(excludedURL string) (url string, isFound bool) {
	s.mutex.Lock()
	candidates := slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.givenURLs, s.listedURLs))))
	s.mutex.Unlock()
	candidates = slices.DeleteFunc(candidates, func(candidate string) bool { return candidate == excludedURL })
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	results := make(chan string, len(candidates))
	for _, candidate := range candidates {
		go func() {
			if isServing, _ := s.probeMachine(ctx, candidate, 1); !isServing {
				candidate = ""
			}
			results <- candidate
		}()
	}
	for range candidates {
		if url = <-results; url != "" {
			return url, true
		}
	}
	return "", false
}

// probeMachine reports whether url belongs to the same relay as before and knows a leader, and then learns the other
// machines from it. A probe carries no token, and an https client learns no http URL.
func (s *machineSet) probeMachine(ctx context.Context, url string, timeoutFactor float64) (isServing bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(1.5*timeoutFactor*float64(s.probeInterval)))
	defer cancel()
	home, err := s.fetchHome(ctx, url)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil || s.relayID != home.RelayID && (s.hasSeenLeader || !slices.Contains(s.givenURLs, url)) {
		return false, err
	}
	s.answerCount.Add(1)
	s.hasSeenLeader = s.hasSeenLeader || home.LeaderURL != ""
	s.relayID, s.timeoutFactor, s.listedURLs = home.RelayID, home.TimeoutFactor, nil
	for _, listed := range home.URLs {
		if normalized, err := normalizeURL(listed); err == nil && (!s.requiresTLS || strings.HasPrefix(normalized, "https:")) {
			s.listedURLs = append(s.listedURLs, normalized)
		}
	}
	return home.LeaderURL != "", nil
}
