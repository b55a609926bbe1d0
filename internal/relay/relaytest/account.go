package relaytest

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"mosaiccommons.example/hypermesh/client"
)

// Account is an account as one of its devices knows it. A copy with another Home or Token is another view of it.
type Account struct {
	Handle, ID, Token string
	// Home is the relay that the methods send their requests to.
	Home *Relay

	externalID string // the key of its entry in Mesh.Graph
}

// CreateAccount creates an account and adds it to the Graph. It is usable from the next PublishEpoch on.
func (r *Relay) CreateAccount(handle string) *Account {
	created := Must(r.Admin.CreateAccount(r.mesh.t.Context(), client.NewAccount{Account: handle}))
	r.mesh.Graph.SetEntry(handle, GraphEntry{handle, created.Record})
	return &Account{Handle: handle, ID: created.ID, Token: created.Token, Home: r, externalID: handle}
}

func (a *Account) String() string { return fmt.Sprint(a.Handle, " on ", a.Home) }

func (a *Account) getContext() context.Context { return a.Home.mesh.t.Context() }

// API returns the client of the account, for calls whose errors the test examines.
func (a *Account) API() *client.Account { return a.Home.Client.Account(a.Handle, a.Token) }

// At returns a view of the account that sends its requests to relay.
func (a *Account) At(relay *Relay) *Account {
	view := *a
	view.Home = relay
	return &view
}

// WithHandle returns a view of the account that names it by handle, which may be its ID.
func (a *Account) WithHandle(handle string) *Account {
	view := *a
	view.Handle = handle
	return &view
}

// AddToken returns a view of the account with a new restricted token.
func (a *Account) AddToken() *Account {
	return a.WithToken(Must(a.API().CreateDevice(a.getContext(), client.NewDevice{})).Token)
}

// Revoke revokes the Token as the operator of the account's Home.
func (a *Account) Revoke() {
	Check(a.Home.Admin.RevokeToken(a.getContext(), a.ID, GetTokenID(a.Token)))
}

// Delete deletes the account on its Home. It stays in the Graph.
func (a *Account) Delete() { Must(a.Home.RunCommand("account", "delete", a.ID, "--yes")) }

// ExpectReadRefusal ends the test unless a read of events is refused with that code.
func (a *Account) ExpectReadRefusal(expected client.Code) client.Error {
	return ExpectRefusal(GetError(a.ReadEvents("")), expected)
}

// TrySend is Send for a message that may be refused. recipient is a handle or an ID.
func (a *Account) TrySend(recipient, body string) error {
	return GetError(a.API().SendOnce(a.getContext(), client.Message{To: recipient, Body: body}))
}

// WithToken returns a view of the account that uses token.
func (a *Account) WithToken(token string) *Account {
	view := *a
	view.Token = token
	return &view
}

// Rename changes the handle here and in the Graph. The relays know it from the next PublishEpoch on.
func (a *Account) Rename(handle string) {
	graph := &a.Home.mesh.Graph
	a.Handle = handle
	graph.SetEntry(a.externalID, GraphEntry{handle, graph.Entries[a.externalID].Enrolment})
}

// RotateKey generates a new key, which the next PublishEpoch lists.
func (a *Account) RotateKey() {
	rotated := Must(a.Home.Admin.RotateKey(a.getContext(), a.ID))
	a.Home.mesh.Graph.SetEntry(a.externalID, GraphEntry{a.Handle, rotated.Record})
}

// Send returns once the relay has saved a message, and does not retry.
func (a *Account) Send(recipient *Account, body string) client.Saved {
	return a.SendMessage(client.Message{To: recipient.Handle, Body: body})
}

// SendMessage is Send with all fields of a message.
func (a *Account) SendMessage(message client.Message) client.Saved {
	return Must(a.API().SendOnce(a.getContext(), message))
}

// Deliver sends a message, with the client's retries, and waits for up to a minute until it is delivered.
func (a *Account) Deliver(recipient *Account, body string) (saved client.Saved) {
	FinishWithin(time.Minute, func() {
		saved = Must(a.API().Send(a.getContext(), client.Message{To: recipient.Handle, Body: body}))
		a.WaitForState(saved.ID, client.StateDelivered)
	})
	return saved
}

// DeliverAtOnce is Deliver for a message that must not be refused, and must be delivered within 15 s.
func (a *Account) DeliverAtOnce(recipient *Account, body string) {
	FinishWithin(15*time.Second, func() { a.WaitForState(a.Send(recipient, body).ID, client.StateDelivered) })
}

// GetMessageStatus returns the status of a message that the account has sent.
func (a *Account) GetMessageStatus(id string) client.MessageStatus {
	return Must(a.API().GetMessageStatus(a.getContext(), id))
}

// WaitForState waits until a message that the account has sent has that state. It allows for the default message_timeout.
func (a *Account) WaitForState(id string, expected client.State) (status client.MessageStatus) {
	var err error
	if !Poll(outcomeTimeout, func() bool {
		status, err = a.API().GetMessageStatus(a.getContext(), id)
		return status.State == expected
	}) {
		Failf("timeout after %v: message %s of %s has the status %+v and the error %v, expected the state %q", outcomeTimeout, id, a, status, err, expected)
	}
	return status
}

// ReadEvents returns the events after cursor, or else all that the token has not acknowledged. Without types it returns
// every type, and data_loss events pass any filter.
func (a *Account) ReadEvents(cursor string, types ...client.EventType) (all client.EventPage, err error) {
	for all.Cursor = cursor; ; {
		page, err := a.API().ReadEvents(a.getContext(), client.EventQuery{After: all.Cursor, Limit: 10000, Types: types})
		if err != nil || len(page.Events) == 0 && page.Cursor == all.Cursor {
			return all, err
		}
		all.Events, all.Cursor = append(all.Events, page.Events...), page.Cursor
	}
}

// ListEvents returns the events of those types, or of all, that the token has not acknowledged.
func (a *Account) ListEvents(types ...client.EventType) []client.Event {
	return slices.DeleteFunc(Must(a.ReadEvents("", types...)).Events, func(event client.Event) bool {
		return len(types) > 0 && !slices.Contains(types, event.Type)
	})
}

// ListBodies returns the bodies of the received messages that the token has not acknowledged.
func (a *Account) ListBodies() (bodies []string) {
	for _, event := range a.ListEvents(client.EventMessage) {
		bodies = append(bodies, event.Body)
	}
	return bodies
}

// ExpectBodies ends the test unless ListBodies returns expected.
func (a *Account) ExpectBodies(expected ...string) {
	if actual := a.ListBodies(); !slices.Equal(actual, expected) {
		Failf("%s has the messages %.200q, expected %.200q", a, actual, expected)
	}
}

// WaitForBodies is ExpectBodies once the relay serves at least as many messages.
func (a *Account) WaitForBodies(expected ...string) {
	a.WaitForBodiesWithin(DefaultTimeout, expected...)
}

// WaitForBodiesWithin is WaitForBodies with another timeout.
func (a *Account) WaitForBodiesWithin(timeout time.Duration, expected ...string) {
	Poll(timeout, func() bool {
		return GetError(a.ReadEvents("")) == nil && len(a.ListBodies()) >= len(expected)
	})
	a.ExpectBodies(expected...)
}

// WaitUntilEmpty waits for up to 10 s until the token has acknowledged every received message.
func (a *Account) WaitUntilEmpty() {
	WaitWithin(10*time.Second, fmt.Sprint(a, " has acknowledged its messages"), func() bool { return len(a.ListBodies()) == 0 })
}

// AcknowledgeEvents acknowledges all events so far.
func (a *Account) AcknowledgeEvents() {
	Check(a.API().Acknowledge(a.getContext(), Must(a.ReadEvents("")).Cursor))
}

// Export retires the account on its Home, and returns the file that moves it to destination.
func (a *Account) Export(destination *Relay) []byte {
	return Must(a.TryExport(client.Move{To: destination.GetID()}))
}

// TryExport is Export with all options of a move, and returns a refusal.
func (a *Account) TryExport(move client.Move) ([]byte, error) {
	var export bytes.Buffer
	err := a.Home.Admin.ExportAccount(a.getContext(), a.ID, move, &export)
	return export.Bytes(), err
}

// TryImport imports an export on the relay.
func (r *Relay) TryImport(export []byte) error {
	return GetError(r.Admin.ImportAccount(r.mesh.t.Context(), bytes.NewReader(export)))
}

// Import imports the account's export on destination, which becomes its Home.
func (a *Account) Import(destination *Relay, export []byte) {
	Check(destination.TryImport(export))
	a.Home = destination
}

// Move exports the account, imports it on destination, and discards it on its former Home.
func (a *Account) Move(destination *Relay) {
	former := a.Home
	a.Import(destination, a.Export(destination))
	Must(former.RunCommand("account", "discard", a.ID))
}

// ForceRedirect replaces the export that former holds by one to destination without asking the first destination, and imports
// it. With former as destination, that cancels the move.
// It then replaces the Token, which that has voided.
func (a *Account) ForceRedirect(former, destination *Relay) {
	a.Import(destination, RetryValue(func() ([]byte, error) { // refused until former has replaced a replica that is down
		return a.At(former).TryExport(client.Move{To: destination.GetID(), Redirect: true, Force: true})
	}))
	a.ReissueToken()
}

// SetStrangerQuota limits the unacknowledged messages from accounts that the account does not follow.
func (a *Account) SetStrangerQuota(messageCount uint32) {
	Must(a.API().UpdatePreferences(a.getContext(), client.PreferencesUpdate{StrangerQuota: &messageCount}))
}

// Unlist removes the account from the Graph. Its methods name it by its ID from then on.
func (a *Account) Unlist() {
	delete(a.Home.mesh.Graph.Entries, a.externalID)
	a.Handle = a.ID
}
