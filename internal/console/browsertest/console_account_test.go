package browsertest

import (
	"fmt"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
)

func TestConsoleManagesStrangersAndTheHistory(t *testing.T) {
	const markup = "<b>kept</b>"
	c := clustertest.StartCluster(t, 3)
	home, alice := c.FindHome("alice"), c.OpenAccount("alice")
	c.RunCommand("preferences alice --history-days 7")
	for index := range 51 {
		_, err := alice.Send(t.Context(), client.Message{To: "carol", Body: fmt.Sprint(markup, index)})
		apitest.RequireNoError(t, err)
	}
	clustertest.WaitForEvents(t, alice, client.EventDelivered, 51)
	c.RunCommand("inbox alice --all --ack")
	c.RunCommand("device create alice phone")
	page := startBrowser(t, home.APIURL)
	page.submitForm("#sign-in", "alice", home.Accounts["alice"])
	page.waitForText("#open-account", "Account (1)")
	c.RunCommand("send --from frank --to alice hello")
	page.waitForText("#messages footer", "from a stranger")
	page.waitForText("#open-account", "Account (2)")
	page.clickElement("#open-account")
	page.waitForText("#notices", "One of your devices created the token")
	page.clickElement("#notices li:last-child button")
	page.waitForText("#contacts", "frank is allowed")

	page.waitForText("#history li:last-child", "carol "+markup+"50")
	page.clickElement("#history li:last-child button")
	page.waitForExpression(`document.querySelectorAll("#history li").length === 50`)
	page.clickElement("#earlier-history")
	page.waitForText("#history li:last-child", "You "+markup+"0")
	page.waitForText("#history p", "no history was kept")
	page.evaluateExpression(`window.confirm = () => true`)
	page.clickElement("#history .delete")
	page.waitForText("#history li:only-child", "frank hello")

	page.evaluateExpression(`document.querySelector("#preferences").accept.value = "requests"`)
	page.clickElement("#preferences button")
	page.clickElement("#show-typing")
	page.clickElement("#account header button")
	expected := client.Preferences{Accept: client.AcceptRequests, HistoryDays: 7}
	for deadline := time.Now().Add(time.Minute); clustertest.RunJSON[client.Preferences](c, "preferences alice") != expected; {
		if time.Now().After(deadline) {
			t.Fatalf("the preferences are not %+v after a minute", expected)
		}
	}
}

func TestConsoleShowsAndSendsTypingIndicators(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	home, bob := c.FindHome("alice"), c.OpenAccount("bob")
	page := startBrowser(t, home.APIURL)
	page.submitForm("#sign-in", "alice", home.Accounts["alice"])
	c.RunCommand("send --from bob --to alice hello")
	page.waitForText("#messages", "hello")
	page.evaluateExpression(`document.querySelector("#show-typing").checked = true`)
	// Either side can miss one, between two polls or under load.
	for deadline, isShown, isSent := time.Now().Add(time.Minute), false, false; !isShown || !isSent; {
		if time.Now().After(deadline) {
			t.Fatalf("after a minute, an indicator is shown: %t, and sent: %t", isShown, isSent)
		}
		c.RunCommand("send --from bob --to alice --ephemeral thinking")
		page.evaluateExpression(`void setTimeout(() => document.querySelector("#composer textarea").dispatchEvent(new Event("input")), 200)`)
		received, err := bob.ReadEvents(t.Context(), client.EventQuery{Wait: time.Second, Types: []client.EventType{client.EventEphemeral}})
		apitest.RequireNoError(t, err)
		isSent = isSent || len(received.Events) > 0 && received.Events[0].Body == "typing…"
		isShown = isShown || page.evaluateExpression(`document.querySelector("#ephemeral").textContent`) == "bob: thinking"
	}
}

func TestConsoleMarksAFailedMessageInTheHistory(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	c.RunCommand("preferences alice --history-days 7")
	alice := c.OpenAccount("alice")
	apitest.RequireNoError(t, c.OpenAccount("bob").SetBlocked(t.Context(), "alice", true))
	clustertest.SendMessage(t, alice, client.Message{To: "bob", Body: "refused"})
	clustertest.WaitForEvents(t, alice, client.EventFailed, 1)
	c.RunCommand("inbox alice --all --ack")
	page := openConsole(c)
	page.clickElement("#open-account")
	page.clickButton("#history", "Open")
	page.waitForText("#history li .warning", "failed. Reason: blocked.")
}

func TestConsoleSavesOnlyTheChangedPreferences(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	page := openConsole(c)
	page.evaluateExpression(`document.querySelector("#open-account").click(); window.couldSave = !document.querySelector("#preferences button").disabled`)
	page.expectValue("couldSave", false)
	page.waitForText("#preferences button:enabled", "Save")
	c.RunCommand("preferences alice --accept requests")
	page.evaluateExpression(`document.querySelector("#preferences").historyDays.value = 7`)
	page.clickElement("#preferences button")
	apitest.WaitUntil(t, "the history is on", func() bool { return clustertest.RunJSON[client.Preferences](c, "preferences alice").HistoryDays == 7 })
	if accept := clustertest.RunJSON[client.Preferences](c, "preferences alice").Accept; accept != client.AcceptRequests {
		t.Errorf("accept is %q, expected %q", accept, client.AcceptRequests)
	}
}

func TestConsoleShowsAnIndicatorOnlyInItsOwnConversation(t *testing.T) {
	page := startBrowser(t, clustertest.StartCluster(t, 3).FindHome("alice").APIURL)
	page.evaluateExpression(`import("./conversations.js").then(({ Conversations }) => {
		const [alice, bob, carol] = ["a", "b", "c"].map((digit) => digit.repeat(32));
		const conversations = new Conversations({ name: alice }), event = { from: "bob", from_id: bob, recipients: ["alice", "carol"], recipient_ids: [alice, carol] };
		conversations.handleEvent({ ...event, type: "message", id: "1", body: "to both" });
		conversations.handleEvent({ ...event, type: "ephemeral", body: "shared" });
		conversations.handleEvent({ type: "ephemeral", from: "bob", from_id: bob, body: "private" });
		window.indicator = document.querySelector("#ephemeral").textContent;
	})`)
	page.waitForExpression("window.indicator")
	page.expectValue("indicator", "bob: shared")
}
