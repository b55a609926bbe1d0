package endtoend

import (
	"encoding/json"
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
	"mosaiccommons.example/hypermesh/internal/cluster"
	"mosaiccommons.example/hypermesh/internal/config"
)

func (c *testCluster) createAccount(relayIndex int, handle string) (client.Enrolment, *client.Account) {
	created := runJSON[client.Enrolment](c, "account create --relay", strconv.Itoa(relayIndex), handle)
	return created, c.Processes[relayIndex].Client.Account(created.Account, created.Token)
}

func (c *testCluster) moveAccount(handle string, from, to int) {
	path := filepath.Join(c.t.TempDir(), "export")
	c.runCommand("account export --relay", strconv.Itoa(from), "--to", c.getRelayID(to), "--out", path, handle)
	c.runCommand("account import --relay", strconv.Itoa(to), path)
	c.runCommand("account discard --force --relay", strconv.Itoa(from), handle)
}

func (c *testCluster) setLimit(index int, section, name string, value any) {
	c.updateSettings(index, func(settings *config.Settings) {
		limits := map[string]map[string]any{}
		apitest.RequireNoError(c.t, json.Unmarshal(settings.Limits, &limits))
		if limits[section] == nil {
			limits[section] = map[string]any{}
		}
		limits[section][name] = value
		settings.Limits, _ = json.Marshal(limits) // it was decoded from JSON
	})
}

func TestAccountIsCreatedAgainAfterAMoveADeletionAndALostKey(t *testing.T) {
	c := startCluster(t, 4)
	alice, epochNumber := c.openAccount("alice"), uint64(1)
	var expected []string
	createAndSend := func(relayIndex int) {
		created, account := c.createAccount(relayIndex, " zoe\u0308\u00a0")
		epochNumber++
		c.publishEnrolments(epochNumber, created)
		for range 2 {
			expected = append(expected, fmt.Sprint(len(expected)))
			sendMessage(t, account, client.Message{To: "alice", Body: expected[len(expected)-1]})
		}
		expectBodies(t, alice, expected...)
		sendMessage(t, alice, client.Message{To: "zo\u00eb", Body: "reply"})
		expectBodies(t, account, "reply")
	}
	createAndSend(1)
	c.moveAccount("zo\u00eb", 1, 2)
	c.expectFailure("--yes", "account delete --relay 2 zo\u00eb")
	c.runCommand("account delete --yes --relay 2 zo\u00eb")
	c.expectFailure("holds no key", "account delete --yes --relay 2 zo\u00eb")
	createAndSend(1) // a former home
	createAndSend(3) // relay 1 still holds the replaced key
	c.moveAccount("zo\u00eb", 3, 2)
	c.expectAccountState(2, "zo\u00eb", client.AccountActive)
	c.expectFailure("not valid UTF-8", "account create --relay 1", "a\xff")
}

func TestRotatedKeyWinsWhateverTheOrderOfEnrolments(t *testing.T) {
	c := startCluster(t, 2)
	created, _ := c.createAccount(1, "newcomer")
	c.publishEnrolments(2, runJSON[client.Enrolment](c, "account rotate-key --relay 1 newcomer"), created)
	c.expectAccountState(1, "newcomer", client.AccountActive)
}

func TestEventsTellApartTwoAccountsThatHadOneHandle(t *testing.T) {
	c := startCluster(t, 2)
	alice := c.openAccount("alice")
	publish := func(epochNumber uint64, accounts, enrolments string) {
		c.writeFile("follows.csv", "follower,followee\nalice,bob\nsam,alice\n")
		c.writeFile("accounts.csv", "account,stake,id\nalice,1,alice\nbob,1,bob\n"+accounts)
		c.writeFile("enrolments.csv", "account,enrolment\n"+enrolments)
		c.importAndPublish(epochNumber, "--accounts", "accounts.csv")
	}
	first := runJSON[client.Enrolment](c, "account create --relay 1 sam --id 1")
	publish(2, "sam,1,1\n", "sam,"+first.Record+"\n")
	c.runCommand("send --wait --relay 1 --from sam --to alice first --token", first.Token)
	second := runJSON[client.Enrolment](c, "account create --relay 0 other --id 2")
	publish(3, "samuel,1,1\nsam,1,2\n", "samuel,"+first.Record+"\nsam,"+second.Record+"\n")
	c.runCommand("send --wait --relay 0 --from sam --to alice second --token", second.Token)
	events := waitForEvents(t, alice, client.EventMessage, 2)
	if events[0].FromID != first.ID || events[1].FromID != second.ID || first.ID == second.ID {
		t.Fatalf("events are %+v, expected from_id %s and then %s", events, first.ID, second.ID)
	}
	sendMessage(t, alice, client.Message{To: events[0].FromID, Body: "reply"})
	expectBodies(t, c.Processes[1].Client.Account("samuel", first.Token), "reply")
	c.expectFailure("holds no key", "account delete --yes --relay 1 sam")
}

func TestOldAccountStoreIsBroughtUpToDateByTheLog(t *testing.T) {
	c := startCluster(t, 3)
	keys := c.Processes[1].KeysDirectory
	backup, err := os.ReadFile(keys.Resolve(config.AccountsFile))
	apitest.RequireNoError(t, err)
	created, newcomer := c.createAccount(1, "newcomer")
	c.moveAccount("alice", 0, 1)
	c.runCommand("account delete --yes --relay 1 bob")
	expected, err := accountstore.Read(keys)
	c.killRelay(1)
	apitest.RequireNoError(t, errors.Join(err, os.WriteFile(keys.Resolve(config.AccountsFile), backup, 0o600), os.RemoveAll(c.Processes[1].DataDirectory)))
	c.restartRelay(1)
	c.publishEnrolments(2, created)
	sendMessage(t, c.Processes[1].Client.Account("alice", c.Processes[0].Accounts["alice"]), client.Message{To: "newcomer", Body: "restored"})
	expectBodies(t, newcomer, "restored")
	c.expectFailure("401", "inbox bob --relay 1")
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
	c := startCluster(t, 2)
	c.setLimit(1, "replica", "max_log_bytes", logLimit)
	alice, large := c.openAccount("alice"), client.Message{To: "bob", Body: strings.Repeat("x", client.MaxBodySize)}
	for range logLimit / client.MaxBodySize * 11 / 10 {
		sendMessage(t, alice, large)
	}
	c.waitForStatus(1, `Account "bob" fills its share`)
	sendMessage(t, alice, client.Message{To: "dave", Body: "in"})
	expectBodies(t, c.openAccount("dave"), "in")
	sendMessage(t, c.openAccount("dave"), client.Message{To: "alice", Body: "out"})
	expectBodies(t, alice, "out")
	if largest := runJSON[client.RelayStatus](c, "status --relay 1").LargestAccounts; len(largest) != 1 || largest[0].ReceivedBytes > logLimit/4 {
		t.Errorf("the largest accounts are %+v, expected only bob, with at most %d bytes", largest, logLimit/4)
	}
}

func TestRotatedKeyUndoesWhatAFormerHomeHasForged(t *testing.T) {
	c := startCluster(t, 3)
	alice := c.openAccount("alice")
	created, _ := c.createAccount(1, "sam")
	c.publishEnrolments(2, created)
	records, err := accountstore.Read(c.Processes[1].KeysDirectory)
	copied := records[len(records)-1]
	copied.MoveCounter, copied.Shard = 1000, 0
	c.killRelay(2)
	apitest.RequireNoError(t, errors.Join(err, accountstore.Write(c.Processes[2].KeysDirectory, []accountstore.Record{copied})))
	c.restartRelay(2)
	sendMessage(t, c.Processes[2].Client.Account("sam", created.Token), client.Message{To: "alice", Body: "forged"})
	expectBodies(t, alice, "forged")
	c.publishEnrolments(3, runJSON[client.Enrolment](c, "account rotate-key --relay 1 sam"))
	owner := c.Processes[1].Client.Account("sam", c.reissueToken(1, "sam", created.Token))
	sendMessage(t, owner, client.Message{To: "alice", Body: "genuine"})
	expectBodies(t, alice, "forged", "genuine")
}

func TestStarvedRelayFailsAWaitingMessageBeforeItsUsualTime(t *testing.T) {
	const timeout, usualMargin = 40 * time.Second, 4 * time.Second
	c := startClusterWithOptions(t, 3, cluster.Options{Limits: []string{"delivery.message_timeout=" + timeout.String(), "delivery.probe_interval=250ms"}})
	c.killRelay(1)
	alice, starved := c.openAccount("alice"), c.Processes[0]
	saved := sendMessage(t, alice, client.Message{To: "bob", Body: "waits"})
	for start := time.Now(); time.Since(start) < timeout/2; time.Sleep(50 * time.Millisecond) {
		sendMessage(t, alice, client.Message{To: "bob", Body: "starts a timer"})
		starved.Signal(syscall.SIGSTOP)
		time.Sleep(time.Second)
		starved.Signal(syscall.SIGCONT)
	}
	if failed := waitForEvents(t, alice, client.EventFailed, 1)[0]; failed.ID != saved.ID || time.Until(saved.Deadline) <= usualMargin {
		t.Errorf("the first notice is %+v, %v before the deadline; expected one for %s, over %v before", failed, time.Until(saved.Deadline), saved.ID, usualMargin)
	}
}
