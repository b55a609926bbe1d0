// Package delivery saves, sends, orders, deduplicates and stores the messages of the accounts that
// a relay hosts. docs/design/delivery.md describes the protocol and why it is correct.
//
// Engine is a state machine without I/O. Three invariants hold throughout it:
//
//  1. Durable state is in package state, and is a function of the log. A command validates, and then gives a record to
//     eventLog, which appends it and calls state.State.Apply in one step. A restart and a follower call the same Apply
//     on the records that they read. Engine.CheckReplay tests this.
//  2. All else is volatile: conversations, attempts, timers, flow control, early messages and watchers. Engine.Promote
//     derives it from the durable state, and assumes the worst of earlier runs: any pending message may have arrived.
//  3. Nothing that depends on a record leaves the relay before that record is committed: no confirmation, attempt,
//     event or final answer. The one exception is an overdue failure notice, which is marked as provisional.
//
// # The path of a message
//
//	SENDER'S RELAY                                      RECIPIENT'S RELAY
//	Submit: sessions, submitter, package admission
//	  | append and Apply "sent"; commit; 202
//	scheduler, package flow
//	  | grant
//	dispatcher, transmitter, package sealing  --------> intake, packages receive and dedup
//	                                                      | append and Apply "message"; commit
//	dispatcher  <-------------------------------------- answer           eventReader: ReadEvents
//	  | outbox: append and Apply "delivered"; commit                       | Acknowledge: append and Apply
//	eventReader: ReadEvents                                              compactor trims the records
//
// # Parts
//
// Each part owns its volatile state. Sending:
//
//	submitter    validates, admits and saves a client's message   submit.go, submitqueue.go, repetition.go, retry.go
//	dispatcher   acts on timers, grants and answers               dispatch.go, answer.go, formerkey.go
//	transmitter  seals requests and opens replies                 transmit.go, keybinding.go, path.go
//	outbox       records outcomes                                 outbox.go, outcome.go, deadline.go, settlement.go
//	scheduler    owns the conversations, and detects loss         scheduler.go, conversation.go, retransmit.go
//
// Receiving:
//
//	intake       batches packets for the prefetcher               intake.go, prefetch.go
//	receiverHost connects package receive, which decides and answers  receiving.go
//
// Clients:
//
//	sessions     authenticates requests                           sessions.go
//	eventReader  serves reads and acknowledgements                events.go
//	settings     changes tokens, devices, block lists and policy  token.go, device.go, blocklist.go, policy.go
//
// Accounts, moves and salvage:
//
//	AccountManager   adds and deletes accounts                    hosting.go, home.go, credential_backfill.go
//	Mover            exports, imports and supersedes them         export.go, import.go, supersession.go
//	transitNotifier  gives the notices of exported accounts       transit.go
//	transferAgent    sends records to an account's next home      transfer.go, transfer_queue.go, handover.go
//	Salvager         reports a data loss, and merges late tails   dataloss.go, late_tail.go, quarantine.go, package salvage
//
// The log:
//
//	eventLog     is its only writer, and tracks commits           eventlog.go, commit.go
//	replayer     feeds it to a Standby                            replay.go, role.go
//	storage      divides it among the accounts                    storage.go, reserve.go
//	compactor    reclaims its start                               compact.go, snapshot.go
package delivery
