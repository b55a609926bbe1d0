package client

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// machineState is how a fake machine answers.
type machineState string

const (
	stateServing    machineState = "serving"
	stateKilled     machineState = "killed"
	stateUntrusted  machineState = "with an expired certificate"
	stateFrozen     machineState = "frozen"
	stateLeaderless machineState = "leaderless"
	stateBadGateway machineState = "behind a proxy without an upstream"
	stateOtherRelay machineState = "of another relay"
	stateRemoved    machineState = "removed"
)

// fakeGroup is the http.RoundTripper of a group whose machines save every send.
type fakeGroup struct {
	urls []string // empty for a single relay

	timeoutFactor float64

	mutex    sync.Mutex
	states   map[string]machineState // by host; the default is stateServing
	requests []string                // "HOST PATH"
}

func (g *fakeGroup) setState(host string, state machineState) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.states[host] = state
}

func (g *fakeGroup) countRequests(prefix string) int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return len(slices.DeleteFunc(slices.Clone(g.requests), func(request string) bool { return !strings.HasPrefix(request, prefix) }))
}

func (g *fakeGroup) RoundTrip(request *http.Request) (*http.Response, error) {
	g.mutex.Lock()
	state, isHome := g.states[request.URL.Host], request.URL.Path == "/v1/home"
	g.requests = append(g.requests, request.URL.Host+" "+request.URL.Path)
	g.mutex.Unlock()
	response := &http.Response{StatusCode: http.StatusOK, Header: http.Header{}}
	if len(g.urls) > 0 {
		response.Header.Set(GroupHeader, "true")
		response.Header.Set(MachinesHeader, strings.Join(g.urls, " "))
	}
	var body any = Saved{ID: request.URL.Host}
	switch {
	case state == stateKilled:
		return nil, &net.OpError{Op: "dial", Err: errors.New("connection refused")}
	case state == stateUntrusted:
		return nil, &tls.CertificateVerificationError{Err: errors.New("the certificate has expired")}
	case state == stateBadGateway:
		response.StatusCode, response.Header, body = http.StatusBadGateway, http.Header{}, "Bad Gateway"
	case state == stateFrozen, state == stateLeaderless && !isHome:
		<-request.Context().Done()
		return nil, context.Cause(request.Context())
	case state == stateLeaderless:
		body = Home{RelayID: "group", URLs: g.urls}
	case state == stateRemoved && isHome:
		body = Home{RelayID: "own"}
	case state == stateRemoved:
		response.StatusCode, body = http.StatusServiceUnavailable, ErrorResponse{Error: &Error{Code: CodeNotReady}}
	case state == stateOtherRelay && isHome:
		body = Home{RelayID: "other", LeaderURL: "http://other"}
	case isHome:
		body = Home{RelayID: "group", URLs: g.urls, LeaderURL: g.urls[0], TimeoutFactor: g.timeoutFactor}
	case request.URL.Path == "/v1/streams/events":
		response.Body, _ = io.Pipe() // a stream without events
		return response, nil
	}
	encoded, err := json.Marshal(body)
	response.Body = io.NopCloser(strings.NewReader(string(encoded)))
	return response, err
}

// connectToGroup returns an account that has sent one message through the first of urls.
func connectToGroup(t *testing.T, baseURL string, urls ...string) (*fakeGroup, *Account) {
	t.Helper()
	group := &fakeGroup{urls: urls, states: map[string]machineState{}}
	relay, err := New(baseURL, Options{Transport: group, SendTimeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	account := relay.Account("alice", "token")
	if _, err := account.Send(t.Context(), Message{To: "bob", Body: "first"}); err != nil {
		t.Fatal(err)
	}
	synctest.Wait()
	return group, account
}

func TestSendLeavesAFailedMachine(t *testing.T) {
	for state, limit := range map[machineState]time.Duration{
		stateKilled: 0, stateUntrusted: 0, stateBadGateway: minRetryDelay, stateLeaderless: DefaultProbeInterval + minRetryDelay, stateFrozen: DefaultProbeInterval*5/2 + minRetryDelay,
	} {
		t.Run(string(state), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				group, account := connectToGroup(t, "http://a", "http://a", "http://b", "http://c")
				group.setState("a", state)
				group.setState("b", state)
				startedAt := time.Now()
				saved, err := account.Send(t.Context(), Message{To: "bob", Body: "second"})
				if duration := time.Since(startedAt); err != nil || saved.ID != "c" || duration > limit {
					t.Errorf("machine %q saved the message after %s with error %v, expected c within %s", saved.ID, duration, err, limit)
				}
			})
		})
	}
}

func TestUntrustedCertificateIsPermanentOnlyIfNoMachineAnswers(t *testing.T) {
	for state, expected := range map[machineState]bool{stateLeaderless: false, stateUntrusted: true} {
		synctest.Test(t, func(t *testing.T) {
			group, account := connectToGroup(t, "http://a", "http://a", "http://b")
			group.setState("a", stateUntrusted)
			group.setState("b", state)
			if _, err := account.SendOnce(t.Context(), Message{To: "bob", Body: "second"}); err == nil || isPermanent(err) != expected {
				t.Errorf("beside a machine that is %s the error is %v, expected it to be permanent: %t", state, err, expected)
			}
		})
	}
}

func TestClientOfASlowGroupWaitsLongerForASilentMachine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group, account := connectToGroup(t, "http://a", "http://a", "http://b")
		group.timeoutFactor = 8
		group.setState("a", stateFrozen)
		startedAt, expected := time.Now(), DefaultProbeInterval+8*DefaultProbeInterval*3/2
		saved, err := account.Send(t.Context(), Message{To: "bob", Body: "second"})
		if duration := time.Since(startedAt); err != nil || saved.ID != "b" || duration < expected || duration > expected+minRetryDelay {
			t.Errorf("machine %q saved the message after %s with error %v, expected b after %s", saved.ID, duration, err, expected)
		}
	})
}

func TestStreamEndsOnlyWhenItsMachineHasAReplacement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group, account := connectToGroup(t, "http://a", "http://a", "http://b")
		stream, err := account.OpenEventStream(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		ended := make(chan error, 1)
		go func() { ended <- stream.Receive(&Event{}) }()
		time.Sleep(10 * time.Second)
		group.setState("a", stateFrozen)
		group.setState("b", stateLeaderless)
		time.Sleep(10 * time.Second)
		if len(ended) > 0 {
			t.Fatalf("the stream ended without a serving machine: %v", <-ended)
		}
		group.setState("b", stateServing)
		startedAt := time.Now()
		if err := <-ended; !errors.Is(err, errMachineFailed) || time.Since(startedAt) > DefaultProbeInterval*5/2 {
			t.Errorf("the stream ended after %s with error %v, expected %v", time.Since(startedAt), err, errMachineFailed)
		}
	})
}

func TestTokenGoesToNoOtherRelayAndToNoUnencryptedURL(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group, account := connectToGroup(t, "https://a", "https://a", "https://b", "http://c")
		group.setState("a", stateKilled)
		group.setState("b", stateOtherRelay)
		if saved, err := account.Send(t.Context(), Message{To: "bob", Body: "second"}); err == nil {
			t.Errorf("machine %q saved the message, expected an error", saved.ID)
		}
		if count := group.countRequests("b /v1/accounts") + group.countRequests("c "); count > 0 {
			t.Errorf("%d requests went to another relay or to an http URL, expected 0", count)
		}
	})
}

func TestOtherURLsServeAClientWhoseFirstMachineIsDown(t *testing.T) {
	group := &fakeGroup{urls: []string{"http://a", "http://b"}, states: map[string]machineState{"a": stateKilled}}
	relay, err := New("http://a", Options{Transport: group, OtherURLs: []string{"http://b/"}})
	if err != nil {
		t.Fatal(err)
	}
	if saved, err := relay.Account("alice", "token").SendOnce(t.Context(), Message{To: "bob", Body: "text"}); err != nil || saved.ID != "b" {
		t.Errorf("machine %q saved the message with error %v, expected b", saved.ID, err)
	}
	if err := relay.CheckHealth(t.Context()); err == nil {
		t.Error("the health check passed, expected it to concern the first machine")
	}
}

func TestIdleClientsAndSingleRelaysGetNoProbes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group, _ := connectToGroup(t, "http://a", "http://a", "http://b")
		single, account := connectToGroup(t, "http://a")
		stream, err := account.OpenEventStream(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		defer stream.Close()
		time.Sleep(time.Minute)
		if groupCount, singleCount := group.countRequests("a /v1/home"), single.countRequests("a /v1/home"); groupCount != 1 || singleCount != 0 {
			t.Errorf("the group got %d probes and the single relay %d, expected 1 and 0", groupCount, singleCount)
		}
	})
}

func TestOtherURLsServeAClientWhoseFirstMachineWasRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := &fakeGroup{urls: []string{"http://b"}, states: map[string]machineState{"a": stateRemoved}}
		relay, err := New("http://a", Options{Transport: group, OtherURLs: []string{"http://b"}})
		if err != nil {
			t.Fatal(err)
		}
		if saved, err := relay.Account("alice", "token").Send(t.Context(), Message{To: "bob", Body: "text"}); err != nil || saved.ID != "b" {
			t.Errorf("machine %q saved the message with error %v, expected b", saved.ID, err)
		}
	})
}

func TestClientLearnsReplacedMachinesWithoutAFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group, account := connectToGroup(t, "http://a", "http://a", "http://b")
		group.urls = []string{"http://a", "http://c"}
		group.setState("b", stateKilled)
		if _, err := account.Send(t.Context(), Message{To: "bob", Body: "second"}); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		group.setState("a", stateKilled)
		if saved, err := account.Send(t.Context(), Message{To: "bob", Body: "third"}); err != nil || saved.ID != "c" {
			t.Errorf("machine %q saved the message with error %v, expected c", saved.ID, err)
		}
	})
}
