// Package state holds the durable state of a delivery engine: accounts, tokens, mailboxes, pairs, outgoing
// messages, their history, and the quotas that follow from them.
//
// The state is a function of the log. [State.Apply] is that function, for a live relay, which calls it on each
// record that it appends, and for a restart or a follower, which calls it on each record that it reads. Apply does no
// I/O, cannot fail, and makes no decision: a command has validated the change before it appended the record.
//
// These changes need no record. [Compare] checks that there is no other, and that each differs from a replay only as stated.
//
//   - Expiry. Idle pairs, fingerprints, old history and dead contents are dropped. A replay may restore them, which is
//     safe: each only lets the relay recognize a repetition, and none is a message or an event.
//   - Relocation. Compaction restates settings, pairs and history as they are, and notes their new positions. A follower
//     keeps the earlier ones, so it would only restate them again.
//   - A request creates an empty pair, which means the same as none, and marks one as used.
//   - The keys directory has the only copy of some accounts' credentials: see [State.SetListedCredentials].
//
// A busy relay keeps most of its history and pairs only in the log: see [Archive]. Records move them there and back, so a
// follower does the same. Apply cannot read, so a replay ends with [Archive.LoadIndexes].
//
// All fields are private. Slices that a method returns are read-only, and valid until the next Apply.
package state
