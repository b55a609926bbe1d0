// Package hosting decides which accounts a log serves, and carries their records to and from other logs.
// docs/design/moves.md describes the protocols.
//
//	AccountManager   adds and deletes accounts                    account_manager.go, home.go, credential_backfill.go
//	Mover            exports, imports and supersedes them         export.go, import.go, supersession.go
//	transitNotifier  gives the notices of exported accounts       transit.go, import_probe.go
//	transferAgent    sends records to an account's next home      transfer.go, transfer_queue.go, handover.go
//	Salvager         reports a data loss, and merges late tails   dataloss.go, late_tail.go, quarantine.go, package salvage
package hosting
