// Package model checks the rules of package group by exhaustive search. It has only tests.
//
// The model is Raft with joint consensus, in which a configuration takes effect once a member knows
// that it is committed, as in go.etcd.io/raft. One member's disk can be emptied or rolled back any
// number of times: to any prefix of any member's log, with any earlier term and no vote.
//
// A request is handled and its response recorded in one step, and the requester acts on its responses
// in a later step. That covers loss, partitions, delayed responses, and requests that are delayed
// while their sender keeps its role. One further request can be delayed across its sender's rollback.
//
// The model omits time, pre-votes, leadership transfer and writes in progress, which the simulation in
// package group covers. Each rule has a mutation, and the search must find a counterexample to it.
//
//	go test ./internal/group/model -v          # default bounds
//	go test ./internal/group/model -v -large   # larger bounds
package model
