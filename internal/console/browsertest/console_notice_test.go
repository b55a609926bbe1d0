package browsertest

import (
	"fmt"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/api/clustertest"
)

func (b *browser) shiftClock(offset time.Duration) {
	b.evaluateExpression(`{ const getTime = Date.now; Date.now = () => getTime() + %d; }`, offset.Milliseconds())
}

func TestConsoleWithAFastClockGivesNoEarlyNotice(t *testing.T) {
	c := clustertest.StartCluster(t, 4)
	c.KillRelay(c.FindHome("bob").Index)
	page := openConsole(c)
	page.shiftClock(time.Hour)
	page.submitForm("#open-conversation", "bob")
	page.submitForm("#composer", "text")
	page.waitForText(".outgoing", "pending")
	c.KillRelay(c.FindHome("alice").Index)
	page.waitForPolls(4) // deadlines are checked as often
	page.expectValue(countsNoFailureExpression, true)
}

// waitForPolls returns once the page has started count further reads of events.
func (b *browser) waitForPolls(count int) {
	b.evaluateExpression(`{
		const originalFetch = fetch;
		window.pollCount = 0;
		window.fetch = (url, options) => (pollCount += url.includes("/events?"), originalFetch(url, options));
	}`)
	b.waitForExpression(fmt.Sprintf("pollCount >= %d", count))
}

func TestConsoleReportsTheAutomaticRetryOfAMessageWithoutItsStatus(t *testing.T) {
	c := clustertest.StartCluster(t, 4)
	c.KillRelay(c.FindHome("bob").Index)
	page := openConsole(c)
	page.blockRequests("*/messages/*")
	c.RunCommand("send --auto-retry --timeout 1m --from alice --to bob from another device")
	page.waitForText(".outgoing", "from another device")
	c.KillRelay(c.FindHome("alice").Index)
	page.evaluateExpression(advanceClockExpression)
	page.waitForText("#alert", "keeps trying")
}

func TestConsoleGivesNoEarlyNoticeForOutcomesOnAnUnreadPage(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	c.SetLimit(c.FindHome("alice").Index, "delivery", "message_timeout", "5s")
	deadline := fillEventPage(t, c.OpenAccount("alice"))
	page := startBrowser(t, c.FindHome("alice").APIURL)
	time.Sleep(time.Until(deadline))
	// The first page has only sent events, as after an outage of the recipient, and no other page arrives.
	page.evaluateExpression(`{
		const originalFetch = fetch;
		window.fetch = (url, options) => (/after=[^&]/.test(url) ? Promise.reject(new TypeError("connection reset")) : originalFetch(url.replace("/events?", "/events?types=sent&"), options));
	}`)
	signIn(c, page)
	page.waitForText(".outgoing", "filler")
	c.KillRelay(c.FindHome("alice").Index)
	page.waitForPolls(4)
	page.expectValue(countsNoFailureExpression, true)
	page.evaluateExpression(advanceClockExpression)
	page.waitForText("#alert", "relay unreachable")
}
