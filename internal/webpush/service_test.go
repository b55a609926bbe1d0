package webpush

import (
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mosaiccommons.example/hypermesh/internal/message"
)

// scriptedService answers the first requests with its responses, and the rest with 201.
type scriptedService struct {
	pusher *Pusher
	log    strings.Builder
	start  time.Time

	mutex          sync.Mutex
	responses      []scriptedResponse
	requestOffsets []time.Duration // from start
	authorizations []string
}

type scriptedResponse struct {
	status           int
	retryAfter, body string
}

func startScriptedService(t *testing.T, responses ...scriptedResponse) *scriptedService {
	s := &scriptedService{responses: responses, start: time.Now()}
	s.pusher = must(New(t.Context(), Settings{}, []byte("secret"), slog.New(slog.NewTextHandler(&s.log, nil)), func(message.WakeUp) bool { return true }, nil))
	s.pusher.client.Transport = s
	return s
}

func (s *scriptedService) RoundTrip(request *http.Request) (*http.Response, error) {
	defer time.Sleep(time.Second)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.requestOffsets, s.authorizations = append(s.requestOffsets, time.Since(s.start)), append(s.authorizations, request.Header.Get("Authorization"))
	response := scriptedResponse{status: http.StatusCreated}
	if index := len(s.requestOffsets) - 1; index < len(s.responses) {
		response = s.responses[index]
	}
	return &http.Response{StatusCode: response.status, Header: http.Header{"Retry-After": {response.retryAfter}}, Body: io.NopCloser(strings.NewReader(response.body))}, nil
}

// wakeDevice wakes the same device at each of offsets, and then waits for every retry.
func (s *scriptedService) wakeDevice(offsets ...time.Duration) {
	for _, offset := range offsets {
		time.Sleep(time.Until(s.start.Add(offset)))
		s.pusher.Wake(message.WakeUp{Push: newSubscription("/secret-path")})
	}
	time.Sleep(5 * time.Hour)
	synctest.Wait()
}

func TestThrottlingDelaysRetriesAndNewWakeUps(t *testing.T) {
	const second = time.Second // also the duration of a request
	for description, test := range map[string]struct {
		responses         []scriptedResponse
		wakeUps, expected []time.Duration
	}{
		"seconds":           {[]scriptedResponse{{429, "3600", ""}}, []time.Duration{0}, []time.Duration{0, 3601 * second}},
		"date":              {[]scriptedResponse{{503, "Sat, 01 Jan 2000 02:00:00 GMT", ""}}, []time.Duration{0}, []time.Duration{0, 2 * time.Hour}},
		"406":               {[]scriptedResponse{{406, "", ""}}, []time.Duration{0}, []time.Duration{0, 6 * second}},
		"408":               {[]scriptedResponse{{408, "3600", ""}}, []time.Duration{0}, []time.Duration{0, 3601 * second}},
		"malformed":         {[]scriptedResponse{{429, "-1", ""}}, []time.Duration{0}, []time.Duration{0, 6 * second}},
		"wake-up meanwhile": {[]scriptedResponse{{429, "600", ""}}, []time.Duration{0, time.Minute, 2 * time.Minute}, []time.Duration{0, 601 * second}},
		"wake-up in flight": {[]scriptedResponse{{429, "600", ""}}, []time.Duration{0, second / 2}, []time.Duration{0, 601 * second}},
		"not throttled":     {[]scriptedResponse{{500, "", ""}}, []time.Duration{0, 2 * second}, []time.Duration{0, 2 * second}},
		"last attempt": {
			[]scriptedResponse{{500, "", ""}, {500, "", ""}, {500, "", ""}, {429, "1000", ""}},
			[]time.Duration{0, 700 * second}, []time.Duration{0, 6 * second, 67 * second, 668 * second, 1669 * second},
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			service := startScriptedService(t, test.responses...)
			service.wakeDevice(test.wakeUps...)
			if !slices.Equal(service.requestOffsets, test.expected) || len(service.pusher.retries) > 0 {
				t.Errorf("%s: the requests are at %v, expected %v; %d retries remain", description, service.requestOffsets, test.expected, len(service.pusher.retries))
			}
		})
	}
}

func TestDefaultTokenHasASubjectAndIsReused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := startScriptedService(t)
		service.wakeDevice(0, time.Minute, 3*time.Hour, 5*time.Hour)
		var claims struct{ Sub string }
		if err := json.Unmarshal(decodeBase64(strings.Split(service.authorizations[0], ".")[1]), &claims); err != nil || !strings.HasPrefix(claims.Sub, "mailto:") {
			t.Errorf("the subject is %q with error %v, expected a mailto: URL", claims.Sub, err)
		}
		if distinct := slices.Compact(service.authorizations); len(distinct) != 2 {
			t.Errorf("four requests in five hours had %d tokens, expected 2", len(distinct))
		}
	})
}

func TestRefusalIsReportedUntilTheServiceAccepts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reason = `{"reason":"BadJwtToken"}`
		service, counters := startScriptedService(t, scriptedResponse{403, "", reason}, scriptedResponse{403, "", reason}), map[string]uint64{}
		service.pusher.AddCounters(counters)
		if _, exists := counters["push_requests.refused"]; !exists {
			t.Errorf("the initial counters are %v, expected one for refusals", counters)
		}
		service.wakeDevice(0, 2*time.Second)
		problems, log := service.pusher.ListProblems(), service.log.String()
		if len(problems) != 1 || strings.Count(log, "\n") != 1 {
			t.Fatalf("the problems are %v and the log is %q, expected one of each", problems, log)
		}
		for _, text := range []string{problems[0].Message, log} {
			if !strings.Contains(text, "BadJwtToken") || !strings.Contains(text, "push.example") || strings.Contains(text, "secret-path") {
				t.Errorf("%q does not have the reason and the host, or has the endpoint's path", text)
			}
		}
		service.wakeDevice(0)
		if problems := service.pusher.ListProblems(); len(problems) > 0 {
			t.Errorf("after an accepted request the problems are %v", problems)
		}
	})
}
