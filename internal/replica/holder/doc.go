// Package holder is a relay's service to other relays: it holds copies of their logs, and stores their memberships
// as a witness. It trusts an owner, whom the link authenticates, with that owner's data only.
//
// Its invariants:
//
//   - A report or an acknowledgement describes synced state only.
//   - A copy is reported as complete only if it has all that was ever acknowledged. One that is new, damaged or
//     restored stays incomplete until its owner has refilled it.
//   - Once it stores a membership of a term, it accepts no frame of an earlier one.
//   - It reports a membership only after the keys directory has a mark of its version, so it can say what a lost
//     data directory held. It says so too if it may have evicted a membership.
//   - It issues a statement only for a secret that it will never give again.
//   - It never waits for the relay's own log, so relays that restart together cannot wait for each other.
package holder
