package endtoend

import (
	"testing"

	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
)

func TestCommandLineSendsToSeveralRecipients(t *testing.T) {
	c := clustertest.StartCluster(t, 4)
	c.RunCommand("send --wait --from alice --to bob --to carol --thread at://post hello")
	clustertest.ExpectText(t, c.RunCommand("inbox carol"), "from alice to bob, carol", `thread "at://post"`, "hello")

	c.ExpectFailure(`no account has the handle "nobody"`, "send --from alice --to bob --to nobody unsent")
	c.ExpectFailure("one ID for each recipient", "send --from alice --to bob --to carol unsent --to-id", c.GetAccountID("bob"))
	apitest.RequireNoError(t, c.OpenAccount("carol").SetBlocked(t.Context(), "alice", true))
	c.ExpectFailure("1 of 2 recipients are not confirmed: for carol, the message failed: blocked", "send --wait --from alice --to bob --to carol partial")
	c.ExpectBodies("bob", "hello", "partial")
}
