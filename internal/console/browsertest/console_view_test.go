package browsertest

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
)

// showUnseenMessages presses "Next unseen" until the open conversation has no unseen message.
func (b *browser) showUnseenMessages() {
	b.t.Helper()
	const maxRoundCount = 1000 // not a time, because the layout of thousands of messages depends on the CPU
	for range maxRoundCount {
		if b.evaluateExpression(`((button) => {
			for (let count = 0; count < 20 && !button.hidden; count++) button.click();
			return button.hidden;
		})(document.querySelector("#show-unseen"))`) == true {
			return
		}
		time.Sleep(10 * time.Millisecond)
	}
	b.t.Fatalf("messages are still unseen after %d rounds of clicks", maxRoundCount)
}

func (b *browser) scrollThread(top string) {
	b.t.Helper()
	b.evaluateExpression(`{
		const list = document.querySelector("#messages");
		window.hasScrolled = false;
		list.addEventListener("scroll", () => { window.hasScrolled = true; }, { once: true });
		list.scrollTop = %s;
	}`, top)
	b.waitForExpression(`hasScrolled`)
}

// expectInView checks that the middle and two corners of the element are in the window and not covered.
func (b *browser) expectInView(selector string) {
	b.t.Helper()
	b.expectValue(fmt.Sprintf(`((element) => ((box) => [0.15, 0.5, 0.85].every((share) =>
		element.contains(document.elementFromPoint(box.left + share * box.width, box.top + share * box.height))))(element.getBoundingClientRect()))(document.querySelector(%q))`, selector), true)
}

func TestConsoleKeepsMessagesThatArriveWhileTheUserIsScrolledUp(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	page := openConsole(c)
	sendNumbers(c, "bob", 40)
	page.waitForBody("39")
	page.showUnseenMessages()
	page.scrollThread("0")
	c.RunCommand("send --wait --from bob --to alice below the view")
	page.waitForText("#conversations", "1 unread")
	page.acknowledgeEvents()
	expectMessageCount(c, 1)
	page.waitForText("#alert", "bob has an unread message")
}

func TestConsoleKeepsAMessageUntilEachPartWasInView(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	page := openConsole(c)
	c.RunCommand("send --from bob --to alice", strings.Repeat("line\n", 200))
	page.waitForText("#conversations", "1 unread")
	page.acknowledgeEvents()
	page.scrollThread("0") // the start and the end have now been in view, and the middle has not
	page.acknowledgeEvents()
	expectMessageCount(c, 1)
	page.clickElement("#alert")
	page.showUnseenMessages()
	page.acknowledgeEvents()
	expectMessageCount(c, 0)
}

func TestConsoleKeepsMessagesThatAreCoveredOrOutsideTheWindow(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	page := openConsole(c)
	page.setViewport(320, 568)
	page.evaluateExpression(`document.querySelector("#messages").after(window.cover = document.createElement("div"));
		Object.assign(cover.style, { position: "fixed", inset: 0 })`)
	c.RunCommand("send --from bob --to alice hidden")
	page.waitForText("#conversations", "1 unread")
	page.acknowledgeEvents()
	expectMessageCount(c, 1)

	page.evaluateExpression(`document.body.style.paddingBottom = "2000px"; scrollTo(0, 1500); cover.remove()`)
	page.acknowledgeEvents()
	expectMessageCount(c, 1)
}

// With -screenshot DIRECTORY/NAME.png, it also writes a picture of each size beside that file.
func TestConsoleIsUsableOnSmallPhones(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	home := c.FindHome("alice")
	page := startBrowser(t, home.APIURL)
	page.submitForm("#sign-in", "alice", home.Accounts["alice"], home.AdminToken)
	for _, size := range [][2]int{{568, 320}, {320, 568}, {667, 375}, {390, 844}, {1280, 400}} {
		page.setViewport(size[0], size[1])
		body := fmt.Sprintf("read at %dx%d", size[0], size[1])
		c.RunCommand("send --wait --from bob --to alice", body)
		page.waitForBody(body)
		for _, selector := range []string{".message", "#composer textarea", "#composer button", "#acknowledge", "#open-conversation input", "#conversations button", "#trace-peer", "#sign-out"} {
			page.expectInView(selector)
		}
		page.expectValue(`document.documentElement.scrollWidth <= innerWidth && document.querySelector("#messages").clientHeight >= 150`, true)
		if *screenshotPath != "" {
			page.saveScreenshot(filepath.Join(filepath.Dir(*screenshotPath), fmt.Sprintf("console-%dx%d.png", size[0], size[1])))
		}
		page.acknowledgeEvents()
		expectMessageCount(c, 0)
	}
}

func TestConsoleDoesNotCountOwnMessagesAsUnread(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	page := openConsole(c)
	page.submitForm("#open-conversation", "carol")
	c.RunCommand("send --wait --from alice --to bob from another device")
	c.RunCommand("send --wait --from bob --to alice an answer")
	page.waitForText("#conversations", "an answer")
	page.expectValue(`document.querySelector(".unread:not([hidden])").textContent`, "1 unread")
}

func TestConsoleSaysNotSentOfAMessageThatItNeverPosted(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	page := openConsole(c)
	page.callMethod("Network.enable", nil)
	page.callMethod("Network.setBlockedURLs", parameters{"urls": []string{"*/addresses/nobody"}})
	page.submitForm("#open-conversation", "nobody")
	page.typeKeys("never posted\n")
	page.waitForText(".outgoing", "retrying")
	page.evaluateExpression(`Event.prototype.preventDefault = () => {}`) // so that the reload shows no dialog
	page.reloadPage()
	page.waitForText(".outgoing", "retrying")
	page.callMethod("Network.setBlockedURLs", parameters{"urls": []string{}})
	page.waitForText(".outgoing .failed", "failed")
	page.expectValue(`document.querySelector(".outgoing .failed").textContent`, "failed, not sent")
}

func TestConsoleRepeatsNoUnconfirmedMessageWithAnotherToken(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	home, page := c.FindHome("alice"), openConsole(c)
	page.callMethod("Network.enable", nil)
	page.callMethod("Network.setBlockedURLs", parameters{"urls": []string{"*/messages"}})
	page.openConversation("bob", c.GetAccountID("bob"))
	page.typeKeys("unconfirmed\n")
	page.waitForText(".outgoing", "retrying")
	replacement, err := home.Client.Admin(home.AdminToken).CreateToken(t.Context(), "alice")
	apitest.RequireNoError(t, err)
	page.evaluateExpression(`sessionStorage.removeItem("hypermesh.credentials.v1"); Event.prototype.preventDefault = () => {}`)
	page.reloadPage()
	page.callMethod("Network.setBlockedURLs", parameters{"urls": []string{}})
	page.submitForm("#sign-in", "alice", replacement.Token)
	page.waitForText(".outgoing:has(.failed)", "another token")
	if events := clustertest.WaitForEvents(t, c.OpenAccount("alice"), client.EventSent, 0); len(events) != 0 {
		t.Errorf("the console sent %+v by itself", events)
	}
	page.clickButton(".outgoing", "Send again")
	c.ExpectBodies("bob", "unconfirmed")
}

func TestConsoleKeepsTryingOnlyInTheConversationWhereThatIsChecked(t *testing.T) {
	const isChecked = `document.querySelector("[name=autoRetry]").checked`
	c := clustertest.StartCluster(t, 3)
	page := openConsole(c)
	page.submitForm("#open-conversation", "bob")
	page.clickElement("[name=autoRetry]")
	page.submitForm("#open-conversation", "carol")
	page.typeKeys("once\n")
	if sent := clustertest.WaitForEvents(t, c.OpenAccount("alice"), client.EventSent, 1)[0]; sent.AutoRetry {
		t.Errorf("the message to carol is %+v, expected no auto_retry", sent)
	}
	page.reloadPage()
	page.submitForm("#open-conversation", "bob")
	page.waitForExpression(isChecked)
}

func TestConsoleShowsNoEarlierRouteUnderAFailedTrace(t *testing.T) {
	page := openConsole(clustertest.StartCluster(t, 3))
	page.submitForm("#trace", "bob")
	page.waitForText("#hops", "bob")
	page.submitForm("#trace", "nobody")
	page.waitForText("#alert", "nobody")
	page.expectValue(`document.querySelector("#hops").hidden && !document.querySelector("#plot .route")`, true)
}

func TestConsoleCallsATokenWithAnyForeignCharacterInvalid(t *testing.T) {
	home := clustertest.StartCluster(t, 3).FindHome("alice")
	page := startBrowser(t, home.APIURL)
	for _, tokens := range [][2]string{{"hm_пароль", ""}, {home.Accounts["alice"] + "\u200b", ""}, {home.Accounts["alice"], "…" + home.AdminToken}} {
		page.evaluateExpression(`document.querySelector("#sign-in").reset()`)
		page.submitForm("#sign-in", "alice", tokens[0], tokens[1])
		page.waitForText("#alert", "The token is not valid")
		page.clickElement("#alert")
	}
}

func TestConsoleMarksItsFiguresWhileItsRelayIsDown(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	home := c.FindHome("alice")
	page := startBrowser(t, home.APIURL)
	page.submitForm("#sign-in", "alice", home.Accounts["alice"], home.AdminToken)
	page.waitForText("#disk .point.ring", "radius")
	c.KillRelay(home.Index)
	page.waitForText("#health", "Out of date")
	page.waitForText("#geometry", "Out of date")
	if *screenshotPath != "" {
		page.saveScreenshot(filepath.Join(filepath.Dir(*screenshotPath), "console-stale.png"))
	}
	c.RestartRelay(home.Index)
	page.waitForExpression(`!document.querySelector(".stale, .stale-notice:not([hidden])")`)
}
