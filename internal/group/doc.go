// Package group replicates one shard's log among an operator's machines, on go.etcd.io/raft.
// docs/design/group-log.md has the model, the invariants and the formats.
//
// A [Member] is a state machine without I/O, clock or goroutines. Its driver passes it frames with
// [Member.Receive], and calls [Member.Advance] once [Member.Deadline] has passed. The same seed and
// inputs give the same outputs. A [Log] is the view through which a delivery engine replays the
// committed records on a follower, and appends once its member leads.
//
// The library supplies elections, replication and joint consensus. This package adds:
//
//   - storage.go: an append-only, encrypted file of entries and checkpoints, and the positions of records
//   - rejoin.go: the rule that keeps Raft safe when a disk is emptied or rolled back
//   - election.go, transfer.go: all timers, because the library's are not seeded
//   - membership.go: the steps from one set of voters to another
//   - recovery.go: an operator's way out of a lost majority
//
// Frames may be lost, duplicated, delayed and reordered. The link must authenticate and encrypt them,
// and keep those of different shards apart. Members are trusted to follow the protocol.
package group
