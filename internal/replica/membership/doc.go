// Package membership decides which relays hold a log and witness its membership, and whose acknowledgements count.
//
//	Membership  the value that the keys directory and the named relays store
//	Roster      the one in effect, and the links and sessions with its relays
//	Confirmer   has enough named relays store each new one
//	Placer      chooses the next one, and derives the commit.Plan
//
// It does no disk I/O. Its user saves what the Placer returns, between Roster.BeginSave and Roster.FinishSave.
//
// Its invariants:
//
//   - The primary, with its base if it has one, holds every committed record. Another member replaces it only after
//     acknowledging them all, and while that change is being saved, commits need both.
//   - Every earlier membership leads to the primary. A relay that a membership adds is a newcomer until established
//     relays have confirmed that membership, and only an established relay becomes the primary.
//   - A relay's acknowledgements count only under the secret that a confirmed membership names. So its statement
//     covers all that it ever did under that secret.
//   - With an absence tolerance of t, a confirmation needs t+1 relays, and until then commits need every primary since
//     the last one. So a start may go on without any t named relays other than the primary.
//
// Everything else here, such as the cost of a peer, affects only speed and availability.
package membership
