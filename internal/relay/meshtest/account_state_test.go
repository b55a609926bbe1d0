package meshtest

// Invariant: no request ends a relay or gets an internal error, whatever the state of its account, and only an account that may send reaches another.

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/client"
	"mosaiccommons.example/hypermesh/internal/delivery/mailbox"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/relay/relaytest"
)

// accountState returns an account of home that is in the state, under the name and token that its client has. other is another relay.
type accountState struct {
	prepare func(mesh *relaytest.Mesh, home, other *relaytest.Relay) *relaytest.Account
	canSend bool // by its ID
}

func createEnrolledAccount(mesh *relaytest.Mesh, home *relaytest.Relay) *relaytest.Account {
	created := home.CreateAccount("subject")
	mesh.PublishEpoch()
	return created
}

// afterEnrolment returns the state of an enrolled account after change.
func afterEnrolment(canSend bool, change func(mesh *relaytest.Mesh, account *relaytest.Account, other *relaytest.Relay)) accountState {
	return accountState{func(mesh *relaytest.Mesh, home, other *relaytest.Relay) *relaytest.Account {
		account := createEnrolledAccount(mesh, home)
		held := account.WithHandle(account.Handle)
		change(mesh, account, other)
		return held
	}, canSend}
}

var accountStates = map[string]accountState{
	"active": afterEnrolment(true, func(*relaytest.Mesh, *relaytest.Account, *relaytest.Relay) {}),
	"unlisted": {func(_ *relaytest.Mesh, home, _ *relaytest.Relay) *relaytest.Account {
		return home.CreateAccount("subject")
	}, false},
	"not enrolled": {func(_ *relaytest.Mesh, home, _ *relaytest.Relay) *relaytest.Account {
		return newApplicant("filler1", createInvitation(home)).signUp(home).WithHandle("filler1")
	}, false},
	"pooled": {func(mesh *relaytest.Mesh, home, _ *relaytest.Relay) *relaytest.Account {
		invitation := createReadyInvitation(mesh, home)
		return &relaytest.Account{Handle: invitation.ID, ID: invitation.ID, Token: invitation.Invite, Home: home}
	}, false},
	"signed up": {func(mesh *relaytest.Mesh, home, _ *relaytest.Relay) *relaytest.Account {
		return newApplicant("dana", createReadyInvitation(mesh, home)).signUp(home).WithHandle("dana")
	}, true},
	"suspended": afterEnrolment(false, func(_ *relaytest.Mesh, account *relaytest.Account, _ *relaytest.Relay) {
		relaytest.Must(account.Home.RunCommand("account", "restrict", account.ID, "--suspended"))
	}),
	"renamed": afterEnrolment(true, func(mesh *relaytest.Mesh, account *relaytest.Account, _ *relaytest.Relay) { renameAll(mesh, account) }),
	"removed from the graph": afterEnrolment(false, func(mesh *relaytest.Mesh, account *relaytest.Account, _ *relaytest.Relay) {
		account.Unlist()
		mesh.PublishEpoch()
	}),
	"exported": afterEnrolment(false, func(_ *relaytest.Mesh, account *relaytest.Account, other *relaytest.Relay) { account.Export(other) }),
	"importing": {func(mesh *relaytest.Mesh, home, other *relaytest.Relay) *relaytest.Account {
		account := createEnrolledAccount(mesh, other)
		export := account.Export(home)
		stalled, _ := io.Pipe()
		time.AfterFunc(20*time.Second, func() { stalled.Close() })
		go home.Admin.ImportAccount(context.Background(), io.MultiReader(bytes.NewReader(export[:len(export)-1]), stalled)) //nolint:errcheck // it never completes
		time.Sleep(time.Second)
		return account.At(home)
	}, false},
	"void": afterEnrolment(false, func(_ *relaytest.Mesh, account *relaytest.Account, other *relaytest.Relay) {
		account.Export(other)
		other.Kill()
		account.ForceRedirect(account.Home, account.Home)
	}),
	"deleted": afterEnrolment(false, func(_ *relaytest.Mesh, account *relaytest.Account, _ *relaytest.Relay) { account.Delete() }),
}

// listOwnerRequests returns each request of an account's owner as a method, a path and a body. The destructive ones are last.
func listOwnerRequests(name, cursor, recipient, destination string) (requests [][3]string) {
	path, query, messagePath := "/v1/accounts/"+name, "?account="+name, "/v1/accounts/"+name+"/messages/"+strings.Repeat("1", 32)
	for _, fields := range []string{`"to": %q`, `"to": [%q, "user0"]`, `"to": %q, "ephemeral": true`, `"to": [%q, "user0"], "ephemeral": true`, `"to": %q, "auto_retry": true, "idempotency_key": "key"`} {
		body := fmt.Sprintf(`{"body": "text", `+fields+"}\n", recipient)
		requests = append(requests, [3]string{http.MethodPost, path + "/messages", body}, [3]string{http.MethodPost, "/v1/streams/messages" + query, body})
	}
	for _, suffix := range []string{"/events", "/conversations", "/conversations/" + strings.Repeat("1", 16) + "/messages", "/tokens", "/blocks", "/allows", "/preferences", "/handle"} {
		requests = append(requests, [3]string{http.MethodGet, path + suffix, ""})
	}
	return append(requests, [][3]string{
		{http.MethodGet, "/v1/whoami", ""}, {http.MethodGet, "/v1/traces/" + recipient + query, ""},
		{http.MethodGet, messagePath, ""}, {http.MethodPost, messagePath + "/retry", ""}, {http.MethodPost, messagePath + "/cancel", ""},
		{http.MethodPost, path + "/events/ack", fmt.Sprintf(`{"cursor": %q}`, cursor)}, {http.MethodPost, path + "/events/tickets", ""},
		{http.MethodPost, "/v1/acks" + query, fmt.Sprintf(`{"acks": [{"account": %q, "cursor": %q}]}`, name, cursor)},
		{http.MethodPost, "/v1/streams/events" + query, fmt.Sprintf(`{"op": "subscribe", "account": %q}`+"\n", name)},
		{http.MethodPut, path + "/preferences", `{"history_days": 1}`}, {http.MethodPut, path + "/handle", `{"handle": "dora"}`},
		{http.MethodPut, path + "/blocks/user0", ""}, {http.MethodDelete, path + "/blocks/user0", ""}, {http.MethodPut, path + "/allows/user0", ""}, {http.MethodDelete, path + "/allows/user0", ""},
		{http.MethodPost, path + "/tokens", "{}"}, {http.MethodPut, path + "/token-hashes/" + strings.Repeat("2", 64), "{}"},
		{http.MethodPut, path + "/tokens/" + strings.Repeat("2", 16), `{"name": "phone"}`}, {http.MethodDelete, path + "/tokens/" + strings.Repeat("2", 16), ""},
		{http.MethodDelete, path + "/push", ""}, {http.MethodDelete, path + "/conversations", ""},
		{http.MethodPost, path + "/export?to=" + destination, ""},
	}...)
}

func listOperatorRequests(name, destination string) [][3]string {
	path := "/v1/admin/accounts/" + name
	return [][3]string{
		{http.MethodGet, "/v1/admin/accounts", ""}, {http.MethodGet, "/v1/admin/signup-requests", ""}, {http.MethodGet, path + "/tokens", ""}, {http.MethodGet, path + "/restriction", ""},
		{http.MethodPost, path + "/enrolment", ""}, {http.MethodPost, path + "/tokens", "{}"}, {http.MethodPut, path + "/restriction", "{}"}, {http.MethodPost, path + "/keys", "{}"},
		{http.MethodPost, "/v1/admin/quarantine/" + name + "/apply", "{}"}, {http.MethodPost, path + "/export?to=" + destination, ""},
		{http.MethodDelete, path, ""}, {http.MethodPost, path + "/delete", "{}"},
	}
}

func sendRequests(t *testing.T, home *relaytest.Relay, token string, requests [][3]string) {
	for _, request := range requests {
		response := home.SendRequest(t.Context(), request[0], request[1], http.Header{"Authorization": {"Bearer " + token}}, request[2])
		timer := time.AfterFunc(time.Second, func() { response.Body.Close() }) // a stream does not end
		body, _ := io.ReadAll(response.Body)
		timer.Stop()
		if response.Body.Close(); response.StatusCode == http.StatusInternalServerError || bytes.Contains(body, []byte(`"internal"`)) {
			t.Errorf("%q got %d %s", request, response.StatusCode, body)
		}
	}
}

func TestEveryRequestMeetsEveryStateOfAnAccount(t *testing.T) {
	type combination struct {
		accountState
		isGroup bool
	}
	combinations := map[string]combination{}
	for name, state := range accountStates {
		combinations[name], combinations[name+" in a group"] = combination{state, false}, combination{state, true}
	}
	relaytest.RunTable(t, combinations, func(t *testing.T, mesh *relaytest.Mesh, current combination) {
		relays, users := mesh.Start(4, smallPool)
		home := relays[2]
		if current.isGroup {
			group := mesh.StartShardedGroup(3, 1, smallPool)
			_, followers := group.WaitForRedundancy()
			home = followers[0]
		}
		neighbour := home.CreateAccount("neighbour")
		mesh.PublishEpoch()
		subject, destination := current.prepare(mesh, home, relays[3]), relays[0].GetID()
		id, _ := identity.ParseAccountID(subject.ID)
		cursor := string(mailbox.Cursor{}.AppendFormatted(nil, id, 0))
		for _, recipient := range []*relaytest.Account{neighbour, users[1]} {
			stream := recipient.OpenStream()
			time.Sleep(5 * time.Second) // the budget of ephemeral messages is full again
			for _, name := range []string{subject.ID, subject.Handle} {
				requests := listOwnerRequests(name, cursor, recipient.Handle, destination)
				sendRequests(t, home, subject.Token, requests[:len(requests)-1])
			}
			time.Sleep(time.Second)
			for _, kind := range []client.EventType{client.EventMessage, client.EventEphemeral} {
				if hasArrived := slices.ContainsFunc(stream.ListEvents(), func(event client.Event) bool { return event.Type == kind }); hasArrived != current.canSend {
					t.Errorf("%s has an event of type %s: %t, expected %t", recipient, kind, hasArrived, current.canSend)
				}
			}
			for _, isEphemeral := range []bool{false, true} {
				_, _ = recipient.API().Send(t.Context(), client.Message{To: subject.ID, Body: "answer", Ephemeral: isEphemeral}) // it may be refused
			}
		}
		sendRequests(t, home, subject.Token, listOwnerRequests(subject.ID, cursor, neighbour.Handle, destination))
		sendRequests(t, home, home.GetAdminToken(), listOperatorRequests(subject.ID, destination))
		if neighbour.Deliver(users[1], "last"); strings.Contains(home.ReadLog(), "panic") {
			t.Error("a handler has panicked")
		}
	})
}
