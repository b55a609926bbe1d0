// Package tokenmodel checks the rules by which package delivery voids tokens, in every state that three relays can
// reach within a budget of events. It has only tests.
//
// The invariant is that no relay accepts a token whose revocation any relay has confirmed. An account issues and
// revokes tokens, and is exported, imported from any earlier file, and redirected with or without force. A relay loses
// its log back to a backup, and any record of any lost tail turns up at any later time.
//
// It omits a loss that nothing detects, shards, supersession, and a token that is revoked while it is void at a second home.
package tokenmodel
