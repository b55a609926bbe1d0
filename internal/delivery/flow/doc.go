// Package flow decides which request a relay sends next, and when a request counts as lost. It knows
// nothing about messages: the caller says which flows have a request, and what became of each.
//
// Work waits at its origin, in one of two lanes of the recipient's home:
//
//	           urgent ────> the home's credit ──────────────────────────┐
//	Enqueue ─<                                                          >─> Next
//	           scheduled ─> the home's window ─> the relay's window ────┘
//
// Urgent requests are new messages, their first repairs and the short backlog that they cannot overtake. Credit is
// unlimited until the home's answers report a queue: see credit.go. All other requests are scheduled: backlogs, bulk
// senders, late probes and cancel requests. When many relays return at once, those are minutes of the whole network's
// traffic, so they yield to any queue on their path.
//
// A destination that is not StateOpen is in neither lane. It sends one request, a probe, whenever its backoff has
// passed. The first answer from a home that was down opens all of its destinations.
//
// docs/design/flow-control.md has the model behind each constant.
package flow
