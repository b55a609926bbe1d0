// Package tokenmodel checks what package delivery does after a data loss, in every state that can be reached within a
// budget of events. It has only tests, which also show that each rule is needed.
//
// In the first model no relay accepts a token whose revocation any relay has confirmed. An account issues and revokes
// tokens, and is exported among three relays, imported from any earlier file, and redirected with or without force. A
// relay loses its log back to a backup, and any record of any lost tail turns up at any later time. It omits a loss that
// nothing detects, shards, supersession, and a token that is revoked while it is void at a second home.
//
// In the second a late message never joins the messages or tokens of an earlier creation, and none is removed that
// nothing has deleted. The lost tail deletes and creates the account up to twice. The account then moves and returns,
// while any prefix of the tail turns up, and transfers are repeated. It omits a second loss, and rotated keys.
//
// In the third each of three losses hides a creation, and their tails return in any order. The mailbox has messages only
// of the latest known creation, and the quarantine has all others. It omits moves.
package tokenmodel
