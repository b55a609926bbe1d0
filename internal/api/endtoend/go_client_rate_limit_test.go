package endtoend

import (
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
)

func TestSenderSendsOnceARateLimitIsLifted(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	home := c.FindHome("alice")
	c.RunCommand("account restrict alice --messages-per-hour 1")
	relay, err := client.New(home.APIURL, client.Options{SendTimeout: time.Minute})
	apitest.RequireNoError(t, err)
	sender := relay.Account("alice", home.Accounts["alice"]).NewSender()
	defer sender.Close()
	_, err = clustertest.EnqueueMessage(t, sender, "bob", "allowed").Wait(t.Context())
	apitest.RequireNoError(t, err)
	limited := clustertest.EnqueueMessage(t, sender, "bob", "limited")
	// Results arrive in line order, so this refusal follows that of limited.
	invalid, err := sender.Enqueue(t.Context(), client.SendRequest{Message: client.Message{To: "carol", ReplyTo: "invalid"}})
	apitest.RequireNoError(t, err)
	if _, err = invalid.Wait(t.Context()); err == nil {
		t.Fatal("the message with an invalid reply_to was saved")
	}
	c.RunCommand("account restrict alice --messages-per-hour 0")
	_, err = limited.Wait(t.Context())
	apitest.RequireNoError(t, err)
	c.ExpectBodies("bob", "allowed", "limited")
}
