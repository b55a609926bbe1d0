package endtoend

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/config"
)

func createAccount(c *clustertest.Cluster, relayIndex int, handle string) (client.Enrolment, *client.Account) {
	created := clustertest.RunJSON[client.Enrolment](c, "account create --relay", strconv.Itoa(relayIndex), handle)
	return created, c.Processes[relayIndex].Client.Account(created.Account, created.Token)
}

func moveAccount(c *clustertest.Cluster, handle string, from, to int) {
	path := filepath.Join(c.T.TempDir(), "export")
	c.RunCommand("account export --relay", strconv.Itoa(from), "--to", c.GetRelayID(to), "--out", path, handle)
	c.RunCommand("account import --relay", strconv.Itoa(to), path)
	c.RunCommand("account discard --force --relay", strconv.Itoa(from), handle)
}

func TestAccountIsCreatedAgainAfterAMoveADeletionAndALostKey(t *testing.T) {
	c := clustertest.StartCluster(t, 4)
	alice, epochNumber := c.OpenAccount("alice"), uint64(1)
	var expected []string
	createAndSend := func(relayIndex int) {
		created, account := createAccount(c, relayIndex, " zoe\u0308\u00a0")
		epochNumber++
		publishEnrolments(c, epochNumber, created)
		for range 2 {
			expected = append(expected, fmt.Sprint(len(expected)))
			clustertest.SendMessage(t, account, client.Message{To: "alice", Body: expected[len(expected)-1]})
		}
		clustertest.ExpectBodies(t, alice, expected...)
		clustertest.SendMessage(t, alice, client.Message{To: "zo\u00eb", Body: "reply"})
		clustertest.ExpectBodies(t, account, "reply")
	}
	createAndSend(1)
	moveAccount(c, "zo\u00eb", 1, 2)
	c.ExpectFailure("--yes", "account delete --relay 2 zo\u00eb")
	c.RunCommand("account delete --yes --relay 2 zo\u00eb")
	c.ExpectFailure("holds no key", "account delete --yes --relay 2 zo\u00eb")
	createAndSend(1) // a former home
	createAndSend(3) // relay 1 still holds the replaced key
	moveAccount(c, "zo\u00eb", 3, 2)
	expectAccountState(c, 2, "zo\u00eb", client.AccountActive)
	c.ExpectFailure("not valid UTF-8", "account create --relay 1", "a\xff")
}

func TestRotatedKeyWinsWhateverTheOrderOfEnrolments(t *testing.T) {
	c := clustertest.StartCluster(t, 2)
	created, _ := createAccount(c, 1, "newcomer")
	publishEnrolments(c, 2, clustertest.RunJSON[client.Enrolment](c, "account rotate-key --relay 1 newcomer"), created)
	expectAccountState(c, 1, "newcomer", client.AccountActive)
}

func TestEventsTellApartTwoAccountsThatHadOneHandle(t *testing.T) {
	c := clustertest.StartCluster(t, 2)
	alice := c.OpenAccount("alice")
	publish := func(epochNumber uint64, accounts, enrolments string) {
		c.WriteFile("follows.csv", "follower,followee\nalice,bob\nsam,alice\n")
		c.WriteFile("accounts.csv", "account,stake,id\nalice,1,alice\nbob,1,bob\n"+accounts)
		c.WriteFile("enrolments.csv", "account,enrolment\n"+enrolments)
		c.ImportAndPublish(epochNumber, "--accounts", "accounts.csv")
	}
	first := clustertest.RunJSON[client.Enrolment](c, "account create --relay 1 sam --id 1")
	publish(2, "sam,1,1\n", "sam,"+first.Record+"\n")
	c.RunCommand("send --wait --relay 1 --from sam --to alice first --token", first.Token)
	second := clustertest.RunJSON[client.Enrolment](c, "account create --relay 0 other --id 2")
	publish(3, "samuel,1,1\nsam,1,2\n", "samuel,"+first.Record+"\nsam,"+second.Record+"\n")
	c.RunCommand("send --wait --relay 0 --from sam --to alice second --token", second.Token)
	events := clustertest.WaitForEvents(t, alice, client.EventMessage, 2)
	if events[0].FromID != first.ID || events[1].FromID != second.ID || first.ID == second.ID {
		t.Fatalf("events are %+v, expected from_id %s and then %s", events, first.ID, second.ID)
	}
	clustertest.SendMessage(t, alice, client.Message{To: events[0].FromID, Body: "reply"})
	clustertest.ExpectBodies(t, c.Processes[1].Client.Account("samuel", first.Token), "reply")
	c.ExpectFailure("holds no key", "account delete --yes --relay 1 sam")
}

func TestOldAccountStoreIsBroughtUpToDateByTheLog(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	keys := c.Processes[1].KeysDirectory
	backup, err := os.ReadFile(keys.Resolve(config.AccountsFile))
	apitest.RequireNoError(t, err)
	created, newcomer := createAccount(c, 1, "newcomer")
	moveAccount(c, "alice", 0, 1)
	c.RunCommand("account delete --yes --relay 1 bob")
	expected, err := accountstore.Read(keys)
	c.KillRelay(1)
	apitest.RequireNoError(t, errors.Join(err, os.WriteFile(keys.Resolve(config.AccountsFile), backup, 0o600), os.RemoveAll(c.Processes[1].DataDirectory)))
	c.RestartRelay(1)
	publishEnrolments(c, 2, created)
	clustertest.SendMessage(t, c.Processes[1].Client.Account("alice", c.Processes[0].Accounts["alice"]), client.Message{To: "newcomer", Body: "restored"})
	clustertest.ExpectBodies(t, newcomer, "restored")
	c.ExpectFailure("401", "inbox bob --relay 1")
	listKeys := func(records []accountstore.Record) string {
		publicKeys := map[string]string{}
		for _, record := range records {
			publicKeys[record.ID.String()] = record.GetLatestKey().Public().String()
		}
		return fmt.Sprint(publicKeys)
	}
	apitest.WaitUntil(t, "the store has the keys that it had before the restore", func() bool {
		actual, _ := accountstore.Read(keys)
		return listKeys(actual) == listKeys(expected)
	})
}

func TestFloodedMailboxIsNamedAndStopsNobodyElse(t *testing.T) {
	const logLimit = 16 << 20
	c := clustertest.StartCluster(t, 2)
	c.SetLimit(1, "replica", "max_log_bytes", logLimit)
	alice, large := c.OpenAccount("alice"), client.Message{To: "bob", Body: strings.Repeat("x", client.MaxBodySize)}
	for range logLimit / client.MaxBodySize * 11 / 10 {
		clustertest.SendMessage(t, alice, large)
	}
	c.WaitForStatus(1, `Account "bob" fills its share`)
	clustertest.SendMessage(t, alice, client.Message{To: "dave", Body: "in"})
	clustertest.ExpectBodies(t, c.OpenAccount("dave"), "in")
	clustertest.SendMessage(t, c.OpenAccount("dave"), client.Message{To: "alice", Body: "out"})
	clustertest.ExpectBodies(t, alice, "out")
	if largest := clustertest.RunJSON[client.RelayStatus](c, "status --relay 1").LargestAccounts; len(largest) != 1 || largest[0].ReceivedBytes > logLimit/4 {
		t.Errorf("the largest accounts are %+v, expected only bob, with at most %d bytes", largest, logLimit/4)
	}
}

func TestRotatedKeyUndoesWhatAFormerHomeHasForged(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	alice := c.OpenAccount("alice")
	created, _ := createAccount(c, 1, "sam")
	publishEnrolments(c, 2, created)
	records, err := accountstore.Read(c.Processes[1].KeysDirectory)
	copied := records[len(records)-1]
	copied.MoveCounter, copied.Shard = 1000, 0
	c.KillRelay(2)
	apitest.RequireNoError(t, errors.Join(err, accountstore.Write(c.Processes[2].KeysDirectory, []accountstore.Record{copied})))
	c.RestartRelay(2)
	clustertest.SendMessage(t, c.Processes[2].Client.Account("sam", created.Token), client.Message{To: "alice", Body: "forged"})
	clustertest.ExpectBodies(t, alice, "forged")
	publishEnrolments(c, 3, clustertest.RunJSON[client.Enrolment](c, "account rotate-key --relay 1 sam"))
	owner := c.Processes[1].Client.Account("sam", c.ReissueToken(1, "sam", created.Token))
	clustertest.SendMessage(t, owner, client.Message{To: "alice", Body: "genuine"})
	clustertest.ExpectBodies(t, alice, "forged", "genuine")
}

func TestStarvedRelayFailsNoWaitingMessageBeforeItsUsualTime(t *testing.T) {
	const timeout, usualMargin = 40 * time.Second, 4 * time.Second
	c := clustertest.StartClusterWithOptions(t, 3, cluster.Options{Limits: []string{"delivery.message_timeout=" + timeout.String(), "delivery.probe_interval=250ms"}})
	c.KillRelay(1)
	alice, starved := c.OpenAccount("alice"), c.Processes[0]
	saved := clustertest.SendMessage(t, alice, client.Message{To: "bob", Body: "waits"})
	for start := time.Now(); time.Since(start) < timeout/2; time.Sleep(50 * time.Millisecond) {
		clustertest.SendMessage(t, alice, client.Message{To: "bob", Body: "starts a timer"})
		starved.Signal(syscall.SIGSTOP)
		time.Sleep(time.Second)
		starved.Signal(syscall.SIGCONT)
	}
	if failed := clustertest.WaitForEvents(t, alice, client.EventFailed, 1)[0]; failed.ID != saved.ID || time.Until(saved.Deadline) > usualMargin || time.Until(saved.Deadline) <= 0 {
		t.Errorf("the first notice is %+v, %v before the deadline; expected one for %s, within %v before", failed, time.Until(saved.Deadline), saved.ID, usualMargin)
	}
}
