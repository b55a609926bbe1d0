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
	"mosaiccommons.example/hypermesh/internal/api/clustertest"
	"mosaiccommons.example/hypermesh/internal/clock"
)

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
	c := clustertest.StartCluster(t, 5)
	token, carolIndex := c.FindHome("bob").Accounts["bob"], c.FindHome("carol").Index
	oldHome, newHome := c.Processes[1].Client.Account("bob", token), c.Processes[3].Client.Account("bob", token)
	for range 40 { // makes the export several pieces long
		_, err := oldHome.Send(t.Context(), client.Message{To: "alice", Body: strings.Repeat("x", client.MaxBodySize)})
		apitest.RequireNoError(t, err)
	}
	stopTraffic := startTraffic(t, c.OpenAccount("alice"), "bob")
	c.KillRelay(carolIndex)
	pending := clustertest.RunJSON[client.MessageStatus](c, "send --from bob --to carol --idempotency-key k pending")
	earlyCursor := clustertest.WaitForEvents(t, oldHome, client.EventMessage, 20)[9].Cursor

	c.ExpectFailure("has not been exported", "account discard bob --force")
	c.ExpectFailure("no such file", "account export bob --out missing/bob.export --to", c.GetRelayID(3))
	expectAccountState(c, 1, "bob", client.AccountActive)
	c.RunCommand("account export bob --out bob.export --to", c.GetRelayID(3))
	c.ExpectFailure("does not exist", "account export bob --out bob.export --to", c.GetRelayID(3))
	c.ExpectFailure("403", "inbox bob")
	c.ExpectFailure("only copy", "account discard bob")
	export, err := os.ReadFile(filepath.Join(c.WorkingDirectory, "bob.export"))
	apitest.RequireNoError(t, err)
	c.WriteFile("truncated.export", string(export[:len(export)-100]))
	c.ExpectFailure("truncated", "account import truncated.export --relay 3")
	c.RestartRelay(3)
	c.RunCommand("account import bob.export --relay 3")
	c.ExpectFailure("409", "account import bob.export --relay 3")
	c.ExpectFailure("was exported to relay", "account import bob.export --relay 4")
	for _, index := range []int{3, 1, carolIndex} {
		c.RestartRelay(index)
	}
	expectAccountState(c, 1, "bob", client.AccountRetired)

	if page, err := newHome.ReadEvents(t.Context(), client.EventQuery{After: earlyCursor, Limit: 1, Types: []client.EventType{client.EventMessage}}); err != nil || page.Events[0].Body != "10" {
		t.Errorf("a cursor of the old home gives %+v with error %v, expected message 10", page, err)
	}
	if repeated := clustertest.RunJSON[client.MessageStatus](c, "send --wait --relay 3 --from bob --to carol --idempotency-key k pending"); repeated.ID != pending.ID {
		t.Errorf("the repeated send has ID %s, expected %s", repeated.ID, pending.ID)
	}
	clustertest.WaitForEvents(t, newHome, client.EventMessage, len(clustertest.WaitForEvents(t, newHome, client.EventMessage, 0))+20)

	c.RunCommand("account export bob --relay 3 --out return.export --to", c.GetRelayID(1))
	c.RunCommand("account import return.export --relay 1")
	c.RunCommand("account discard bob --relay 3")
	count := stopTraffic()
	for index, event := range clustertest.WaitForEvents(t, oldHome, client.EventMessage, count) {
		if event.Body != strconv.Itoa(index) {
			t.Fatalf("message %d of %d has body %q", index, count, event.Body)
		}
	}
	clustertest.WaitForEvents(t, c.OpenAccount("alice"), client.EventDelivered, count)
	if events := clustertest.WaitForEvents(t, c.OpenAccount("carol"), client.EventMessage, 1); len(events) != 1 {
		t.Errorf("carol received %+v, expected the pending message once", events)
	}
	c.ExpectFailure("holds no key", "account export bob --relay 3 --out again.export --to", c.GetRelayID(1))
}

func TestExportToAMistypedRelayIsRedirected(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	c.RunCommand("send --wait --from alice --to bob before")
	c.ExpectFailure("hexadecimal digits", "account export bob --out bob.export --to relay")
	expectAccountState(c, 1, "bob", client.AccountActive)
	c.RunCommand("account export bob --out mistyped.export --to 0123456789abcdef")
	c.ExpectFailure("already exported to relay 0123456789abcdef", "account export bob --out bob.export --to", c.GetRelayID(2))
	c.ExpectFailure("has not confirmed", "account export bob --out bob.export --redirect --to", c.GetRelayID(2))
	c.RunCommand("account export bob --out bob.export --redirect --force --to", c.GetRelayID(2)[:16])
	c.RunCommand("account import bob.export --relay 2")
	c.RunCommand("send --wait --from alice --to bob after")
	clustertest.ExpectText(t, c.RunCommand("inbox bob --relay 2 --token", c.ReissueToken(2, "bob", c.Processes[1].Accounts["bob"])), "before", "after")
	apitest.WaitUntil(t, "the former home finds the new one", func() bool { return c.NewCommand("trace bob --relay 1").Run() == nil })
	c.ExpectFailure("already hosts", "account export bob --out stale.export --redirect --force --to", c.GetRelayID(0))
}

func TestRedirectedExportCannotBeImported(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	c.RunCommand("send --wait --from alice --to bob before")
	c.RunCommand("account export bob --out first.export --to", c.GetRelayID(2))
	export, err := os.ReadFile(filepath.Join(c.WorkingDirectory, "first.export"))
	apitest.RequireNoError(t, err)
	c.WriteFile("truncated.export", string(export[:len(export)-1]))
	c.ExpectFailure("truncated", "account import truncated.export --relay 2")
	c.RunCommand("account export bob --out second.export --redirect --to", c.GetRelayID(0))
	c.RestartRelay(2)
	c.ExpectFailure("has redirected", "account import first.export --relay 2")
	c.RunCommand("account import second.export --relay 0")
	c.RunCommand("account export bob --relay 0 --out third.export --to", c.GetRelayID(2))
	c.RunCommand("account import third.export --relay 2")
	clustertest.ExpectText(t, c.RunCommand("inbox bob --relay 2"), "before")
}

// No relay answers for the account here, as if the export had never been imported.
func TestRedirectIsRefusedAfterTheAccountHasLeftItsDestination(t *testing.T) {
	c := clustertest.StartCluster(t, 3)
	c.RunCommand("account export bob --out first.export --to", c.GetRelayID(2))
	c.RunCommand("account import first.export --relay 2")
	c.RunCommand("account export bob --relay 2 --out second.export --to", c.GetRelayID(0))
	c.ExpectFailure("has imported the earlier export", "account export bob --relay 1 --out stale.export --redirect --to", c.GetRelayID(1))
}

func TestDeletionIsRefusedWhileSendsArePending(t *testing.T) {
	c := clustertest.StartCluster(t, 5)
	c.KillRelay(c.FindHome("carol").Index)
	c.RunCommand("send --from bob --to carol pending")
	c.ExpectFailure("1 saved messages", "account delete bob --yes")
	expectAccountState(c, 1, "bob", client.AccountActive)
	c.RunCommand("account delete bob --yes --force")
	c.ExpectFailure("holds no key", "account delete bob --yes --relay 1")
}

// An import commits the pieces, then stores the keys, then activates the account. This test builds
// the state of a crash before the activation.
func TestImportIsRepeatedAfterCrashBeforeActivation(t *testing.T) {
	const endFrameSize = 8
	c := clustertest.StartCluster(t, 3)
	c.RunCommand("send --wait --from alice --to bob before")
	c.RunCommand("account export bob --out bob.export --to", c.GetRelayID(2))
	export, err := os.ReadFile(filepath.Join(c.WorkingDirectory, "bob.export"))
	apitest.RequireNoError(t, err)
	c.WriteFile("pieces.export", string(export[:len(export)-endFrameSize]))
	c.ExpectFailure("truncated", "account import pieces.export --relay 2")
	// A failed import is purged, so the relay must crash during one that still waits for its end frame.
	target, token := c.Processes[2], c.FindHome("bob").Accounts["bob"]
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
	c.KillRelay(2)
	header, err := exportfile.ReadHeader(bytes.NewReader(export))
	apitest.RequireNoError(t, err)
	accounts, err := accountstore.Read(c.Processes[2].KeysDirectory)
	apitest.RequireNoError(t, err)
	imported := accountstore.Record{ID: header.ID, Handle: header.Handle, Keys: header.DeriveKeys(), MoveCounter: header.MoveCounter}
	apitest.RequireNoError(t, accountstore.Write(c.Processes[2].KeysDirectory, append(accounts, imported)))

	c.RestartRelay(2)
	expectAccountState(c, 2, "bob", client.AccountRetired)
	c.ExpectFailure("403", "inbox bob --relay 2")
	c.RunCommand("send --from alice --to bob during")
	c.RunCommand("account import bob.export --relay 2")
	events := clustertest.WaitForEvents(t, c.Processes[2].Client.Account("bob", c.FindHome("bob").Accounts["bob"]), client.EventMessage, 2)
	if len(events) != 2 || events[0].Body != "before" || events[1].Body != "during" {
		t.Errorf("bob received %+v, expected both messages once and in order", events)
	}
}
