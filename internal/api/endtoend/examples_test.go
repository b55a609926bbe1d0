package endtoend

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
)

func TestCurlExample(t *testing.T) {
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("curl is not on PATH")
	}
	c := clustertest.StartCluster(t, 3)
	script := exec.CommandContext(t.Context(), "sh", clustertest.ModuleRoot+"/examples/curl/conversation.sh", "bob")
	clustertest.ExpectText(t, c.CaptureOutput(c.SetAccountEnvironment(script, "alice")), `{"index":1,"id":`, `"body":"second of a batch"`)
	if sent := clustertest.WaitForEvents(t, c.OpenAccount("alice"), client.EventSent, 0); len(sent) != 0 {
		t.Errorf("events %+v are not acknowledged", sent)
	}
	clustertest.WaitForEvents(t, c.OpenAccount("bob"), client.EventMessage, 3)
}

func TestEchoBotRepliesOnceAcrossItsCrash(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	for index, signal := range []os.Signal{os.Kill, os.Interrupt} {
		bot := c.SetAccountEnvironment(exec.CommandContext(t.Context(), filepath.Join(clustertest.BinaryDirectory, "echobot")), "bob")
		apitest.RequireNoError(t, bot.Start())
		sent := clustertest.RunJSON[client.MessageStatus](c, "send --from alice --to bob text")
		if replies := clustertest.WaitForEvents(t, c.OpenAccount("alice"), client.EventMessage, index+1); replies[index].ReplyTo != sent.ID || replies[index].Body != "text" {
			t.Errorf("replies are %+v, expected reply %d to answer %s", replies, index, sent.ID)
		}
		apitest.RequireNoError(t, bot.Process.Signal(signal))
		if err := bot.Wait(); signal == os.Interrupt && err != nil {
			t.Errorf("the interrupted bot exited with %v", err)
		}
	}
}

func TestEchoBotRepeatsNoReplyWhoseKeyHasExpired(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	c.SetLimit(c.FindHome("alice").Index, "delivery", "message_timeout", "8s")
	c.SetLimit(c.FindHome("alice").Index, "delivery", "retention", "16s")
	alice := c.OpenAccount("alice")
	first := clustertest.RunJSON[client.MessageStatus](c, "send --wait --timeout 1m --from carol --to alice first")
	// The state that a bot leaves if it is killed before its acknowledgement.
	key := fmt.Sprint("echo-", first.ID, "-", clustertest.WaitForEvents(t, alice, client.EventMessage, 1)[0].SentAt.UnixMicro())
	reply := clustertest.SendMessage(t, alice, client.Message{To: c.GetAccountID("carol"), Body: "first", ReplyTo: first.ID, IdempotencyKey: key, AutoRetry: true})
	clustertest.WaitForKeyExpiry(t, alice, reply.ID)
	bot := c.SetAccountEnvironment(exec.CommandContext(t.Context(), filepath.Join(clustertest.BinaryDirectory, "echobot")), "alice")
	apitest.RequireNoError(t, bot.Start())
	defer func() { _, _ = bot.Process.Kill(), bot.Wait() }()
	c.RunCommand("send --timeout 1m --from carol --to alice second")
	c.ExpectBodies("carol", "first", "second")
}
