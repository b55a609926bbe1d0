package endtoend

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
)

// publishEnrolments activates an epoch that holds alice, bob and the enrolled accounts.
func publishEnrolments(c *clustertest.Cluster, epochNumber uint64, enrolments ...client.Enrolment) {
	follows, records := "follower,followee\nalice,bob\n", "account,enrolment\n"
	for _, enrolment := range enrolments {
		follows += enrolment.Account + ",alice\n"
		records += enrolment.Account + "," + enrolment.Record + "\n"
	}
	c.WriteFile("follows.csv", follows)
	c.WriteFile("enrolments.csv", records)
	c.ImportAndPublish(epochNumber)
}

func expectAccountState(c *clustertest.Cluster, relayIndex int, handle string, expected client.AccountState) {
	c.T.Helper()
	accounts := clustertest.RunJSON[client.AccountList](c, "account list --relay", strconv.Itoa(relayIndex)).Accounts
	accounts = slices.DeleteFunc(accounts, func(account client.HostedAccount) bool { return account.Account != handle })
	if len(accounts) != 1 || accounts[0].State != expected {
		c.T.Errorf("relay %d lists %+v, expected %s in state %q", relayIndex, accounts, handle, expected)
	}
}

func TestCreateEnrolAndRotateKey(t *testing.T) {
	const unusualHandle = "zoë/..?x"
	c := clustertest.StartCluster(t, 3)
	online := clustertest.RunJSON[client.Enrolment](c, "account create --relay 1 newcomer")
	c.ExpectFailure("already holds", "account create --relay 1 newcomer")
	c.ExpectFailure("control character", "account create", "a\x1b")
	expectAccountState(c, 1, "newcomer", client.AccountEnrolling)
	c.KillRelay(2)
	c.ExpectFailure("start the relay first", "account create --relay 2", unusualHandle)
	offline := clustertest.RunJSON[client.Enrolment](c, "account create --force --relay 2", unusualHandle)
	expectAccountState(c, 2, unusualHandle, "")
	c.RestartRelay(2)
	publishEnrolments(c, 2, clustertest.RunJSON[client.Enrolment](c, "account enrolment --relay 1 newcomer"), offline)
	c.RunCommand("send --wait --relay 2 --to newcomer first --from", unusualHandle, "--token", offline.Token)

	rotated := clustertest.RunJSON[client.Enrolment](c, "account rotate-key --relay 1 newcomer")
	expectAccountState(c, 1, "newcomer", client.AccountRotating)
	c.RunCommand("send --wait --from alice --to newcomer second")
	publishEnrolments(c, 3, rotated, offline)
	expectAccountState(c, 1, "newcomer", client.AccountActive)
	c.RunCommand("send --wait --from alice --to newcomer third")
	clustertest.ExpectText(t, c.RunCommand("inbox newcomer --relay 1 --token", online.Token), "from "+unusualHandle, "first", "second", "third")
}

func TestTokenChangesSurviveRestart(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	kept, revoked := clustertest.RunJSON[client.Token](c, "account token create bob"), clustertest.RunJSON[client.Token](c, "account token create bob")
	c.RunCommand("account token revoke bob", revoked.ID)
	c.RunCommand("account token revoke bob", c.FindHome("bob").Accounts["bob"])
	c.ExpectFailure("no such token", "account token revoke bob", revoked.ID)
	c.RestartRelay(1)
	c.ExpectFailure("401", "inbox bob")
	c.ExpectFailure("401", "inbox bob --token", revoked.Token)
	c.RunCommand("send --from bob --to alice text --token", kept.Token)
	if listed := strings.TrimSpace(c.RunCommand("account token list bob")); listed != kept.ID {
		t.Errorf("token IDs are %q, expected only %s", listed, kept.ID)
	}
}
