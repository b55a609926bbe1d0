// Package accounts decides which shard of a relay hosts each account, and runs every command that creates, changes,
// moves or removes one. The shards' logs are the authority. The Placement is their index in memory, and the Store their
// index and backup on disk; both are reconciled with the logs after each start.
//
// A Coordinator is a state machine: it does no I/O, reads no clock and has no concurrency. Package relay drives it in
// real time, and package sim in virtual time. A command is a sequence of commits on several shards, so it is written as
// a sequential function and run as a Task: a coroutine that only Advance resumes, one at a time and in a fixed order.
//
//	command ──> Task ──> begins the account's operation ──> appends on a Shard ──> waits for the commit ──> Store
//	                     (at most one for each account)      (other accounts' tasks run, and share that commit)
//
// Any state may change while a task waits, which is in every call that takes its *Task. An operation excludes
// only the other operations on the same account.
//
// No operation has a durable state of its own. Each orders its records so that a crash after any of them leaves the
// account on one shard, and the next start finishes or discards the rest.
package accounts
