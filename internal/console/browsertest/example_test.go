package browsertest

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
	"mosaiccommons.example/hypermesh/internal/config"
)

func TestBrowserUsesTheWebSocket(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	home := c.FindHome("alice")
	page := startBrowser(t, home.APIURL)
	page.evaluateExpression(`{
		window.types = [];
		const socket = new WebSocket("ws://" + location.host + "/v1/accounts/alice/socket", ["hypermesh.v1", "bearer.%s"]);
		socket.onopen = () => socket.send(JSON.stringify({ op: "send", to: "bob", body: "hello" }));
		socket.onmessage = ({ data }) => data.split("\n").filter(Boolean).map((line) => JSON.parse(line)).forEach(({ type, cursor }) => {
			types.push(type);
			if (cursor) socket.send(JSON.stringify({ op: "ack", cursor }));
		});
	}`, home.Accounts["alice"])
	page.waitForExpression(`types.toSorted().join() === "delivered,result,sent"`)
	apitest.WaitUntil(t, "the events are acknowledged", func() bool {
		return len(clustertest.WaitForEvents(t, c.OpenAccount("alice"), client.EventDelivered, 0)) == 0
	})
}

func TestBrowserExampleNeedsAnAllowedOrigin(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	home := c.FindHome("alice")
	site := httptest.NewServer(http.FileServer(http.Dir(clustertest.ModuleRoot + "/examples/browser")))
	t.Cleanup(site.Close)
	page := startBrowser(t, site.URL)
	page.submitForm("#connection", home.APIURL, "alice", home.Accounts["alice"])
	page.waitForText("#log", "error")
	c.UpdateSettings(home.Index, func(settings *config.Settings) { settings.API.AllowedOrigins = []string{site.URL} })
	page.submitForm("#message", "bob", "from the browser")
	page.waitForText("#log", "delivered bob")
	c.RunCommand("send --from bob --to alice <b>text</b>")
	page.waitForText("#log", "message bob <b>text</b>")

	page.evaluateExpression(`{ const form = document.forms.message; form.elements.body.value = "once"; form.elements[2].click(); form.elements[2].click(); }`)
	page.submitForm("#message", "bob", "last")
	if events := clustertest.WaitForEvents(t, c.OpenAccount("bob"), client.EventMessage, 3); events[1].Body != "once" || events[2].Body != "last" {
		t.Errorf("bob received %+v, expected one message for the double click", events)
	}
	c.RunCommand("send --from bob --to alice", "first\nmessage carol forged")
	page.waitForText("#log li blockquote", "first\nmessage carol forged")
}

func TestBrowserExampleGivesANoticeWithoutEvents(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	home := c.FindHome("alice")
	site := httptest.NewServer(http.FileServer(http.Dir(clustertest.ModuleRoot + "/examples/browser")))
	t.Cleanup(site.Close)
	c.UpdateSettings(home.Index, func(settings *config.Settings) { settings.API.AllowedOrigins = []string{site.URL} })
	c.SetLimit(home.Index, "delivery", "message_timeout", "2s")
	page := startBrowser(t, site.URL)
	page.blockRequests("*/events?*")
	page.submitForm("#connection", home.APIURL, "alice", home.Accounts["alice"])
	page.submitForm("#message", "bob", "urgent")
	page.waitForText("#log", "failed bob: no outcome by the deadline")
}

func TestBrowserExampleGivesItsNoticeOnTheRelaysClock(t *testing.T) {
	const messageTimeout = 5 * time.Second
	c := clustertest.StartCluster(t, 3)
	home := c.FindHome("alice")
	site := httptest.NewServer(http.FileServer(http.Dir(clustertest.ModuleRoot + "/examples/browser")))
	t.Cleanup(site.Close)
	c.UpdateSettings(home.Index, func(settings *config.Settings) { settings.API.AllowedOrigins = []string{site.URL} })
	c.SetLimit(home.Index, "delivery", "message_timeout", messageTimeout.String())
	page := startBrowser(t, site.URL)
	page.blockRequests("*/events?*")
	for _, offset := range []time.Duration{time.Hour, -time.Hour} {
		page.reloadPage()
		page.shiftClock(offset)
		page.submitForm("#connection", home.APIURL, "alice", home.Accounts["alice"])
		start := time.Now()
		page.submitForm("#message", "bob", "urgent")
		page.waitForText("#log", "failed bob: no outcome by the deadline")
		if elapsed := time.Since(start); elapsed < messageTimeout {
			t.Errorf("with a clock offset of %s, the notice came after %s, expected at least %s", offset, elapsed, messageTimeout)
		}
	}
}

func TestBrowserExampleOutlivesARename(t *testing.T) {
	c := clustertest.StartRenameCluster(t)
	site := httptest.NewServer(http.FileServer(http.Dir(clustertest.ModuleRoot + "/examples/browser")))
	t.Cleanup(site.Close)
	c.UpdateSettings(1, func(settings *config.Settings) { settings.API.AllowedOrigins = []string{site.URL} })
	page := startBrowser(t, site.URL)
	page.submitForm("#connection", c.Processes[1].APIURL, "sam", c.Sam.Token)
	page.submitForm("#message", "alice", "before")
	page.waitForText("#log", "delivered alice")
	c.PublishHandles("samuel", "sam")
	page.submitForm("#message", "bob", "after")
	page.waitForText("#log", "delivered bob")
}
