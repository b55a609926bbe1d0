package endtoend

import (
	"context"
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
	"mosaiccommons.example/hypermesh/internal/cluster"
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
	snapshotPath := filepath.Join(c.workingDirectory, fmt.Sprint(epochNumber, ".snapshot"))
	c.runCommand("graph import --follows follows.csv --enrolments enrolments.csv --test-keys --out", snapshotPath)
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
	offline := runJSON[client.Enrolment](c, "account create --relay 2", unusualHandle)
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

// startTraffic sends the numbers from 0 upwards until the result is called, which returns their count.
func startTraffic(t *testing.T, sender *client.Account, recipient string) (stopTraffic func() int) {
	ctx, cancel := context.WithCancel(t.Context())
	counts := make(chan int, 1)
	go func() {
		count := 0
		for ; cluster.Sleep(ctx, 10*time.Millisecond); count++ {
			if _, err := sender.Send(t.Context(), client.Message{To: recipient, Body: strconv.Itoa(count)}); err != nil && t.Context().Err() == nil {
				t.Errorf("message %d: %v", count, err)
			}
		}
		counts <- count
	}()
	return func() int {
		cancel()
		return <-counts
	}
}

func TestAccountMovesAndReturnsUnderTraffic(t *testing.T) {
	c := startCluster(t, 5)
	token, carolIndex := c.findHome("bob").Accounts["bob"], c.findHome("carol").Index
	oldHome, newHome := c.Processes[1].Client.Account("bob", token), c.Processes[3].Client.Account("bob", token)
	for range 40 { // makes the export several pieces long
		_, err := oldHome.Send(t.Context(), client.Message{To: "alice", Body: strings.Repeat("x", client.MaxBodySize)})
		apitest.RequireNoError(t, err)
	}
	stopTraffic := startTraffic(t, c.openAccount("alice"), "bob")
	c.killRelay(carolIndex)
	pending := runJSON[client.MessageStatus](c, "send --from bob --to carol --idempotency-key k pending")
	earlyCursor := waitForEvents(t, oldHome, client.EventMessage, 20)[9].Cursor

	c.expectFailure("has not been exported", "account discard bob --force")
	c.expectFailure("no such file", "account export bob --out missing/bob.export")
	c.expectAccountState(1, "bob", client.AccountActive)
	c.runCommand("account export bob --out bob.export")
	c.expectFailure("does not exist", "account export bob --out bob.export")
	c.expectFailure("403", "inbox bob")
	c.expectFailure("only copy", "account discard bob")
	export, err := os.ReadFile(filepath.Join(c.workingDirectory, "bob.export"))
	apitest.RequireNoError(t, err)
	c.writeFile("truncated.export", string(export[:len(export)-100]))
	c.expectFailure("truncated", "account import truncated.export --relay 3")
	c.restartRelay(3)
	c.runCommand("account import bob.export --relay 3")
	c.expectFailure("409", "account import bob.export --relay 3")
	for _, index := range []int{3, 1, carolIndex} {
		c.restartRelay(index)
	}
	c.expectAccountState(1, "bob", client.AccountRetired)

	if page, err := newHome.ReadEvents(t.Context(), client.EventQuery{After: earlyCursor, Limit: 1, Types: []client.EventType{client.EventMessage}}); err != nil || page.Events[0].Body != "10" {
		t.Errorf("a cursor of the old home gives %+v with error %v, expected message 10", page, err)
	}
	if repeated := runJSON[client.MessageStatus](c, "send --wait --relay 3 --from bob --to carol --idempotency-key k pending"); repeated.ID != pending.ID {
		t.Errorf("the repeated send has ID %s, expected %s", repeated.ID, pending.ID)
	}
	waitForEvents(t, newHome, client.EventMessage, len(waitForEvents(t, newHome, client.EventMessage, 0))+20)

	c.runCommand("account export bob --relay 3 --out return.export")
	c.runCommand("account import return.export --relay 1")
	count := stopTraffic()
	for index, event := range waitForEvents(t, oldHome, client.EventMessage, count) {
		if event.Body != strconv.Itoa(index) {
			t.Fatalf("message %d of %d has body %q", index, count, event.Body)
		}
	}
	waitForEvents(t, c.openAccount("alice"), client.EventDelivered, count)
	if events := waitForEvents(t, c.openAccount("carol"), client.EventMessage, 1); len(events) != 1 {
		t.Errorf("carol received %+v, expected the pending message once", events)
	}
	apitest.WaitUntil(t, "the former home finds the new one", func() bool { return c.newCommand("account discard bob --relay 3").Run() == nil })
	c.expectFailure("holds no key", "account export bob --relay 3 --out again.export")
}
