package browsertest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
	"mosaiccommons.example/hypermesh/internal/cluster"
)

const (
	draftExpression       = `document.querySelector("#composer textarea").value`
	showsNewestExpression = `((list) => list.scrollHeight > list.clientHeight && list.scrollHeight - list.scrollTop - list.clientHeight < 2)(document.querySelector("#messages"))`
)

// startDistantConsole signs in as alice and opens the conversation with bob. The relays are 80 ms
// from each other, and the browser is 80 ms from its relay.
func startDistantConsole(t *testing.T) (*clustertest.Cluster, *browser) {
	var options cluster.Options
	options.Conditions.RoundTrip.Duration = 80 * time.Millisecond
	c := clustertest.StartClusterWithOptions(t, 3, options)
	home := c.FindHome("alice")
	page := startBrowser(t, home.APIURL)
	page.callMethod("Network.enable", nil)
	page.callMethod("Network.emulateNetworkConditions", parameters{"offline": false, "latency": 80, "downloadThroughput": -1, "uploadThroughput": -1})
	page.submitForm("#sign-in", "alice", home.Accounts["alice"])
	page.submitForm("#open-conversation", "bob")
	return c, page
}

func TestConsoleNeitherLosesNorMisdirectsText(t *testing.T) {
	c, page := startDistantConsole(t)
	page.typeKeys("How many?\n15 people came\nok\nok\nfor bob")
	page.submitForm("#open-conversation", "carol")
	page.expectValue(draftExpression, "")
	page.typeKeys("for carol\ncarol's draft")
	page.waitForText(".outgoing:has(.delivered)", "for carol")
	c.ExpectBodies("bob", "How many?", "15 people came", "ok", "ok")

	page.waitForExpression(`!sessionStorage.getItem("hypermesh.outbox.v1.` + c.GetAccountID("alice") + `").includes("sending")`)
	page.reloadPage()
	page.waitForText("#conversations", "Draft: for bob")
	page.expectValue(draftExpression, "carol's draft")
	page.submitForm("#open-conversation", "bob")
	page.typeKeys("\n")
	c.ExpectBodies("bob", "How many?", "15 people came", "ok", "ok", "for bob")
	c.ExpectBodies("carol", "for carol")
	page.waitForExpression(`document.querySelectorAll(".message").length === 5 && document.querySelectorAll(".delivered").length === 5`)

	c.KillRelay(c.FindHome("alice").Index)
	page.typeKeys("first\nsecond\n")
	page.waitForText("#alert", "cannot be reached")
	c.RestartRelay(c.FindHome("alice").Index)
	c.ExpectBodies("bob", "How many?", "15 people came", "ok", "ok", "for bob", "first", "second")

	page.submitForm("#open-conversation", "nobody")
	page.typeKeys("refused text\n")
	page.waitForText(".reason", "nobody")
	page.clickElement(".failed + button + button")
	page.expectValue(draftExpression, "refused text")
}

func TestConsoleShowsAFailureInAnotherConversationOnAPhone(t *testing.T) {
	c, page := startDistantConsole(t)
	apitest.RequireNoError(t, c.OpenAccount("bob").SetBlocked(t.Context(), "alice", true))
	page.setViewport(390, 600)
	page.typeKeys("blocked\n")
	page.submitForm("#open-conversation", "carol")
	page.waitForText("#conversations .warning", "1 failed")
	_, err := c.OpenAccount("alice").Send(t.Context(), client.Message{To: "bob"})
	apitest.RequireNoError(t, err)
	page.evaluateExpression(`scrollTo(0, document.body.scrollHeight)`)
	page.waitForText("#alert", "Your message to bob failed. Reason: blocked.")
	page.expectValue(`((box) => scrollY > 0 && box.top >= 0 && box.bottom <= innerHeight)(document.querySelector("#alert").getBoundingClientRect())`, true)
	page.submitForm("#open-conversation", "bob")
	page.waitForText(".reason", "blocked")
}

func TestConsoleKeepsScrollPositionFocusAndSelection(t *testing.T) {
	c, page := startDistantConsole(t)
	receiveText := func(from, text string) {
		c.RunCommand("send --to alice --from "+from, text)
		page.waitForText("#conversations", text[:4])
	}
	receiveText("bob", strings.Repeat("line\n", 80))
	page.callMethod("Input.insertText", parameters{"text": "a\nb\nc\nd\ne"})
	page.evaluateExpression(`import("./dom.js").then(({ showAlert }) => showAlert("an error"))`)
	page.waitForText("#alert", "an error")
	receiveText("bob", "after the layout changed")
	page.waitForExpression(showsNewestExpression)

	receiveText("carol", "another conversation")
	for index, selector := range []string{".message footer button", "#conversations button:last-child"} {
		page.evaluateExpression(`(window.focused = document.querySelector(%q)).focus(); getSelection().selectAllChildren(document.querySelector(".message:last-child p"));
			window.selected = getSelection().toString(); document.querySelector("#messages").scrollTop = 0`, selector)
		receiveText("bob", fmt.Sprint(index, " from bob"))
		receiveText("carol", fmt.Sprint(index, " by carol"))
		page.expectValue(`document.activeElement === focused && selected !== "" && getSelection().toString() === selected`, true)
		page.expectValue(`document.querySelector("#messages").scrollTop`, 0.0)
	}
}

func TestConsoleRecoversFromAnExpiredCursorAndReportsARevokedToken(t *testing.T) {
	c, page := startDistantConsole(t)
	home, alice := c.FindHome("alice"), c.OpenAccount("alice")
	c.RunCommand("send --from bob --to alice first")
	page.waitForText("#messages", "first")
	page.callMethod("Network.setBlockedURLs", parameters{"urls": []string{"*/events?*"}})
	c.RestartRelay(home.Index)
	page.waitForText("#readiness", "reconnecting")
	c.RunCommand("send --from bob --to alice cleared")
	apitest.RequireNoError(t, alice.Acknowledge(t.Context(), clustertest.WaitForEvents(t, alice, client.EventMessage, 2)[1].Cursor))
	page.callMethod("Network.setBlockedURLs", parameters{"urls": []string{}})
	c.RunCommand("send --from bob --to alice third")
	page.waitForText("#messages", "third")
	page.waitForText("#alert", "has cleared messages")

	page.typeKeys("a draft")
	admin := home.Client.Admin(home.AdminToken)
	tokens, err := admin.ListTokens(t.Context(), "alice")
	apitest.RequireNoError(t, err)
	replacement, err := admin.CreateToken(t.Context(), "alice")
	apitest.RequireNoError(t, err)
	apitest.RequireNoError(t, admin.RevokeToken(t.Context(), "alice", tokens[0].ID))
	page.waitForText("#readiness", "not receiving")
	page.clickElement("#sign-in-again")
	page.submitForm("#sign-in", "alice", replacement.Token)
	page.waitForText("#messages", "third")
	page.expectValue(draftExpression, "a draft")
}
