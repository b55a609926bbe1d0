// Package replica makes a relay's log survive the loss or rollback of any one disk.
//
// The owner of a log streams it, encrypted, to the members of its replica set. A record is committed once it is
// synced locally and on the primary member. The membership, which names the primary, is a register beside the
// relay's keys. Safety rests on three invariants, each of which one package keeps:
//
//  1. The primary holds every committed record, and every earlier membership leads to it (membership, commit).
//  2. A run appends only after it has every record that earlier runs committed, or its operator has accepted
//     the loss (recovery).
//  3. A replica reports its copy complete only if it still has all that it acknowledged (holder).
//
// This package connects them. It owns the phase of a run, the register, and the two cases in which a replica has
// records that the log lacks: a late tail, and a second branch after a restore with memory.
//
//	                   Replicator
//	             ┌─────────┴──────────┐
//	           owner            holder.Service     other relays' logs
//	  ┌──────────┼─────────────┐
//	startup   membership     commit                the own log
//	  │       Roster, Placer ─ Plan ─> Pipeline
//	recovery.Decide
//
// All of them share protocol (frames and their values), sealedlog (encrypted entries) and host (links, limits and
// directories). Package model checks the rules in every state of a small network.
// docs/design/durability.md has the fault model and the full argument.
package replica
