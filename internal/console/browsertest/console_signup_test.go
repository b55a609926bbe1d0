package browsertest

import (
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
)

func TestConsoleSignsUpAndShowsTheRequestedHandle(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	invitation := clustertest.RunJSON[client.Invitation](c, "account invite")
	c.PublishRequests()
	page := startBrowser(t, c.Processes[0].APIURL)
	page.clickElement("#show-sign-up")
	page.submitForm("#sign-up", "bob", invitation.Invite)
	page.waitForText("#alert", "is taken")
	page.submitForm("#sign-up", "dana", invitation.Invite)
	page.waitForText("#new-token", "hm_owner_")
	page.waitForText("#new-handle", "dana works only once the next epoch lists it")
	page.clickButton("#signed-up", "I have saved the token")
	page.waitForText("#handle-notice", "dana is requested")
	page.submitForm("#open-conversation", "bob")
	page.submitForm("#composer", "hello")
	c.ExpectBodies("bob", "hello")

	c.WriteFile("changes.csv", "change,account\nadd,dana\n")
	c.RunCommand("cluster publish --changes changes.csv")
	page.waitForText("#handle-notice", "dana is taken")
	page.submitForm("#choose-handle", "dora")
	page.waitForText("#handle-notice", "dora is requested")
	c.RunCommand("cluster publish")
	page.waitForText("#identity", "dora")
}
