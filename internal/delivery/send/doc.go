// Package send takes a message from its client to its outcome. Sender is its only entry point. All of its state is
// volatile: a promotion derives it from the pending and failed messages of package state.
//
//	submitter    validates, admits and saves a client's message   submit.go, submission.go, submitqueue.go, repetition.go, retry.go
//	dispatcher   acts on timers, grants and answers               dispatch.go, answer.go, formerkey.go
//	transmitter  seals requests and opens replies                 transmit.go, keybinding.go, path.go
//	outbox       records outcomes                                 outbox.go, outcome.go, status.go, deadline.go, settlement.go
//	scheduler    owns the conversations, and detects loss         scheduler.go, conversation.go, retransmit.go
//
// Each of these uses only those below it.
package send
