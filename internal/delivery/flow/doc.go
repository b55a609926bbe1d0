// Package flow decides which request a relay sends next, and when a request counts as lost. It knows
// nothing about messages: the caller says which flows have a request, and what became of each.
//
// A request takes one of two routes:
//
//	           urgent
//	Enqueue ─┬────────────────────────────────────────────────────────────────┬─> Next
//	         └─> destination's queue ─> its window ─> relay's queue ─> window ─┘
//	           scheduled
//
// Urgent requests are new messages and their first repairs. Most senders send too rarely to learn
// anything about a path, so a window could only delay them, and package admission bounds their number.
// All other requests are scheduled: backlogs, bulk senders, late probes and cancel requests. When many
// relays return at once, those are minutes of the whole network's traffic.
//
// Of those, the backlog that a new message waits behind goes first, and a congested recipient may defer the rest: see backlog.go.
//
// A destination that is not StateOpen has no window and no urgent route. It sends one request, a
// probe, whenever its backoff has passed.
//
// docs/design/flow-control.md has the model behind each constant.
package flow
