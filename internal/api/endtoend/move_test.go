package endtoend

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/accounts/exportfile"
	"mosaiccommons.example/hypermesh/internal/accountstore"
	"mosaiccommons.example/hypermesh/internal/api/apitest"
	"mosaiccommons.example/hypermesh/internal/clock"
)

func (c *testCluster) getRelayID(index int) string {
	return runJSON[client.RelayStatus](c, "status --relay", strconv.Itoa(index)).RelayID
}

// startTraffic sends the numbers from 0 upwards until the result is called, which returns their count.
func startTraffic(t *testing.T, sender *client.Account, recipient string) (stopTraffic func() int) {
	ctx, cancel := context.WithCancel(t.Context())
	counts := make(chan int, 1)
	go func() {
		count := 0
		for ; clock.Sleep(ctx, 10*time.Millisecond); count++ {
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
	c.expectFailure("no such file", "account export bob --out missing/bob.export --to", c.getRelayID(3))
	c.expectAccountState(1, "bob", client.AccountActive)
	c.runCommand("account export bob --out bob.export --to", c.getRelayID(3))
	c.expectFailure("does not exist", "account export bob --out bob.export --to", c.getRelayID(3))
	c.expectFailure("403", "inbox bob")
	c.expectFailure("only copy", "account discard bob")
	export, err := os.ReadFile(filepath.Join(c.workingDirectory, "bob.export"))
	apitest.RequireNoError(t, err)
	c.writeFile("truncated.export", string(export[:len(export)-100]))
	c.expectFailure("truncated", "account import truncated.export --relay 3")
	c.restartRelay(3)
	c.runCommand("account import bob.export --relay 3")
	c.expectFailure("409", "account import bob.export --relay 3")
	c.expectFailure("was exported to relay", "account import bob.export --relay 4")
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

	c.runCommand("account export bob --relay 3 --out return.export --to", c.getRelayID(1))
	c.runCommand("account import return.export --relay 1")
	c.runCommand("account discard bob --relay 3")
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
	c.expectFailure("holds no key", "account export bob --relay 3 --out again.export --to", c.getRelayID(1))
}

func TestExportToAMistypedRelayIsRedirected(t *testing.T) {
	c := startCluster(t, 3)
	c.runCommand("send --wait --from alice --to bob before")
	c.expectFailure("hexadecimal digits", "account export bob --out bob.export --to relay")
	c.expectAccountState(1, "bob", client.AccountActive)
	c.runCommand("account export bob --out mistyped.export --to 0123456789abcdef")
	c.expectFailure("already exported to relay 0123456789abcdef", "account export bob --out bob.export --to", c.getRelayID(2))
	c.expectFailure("has not confirmed", "account export bob --out bob.export --redirect --to", c.getRelayID(2))
	c.runCommand("account export bob --out bob.export --redirect --force --to", c.getRelayID(2)[:16])
	c.runCommand("account import bob.export --relay 2")
	c.runCommand("send --wait --from alice --to bob after")
	expectText(t, c.runCommand("inbox bob --relay 2 --token", c.reissueToken(2, "bob", c.Processes[1].Accounts["bob"])), "before", "after")
	apitest.WaitUntil(t, "the former home finds the new one", func() bool { return c.newCommand("trace bob --relay 1").Run() == nil })
	c.expectFailure("already hosts", "account export bob --out stale.export --redirect --force --to", c.getRelayID(0))
}

func TestRedirectedExportCannotBeImported(t *testing.T) {
	c := startCluster(t, 3)
	c.runCommand("send --wait --from alice --to bob before")
	c.runCommand("account export bob --out first.export --to", c.getRelayID(2))
	export, err := os.ReadFile(filepath.Join(c.workingDirectory, "first.export"))
	apitest.RequireNoError(t, err)
	c.writeFile("truncated.export", string(export[:len(export)-1]))
	c.expectFailure("truncated", "account import truncated.export --relay 2")
	c.runCommand("account export bob --out second.export --redirect --to", c.getRelayID(0))
	c.restartRelay(2)
	c.expectFailure("has redirected", "account import first.export --relay 2")
	c.runCommand("account import second.export --relay 0")
	c.runCommand("account export bob --relay 0 --out third.export --to", c.getRelayID(2))
	c.runCommand("account import third.export --relay 2")
	expectText(t, c.runCommand("inbox bob --relay 2"), "before")
}

// No relay answers for the account here, as if the export had never been imported.
func TestRedirectIsRefusedAfterTheAccountHasLeftItsDestination(t *testing.T) {
	c := startCluster(t, 3)
	c.runCommand("account export bob --out first.export --to", c.getRelayID(2))
	c.runCommand("account import first.export --relay 2")
	c.runCommand("account export bob --relay 2 --out second.export --to", c.getRelayID(0))
	c.expectFailure("has imported the earlier export", "account export bob --relay 1 --out stale.export --redirect --to", c.getRelayID(1))
}

func TestDeletionIsRefusedWhileSendsArePending(t *testing.T) {
	c := startCluster(t, 5)
	c.killRelay(c.findHome("carol").Index)
	c.runCommand("send --from bob --to carol pending")
	c.expectFailure("1 saved messages", "account delete bob --yes")
	c.expectAccountState(1, "bob", client.AccountActive)
	c.runCommand("account delete bob --yes --force")
	c.expectFailure("holds no key", "account delete bob --yes --relay 1")
}

// An import commits the pieces, then stores the keys, then activates the account. This test builds
// the state of a crash before the activation.
func TestImportIsRepeatedAfterCrashBeforeActivation(t *testing.T) {
	const endFrameSize = 8
	c := startCluster(t, 3)
	c.runCommand("send --wait --from alice --to bob before")
	c.runCommand("account export bob --out bob.export --to", c.getRelayID(2))
	export, err := os.ReadFile(filepath.Join(c.workingDirectory, "bob.export"))
	apitest.RequireNoError(t, err)
	c.writeFile("pieces.export", string(export[:len(export)-endFrameSize]))
	c.expectFailure("truncated", "account import pieces.export --relay 2")
	// A failed import is purged, so the relay must crash during one that still waits for its end frame.
	target, token := c.Processes[2], c.findHome("bob").Accounts["bob"]
	reader, writer := io.Pipe()
	defer writer.Close()
	go func() {
		_, _ = target.Client.Admin(target.AdminToken).ImportAccount(t.Context(), io.MultiReader(bytes.NewReader(export[:len(export)-endFrameSize]), reader))
	}()
	apitest.WaitUntil(t, "the token is imported", func() bool {
		_, err := target.Client.Account("bob", token).ListBlocked(t.Context())
		refusal, isRefusal := errors.AsType[*client.Error](err)
		return isRefusal && refusal.Code == client.CodeForbidden
	})
	if _, err := target.Client.Account("bob", "invalid").ListBlocked(t.Context()); err == nil { // a denial waits for a commit, which includes the piece
		t.Fatal("an invalid token was accepted")
	}
	c.killRelay(2)
	header, err := exportfile.ReadHeader(bytes.NewReader(export))
	apitest.RequireNoError(t, err)
	accounts, err := accountstore.Read(c.Processes[2].KeysDirectory)
	apitest.RequireNoError(t, err)
	imported := accountstore.Record{ID: header.ID, Handle: header.Handle, Keys: header.DeriveKeys(), MoveCounter: header.MoveCounter}
	apitest.RequireNoError(t, accountstore.Write(c.Processes[2].KeysDirectory, append(accounts, imported)))

	c.restartRelay(2)
	c.expectAccountState(2, "bob", client.AccountRetired)
	c.expectFailure("403", "inbox bob --relay 2")
	c.runCommand("send --from alice --to bob during")
	c.runCommand("account import bob.export --relay 2")
	events := waitForEvents(t, c.Processes[2].Client.Account("bob", c.findHome("bob").Accounts["bob"]), client.EventMessage, 2)
	if len(events) != 2 || events[0].Body != "before" || events[1].Body != "during" {
		t.Errorf("bob received %+v, expected both messages once and in order", events)
	}
}
