package endtoend

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/ndjson"
)

// validatingTransport checks each request and response against the OpenAPI file.
type validatingTransport struct {
	t        *testing.T
	router   routers.Router
	untested map[string]bool // operations without a successful response so far
}

func newValidatingTransport(t *testing.T, baseURL string) *validatingTransport {
	response, err := http.Get(baseURL + "/v1/openapi.yaml")
	apitest.RequireNoError(t, err)
	defer response.Body.Close()
	document, err := openapi3.NewLoader().LoadFromIoReader(response.Body)
	apitest.RequireNoError(t, err)
	for _, schema := range document.Components.Schemas { // makes an undocumented field an error
		schema.Value.WithoutAdditionalProperties()
	}
	transport := &validatingTransport{t: t, untested: map[string]bool{}}
	for _, item := range document.Paths.Map() {
		for _, operation := range item.Operations() {
			transport.untested[operation.OperationID] = true
		}
	}
	document.Servers = nil
	transport.router, err = legacy.NewRouter(document)
	apitest.RequireNoError(t, err)
	openapi3filter.RegisterBodyDecoder(ndjson.ContentType, openapi3filter.JSONBodyDecoder)
	return transport
}

func (v *validatingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	route, pathParameters, err := v.router.FindRoute(request)
	apitest.RequireNoError(v.t, err)
	options := &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc}
	input := &openapi3filter.RequestValidationInput{Request: request, PathParams: pathParameters, Route: route, Options: options}
	requestError := openapi3filter.ValidateRequest(request.Context(), input)
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil { // a relay restarts when it enters a group
		return nil, err
	}
	defer response.Body.Close()
	var body []byte
	if response.StatusCode == http.StatusSwitchingProtocols {
		err = nil // the connection stays open, and socket_test.go checks its lines
	} else if response.Header.Get("Content-Type") == ndjson.ContentType {
		body, err = ndjson.NewReader(response.Body).ReadLine()
	} else {
		body, err = io.ReadAll(response.Body)
	}
	output := &openapi3filter.ResponseValidationInput{RequestValidationInput: input, Status: response.StatusCode, Header: response.Header}
	if err := errors.Join(err, requestError, openapi3filter.ValidateResponse(request.Context(), output.SetBodyBytes(body))); err != nil {
		v.t.Errorf("%s: %v", route.Operation.OperationID, err)
	}
	if response.StatusCode < http.StatusBadRequest {
		delete(v.untested, route.Operation.OperationID)
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

// The results of the calls are not checked here: the transport records which operations succeeded.
func TestEveryOperationMatchesOpenAPIFile(t *testing.T) {
	c := clustertest.StartCluster(t, 6)
	ctx, home := t.Context(), c.FindHome("alice")
	transport := newValidatingTransport(t, home.APIURL)
	relay, err := client.New(home.APIURL, client.Options{Transport: transport})
	apitest.RequireNoError(t, err)
	token := home.Accounts["alice"]
	alice, admin := relay.Account("alice", token), relay.Admin(home.AdminToken)

	_ = c.OpenAccount("bob").SetBlocked(ctx, "alice", true)
	blocked, _ := alice.SendOnce(ctx, client.Message{To: "bob", Body: "text", ContentType: "text/plain", IdempotencyKey: "k"})
	_, _ = alice.SendOnce(ctx, client.Message{To: "alice", BinaryBody: []byte{0xff}, ReplyTo: blocked.ID})
	_, _ = alice.SendOnce(ctx, client.Message{To: "nobody"})
	listed, _ := alice.SendOnce(ctx, client.Message{Recipients: []string{"bob", "alice"}, Body: "text", Thread: "at://post"}) // with the pinned IDs
	clustertest.WaitForEvents(t, alice, client.EventFailed, 2)
	clustertest.WaitForEvents(t, alice, client.EventDelivered, 2)
	_, _ = alice.GetMessageStatus(ctx, listed.ID)
	_, _ = alice.RetryMessage(ctx, listed.ID)
	page, _ := alice.ReadEvents(ctx, client.EventQuery{})
	_, _ = alice.GetMessageStatus(ctx, blocked.ID)
	_, _ = alice.RetryMessage(ctx, blocked.ID)
	_, _ = alice.CancelMessage(ctx, blocked.ID)
	_ = alice.Acknowledge(ctx, page.Cursor)
	_, _ = alice.AcknowledgeBatch(ctx, []client.AccountCursor{{Account: "alice", Cursor: page.Cursor}, {Account: "bob", Cursor: "x"}})
	_ = alice.SetBlocked(ctx, "bob", true)
	_, _ = alice.ListBlocked(ctx)
	_ = alice.SetBlocked(ctx, "bob", false)
	_ = alice.SetAllowed(ctx, "bob", true)
	_, _ = alice.ListAllowed(ctx)
	_ = alice.SetAllowed(ctx, "bob", false)
	_, _ = alice.TraceRoute(ctx, "bob")
	_, _ = relay.GetAddress(ctx, "bob")
	_ = relay.CheckReady(ctx)
	_, _ = relay.Identify(ctx, token)
	_, _ = relay.GetPushKey(ctx)
	device, _ := alice.CreateDevice(ctx, client.NewDevice{Name: "phone"})
	_ = alice.RenameDevice(ctx, device.ID, "tablet")
	_ = relay.Account("alice", device.Token).SubscribePush(ctx, newPushSubscription(t, "https://localhost:1/unused"))
	_, _ = alice.ListDevices(ctx)
	_ = relay.Account("alice", device.Token).UnsubscribePush(ctx)
	_ = alice.RevokeDevice(ctx, device.ID)
	_ = alice.SetPreferences(ctx, client.Preferences{Accept: client.AcceptFollowed, StrangerQuota: 3})
	_, _ = alice.UpdatePreferences(ctx, client.PreferencesUpdate{HistoryDays: new(uint32(30))})
	_, _ = alice.GetPreferences(ctx)
	_, _ = alice.SendOnce(ctx, client.Message{To: "alice", Body: "kept", Thread: "post"})
	_, _ = alice.SendOnce(ctx, client.Message{To: "alice", Body: "typing", Ephemeral: true})
	conversations, _ := alice.ListConversations(ctx, client.HistoryQuery{Limit: 1})
	_, _ = alice.ReadConversation(ctx, conversations.Conversations[0].ID, client.HistoryQuery{})
	_ = alice.DeleteConversation(ctx, conversations.Conversations[0].ID)
	_ = alice.DeleteHistory(ctx)
	_ = admin.SetRestriction(ctx, "alice", client.Restriction{MessagesPerHour: 1000})
	_, _ = admin.GetRestriction(ctx, "alice")
	_ = admin.SetBlocked(ctx, "bob", true)
	_, _ = admin.ListBlocked(ctx)
	_ = admin.SetBlocked(ctx, "bob", false)
	_, _ = alice.OpenSocket(ctx, client.SocketOptions{})
	for _, call := range []struct{ method, path, token, body string }{
		{http.MethodPost, "/v1/streams/messages?account=alice", token, `{"to":"bob","body":"text","resume":true}`},
		{http.MethodPost, "/v1/streams/events?account=alice", token, `{"op":"subscribe","account":"alice"}`},
		{http.MethodPost, "/v1/accounts/alice/events/tickets", token, ""},
		{http.MethodPost, "/v1/accounts/alice/tokens", token, "{}"},
		{http.MethodPost, "/v1/admin/accounts/alice/tokens", home.AdminToken, ""},
		{http.MethodGet, "/v1/routes?limit=5", home.AdminToken, ""},
		{http.MethodGet, "/v1/addresses?handle=bob", "", ""},
		{http.MethodGet, "/healthz", "", ""},
		{http.MethodGet, "/metrics", home.AdminToken, ""},
	} {
		request, _ := http.NewRequestWithContext(ctx, call.method, home.APIURL+call.path, strings.NewReader(call.body))
		request.Header = http.Header{"Authorization": {"Bearer " + call.token}, "Content-Type": {"application/json"}}
		if strings.HasPrefix(call.path, "/v1/streams/") {
			request.Header.Set("Content-Type", ndjson.ContentType)
		}
		response, _ := transport.RoundTrip(request)
		response.Body.Close()
	}

	status, _ := admin.GetStatus(ctx)
	_, _ = admin.ListPeers(ctx)
	_, _ = admin.CreateAccount(ctx, client.NewAccount{Account: "newcomer", ExternalID: "17"})
	_, _ = admin.RotateKey(ctx, "newcomer")
	_, _ = admin.SignEnrolment(ctx, "newcomer")
	_, _ = admin.CreateAccounts(ctx, []client.NewAccount{{Account: "newcomer", ExternalID: "17"}, {Account: "second"}})
	_, _ = admin.ListAccountPage(ctx, "", 1)
	created, _ := admin.CreateToken(ctx, "newcomer")
	_, _ = admin.ListTokens(ctx, "newcomer")
	_ = admin.RevokeToken(ctx, "newcomer", created.ID)
	var export bytes.Buffer
	_ = alice.Export(ctx, client.Move{To: status.RelayID, Redirect: true}, io.Discard)
	_, _ = alice.ListDevices(ctx) // an error with moved_to
	_ = admin.ExportAccount(ctx, "alice", client.Move{To: status.RelayID}, &export)
	_, _ = admin.ImportAccount(ctx, &export)
	_ = admin.ExportAccount(ctx, "newcomer", client.Move{To: status.RelayID}, io.Discard)
	_ = admin.DiscardAccount(ctx, "newcomer", true)
	_ = admin.DeleteAccount(ctx, "alice")
	_ = admin.ConfirmFirstStart(ctx)
	_ = admin.ConfirmShardCount(ctx, 1)
	_ = admin.AcceptDataLoss(ctx)
	_, _ = admin.ListQuarantine(ctx)
	_ = admin.Rebalance(ctx)
	callSignUpOperations(t, c, relay, admin)
	callGroupOperations(t, transport, c.Processes[3:])
	delete(transport.untested, "rebalance")         // a relay with one shard refuses it; see package relay
	delete(transport.untested, "acceptDataLoss")    // a healthy relay refuses it; see TestOperatorAcceptsDataLoss
	delete(transport.untested, "applyQuarantine")   // likewise; see package relay
	delete(transport.untested, "discardQuarantine") // likewise
	delete(transport.untested, "confirmFirstStart") // likewise; see installation_test.go
	delete(transport.untested, "confirmShardCount") // likewise; see package meshtest
	if len(transport.untested) > 0 {
		t.Errorf("these operations had no successful response: %v", transport.untested)
	}
}

func callSignUpOperations(t *testing.T, c *clustertest.Cluster, relay *client.Client, admin *client.Admin) {
	ctx := t.Context()
	invitation, _ := admin.CreateInvitation(ctx)
	_, _ = admin.ListSignUpRequests(ctx)
	publisher, err := cluster.OpenPublisher(filepath.Join(c.WorkingDirectory, cluster.DefaultDirectory), io.Discard)
	apitest.RequireNoError(t, err)
	_, err = publisher.Publish(ctx, "")
	apitest.RequireNoError(t, err)
	created, err := relay.SignUp(ctx, client.SignUp{Handle: "dana", Invite: invitation.Invite})
	for deadline := time.Now().Add(time.Minute); err != nil && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		created, err = relay.SignUp(ctx, client.SignUp{Handle: "dana", Invite: invitation.Invite})
	}
	_, _ = relay.Account(created.ID, created.Token).RequestHandle(ctx, "dora")
	_, _ = relay.Account(created.ID, created.Token).GetHandle(ctx)
}
