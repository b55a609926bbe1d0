package meshtest

// Invariant: a page that is open keeps working, whichever machines serve its account.

import (
	"bufio"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

func TestConsoleOfARemovedMachineMayUseTheOthers(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, _, outsider := startSpreadGroup(mesh, 4, 1)
		remaining, removed := group.Machines[0], group.Machines[3]
		removed.Kill()
		relaytest.Must(remaining.RunCommand("group", "remove", removed.String()))
		remaining.Restart()
		group.Machines = group.Machines[:3]
		group.WaitForRedundancy()
		for origin, expected := range map[string]int{removed.GetURL(): http.StatusOK, outsider.Home.GetURL(): http.StatusForbidden} {
			response := remaining.SendRequest(t.Context(), http.MethodGet, "/v1/home", http.Header{"Origin": {origin}}, "")
			if response.Body.Close(); response.StatusCode != expected {
				t.Errorf("the origin %s gets the status %d, expected %d", origin, response.StatusCode, expected)
			}
		}
	})
}

func TestEventSourceAtAnAdoptedURLResumesAfterAnOutageOfTheAdopter(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, member, account := startGroup(mesh)
		source, path := account.Home, "/v1/accounts/"+account.ID+"/events"
		relaytest.Must(startAdoption(member.Home, source).Wait())
		var ticket client.Ticket
		response := source.SendRequest(t.Context(), http.MethodPost, path+"/tickets", http.Header{"Authorization": {"Bearer " + account.Token}}, "")
		relaytest.Check(json.NewDecoder(response.Body).Decode(&ticket))
		response.Body.Close()
		lastID := ""
		readUntil := func(text string) { // as one connection of an EventSource does
			response := source.SendRequest(t.Context(), http.MethodGet, path+"?ticket="+ticket.Ticket, http.Header{"Accept": {"text/event-stream"}, "Last-Event-Id": {lastID}}, "")
			defer response.Body.Close()
			if response.StatusCode != http.StatusOK {
				t.Fatalf("the stream gets the status %d with %s, expected 200", response.StatusCode, relaytest.Must(io.ReadAll(response.Body)))
			}
			for lines, hasText := bufio.NewScanner(response.Body), false; lines.Scan(); {
				hasText = hasText || strings.Contains(lines.Text(), text)
				if id, isID := strings.CutPrefix(lines.Text(), "id: "); isID && hasText && strings.Contains(id, "|") {
					lastID = id
					return
				}
			}
			t.Fatalf("the stream has ended without %q and a resumption ID", text)
		}
		member.Send(account, "before")
		readUntil("before")
		for _, machine := range group.Machines {
			machine.Kill()
		}
		time.Sleep(2 * time.Minute) // the ticket expires
		readUntil(": not_ready")
		for _, machine := range group.Machines {
			machine.Start()
		}
		group.WaitForRedundancy()
		time.Sleep(30 * time.Second)
		member.Send(account, "after")
		readUntil("after")
	})
}

func TestResponsesShowAChangeOfTheGroupsMachines(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		group, _, _ := startSpreadGroup(mesh, 4, 1)
		readChecksum := func(machine *relaytest.Relay) string {
			time.Sleep(2 * time.Second)
			response := machine.SendRequest(t.Context(), http.MethodGet, "/healthz", http.Header{}, "")
			response.Body.Close()
			return response.Header.Get(client.MachinesHeader)
		}
		before, other := readChecksum(group.Machines[0]), readChecksum(group.Machines[1])
		relaytest.Must(group.Machines[0].RunCommand("group", "remove", group.Machines[3].String()))
		if after := readChecksum(group.Machines[0]); before != other || after == before {
			t.Errorf("two machines give %q and %q, and then %q; expected only the last to differ", before, other, after)
		}
	})
}

func TestHandleOfSlashesNamesItsAccountAtAnAdoptedURL(t *testing.T) {
	relaytest.Run(t, func(t *testing.T, mesh *relaytest.Mesh) {
		_, member, account := startGroup(mesh)
		slash := account.Home.CreateAccount("/")
		account.Home.CreateAccount("//")
		mesh.PublishEpoch()
		relaytest.Must(startAdoption(member.Home, account.Home).Wait())
		relaytest.Must(slash.API().GetPreferences(t.Context()))
	})
}
