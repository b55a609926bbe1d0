package browsertest

import (
	"fmt"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
)

func TestConsoleShowsAndRetriesTheRecipientThatAMessageHasMissed(t *testing.T) {
	c := clustertest.StartCluster(t, 4)
	carol, page := c.OpenAccount("carol"), openConsole(c)
	apitest.RequireNoError(t, carol.SetBlocked(t.Context(), "alice", true))
	page.submitForm("#open-conversation", "carol, bob")
	page.waitForText("#thread-title", "bob, carol")
	page.typeKeys("to both\n")
	page.waitForText(".outgoing .reason", "Not delivered to carol. Reason: blocked.")
	c.ExpectBodies("bob", "to both")

	apitest.RequireNoError(t, carol.SetBlocked(t.Context(), "alice", false))
	page.clickButton(".outgoing", "Retry")
	page.waitForText(".outgoing .delivered", "delivered")
	c.ExpectBodies("carol", "to both")
	c.ExpectBodies("bob", "to both")
}

func TestConsoleRepliesToAllRecipientsInTheSameThread(t *testing.T) {
	c := clustertest.StartCluster(t, 4)
	page := openConsole(c)
	saved := clustertest.RunJSON[client.MessageStatus](c, "send --wait --from bob --to alice --to carol --thread at://post question")
	page.waitForText("#thread-title", "bob, carol")
	page.waitForText(".message footer", "from bob")
	page.clickButton(".message", "Reply")
	page.typeKeys("answer\n")
	reply := clustertest.WaitForEvents(t, c.OpenAccount("carol"), client.EventMessage, 2)[1]
	if actual, expected := fmt.Sprintln(reply.From, reply.ReplyTo, reply.Thread, len(reply.Recipients)), fmt.Sprintln("alice", saved.ID, "at://post", 2); actual != expected {
		t.Errorf("the reply has the sender, reply_to, thread and recipient count %s, expected %s", actual, expected)
	}
	page.expectValue(`document.querySelectorAll("#conversations button").length`, 1.0)
}

func TestConsoleShowsEachRecipientsOutcomeWhileOneIsPending(t *testing.T) {
	c := clustertest.StartCluster(t, 4)
	apitest.RequireNoError(t, c.OpenAccount("carol").SetBlocked(t.Context(), "alice", true))
	c.KillRelay(c.FindHome("dave").Index)
	page := openConsole(c)
	page.submitForm("#open-conversation", "dave, bob, carol")
	page.waitForText("#thread-title", "bob, carol, dave")
	page.typeKeys("to all\n")
	for _, text := range []string{"Delivered to bob.", "Not delivered to carol. Reason: blocked.", "Pending for dave."} {
		page.waitForText(".outgoing .reason", text)
	}
}

func TestConsoleNamesTheMistypedRecipientOfAList(t *testing.T) {
	page := openConsole(clustertest.StartCluster(t, 3))
	page.submitForm("#open-conversation", "bob, carrol")
	page.waitForText("#alert", "No account is named carrol.")
	page.expectValue(`document.querySelector("#open-conversation input").value`, "bob, carrol")
	page.expectValue(`document.querySelector("#composer").hidden`, true)
}
