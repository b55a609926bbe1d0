package browsertest

import (
	"testing"

	"mosaiccommons.example/hypermesh/internal/api/clustertest"
)

func TestConsoleKeepsTheEventsOfUndecidedNotices(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	c.RunCommand("preferences alice --accept requests")
	c.RunCommand("device create alice phone")
	c.RunCommand("send --wait --from frank --to alice hello")
	page := openConsole(c)
	expectBlocker := func(text, expectedLabel string) {
		page.waitForText("#messages", "hello")
		page.evaluateExpression(`window.confirm = () => true`)
		page.clickElement("#acknowledge")
		page.waitForText("#alert", text)
		page.reloadPage()
		page.waitForText("#open-account", expectedLabel)
		page.clickElement("#open-account")
	}
	expectBlocker("a warning about a new token", "Account (2)")
	page.clickButton("#notices li:first-child", "Dismiss")
	page.clickElement("#account header button")
	expectBlocker("a request of frank", "Account (1)")

	page.clickButton("#notices", "Allow")
	page.waitForText("#contacts", "frank is allowed")
	page.reloadPage()
	page.waitForText("#messages", "hello")
	page.clickElement("#open-account")
	page.waitForText("#contacts", "frank is allowed")
	page.expectValue(`document.querySelector("#notices").textContent`, "")
	page.clickElement("#account header button")
	page.evaluateExpression(`window.confirm = () => true`)
	page.clickElement("#acknowledge")
	page.waitForExpression(`!document.querySelector(".message")`)
}
