// Package delivery saves, sends, orders, deduplicates and stores the messages of the accounts that
// a relay hosts. docs/design/delivery.md describes the protocol and why it is correct.
//
// Engine is a state machine without I/O. Three invariants hold throughout it:
//
//  1. Durable state is in package state, and is a function of the log. A command validates, and then gives a record to
//     EventLog, which appends it and calls state.State.Apply in one step. A restart and a follower call the same Apply
//     on the records that they read. Engine.CheckReplay tests this.
//  2. All else is volatile: conversations, attempts, timers, flow control, early messages and watchers. Engine.Promote
//     derives it from the durable state, and assumes the worst of earlier runs: any pending message may have arrived.
//  3. Nothing that depends on a record leaves the relay before that record is committed: no 202, attempt, event or final
//     answer. The exception is an overdue failure notice, which is marked as provisional.
//
// # The path of a message
//
//	SENDER'S RELAY                                      RECIPIENT'S RELAY
//	Submit: sessions, packages send and admission
//	  | append and Apply "sent"; commit, which gives the 202
//	packages send and flow
//	  | grant
//	packages send and sealing  -----------------------> intake, packages receive and dedup
//	                                                      | append and Apply "message"; commit
//	package send  <------------------------------------ answer           eventReader: ReadEvents
//	  | append and Apply "delivered"; commit                               | Acknowledge: append and Apply
//	eventReader: ReadEvents                                              compactor trims the records
//
// # Packages
//
// Each uses only those below it, and owns its volatile state.
//
//	delivery  clients' calls, roles, replay, storage and compaction
//	hosting   adds, deletes, moves and salvages accounts
//	send      takes a message from its client to its outcome
//	receive   decides on arrivals and answers them
//	core      the environment that all share, and the log's only writer
//	state     all durable state
//
// # Parts of this package
//
//	sessions     authenticates requests                           sessions.go
//	eventReader  serves reads and acknowledgements                events.go
//	settings     changes tokens, devices, block lists and policy  token.go, device.go, blocklist.go, policy.go
//	transcripts  serves reads and deletions of histories          transcript_reader.go, transcript_deletion.go
//	keeper       packs and expires them                           transcript_keeper.go
//	intake       batches packets for prefetching                  intake.go
//	replayer     feeds the log to a Standby                       replay.go, role.go
//	storage      divides the log among the accounts               storage.go, reserve.go
//	compactor    bounds the log, the replay and the memory        compact.go
package delivery
