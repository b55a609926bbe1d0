package endtoend

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
)

func (c *testCluster) writeFile(name, content string) {
	apitest.RequireNoError(c.t, os.WriteFile(filepath.Join(c.workingDirectory, name), []byte(content), 0o600))
}

// publishEnrolments activates an epoch that holds alice, bob and the enrolled accounts.
func (c *testCluster) publishEnrolments(epochNumber uint64, enrolments ...client.Enrolment) {
	follows, records := "follower,followee\nalice,bob\n", "account,enrolment\n"
	for _, enrolment := range enrolments {
		follows += enrolment.Account + ",alice\n"
		records += enrolment.Account + "," + enrolment.Record + "\n"
	}
	c.writeFile("follows.csv", follows)
	c.writeFile("enrolments.csv", records)
	c.importAndPublish(epochNumber)
}

// importAndPublish activates the epoch of follows.csv and enrolments.csv.
func (c *testCluster) importAndPublish(epochNumber uint64, importOptions ...string) {
	snapshotPath := filepath.Join(c.workingDirectory, fmt.Sprint(epochNumber, ".snapshot"))
	c.runCommand("graph import --follows follows.csv --enrolments enrolments.csv --test-keys --out", append([]string{snapshotPath}, importOptions...)...)
	apitest.RequireNoError(c.t, c.PublishEpoch(c.t.Context(), epochNumber, snapshotPath, time.Second, c.Processes))
	for _, process := range c.Processes {
		apitest.WaitUntil(c.t, "the epoch is active", func() bool {
			status, _ := process.QueryStatus(c.t.Context())
			return status.Epoch == epochNumber
		})
	}
}

func (c *testCluster) expectAccountState(relayIndex int, handle string, expected client.AccountState) {
	c.t.Helper()
	accounts := runJSON[client.AccountList](c, "account list --relay", strconv.Itoa(relayIndex)).Accounts
	accounts = slices.DeleteFunc(accounts, func(account client.HostedAccount) bool { return account.Account != handle })
	if len(accounts) != 1 || accounts[0].State != expected {
		c.t.Errorf("relay %d lists %+v, expected %s in state %q", relayIndex, accounts, handle, expected)
	}
}

func TestCreateEnrolAndRotateKey(t *testing.T) {
	const unusualHandle = "zoë/..?x"
	c := startCluster(t, 3)
	online := runJSON[client.Enrolment](c, "account create --relay 1 newcomer")
	c.expectFailure("already holds", "account create --relay 1 newcomer")
	c.expectFailure("control character", "account create", "a\x1b")
	c.expectAccountState(1, "newcomer", client.AccountEnrolling)
	c.killRelay(2)
	c.expectFailure("start the relay first", "account create --relay 2", unusualHandle)
	offline := runJSON[client.Enrolment](c, "account create --force --relay 2", unusualHandle)
	c.expectAccountState(2, unusualHandle, "")
	c.restartRelay(2)
	c.publishEnrolments(2, runJSON[client.Enrolment](c, "account enrolment --relay 1 newcomer"), offline)
	c.runCommand("send --wait --relay 2 --to newcomer first --from", unusualHandle, "--token", offline.Token)

	rotated := runJSON[client.Enrolment](c, "account rotate-key --relay 1 newcomer")
	c.expectAccountState(1, "newcomer", client.AccountRotating)
	c.runCommand("send --wait --from alice --to newcomer second")
	c.publishEnrolments(3, rotated, offline)
	c.expectAccountState(1, "newcomer", client.AccountActive)
	c.runCommand("send --wait --from alice --to newcomer third")
	expectText(t, c.runCommand("inbox newcomer --relay 1 --token", online.Token), "from "+unusualHandle, "first", "second", "third")
}

func TestTokenChangesSurviveRestart(t *testing.T) {
	c := startCluster(t, 3)
	kept, revoked := runJSON[client.Token](c, "account token create bob"), runJSON[client.Token](c, "account token create bob")
	c.runCommand("account token revoke bob", revoked.ID)
	c.runCommand("account token revoke bob", c.findHome("bob").Accounts["bob"])
	c.expectFailure("no such token", "account token revoke bob", revoked.ID)
	c.restartRelay(1)
	c.expectFailure("401", "inbox bob")
	c.expectFailure("401", "inbox bob --token", revoked.Token)
	c.runCommand("send --from bob --to alice text --token", kept.Token)
	if listed := strings.TrimSpace(c.runCommand("account token list bob")); listed != kept.ID {
		t.Errorf("token IDs are %q, expected only %s", listed, kept.ID)
	}
}
