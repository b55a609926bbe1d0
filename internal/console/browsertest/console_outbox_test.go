package browsertest

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
)

const (
	messageCountExpression = `document.querySelectorAll(".message").length`
	// advanceClockExpression passes the outbox's timeout of 4 minutes.
	advanceClockExpression = `{ const getTime = Date.now; Date.now = () => getTime() + 5 * 60 * 1000; }`
	// dropResponsesExpression discards the response to each request whose URL contains droppedPath.
	dropResponsesExpression = `{
		const originalFetch = fetch;
		window.fetch = (url, options) => originalFetch(url, options).then((response) => (url.includes(droppedPath) ? Promise.reject(new TypeError()) : response));
	}`
)

// openConversation returns once the console has resolved handle, so that it posts a message even if its relay is down.
func (b *browser) openConversation(handle, id string) {
	b.t.Helper()
	b.submitForm("#open-conversation", handle)
	b.waitForExpression(`Object.values(sessionStorage).some((value) => JSON.parse(value).peer === "` + id + `")`)
}

func TestConsoleKeepsTheOrderAfterALongOutage(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	page := openConsole(c)
	page.openConversation("bob", c.GetAccountID("bob"))
	c.KillRelay(c.FindHome("alice").Index)
	page.typeKeys("first\nsecond\n")
	page.waitForText("#alert", "cannot be reached")
	page.evaluateExpression(advanceClockExpression)
	page.waitForText(".outgoing:has(.failed)", "first")
	c.RestartRelay(c.FindHome("alice").Index)
	page.waitForText("#readiness", "relay ready")
	page.submitForm("#open-conversation", c.GetAccountID("bob"))
	page.waitForExpression(`document.querySelector("#open-conversation input").value === ""`)
	page.submitForm("#composer", "third")
	page.submitForm("#open-conversation", "carol")
	page.submitForm("#composer", "not delayed")
	c.ExpectBodies("carol", "not delayed")
	c.ExpectBodies("bob")
	page.submitForm("#open-conversation", "bob")
	page.clickButton(".outgoing", "Send again")
	c.ExpectBodies("bob", "first", "second", "third")
}

func TestConsoleReadsEventsBeforeItSendsAnExpiredMessageAgain(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	page := openConsole(c)
	page.submitForm("#open-conversation", "bob")
	page.typeKeys("first\n")
	page.waitForText(".outgoing:has(.delivered)", "first")
	page.evaluateExpression(`window.droppedPath = "/accounts/"; %s`, dropResponsesExpression)
	page.waitForText("#readiness", "reconnecting")
	page.typeKeys("once\n")
	c.ExpectBodies("bob", "first", "once")
	page.evaluateExpression(advanceClockExpression)
	page.waitForText(".outgoing:has(.failed)", "may get it twice")
	page.evaluateExpression(`{
		window.postCount = 0;
		const originalFetch = fetch;
		window.fetch = (url, options) => { postCount += url.endsWith("/messages"); return originalFetch(url, options); };
	}`)
	page.clickButton(".outgoing", "Send again")
	page.waitForText(".outgoing:has(.pending)", "retrying")
	page.evaluateExpression(`droppedPath = "none"`)
	page.waitForExpression(messageCountExpression + ` === 2 && document.querySelectorAll(".delivered").length === 2`)
	page.expectValue("postCount", 0.0)
}

func TestConsoleShowsAMessageOnceAfterALostResponse(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	page := openConsole(c)
	page.submitForm("#open-conversation", "bob")
	page.evaluateExpression(`window.droppedPath = "/messages"; %s`, dropResponsesExpression)
	page.typeKeys("once\n")
	page.waitForText(".outgoing:has(.delivered)", "once")
	page.expectValue(messageCountExpression+" === 1 && "+countsNoFailureExpression, true)

	// No request of the console succeeds after the outage, as if the relay had forgotten the key.
	page.evaluateExpression(`droppedPath = "/accounts/"`)
	page.typeKeys("once\nnext\n")
	c.ExpectBodies("bob", "once", "once")
	page.evaluateExpression(advanceClockExpression)
	page.waitForText(".failed", "may have been sent")
	page.evaluateExpression(`droppedPath = "/messages"`)
	page.waitForExpression(messageCountExpression + ` === 3 && document.querySelectorAll(".delivered").length === 3`)
	c.ExpectBodies("bob", "once", "once", "next")
}

func TestConsoleHoldsLaterMessagesBehindOneThatWasSavedAndFailed(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	page := openConsole(c)
	page.submitForm("#open-conversation", "bob")
	apitest.RequireNoError(t, c.OpenAccount("bob").SetBlocked(t.Context(), "alice", true))
	page.evaluateExpression(`window.droppedPath = "/accounts/"; %s`, dropResponsesExpression)
	page.waitForText("#readiness", "reconnecting")
	page.typeKeys("first\nsecond\n")
	clustertest.WaitForEvents(t, c.OpenAccount("alice"), client.EventFailed, 1)
	apitest.RequireNoError(t, c.OpenAccount("bob").SetBlocked(t.Context(), "alice", false))
	page.evaluateExpression(advanceClockExpression)
	page.waitForText(".failed", "may have been sent")
	page.evaluateExpression(`droppedPath = "none"`)
	page.waitForText(".outgoing:has(.failed)", "Reason: blocked")
	page.waitForText(".outgoing .pending", "waiting for an earlier message")
	page.clickButton(".outgoing", "Retry")
	c.ExpectBodies("bob", "first", "second")
}

func TestConsoleDoesNotTakeAnotherClientsMessageForItsFailedOne(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	page := openConsole(c)
	page.openConversation("bob", c.GetAccountID("bob"))
	c.KillRelay(c.FindHome("alice").Index)
	page.typeKeys("pay\n")
	page.waitForText("#alert", "cannot be reached")
	page.evaluateExpression(advanceClockExpression)
	page.waitForText(".failed", "may have been sent")
	c.RestartRelay(c.FindHome("alice").Index)
	c.RunCommand("send --wait --from alice --to bob pay")
	page.waitForText(".outgoing:has(.delivered)", "pay")
	c.RunCommand("send --wait --from alice --to bob later")
	page.waitForText(".outgoing:has(.delivered)", "later")
	page.expectValue(`document.querySelectorAll(".failed").length`, 1.0)
	c.ExpectBodies("bob", "pay", "later")
}

func TestConsoleSendsOnceARateLimitIsLifted(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	c.RunCommand("account restrict alice --messages-per-hour 1")
	page := openConsole(c)
	page.submitForm("#open-conversation", "bob")
	page.typeKeys("allowed\nwithdrawn\n")
	page.waitForText(".outgoing:has(.pending)", "retrying")
	page.clickButton(".outgoing", "Edit")
	page.expectValue(draftExpression, "withdrawn")
	page.submitForm("#composer", "limited")
	page.waitForText(".outgoing:has(.pending)", "limitedretrying")
	c.RunCommand("account restrict alice --messages-per-hour 0")
	c.ExpectBodies("bob", "allowed", "limited")
}

func TestConsoleSendsAndReceivesInManyTabs(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	page := openConsole(c)
	for range 8 {
		page.openTab(c.FindHome("alice").APIURL)
		signIn(c, page)
	}
	page.submitForm("#open-conversation", "bob")
	page.typeKeys("from the ninth tab\n")
	page.waitForText(".outgoing:has(.delivered)", "from the ninth tab")
	_, err := c.OpenAccount("bob").Send(t.Context(), client.Message{To: "alice", Body: "a reply"})
	apitest.RequireNoError(t, err)
	page.waitForText("#messages", "a reply")
}

func TestConsoleSendsAndStoresNothingAfterASignOut(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	page := openConsole(c)
	page.openConversation("bob", c.GetAccountID("bob"))
	page.evaluateExpression(`{
		const originalFetch = fetch;
		Object.assign(window, { confirm: () => true, postCount: 0, readCount: 0 });
		window.fetch = (url, options) => (url.endsWith("/messages") ? Promise.reject(new TypeError(++postCount)) : originalFetch(url, options).finally(() => { readCount += url.includes("/events"); }));
		navigation.addEventListener("navigate", (event) => event.preventDefault()); // as a slow reload
	}`)
	page.typeKeys("deleted\n")
	page.waitForText(".outgoing .pending", "retrying")
	page.evaluateExpression(`document.querySelector("#sign-out").click(); postCount = readCount = 0`)
	page.waitForExpression("readCount >= 2") // a long poll lasts longer than the delay of a retry
	page.expectValue("postCount", 0.0)
	page.expectValue("sessionStorage.length", 0.0)
}

func TestConsoleDoesNotDenyASendThatTheBrowserHasRepeated(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	forwarder := c.NewForwarder("alice")
	var postCount atomic.Int32
	page := startBrowser(t, clustertest.StartHTTPServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case strings.HasSuffix(r.URL.Path, "/events"): // a sent event would confirm the message
			<-r.Context().Done()
		case !strings.HasSuffix(r.URL.Path, "/messages"):
			forwarder.ServeHTTP(w, r)
		case postCount.Add(1) == 1:
			forwarder.ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		default:
			http.Error(w, `{"error":{"code":"not_ready","message":"no majority","status":503}}`, http.StatusServiceUnavailable)
		}
	})))
	signIn(c, page)
	page.openConversation("bob", c.GetAccountID("bob"))
	page.typeKeys("once\n")
	page.waitForText("#alert", "no majority")
	c.ExpectBodies("bob", "once")
	page.evaluateExpression(advanceClockExpression)
	page.waitForText(".failed", "may have been sent")
}
