package browsertest

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
)

var screenshotPath = flag.String("screenshot", "", "write the picture of the console for the docs to this file")

func TestConsoleKeepsADeliveryThatIsReportedOutOfOrder(t *testing.T) {
	page := startBrowser(t, clustertest.StartCluster(t, 3).FindHome("alice").APIURL)
	page.evaluateExpression(`import("./conversations.js").then(({ Conversations }) => {
		const conversations = new Conversations();
		for (const type of ["delivered", "sent", "failed"]) conversations.handleEvent({ type, id: "1", to: "bob", body: "a" });
	})`)
	page.waitForExpression(`document.querySelector(".outgoing .delivered")`)
}

func TestConsole(t *testing.T) {
	const markup = `<img src=x onerror="document.title='injected'"><b>bold</b>`
	c := clustertest.StartCluster(t, 3)
	home, bob := c.FindHome("alice"), c.OpenAccount("bob")
	page := startBrowser(t, home.APIURL)
	page.submitForm("#sign-in", "alice", "wrong")
	page.waitForText("#alert", "not valid")
	page.submitForm("#sign-in", "alice", home.Accounts["alice"], home.AdminToken)
	page.waitForText("#figures", "Peers2")

	received := clustertest.RunJSON[client.MessageStatus](c, "send --from bob --to alice", markup)
	page.waitForText("#messages p:not(:has(*))", markup)
	page.clickElement(".message footer button")
	page.submitForm("#composer", "a reply")
	page.waitForText(".outgoing:has(.delivered) blockquote:not(:has(*))", markup)
	if reply := clustertest.WaitForEvents(t, bob, client.EventMessage, 1)[0]; reply.Body != "a reply" || reply.ReplyTo != received.ID {
		t.Errorf("bob received %+v, expected a reply to %s", reply, received.ID)
	}

	apitest.RequireNoError(t, bob.SetBlocked(t.Context(), "alice", true))
	page.submitForm("#composer", "blocked at first")
	page.waitForText(".failed", "failed")
	apitest.RequireNoError(t, bob.SetBlocked(t.Context(), "alice", false))
	page.clickElement(".failed + button")
	page.waitForText(".outgoing:has(.delivered)", "blocked at first")

	page.clickElement("#trace-peer")
	page.waitForText("#hops tbody tr:last-child", "bob")
	page.waitForText("#disk path.route", "")
	page.waitForText("#disk .point.ring", "radius")

	c.KillRelay(home.Index)
	page.submitForm("#composer", "kept as a draft")
	page.waitForText("#alert", "")
	c.RunCommand("send --from bob --to alice during the restart")
	c.RestartRelay(home.Index)
	page.waitForText("#messages", "during the restart")
	page.clickElement("#composer button")
	page.waitForText(".outgoing:has(.delivered)", "kept as a draft")
	if count := page.evaluateExpression(`document.querySelectorAll(".message").length`); count != 5.0 {
		t.Errorf("the thread has %v messages, expected 5", count)
	}

	page.setViewport(390, 800)
	page.waitForExpression(`innerWidth === 390 && document.documentElement.scrollWidth <= innerWidth`)
	page.evaluateExpression(`window.confirm = () => true`)
	page.clickElement("#acknowledge")
	page.waitForExpression(`!document.querySelector(".message")`)
	if events := clustertest.RunJSON[client.EventPage](c, "inbox alice --all --wait 0s").Events; len(events) != 0 {
		t.Errorf("events %+v remain after the acknowledgement", events)
	}
}

// To update the picture: go test ./internal/api/endtoend -run Screenshot -screenshot $PWD/docs/images/console.png
func TestConsoleScreenshot(t *testing.T) {
	if *screenshotPath == "" {
		t.Skip("this test needs the -screenshot flag")
	}
	c := clustertest.StartCluster(t, 64)
	home := c.FindHome("alice")
	peers := []string{"bob", "carol", "dave", "erin", "frank"}
	origin := clustertest.RunJSON[client.Address](c, "address alice")
	measureRoute := func(peer string) float64 {
		trace := clustertest.RunJSON[client.Trace](c, "trace --from alice --to", peer)
		return -math.Abs(float64(len(trace.Hops)-4)) - math.Cos(trace.Target.Angle-origin.Angle) // highest for three hops across the disk
	}
	slices.SortFunc(peers, func(a, b string) int { return cmp.Compare(measureRoute(a), measureRoute(b)) })
	sendText := func(from, to string, arguments ...string) string {
		return clustertest.RunJSON[client.MessageStatus](c, fmt.Sprintf("send --wait --from %s --to %s", from, to), arguments...).ID
	}
	for index, text := range []string{"See you on Thursday.", "The draft is ready for review.", "Thanks, that fixed it!", "Lunch at noon?"} {
		sendText(peers[index], "alice", text)
	}
	farthest := peers[len(peers)-1]
	sendText(farthest, "alice", "My new relay is up. Can you reach me?")
	sendText("alice", farthest, "Yes, and I never told my relay where you are.")
	question := sendText(farthest, "alice", "Then how did it find me?")
	sendText(farthest, "alice", "There is no directory, after all.")
	sendText("alice", farthest, "--reply-to", question, "It computed your address from the follow graph. Each hop picks the neighbour closest to it.")
	page := startBrowser(t, home.APIURL)
	page.submitForm("#sign-in", "alice", home.Accounts["alice"], home.AdminToken)
	page.submitForm("#open-conversation", farthest)
	page.waitForText(".outgoing:has(.delivered) blockquote", "find me")
	page.clickElement("#trace-peer")
	page.waitForText("#hops", farthest)
	page.waitForText("#disk .point.ring", "radius")
	page.saveScreenshot(*screenshotPath)
}
