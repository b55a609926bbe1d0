package endtoend

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/config"
)

func (c *testCluster) waitForStatus(relayIndex int, expectedText string) (status string) {
	c.t.Helper()
	apitest.WaitUntil(c.t, "status shows "+expectedText, func() bool {
		output, _ := c.newCommand("status --dir", string(c.Processes[relayIndex].KeysDirectory)).Output()
		status = string(output)
		return strings.Contains(status, expectedText)
	})
	return status
}

func TestOperatorAcceptsDataLoss(t *testing.T) {
	c := startCluster(t, 5)
	c.runCommand("send --wait --from bob --to bob before")
	replicas := runJSON[client.RelayStatus](c, "status --relay 1").Replicas
	c.killRelay(1)
	c.expectFailure("no relay is running", "status --relay 1")
	apitest.RequireNoError(t, os.RemoveAll(c.Processes[1].DataDirectory))
	for index, process := range c.Processes {
		if slices.ContainsFunc(replicas, func(replica client.Replica) bool { return replica.Endpoint == process.Endpoint }) {
			c.killRelay(index)
		}
	}
	apitest.RequireNoError(t, c.Processes[1].Start())
	expectText(t, c.waitForStatus(1, "only accepting data loss"), "waiting for replica", "has not answered")
	c.expectFailure("not_ready", "send --from bob --to bob --timeout 2s refused")

	c.runCommand("accept-data-loss --relay 1 --yes")
	c.waitForStatus(1, "have void tokens")
	c.expectFailure("the token is void", "inbox bob")
	token := c.reissueToken(1, "bob", c.Processes[1].Accounts["bob"])
	c.runCommand("send --wait --from bob --to bob after --token", token)
	expectText(t, c.runCommand("inbox bob --token", token), "data loss", "after")
}

func TestStatusReportsLateEpoch(t *testing.T) {
	c := startCluster(t, 3)
	apitest.RequireNoError(t, c.Processes[1].UpdateConditions(func(conditions *config.Conditions) { conditions.EpochDelay.Duration = time.Hour }))
	c.Processes[1].Signal(config.ConditionsSignal)
	c.writeFile("follows.csv", "alice,bob\n")
	c.runCommand("graph import --follows follows.csv --test-keys --out next.snapshot")
	apitest.RequireNoError(t, c.PublishEpoch(t.Context(), 2, filepath.Join(c.workingDirectory, "next.snapshot"), time.Second, c.Processes))
	c.waitForStatus(1, "Epoch 2 is late: the relay is still computing its addresses.")
}
