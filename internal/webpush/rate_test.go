package webpush

import (
	"log/slog"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

type slowService struct {
	*fakeService
	latency time.Duration
}

func (s slowService) RoundTrip(request *http.Request) (*http.Response, error) {
	time.Sleep(s.latency)
	return s.fakeService.RoundTrip(request)
}

// This is an expected failure: a host gets 32 requests at a time, also over HTTP/2, where they would share one socket.
func TestWakeUpsFallBehindAtOnePushService(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const deviceCount = 250
		service := &fakeService{requestCounts: map[string]int{}}
		pusher := must(New(t.Context(), Settings{}, []byte("secret"), slog.New(slog.DiscardHandler), func(message.WakeUp) bool { return true }, nil))
		pusher.client.Transport = slowService{service, 200 * time.Millisecond}
		for account := range deviceCount {
			pusher.Wake(message.WakeUp{Session: message.Session{Account: identity.AccountID{byte(account)}}, Push: newSubscription("/ok")})
		}
		time.Sleep(time.Second + time.Millisecond)
		service.expectCounts(t, map[string]int{"/ok": 160})
		time.Sleep(time.Second)
		service.expectCounts(t, map[string]int{"/ok": deviceCount})
	})
}
