package relaytest

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"mosaiccommons.example/hypermesh/client"
)

// ExpectErrorText ends the test unless the text of err contains expected.
func ExpectErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("the error is %v, expected one with %q", err, expected)
	}
}

// HasProblem reports whether a problem in the status of r contains text.
func HasProblem(r *Relay, text string) bool {
	return strings.Contains(strings.Join(r.GetStatus().Problems, "\n"), text)
}

// WaitForForeignClaim waits until home has logged another relay's claim of one of its accounts.
func WaitForForeignClaim(home *Relay) {
	WaitUntil(fmt.Sprint(home, " has seen another home's claim"), func() bool { return strings.Contains(home.ReadLog(), "another relay proved") })
}

// ExpectCopyCount ends the test unless recipient has expected messages with body.
func ExpectCopyCount(recipient *Account, body string, expected int) {
	bodies := recipient.ListBodies()
	if copies := slices.DeleteFunc(slices.Clone(bodies), func(other string) bool { return other != body }); len(copies) != expected {
		Failf("%s has the messages %q, expected %d copies of %q", recipient, bodies, expected, body)
	}
}

// HasNotice reports whether account has a failed event.
func HasNotice(account *Account) bool {
	page, _ := account.ReadEvents("", client.EventFailed)
	return len(page.Events) > 0
}

// IsFailure reports whether event is a failed event.
func IsFailure(event client.Event) bool { return event.Type == client.EventFailed }

// ExpectLastOutcome ends the test unless the last of outcomes has eventType and delivery.
func ExpectLastOutcome(outcomes Outcomes, eventType client.EventType, delivery client.Delivery) {
	if last := outcomes.GetLast(); last.Type != eventType || last.Delivery != delivery {
		Failf("the outcomes are %v, expected %s with delivery %q last", outcomes, eventType, delivery)
	}
}
