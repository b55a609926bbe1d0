// Package tentativemodel checks the rules by which a message is forwarded and logged before its sender's commit, in
// every state that one pair can reach within a budget of events. It has only tests.
//
// Both relays crash, and one disk fails: the recipient's is restored from its replica, or the sender's is restored from
// its replica or from a memory snapshot, which reuses sequence numbers. Any packet is lost, repeated or delayed, and the
// recipient's timeout fires at any time. The invariants are:
//
//   - No message is shown that its sender's log has lost.
//   - A mailbox shows each message once and in its sender's order, and only ever appends to what it has shown.
//   - A receipt is final.
//   - The retry of a saved message that is not in the mailbox is not barred.
//
// It omits refusals, cancellations, moves, and a rollback that a start does not detect.
package tentativemodel
