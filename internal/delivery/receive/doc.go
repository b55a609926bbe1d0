// Package receive is the recipient's half of the delivery protocol. It opens requests, accepts each message once and in
// its sender's order, and answers.
//
// Its durable state is the pairs and mailboxes of package state, which it changes by giving records to its Host. What it
// owns is volatile, and senders repeat whatever a restart loses of it: requests that wait for a key agreement, messages
// that wait for their predecessors, and answers that wait for a commit.
//
// A final answer leaves only once every urgent record before it is committed, so no restart can contradict it.
package receive
