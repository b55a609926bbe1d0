package delivery_test

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"mosaiccommons.example/hypermesh/internal/clock"
	"mosaiccommons.example/hypermesh/internal/identity"
	"mosaiccommons.example/hypermesh/internal/message"
)

// user is an account and its client.
type user struct {
	world   *world
	handle  string
	account identity.Account
	session message.Session
	home    *testRelay
	movedAt clock.Instant
	cursor  message.Cursor
	events  []message.Event
}

// result is the outcome of an asynchronous call.
type result struct {
	message.Saved
	err    error
	isDone bool
}

func (r *result) setSaved(saved message.Saved, err error) { *r = result{saved, err, true} }
func (r *result) setError(err error)                      { r.setSaved(message.Saved{}, err) }

// await runs a call until its callback has been called.
func (w *world) await(call func(done func(error))) error {
	var outcome result
	for call(outcome.setError); !outcome.isDone; {
		w.runFor(5 * time.Millisecond)
	}
	return outcome.err
}

func (u *user) submit(submission *message.Submission) *result {
	outcome := &result{}
	u.home.engine.Submit(u.world.now, u.session, submission, outcome.setSaved)
	return outcome
}

// send submits body, with body as the idempotency key too.
func (u *user) send(to *user, body string) *result {
	return u.submit(&message.Submission{To: to.handle, IdempotencyKey: body, Content: message.Content{Body: []byte(body)}})
}

// sendNumbered sends the bodies prefix0, prefix1 and so on, and returns them.
func (u *user) sendNumbered(to *user, prefix string, count int) (bodies []string) {
	u.world.t.Helper()
	for number := range count {
		bodies = append(bodies, prefix+strconv.Itoa(number))
		u.world.check(u.send(to, bodies[number]).err)
	}
	return bodies
}

func (u *user) retry(id message.ID) *result {
	outcome := &result{}
	u.home.engine.Retry(u.world.now, u.session, id, outcome.setSaved)
	return outcome
}

func (u *user) getStatus(id message.ID) message.Status {
	u.world.t.Helper()
	status, err := u.home.engine.GetStatus(u.session, id)
	u.world.check(err)
	return status
}

// readNewEvents reads to the end of the stream in small pages.
func (u *user) readNewEvents() []message.Event {
	u.world.t.Helper()
	const pageSize = 7
	var page message.Page
	for count := -pageSize; len(page.Events) == count+pageSize; {
		count = len(page.Events)
		cursor, err := u.home.engine.ReadEvents(u.session, u.cursor, pageSize, &page)
		u.world.check(err)
		u.cursor = cursor
	}
	u.events = append(u.events, page.Events...)
	return page.Events
}

// checkSecondRead reads the unacknowledged events again. Those with content must be the last ones of the
// first read, in the same order, and the first read must have had every outcome.
func (u *user) checkSecondRead() {
	u.world.t.Helper()
	second := user{world: u.world, session: u.session, home: u.home}
	firstMessages, firstOutcomes := splitEvents(u.events)
	messages, outcomes := splitEvents(second.readNewEvents())
	if !slices.Equal(messages, firstMessages[max(0, len(firstMessages)-len(messages)):]) {
		u.world.t.Fatalf("the second read of %s has other messages than the end of the first", u.handle)
	}
	for _, outcome := range outcomes {
		if !slices.Contains(firstOutcomes, outcome) {
			u.world.t.Fatalf("only the second read of %s has the outcome %v", u.handle, outcome)
		}
	}
}

// eventSummary is the ID of an event, with its type if it has a body and otherwise its outcome.
type eventSummary struct {
	id    message.ID
	label string
}

func splitEvents(events []message.Event) (messages, outcomes []eventSummary) {
	for _, event := range events {
		if len(event.Body) > 0 {
			messages = append(messages, eventSummary{event.ID, string(event.Type)})
		} else {
			outcomes = append(outcomes, eventSummary{event.ID, string(cmp.Or(event.Outcome, message.OutcomeYes))})
		}
	}
	return messages, outcomes
}

func (u *user) acknowledge() {
	u.world.t.Helper()
	u.world.check(u.world.await(func(done func(error)) { u.home.engine.Acknowledge(u.world.now, u.session, u.cursor, done) }))
}

// expectEvents compares the new events, each as its type, body, reason and outcome.
func (u *user) expectEvents(expected ...string) {
	u.world.t.Helper()
	var actual []string
	for _, event := range u.readNewEvents() {
		actual = append(actual, strings.Join(strings.Fields(fmt.Sprintf("%s %s %s %s", event.Type, event.Body, event.Reason, event.Outcome)), " "))
	}
	if !slices.Equal(actual, expected) {
		u.world.t.Fatalf("%s has the new events %q, expected %q", u.handle, actual, expected)
	}
}

// expectBodies compares the bodies of the newly received messages.
func (u *user) expectBodies(expected ...string) {
	u.world.t.Helper()
	var actual []string
	for _, event := range u.readNewEvents() {
		if event.Type == message.EventMessage {
			actual = append(actual, string(event.Body))
		}
	}
	if !slices.Equal(actual, expected) {
		u.world.t.Fatalf("%s received %d bodies %.200s, expected %d: %.200s", u.handle, len(actual), fmt.Sprint(actual), len(expected), fmt.Sprint(expected))
	}
}

func (u *user) exportPieces() (moveCounter uint32, pieces [][]byte) {
	w, engine := u.world, u.home.engine
	w.check(w.await(func(done func(error)) {
		engine.Moves.BeginExport(w.now, u.account.ID, message.Move{Destination: 1}, func(export message.Export, err error) { moveCounter = export.MoveCounter; done(err) })
	}))
	for offset := uint64(0); ; {
		engine.Moves.FindExportLoad(u.account.ID, offset)()
		piece, next, err := engine.Moves.ReadExport(w.now, u.account.ID, offset)
		if w.check(err); len(piece) == 0 {
			return moveCounter, pieces
		}
		pieces, offset = append(pieces, piece), next
	}
}

func (u *user) importPieces(home *testRelay, moveCounter uint32, pieces [][]byte) error {
	w, id := u.world, u.account.ID
	beginImport := home.engine.Moves.BeginImport
	if w.areMovesLocal {
		beginImport = home.engine.Moves.BeginLocalImport
	}
	if err := beginImport(w.now, id, message.Export{Lineage: u.account.Lineage, MoveCounter: moveCounter}); err != nil {
		return err
	}
	for _, piece := range pieces {
		if err := w.await(func(done func(error)) { home.engine.Moves.ImportPiece(w.now, id, piece, done) }); err != nil {
			return err
		}
	}
	if err := w.await(func(done func(error)) { home.engine.Moves.FinishImport(w.now, id, done) }); err != nil {
		return err
	}
	u.home, u.account.MoveCounter = home, moveCounter
	home.engine.Accounts.AddAccount(w.now, u.account, nil)
	if home.log.voidGeneration > 0 { // any other import must keep the token valid
		u.reissueToken()
	}
	return nil
}

func (u *user) moveTo(home *testRelay) {
	u.world.t.Helper()
	moveCounter, pieces := u.exportPieces()
	u.world.check(u.importPieces(home, moveCounter, pieces))
}

func getCode(err error) message.Code {
	if refusal, ok := errors.AsType[*message.Refusal](err); ok {
		return refusal.Code
	}
	return ""
}

func expectCode(t testing.TB, err error, expected message.Code) {
	t.Helper()
	if getCode(err) != expected {
		t.Fatalf("error is %v with code %q, expected code %q", err, getCode(err), expected)
	}
}

func expectEqual[T comparable](t testing.TB, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

func expectBetween[T cmp.Ordered](t testing.TB, name string, actual, lowest, highest T) {
	t.Helper()
	if actual < lowest || actual > highest {
		t.Fatalf("%s is %v, expected %v to %v", name, actual, lowest, highest)
	}
}
