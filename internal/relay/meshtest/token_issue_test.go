package meshtest

// Invariant: whatever interrupts the issue of a token, its account has exactly the tokens that a command has printed.

import (
	"encoding/json"
	"maps"
	"slices"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// expectPrintedTokens requires that account has exactly tokens, and that each opens it.
func expectPrintedTokens(t *testing.T, account *relaytest.Account, tokens ...string) {
	t.Helper()
	listed, expected := map[string]bool{}, map[string]bool{}
	for _, token := range relaytest.Must(account.Home.Admin.ListTokens(t.Context(), account.ID)) {
		listed[token.ID] = true
	}
	for _, token := range tokens {
		expected[relaytest.GetTokenID(token)] = true
		relaytest.Must(account.WithHandle(account.ID).WithToken(token).ReadEvents(""))
	}
	if !maps.Equal(listed, expected) {
		t.Errorf("%s has the tokens %v, expected %v", account, slices.Sorted(maps.Keys(listed)), slices.Sorted(maps.Keys(expected)))
	}
}

func TestCommandThatOutlastsAKillLeavesOnlyItsPrintedToken(t *testing.T) {
	relaytest.RunTable(t, map[string]bool{"kept data": false, "lost data": true}, func(t *testing.T, mesh *relaytest.Mesh, losesData bool) {
		relays, users := mesh.Start(4)
		home, owner := relays[1], users[1]
		setRoundTrip := func(roundTrip time.Duration) {
			for _, peer := range []*relaytest.Relay{relays[0], relays[2], relays[3]} {
				peer.SetRoundTrip(roundTrip)
			}
		}
		// The kill follows the start of the write that isWritten detects, and precedes the replica's answer.
		interruptCommand := func(isWritten func() bool, arguments ...string) (printed client.Enrolment) {
			setRoundTrip(2 * time.Second)
			command := home.StartCommand(append(arguments, "--json")...)
			relaytest.WaitUntil("the command writes", isWritten)
			time.Sleep(400 * time.Millisecond)
			if home.Kill(); command.HasExited() {
				t.Fatalf("%q has ended before the kill", arguments)
			}
			time.Sleep(2 * time.Second)
			if setRoundTrip(0); losesData {
				home.Data.Wipe()
			}
			home.Restart()
			relaytest.Check(json.Unmarshal([]byte(relaytest.Must(command.Wait())), &printed))
			return printed
		}
		isImmediate := func() bool { return true }
		device := interruptCommand(isImmediate, "device", "create", owner.Handle, "phone", "--token", owner.Token)
		issued := interruptCommand(isImmediate, "account", "token", "create", owner.Handle)
		expectPrintedTokens(t, owner, owner.Token, device.Token, issued.Token)

		formerBytes := home.Keys.CountUsedBytes()
		created := interruptCommand(func() bool { return home.Keys.CountUsedBytes() > formerBytes }, "account", "create", "carol")
		carol := owner.WithHandle("carol")
		carol.ID = created.ID
		expectPrintedTokens(t, carol, created.Token)
	})
}

func TestRepeatedPutAfterAnUnknownOutcomeAddsOneToken(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		relays, users := mesh.Start(4)
		owner, token := users[1], client.GenerateToken(false)
		putToken := func() error {
			return relaytest.GetError(owner.API().PutDevice(t.Context(), client.HashToken(token), ""))
		}
		mesh.Partition(relays[1])
		if refusal := relaytest.GetRefusal(putToken()); refusal.Code != client.CodeUnavailable && refusal.Code != client.CodeNotReady {
			t.Fatalf("the refusal is %+v, expected one with status 503", refusal)
		}
		mesh.Heal()
		relaytest.Retry(putToken)
		expectPrintedTokens(t, owner, owner.Token, token)
	})
}
