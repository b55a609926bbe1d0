package relaytest

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"mosaiccommons.example/hypermesh/client"
)

// exampleKeys are those of the example in RFC 8291.
var exampleKeys = client.PushKeys{
	PublicKey: "BCVxsr7N_eNgVRqvHtD0zTZsEc6-VV-JvLexhqUzORcxaOzi6-AYWXvTBHm4bjyPjs7Vd8pZGH6SRpkNtoIAiw4", AuthSecret: "BTBZMqHH6r4Tts7J_aSIgg",
}

// NoAnswer is the status with which a PushService keeps a request waiting until its connection closes.
const NoAnswer = 0

// PushService is a Web Push service on a machine of its own.
type PushService struct {
	url string

	mutex        sync.Mutex
	status       int
	requestTimes map[string][]time.Time // by account ID
	keys         map[string]string      // the applicationServerKey of each account's latest wake-up
}

// AddPushService returns a service that accepts every wake-up.
func (m *Mesh) AddPushService() *PushService {
	listener := Must(m.AddDevice().process.ListenTCP(":80"))
	s := &PushService{url: "http://" + listener.Addr().String() + "/", status: http.StatusCreated, requestTimes: map[string][]time.Time{}, keys: map[string]string{}}
	server := &http.Server{Handler: http.HandlerFunc(s.serveWakeUp), ReadHeaderTimeout: DefaultTimeout}
	go func() { _ = server.Serve(listener) }() // it ends with the mesh
	context.AfterFunc(m.t.Context(), func() { _ = server.Close() })
	return s
}

func (s *PushService) serveWakeUp(response http.ResponseWriter, request *http.Request) {
	_, _ = io.Copy(io.Discard, request.Body) // a broken request counts too
	id := strings.TrimPrefix(request.URL.Path, "/")
	s.mutex.Lock()
	s.requestTimes[id] = append(s.requestTimes[id], time.Now())
	_, s.keys[id], _ = strings.Cut(request.Header.Get("Authorization"), "k=")
	status := s.status
	s.mutex.Unlock()
	if status == NoAnswer {
		<-request.Context().Done()
	} else {
		response.WriteHeader(status)
	}
}

// SetStatus sets the HTTP status of later responses.
func (s *PushService) SetStatus(status int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.status = status
}

// Subscribe registers the service for the account's token.
func (s *PushService) Subscribe(account *Account) {
	Check(account.API().SubscribePush(account.getContext(), client.PushSubscription{Endpoint: s.url + account.ID, Keys: exampleKeys}))
}

// ListRequestTimes returns when the service got each wake-up for the account, whatever it answered.
func (s *PushService) ListRequestTimes(account *Account) []time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.requestTimes[account.ID])
}

// WaitForRequests ends the test unless the service has had requestCount wake-ups for the account within timeout.
func (s *PushService) WaitForRequests(timeout time.Duration, account *Account, requestCount int) {
	if !Poll(timeout, func() bool { return len(s.ListRequestTimes(account)) >= requestCount }) {
		Failf("timeout after %v: %s has had %d wake-ups, expected %d", timeout, account, len(s.ListRequestTimes(account)), requestCount)
	}
}

// GetLatestKey returns the public key that signed the account's latest wake-up.
func (s *PushService) GetLatestKey(account *Account) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.keys[account.ID]
}
