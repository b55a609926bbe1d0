// Package protocol defines the frames between the owner of a log and the relays that it names, and the values in them.
// It has no state and does no I/O.
//
// Its invariants:
//
//   - A run only appends. So two logs with a record of the same Term at the same position are equal up to there,
//     and their Histories alone show where they part.
//   - Versions order the memberships of one owner, and a relay never replaces a stored one by an earlier one.
//   - A Read function fails its reader for a value that is out of range, so handlers need not check ranges again.
//
// Several of these encodings are also stored, in memberships and in the holder's registers. Those must stay readable.
package protocol
