package endtoend

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/config"
)

func readFixture[T any](c *clustertest.Cluster, name string) (value T) {
	data, err := os.ReadFile(filepath.Join(c.WorkingDirectory, name))
	apitest.RequireNoError(c.T, errors.Join(err, json.Unmarshal(data, &value)))
	return value
}

func readText(c *clustertest.Cluster, name string) string {
	data, err := os.ReadFile(filepath.Join(c.WorkingDirectory, name))
	apitest.RequireNoError(c.T, err)
	return strings.TrimSpace(string(data))
}

// lockReleasedKeys lets one cluster of this machine at a time use the fixture's keys, because equal relay IDs share their volatile marks.
func lockReleasedKeys(c *clustertest.Cluster) {
	lock, err := os.OpenFile(filepath.Join(os.TempDir(), "hypermesh-released-keys-"+strconv.Itoa(os.Getuid())), os.O_CREATE|os.O_RDWR, 0o600)
	apitest.RequireNoError(c.T, err)
	c.T.Cleanup(func() {
		cluster.SignalAll(c.Processes, syscall.SIGKILL)
		lock.Close()
	})
	apitest.RequireNoError(c.T, syscall.Flock(int(lock.Fd()), syscall.LOCK_EX))
}

// startReleasedCluster runs this program on the directories that testdata/2d12b00/generate wrote, with new
// ports, and with clocks that continue from when they were written.
func startReleasedCluster(t *testing.T) *clustertest.Cluster {
	c := clustertest.CreateCluster(t, 3, cluster.Options{})
	lockReleasedKeys(c)
	c.CaptureOutput(exec.Command("tar", "--no-same-owner", "-xzf", "testdata/2d12b00/network.tar.gz", "-C", c.WorkingDirectory))
	stoppedAt, err := time.Parse(time.RFC3339, readText(c, "stopped_at"))
	apitest.RequireNoError(t, err)
	for index, released := range readFixture[cluster.Descriptor](c, "cluster.json").Relays {
		process, name := c.Processes[index], strconv.Itoa(index)
		keys, data := config.Directory(filepath.Join(c.WorkingDirectory, "keys", name)), filepath.Join(c.WorkingDirectory, "data", name)
		settings, err := process.KeysDirectory.ReadSettings()
		settings.DataDirectory, settings.CacheDirectory = data, filepath.Join(c.WorkingDirectory, "cache")
		settings.Limits = []byte(`{"replica": {"discovery_timeout": "2s"}}`)
		apitest.RequireNoError(t, errors.Join(err, keys.WriteSettings(settings),
			os.Rename(process.KeysDirectory.Resolve(config.AdminTokenFile), keys.Resolve(config.AdminTokenFile)),
			os.RemoveAll(string(process.KeysDirectory)), os.Rename(string(keys), string(process.KeysDirectory)),
			process.UpdateConditions(func(conditions *config.Conditions) {
				conditions.ClockOffset.Duration = time.Until(stoppedAt) + time.Second
			})))
		process.Accounts = released.Accounts
	}
	apitest.RequireNoError(t, c.Start(c.Processes))
	for _, process := range c.Processes { // every copy of every log is a restored one, so none can vouch for another
		apitest.WaitUntil(t, "the relay is ready", func() bool {
			_ = process.Client.Admin(process.AdminToken).AcceptDataLoss(t.Context())       // refused until the relay is blocked
			_ = process.Client.Admin(process.AdminToken).ConfirmShardCount(t.Context(), 1) // the loss makes its search inconclusive
			status, _ := process.QueryStatus(t.Context())
			return status.Ready
		})
	}
	for _, handle := range []string{"alice", "bob", "carol"} { // that override has voided them
		home := c.FindHome(handle)
		home.Accounts[handle] = c.ReissueToken(home.Index, handle, home.Accounts[handle])
	}
	return c
}

func TestKeysDataAndExportOfTheReleaseOpenWhole(t *testing.T) {
	c := startReleasedCluster(t)
	alice, bob, carol := c.OpenAccount("alice"), c.OpenAccount("bob"), c.OpenAccount("carol")
	clustertest.ExpectBodies(t, carol, "pending at the upgrade")
	expectAccountState(c, 0, "dave", client.AccountRetired)
	c.RunCommand("account import dave.export --relay 1")
	c.RunCommand("account discard dave --relay 0")
	daveToken, erinToken := c.ReissueToken(1, "dave", c.Processes[0].Accounts["dave"]), c.ReissueToken(1, "erin", readText(c, "erin.token"))
	clustertest.ExpectBodies(t, carol, "pending at the upgrade", "pending at the export")
	for range 2 { // the second time from what this program has written
		clustertest.SendMessage(t, alice, client.Message{To: "bob", Body: "unread", IdempotencyKey: "repeated"})
		clustertest.SendMessage(t, alice, client.Message{To: "bob", Body: "new", IdempotencyKey: "new"})
		clustertest.ExpectBodies(t, bob, "unread", "new")
		clustertest.ExpectBodies(t, c.Processes[1].Client.Account("dave", daveToken), "before the export")
		clustertest.ExpectBodies(t, c.Processes[1].Client.Account("erin", erinToken))
		c.ExpectFailure("401", "inbox erin --relay 1 --token", c.Processes[1].Accounts["erin"])
		if blocked, err := bob.ListBlocked(t.Context()); !slices.Equal(blocked, []string{"erin"}) {
			t.Errorf("bob blocks %q with error %v, expected erin", blocked, err)
		}
		for index, handle := range []string{"newcomer", "erin"} {
			clustertest.ExpectText(t, c.RunCommand("account enrolment --relay", strconv.Itoa(index), handle), readFixture[client.Enrolment](c, handle+".json").PublicKey)
			c.RestartRelay(index)
		}
	}
}

func TestTokensOfTheReleaseGainNoRights(t *testing.T) {
	c := startReleasedCluster(t)
	const leave = "leave alice --relay 0 --to 3712f9aef5c7bee5 --out alice.export --token"
	released, issued := c.FindHome("alice").Accounts["alice"], clustertest.RunJSON[client.Token](c, "account token create alice --relay 0")
	for _, token := range []string{released, issued.Token} {
		c.ExpectFailure("restricted", leave, token)
		c.ExpectFailure("restricted", "device create alice phone --relay 0 --token", token)
		c.ExpectFailure("401", leave, strings.Replace(token, "hm_", "hm_owner_", 1))
	}
	c.ExpectFailure("restricted", "device revoke alice --relay 0 --token", released, issued.ID)
	owner := clustertest.RunJSON[client.Token](c, "account token create alice --relay 0 --unrestricted")
	c.RunCommand("device revoke alice --relay 0 --token", owner.Token, issued.ID)
	c.RunCommand(leave, owner.Token)
}
