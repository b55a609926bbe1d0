package api_test

import (
	"bufio"
	"cmp"
	"encoding/json"
	"io"
	"net/http"
	"reflect"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/message"
)

type headers map[string]string

// sendRequest sends "METHOD PATH" with alice's token, unless extra replaces it.
func sendRequest(t *testing.T, server *apitest.Server, operation, body string, extra headers) (int, http.Header, *bufio.Reader) {
	t.Helper()
	method, path, _ := strings.Cut(operation, " ")
	request, err := http.NewRequestWithContext(t.Context(), method, server.URL+path, strings.NewReader(body))
	apitest.RequireNoError(t, err)
	request.Header.Set("Authorization", "Bearer "+apitest.DeriveToken("alice"))
	for name, value := range extra {
		request.Header.Set(name, value)
	}
	request.Host, request.Close = cmp.Or(extra["Host"], request.Host), true
	response, err := http.DefaultClient.Do(request)
	apitest.RequireNoError(t, err)
	t.Cleanup(func() { response.Body.Close() })
	return response.StatusCode, response.Header, bufio.NewReader(response.Body)
}

func TestStatusAndExplanation(t *testing.T) {
	server := apitest.StartServer(t, api.Config{Settings: api.Settings{AllowedHosts: []string{"relay.example"}}})
	const send, events = "POST /v1/accounts/alice/messages", "GET /v1/accounts/alice/events"
	admin := headers{"Authorization": "Bearer " + apitest.AdminToken}
	for name, testCase := range map[string]struct {
		operation, body string
		headers         headers
		expectedStatus  int
		expectedText    string
	}{
		"empty body":             {send, `{"to":"bob","body":""}`, nil, 202, `"deadline"`},
		"surrogate pair":         {send, ` {"to":"bob","body":"\ud83d\ude00\\ud800"}` + "\r\n", nil, 202, `"id"`},
		"missing body":           {send, `{"to":"bob"}`, nil, 400, "exactly one"},
		"two bodies":             {send, `{"to":"bob","body":"a","body_base64":"YQ=="}`, nil, 400, "exactly one"},
		"missing recipient":      {send, `{"body":"a"}`, nil, 400, "recipient's handle"},
		"unknown field":          {send, `{"to":"bob","body":"a","replyTo":"x"}`, nil, 400, `unknown field \"replyTo\"`},
		"wrong type":             {send, `{"to":7,"body":"a"}`, nil, 400, `\"to\" cannot be a JSON number`},
		"invalid UTF-8":          {send, "{\"to\":\"bob\",\"body\":\"\xff\"}", nil, 400, "UTF-8"},
		"unpaired surrogate":     {send, `{"to":"bob","body":"\ud800x"}`, nil, 400, "surrogate"},
		"invalid base64":         {send, `{"to":"bob","body_base64":"!"}`, nil, 400, "base64"},
		"invalid reply_to":       {send, `{"to":"bob","body":"a","reply_to":"x"}`, nil, 400, "reply_to"},
		"trailing data":          {send, `{"to":"bob","body":"a"}{}`, nil, 400, "at byte 24"},
		"no request body":        {send, ``, nil, 400, "invalid JSON"},
		"array":                  {send, `[]`, nil, 400, "one JSON object"},
		"deep nesting":           {send, `{"to":` + strings.Repeat("[", 100000), nil, 400, "invalid JSON"},
		"oversized request":      {send, strings.Repeat(" ", 140000), nil, 413, "too_large"},
		"missing token":          {send, `{}`, headers{"Authorization": ""}, 401, "Bearer TOKEN"},
		"admin token to send":    {send, `{}`, admin, 401, "unauthorized"},
		"wrong method":           {"GET /v1/accounts/alice/messages", "", nil, 405, "expected POST"},
		"unknown path":           {"GET /v2", "", nil, 404, "not_found"},
		"invalid limit":          {events + "?limit=0", "", nil, 400, "positive integer"},
		"malformed query":        {events + "?limit=%zz", "", nil, 400, "query is malformed"},
		"semicolon in query":     {events + "?limit=1;wait=1s", "", nil, 400, "query is malformed"},
		"repeated parameter":     {events + "?limit=1&limit=2", "", nil, 400, "expected once"},
		"socket without upgrade": {"GET /v1/accounts/alice/socket", "", nil, 426, "proxy"},
		"too many acks":          {"POST /v1/acks?account=alice", `{"acks":[` + strings.Repeat("{},", 600000) + `{}]}`, nil, 413, "4096 entries"},
		"invalid wait":           {events + "?wait=10", "", nil, 400, "duration"},
		"invalid types":          {events + "?types=mail", "", nil, 400, "subset"},
		"invalid ticket":         {events + "?ticket=x", "", nil, 401, "ticket"},
		"expired cursor":         {events + "?after=99", "", headers{"Accept": "text/event-stream"}, 410, "cursor_expired"},
		"ack without cursor":     {"POST /v1/accounts/alice/events/ack", `{}`, nil, 400, "cursor"},
		"stream with Expect":     {"POST /v1/streams/messages?account=alice", `{"to":"carol","body":"a"}`, headers{"Expect": "100-continue"}, 200, `{"index":0,"id"`},
		"malformed command":      {"POST /v1/streams/events?account=alice", `{"op":"read","account":"a"}`, nil, 200, `command 0: field \"op\"`},
		"status as account":      {"GET /v1/status", "", nil, 401, "admin token"},
		"profiler as account":    {"GET /debug/pprof/heap", "", nil, 401, "admin token"},
		"profiler":               {"GET /debug/pprof/goroutine?debug=1", "", admin, 200, "goroutine profile"},
		"metrics as account":     {"GET /metrics", "", nil, 401, "admin token"},
		"metrics":                {"GET /metrics", "", admin, 200, `hypermesh_link_datagrams_rejected_total{cause="replay"} 3`},
		"unlisted host":          {"GET /healthz", "", headers{"Host": "other.example:80"}, 403, "allowed_hosts"},
		"listed host":            {"GET /healthz", "", headers{"Host": "Relay.example:80"}, 200, "healthy"},
		"unlisted origin":        {send, `{"to":"bob","body":"a"}`, headers{"Origin": "https://other.example"}, 403, "allowed_origins"},
		"console":                {"GET /", "", nil, 200, "hypermesh console"},
	} {
		status, _, body := sendRequest(t, server, testCase.operation, testCase.body, testCase.headers)
		if text, _ := io.ReadAll(body); status != testCase.expectedStatus || !strings.Contains(string(text), testCase.expectedText) {
			t.Errorf("%s: response is %d %.300s, expected %d with %q", name, status, text, testCase.expectedStatus, testCase.expectedText)
		}
	}
	if bodies := server.GetMailbox("bob").Bodies; len(bodies) != 2 || bodies[0]+bodies[1] != `😀\ud800` {
		t.Errorf("bob received %q, expected only the two accepted messages", bodies)
	}
	status, err := server.Client.Admin(apitest.AdminToken).GetStatus(t.Context())
	if count := status.Counters["api_requests_refused.forbidden"]; err != nil || count != 2 {
		t.Errorf("the count of forbidden requests is %d with error %v, expected 2", count, err)
	}
}

func TestRetryAfterIsRoundedUpAndExposedToAllowedOrigin(t *testing.T) {
	const origin = "https://app.example"
	server := apitest.StartServer(t, api.Config{Settings: api.Settings{AllowedOrigins: []string{origin}}})
	server.Update(func() {
		server.CheckSubmission = func(*message.Submission) error {
			return &message.Refusal{Code: message.CodeOverloaded, RetryAfter: 1200 * time.Millisecond}
		}
	})
	status, header, _ := sendRequest(t, server, "POST /v1/accounts/alice/messages", `{"to":"bob","body":"a"}`, headers{"Origin": origin})
	if status != http.StatusTooManyRequests || header.Get("Retry-After") != "2" || header.Get("Access-Control-Allow-Origin") != origin {
		t.Errorf("response is %d %v, expected 429 with Retry-After 2 for origin %s", status, header, origin)
	}
}

func TestInvalidSettingsAreRejected(t *testing.T) {
	for _, settings := range []api.Settings{
		{AllowedOrigins: []string{"app.example"}}, {AllowedOrigins: []string{"https://app.example/"}}, {TLSKeyFile: "key.pem"}, {MaxConnections: -1},
	} {
		if _, err := api.NewHandler(api.Config{Settings: settings}); err == nil {
			t.Errorf("NewHandler accepted %+v", settings)
		}
	}
}

func TestPagesCoverEveryEventOnce(t *testing.T) {
	server := apitest.StartServer(t, api.Config{})
	server.AddMessages("bob", 700, "text")
	var sizes []int
	for query := (client.EventQuery{Limit: 300}); len(sizes) < 4; {
		page, err := server.OpenAccount("bob").ReadEvents(t.Context(), query)
		apitest.RequireNoError(t, err)
		sizes, query.After = append(sizes, len(page.Events)), page.Cursor
	}
	if expected := []int{300, 300, 100, 0}; !reflect.DeepEqual(sizes, expected) {
		t.Errorf("page sizes are %v, expected %v", sizes, expected)
	}
}

func TestLongPollWaitsForAnEventThatPassesTheFilter(t *testing.T) {
	server := apitest.StartServer(t, api.Config{})
	pages := make(chan client.EventPage)
	go func() {
		page, _ := server.OpenAccount("bob").ReadEvents(t.Context(), client.EventQuery{Wait: time.Minute, Types: []client.EventType{client.EventSent}})
		pages <- page
	}()
	apitest.WaitUntil(t, "the poll is waiting", func() bool { return server.GetMailbox("bob").WatcherCount == 1 })
	server.AddMessages("bob", 100, "omitted")
	_, err := server.OpenAccount("bob").SendOnce(t.Context(), client.Message{To: "alice", BinaryBody: []byte{0xff}})
	apitest.RequireNoError(t, err)
	if page := <-pages; len(page.Events) != 1 || string(page.Events[0].BinaryBody) != "\xff" || page.Cursor != "102" {
		t.Errorf("page is %+v, expected the sent event and cursor 102", page)
	}
}

func TestServerSentEventsResumeAndEndOnRevocation(t *testing.T) {
	server := apitest.StartServer(t, api.Config{})
	server.AddMessages("alice", 2, "two\n\nlines")
	var ticket client.Ticket
	_, _, body := sendRequest(t, server, "POST /v1/accounts/alice/events/tickets", "", nil)
	apitest.RequireNoError(t, json.NewDecoder(body).Decode(&ticket))
	_, _, body = sendRequest(t, server, "GET /v1/accounts/alice/events?after=0&ticket="+ticket.Ticket, "",
		headers{"Authorization": "", "Accept": "text/event-stream", "Last-Event-ID": "1"})
	first, err := body.ReadString('}')
	if err != nil || !strings.Contains(first, "\nid: 2\ndata: {") || !strings.Contains(first, `two\n\nlines`) {
		t.Fatalf("the stream starts with %q and error %v, expected event 2", first, err)
	}
	server.RevokeToken("alice")
	if rest, err := io.ReadAll(body); err != nil || !strings.Contains(string(rest), `"code":"unauthorized"`) {
		t.Errorf("the stream ends with %q and error %v, expected an unauthorized event", rest, err)
	}
}

func TestBatchedAcknowledgementReportsEachFailure(t *testing.T) {
	server := apitest.StartServer(t, api.Config{})
	server.AddMessages("bob", 3, "text")
	failures, err := server.OpenAccount("alice").AcknowledgeBatch(t.Context(), []client.AccountCursor{
		{Account: "bob", Token: apitest.DeriveToken("bob"), Cursor: "2"}, {Account: "bob", Cursor: "3"},
	})
	if err != nil || len(failures) != 1 || failures[0].Index != 1 || failures[0].Error.Code != client.CodeUnauthorized {
		t.Errorf("failures are %+v with error %v, expected entry 1 to be unauthorized", failures, err)
	}
	if count := server.GetMailbox("bob").AcknowledgedCount; count != 2 {
		t.Errorf("%d events are acknowledged, expected 2", count)
	}
}
