// Package delivery saves, sends, orders, deduplicates and stores the messages of the accounts that
// a relay hosts. docs/design/delivery.md describes the protocol and why it is correct.
//
// Engine is a state machine without I/O. Two rules hold throughout it:
//
//   - Every durable change is applied in memory at the moment its record is appended to the log,
//     so the state always corresponds to the log's end, and Promote rebuilds it from any prefix.
//   - Nothing that depends on a record leaves the relay before that record is committed: no
//     confirmation, event or final answer. The two exceptions are the attempts to deliver a new
//     message and overdue failure notices.
//
// The sending side has five parts, each of which owns its state and uses only those below it:
//
//	submitter    validates, admits and saves a client's message   submit.go, submitqueue.go, retry.go
//	dispatcher   acts on timers, grants and answers               dispatch.go, answer.go, formerkey.go
//	transmitter  seals requests and opens replies                 transmit.go
//	outbox       indexes messages and records their outcomes      outbox.go, outcome.go, expiry.go, settlement.go
//	scheduler    owns the conversations, and detects loss         scheduler.go, conversation.go, retransmit.go
//
// The scheduler leaves the decision to send to package flow, and the decision to refuse to package admission.
//
// The storage side builds on it, in the same way:
//
//	transit      gives the failure notices of exported accounts     transit.go
//	forwarder    sends stranded records to an account's next home   forwarder.go, stranded.go, handover.go
//	lossHandler  reports a data loss, and absorbs a late log tail   dataloss.go, void_token.go, late_tail.go
//	quarantine   keeps a late tail's changes for the operator     quarantine.go
//	mover        exports, imports and supersedes accounts           export.go, import.go, supersession.go
//	replayer     rebuilds state from records                        recover.go, deadline.go
//	hosting      adds and deletes accounts                          hosting.go
//	eventReader  serves reads and acknowledgements                  events.go
//	settings     changes tokens, devices, block lists and policy    token.go, device.go, blocklist.go, policy.go
//	sessions     authenticates requests                             sessions.go
//	receiver     opens requests and decides on their messages       receive.go, accept.go, early.go
//	replier      sends answers once they are committed              reply.go
//	storage      divides the log among the accounts                 storage.go
//	compactor    reclaims the start of the log                      compact.go, snapshot.go
//
// Both sides write through eventLog. Packets reach them in batches through intake, and prefetcher loads the state
// that a batch needs.
package delivery
