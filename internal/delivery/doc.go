// Package delivery saves, sends, orders, deduplicates and stores the messages of the accounts that
// a relay hosts. docs/delivery.md describes the protocol and why it is correct.
//
// Engine is a state machine without I/O. Two rules hold throughout it:
//
//   - Every durable change is applied in memory at the moment its record is appended to the log,
//     so the state always corresponds to the log's end, and Recover rebuilds it from any prefix.
//   - Nothing that depends on a record leaves the relay before that record is committed: no
//     confirmation, event or final answer. The two exceptions are the attempts to deliver a new
//     message and overdue failure notices.
//
// A message passes through these files in order: submit.go, outbox.go, conversation.go and
// transmit.go at the sender; receive.go, accept.go, commit.go and reply.go at the recipient; and
// answer.go and outcome.go at the sender again.
package delivery
