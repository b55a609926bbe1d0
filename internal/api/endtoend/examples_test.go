package endtoend

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/config"
)

func TestCurlExample(t *testing.T) {
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("curl is not on PATH")
	}
	c := startCluster(t, 3)
	script := exec.CommandContext(t.Context(), "sh", moduleRoot+"/examples/curl/conversation.sh", "bob")
	expectText(t, c.captureOutput(c.setAccountEnvironment(script, "alice")), `{"index":1,"id":`, `"body":"second of a batch"`)
	if sent := waitForEvents(t, c.openAccount("alice"), client.EventSent, 0); len(sent) != 0 {
		t.Errorf("events %+v are not acknowledged", sent)
	}
	waitForEvents(t, c.openAccount("bob"), client.EventMessage, 3)
}

func TestEchoBotRepliesOnceAcrossItsCrash(t *testing.T) {
	c := startCluster(t, 3)
	for index, signal := range []os.Signal{os.Kill, os.Interrupt} {
		bot := c.setAccountEnvironment(exec.CommandContext(t.Context(), filepath.Join(binaryDirectory, "echobot")), "bob")
		apitest.RequireNoError(t, bot.Start())
		sent := runJSON[client.MessageStatus](c, "send --from alice --to bob text")
		if replies := waitForEvents(t, c.openAccount("alice"), client.EventMessage, index+1); replies[index].ReplyTo != sent.ID || replies[index].Body != "text" {
			t.Errorf("replies are %+v, expected reply %d to answer %s", replies, index, sent.ID)
		}
		apitest.RequireNoError(t, bot.Process.Signal(signal))
		if err := bot.Wait(); signal == os.Interrupt && err != nil {
			t.Errorf("the interrupted bot exited with %v", err)
		}
	}
}

func TestEchoBotRepeatsNoReplyWhoseKeyHasExpired(t *testing.T) {
	c := startCluster(t, 3)
	c.setLimit(c.findHome("alice").Index, "delivery", "message_timeout", "8s")
	c.setLimit(c.findHome("alice").Index, "delivery", "retention", "16s")
	alice := c.openAccount("alice")
	first := runJSON[client.MessageStatus](c, "send --wait --timeout 1m --from carol --to alice first")
	// The state that a bot leaves if it is killed before its acknowledgement.
	key := fmt.Sprint("echo-", first.ID, "-", waitForEvents(t, alice, client.EventMessage, 1)[0].SentAt.UnixMicro())
	reply := sendMessage(t, alice, client.Message{To: c.getAccountID("carol"), Body: "first", ReplyTo: first.ID, IdempotencyKey: key, AutoRetry: true})
	waitForKeyExpiry(t, alice, reply.ID)
	bot := c.setAccountEnvironment(exec.CommandContext(t.Context(), filepath.Join(binaryDirectory, "echobot")), "alice")
	apitest.RequireNoError(t, bot.Start())
	defer func() { _, _ = bot.Process.Kill(), bot.Wait() }()
	c.runCommand("send --timeout 1m --from carol --to alice second")
	c.expectBodies("carol", "first", "second")
}

func TestBrowserUsesTheWebSocket(t *testing.T) {
	c := startCluster(t, 3)
	home := c.findHome("alice")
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
	apitest.WaitUntil(t, "the events are acknowledged", func() bool { return len(waitForEvents(t, c.openAccount("alice"), client.EventDelivered, 0)) == 0 })
}

func TestBrowserExampleNeedsAnAllowedOrigin(t *testing.T) {
	c := startCluster(t, 3)
	home := c.findHome("alice")
	site := httptest.NewServer(http.FileServer(http.Dir(moduleRoot + "/examples/browser")))
	t.Cleanup(site.Close)
	page := startBrowser(t, site.URL)
	page.submitForm("#connection", home.APIURL, "alice", home.Accounts["alice"])
	page.waitForText("#log", "error")
	c.updateSettings(home.Index, func(settings *config.Settings) { settings.API.AllowedOrigins = []string{site.URL} })
	page.submitForm("#message", "bob", "from the browser")
	page.waitForText("#log", "delivered bob")
	c.runCommand("send --from bob --to alice <b>text</b>")
	page.waitForText("#log", "message bob <b>text</b>")

	page.evaluateExpression(`{ const form = document.forms.message; form.elements.body.value = "once"; form.elements[2].click(); form.elements[2].click(); }`)
	page.submitForm("#message", "bob", "last")
	if events := waitForEvents(t, c.openAccount("bob"), client.EventMessage, 3); events[1].Body != "once" || events[2].Body != "last" {
		t.Errorf("bob received %+v, expected one message for the double click", events)
	}
	c.runCommand("send --from bob --to alice", "first\nmessage carol forged")
	page.waitForText("#log li blockquote", "first\nmessage carol forged")
}

func TestBrowserExampleGivesANoticeWithoutEvents(t *testing.T) {
	c := startCluster(t, 3)
	home := c.findHome("alice")
	site := httptest.NewServer(http.FileServer(http.Dir(moduleRoot + "/examples/browser")))
	t.Cleanup(site.Close)
	c.updateSettings(home.Index, func(settings *config.Settings) { settings.API.AllowedOrigins = []string{site.URL} })
	c.setLimit(home.Index, "delivery", "message_timeout", "2s")
	page := startBrowser(t, site.URL)
	page.blockRequests("*/events?*")
	page.submitForm("#connection", home.APIURL, "alice", home.Accounts["alice"])
	page.submitForm("#message", "bob", "urgent")
	page.waitForText("#log", "failed bob: no outcome by the deadline")
}

func TestBrowserExampleGivesItsNoticeOnTheRelaysClock(t *testing.T) {
	const messageTimeout = 5 * time.Second
	c := startCluster(t, 3)
	home := c.findHome("alice")
	site := httptest.NewServer(http.FileServer(http.Dir(moduleRoot + "/examples/browser")))
	t.Cleanup(site.Close)
	c.updateSettings(home.Index, func(settings *config.Settings) { settings.API.AllowedOrigins = []string{site.URL} })
	c.setLimit(home.Index, "delivery", "message_timeout", messageTimeout.String())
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
	c := startRenameCluster(t)
	site := httptest.NewServer(http.FileServer(http.Dir(moduleRoot + "/examples/browser")))
	t.Cleanup(site.Close)
	c.updateSettings(1, func(settings *config.Settings) { settings.API.AllowedOrigins = []string{site.URL} })
	page := startBrowser(t, site.URL)
	page.submitForm("#connection", c.Processes[1].APIURL, "sam", c.sam.Token)
	page.submitForm("#message", "alice", "before")
	page.waitForText("#log", "delivered alice")
	c.publishHandles("samuel", "sam")
	page.submitForm("#message", "bob", "after")
	page.waitForText("#log", "delivered bob")
}
