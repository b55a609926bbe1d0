// Package recovery decides when a start has every record that earlier runs committed, and where to fetch the rest.
//
// Decide maps Evidence to an Action. It has no state, clock or I/O, so package replica and its model call the same function.
//
// A start has two phases. Discovery reads the named relays' reports, and follows the newest membership. Fencing gives
// them the run's term, after which they acknowledge nothing for an earlier run, and then compares the logs.
//
// The invariant: Action.Loss is LossNone only if, within the fault model, the log that the start ends with has every
// committed record. What that needs depends on what the directories prove:
//
//	KeysCurrent, no data problem   nothing: the local log has them all
//	KeysUnverified or KeysStale    an answer or a statement from each named relay; or the primary's, and those of all
//	                               but the absence tolerance of the others
//	KeysStale, or a data problem   also the primary's complete copy, and a copy that reaches the commit marks
//
// After a clean shutdown, a read quorum makes unverified keys current. A start after a reboot or a shutdown also
// gives its term to a write quorum, so that every later read quorum shows it.
package recovery
