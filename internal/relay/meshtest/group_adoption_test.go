package meshtest

// Invariant: "group adopt" moves every account of a relay with its tokens, messages and restriction, whichever side fails meanwhile.

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func startAdoption(machine, source *relaytest.Relay) *relaytest.Command {
	return machine.StartCommand("group", "adopt", "--from-url", source.GetURL(), "--from-token", source.GetAdminToken())
}

func createAdoptedAccounts(mesh *relaytest.Mesh, source *relaytest.Relay, sender *relaytest.Account, count int) (accounts []*relaytest.Account) {
	for index := range count {
		accounts = append(accounts, source.CreateAccount(fmt.Sprint("adopted", index)))
	}
	mesh.PublishEpoch()
	for _, account := range accounts {
		sender.Deliver(account, "before")
	}
	return accounts
}

func TestGroupAdoptsARelayWhileEitherSideFails(t *testing.T) {
	type fault struct {
		delay       time.Duration
		killsSource bool
	}
	faults := map[string]fault{}
	for delay := 30 * time.Millisecond; delay < 300*time.Millisecond; delay += 50 * time.Millisecond {
		faults[fmt.Sprint("source after ", delay)], faults[fmt.Sprint("leader after ", delay)] = fault{delay, true}, fault{delay, false}
	}
	relaytest.RunTable(t, faults, func(t *testing.T, mesh *relaytest.Mesh, current fault) {
		group, member, outsider := startGroup(mesh)
		source := outsider.Home
		accounts := createAdoptedAccounts(mesh, source, member, 6)
		restriction := client.Restriction{MessagesPerHour: 1000}
		relaytest.Check(source.Admin.SetRestriction(t.Context(), accounts[0].ID, restriction))
		source.SetRoundTrip(80 * time.Millisecond)
		victim, followers := group.WaitForRedundancy()
		if current.killsSource {
			victim = source
		}
		adoption := startAdoption(followers[0], source)
		time.Sleep(current.delay)
		victim.Kill()
		for _, account := range accounts {
			member.At(followers[0]).Send(account, "during")
		}
		victim.Start()
		relaytest.Must(adoption.Wait())

		for _, account := range accounts {
			account.At(followers[1]).WaitForBodies("before", "during")
			account.WaitForBodies("before", "during") // at the old URL
		}
		outsider.At(followers[1]).Deliver(member, "after")
		if actual := relaytest.Must(followers[1].Admin.GetRestriction(t.Context(), accounts[0].ID)); actual != restriction {
			t.Errorf("the restriction is %+v, expected %+v", actual, restriction)
		}
		if remaining := source.ListAccounts(); len(remaining) > 0 {
			t.Errorf("the source still has %v, expected no account", remaining)
		}
	})
}

func TestInterruptedAdoptionIsContinued(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, member, outsider := startGroup(mesh)
		source, machine, move := outsider.Home, member.Home, client.Move{To: member.Home.GetID()}
		accounts := createAdoptedAccounts(mesh, source, member, 3)
		exported, imported, elsewhere := accounts[0], accounts[1], accounts[2]
		relaytest.Check(source.Admin.SetRestriction(t.Context(), exported.ID, client.Restriction{Suspended: true}))
		relaytest.Check(source.Admin.ExportAccount(t.Context(), exported.ID, move, io.Discard))
		var export bytes.Buffer
		relaytest.Check(source.Admin.ExportAccount(t.Context(), imported.ID, move, &export))
		relaytest.Must(machine.Admin.ImportAccount(t.Context(), &export))
		member.Deliver(imported, "since")
		elsewhere.Export(mesh.Relays[0])

		if output := relaytest.Must(startAdoption(machine, source).Wait()); !strings.Contains(output, "moved: 3.") || !strings.Contains(output, "imported: 1.") {
			t.Errorf("the output is %q, expected 3 moved accounts and 1 skipped", output)
		}
		imported.At(machine).ExpectBodies("before", "since")
		exported.At(machine).ExpectBodies("before")
		relaytest.ExpectRefusal(relaytest.GetError(exported.At(machine).API().Send(t.Context(), client.Message{To: member.Handle, Body: "refused"})), client.CodeForbidden)
		if _, err := startAdoption(machine, group.Machines[0]).Wait(); err == nil || !strings.Contains(err.Error(), "itself") {
			t.Errorf("adopting the group itself ends with %v, expected a refusal", err)
		}
	})
}

func TestAdoptionDeletesNoAccountThatTheGroupRefuses(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, member, outsider := startGroup(mesh)
		member.Home.CreateAccount(outsider.Handle) // with another key
		if _, err := startAdoption(member.Home, outsider.Home).Wait(); err == nil || !strings.Contains(err.Error(), "under a key that the export lacks") {
			t.Errorf("the command ends with %v, expected the group's refusal", err)
		}
		if _, found := outsider.Home.ListAccounts()[outsider.Handle]; !found {
			t.Errorf("the source has deleted %s", outsider)
		}
	})
}

func TestInterruptedAdoptionOfAnUnenrolledAccountIsContinued(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, member, outsider := startGroup(mesh)
		source, machine := outsider.Home, member.Home
		unenrolled := source.CreateAccount("unenrolled")
		var export bytes.Buffer
		relaytest.Check(source.Admin.ExportAccount(t.Context(), unenrolled.ID, relaytest.Must(machine.Admin.DescribeAdoption(t.Context())), &export))
		relaytest.Must(machine.Admin.ImportAccount(t.Context(), &export))
		relaytest.Must(startAdoption(machine, source).Wait())
		if remaining := source.ListAccounts(); len(remaining) > 0 {
			t.Errorf("the source still has %v, expected no account", remaining)
		}
		unenrolled.WithHandle(unenrolled.ID).ExpectBodies() // at the old URL
	})
}
