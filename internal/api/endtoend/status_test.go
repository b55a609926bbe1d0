package endtoend

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
	"mosaiccommons.example/hypermesh/internal/config"
)

func TestOperatorAcceptsDataLoss(t *testing.T) {
	c := clustertest.StartCluster(t, 5)
	c.RunCommand("send --wait --from bob --to bob before")
	replicas := clustertest.RunJSON[client.RelayStatus](c, "status --relay 1").Replicas
	c.KillRelay(1)
	c.ExpectFailure("no relay is running", "status --relay 1")
	apitest.RequireNoError(t, os.RemoveAll(c.Processes[1].DataDirectory))
	for index, process := range c.Processes {
		if slices.ContainsFunc(replicas, func(replica client.Replica) bool { return replica.Endpoint == process.Endpoint }) {
			c.KillRelay(index)
		}
	}
	apitest.RequireNoError(t, c.Processes[1].Start())
	clustertest.ExpectText(t, c.WaitForStatus(1, "only accepting data loss"), "waiting for replica", "has not answered")
	c.ExpectFailure("not_ready", "send --from bob --to bob --timeout 2s refused")

	c.RunCommand("accept-data-loss --relay 1 --yes")
	c.WaitForStatus(1, "have void tokens")
	c.ExpectFailure("the token is void", "inbox bob")
	token := c.ReissueToken(1, "bob", c.Processes[1].Accounts["bob"])
	c.RunCommand("send --wait --from bob --to bob after --token", token)
	clustertest.ExpectText(t, c.RunCommand("inbox bob --token", token), "data loss", "after")
}

func TestStatusReportsLateEpoch(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	apitest.RequireNoError(t, c.Processes[1].UpdateConditions(func(conditions *config.Conditions) { conditions.EpochDelay.Duration = time.Hour }))
	c.Processes[1].Signal(config.ConditionsSignal)
	c.WriteFile("follows.csv", "alice,bob\n")
	c.RunCommand("graph import --follows follows.csv --test-keys --out next.snapshot")
	apitest.RequireNoError(t, c.PublishEpoch(t.Context(), 2, filepath.Join(c.WorkingDirectory, "next.snapshot"), time.Second, c.Processes))
	c.WaitForStatus(1, "Epoch 2 is late: the relay is still computing its addresses.")
}
