// Package model checks the rules by which package replica changes a membership and starts a run, in every
// state that a few relays can reach within a budget of events. It has only tests.
//
// A start calls recovery.Decide itself, and a mutation of its rules falsifies the evidence. The rules of a running owner
// are restated; each function names the one that it stands for. The invariant is that a run which begins has every record that any earlier run committed.
//
// The owner crashes, shuts down, loses power and is restored from any of its images, in any phase. A peer
// fences it at any time, and any frame can be lost. The calendar that bounds a term is arbitrary.
//
// In these respects the model allows more than package replica: one active relay confirms a membership,
// and a peer fences without a write quorum.
// It omits liveness, a second failed disk, suffixes, trimming, the records in a statement, eviction,
// two processes with one key, and restores with memory. A save is atomic, also with a marker, and a log is copied whole.
package model
