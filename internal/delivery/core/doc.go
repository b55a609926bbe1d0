// Package core holds what all parts of a delivery engine share: the Environment, an Account's volatile state, and the
// EventLog, which is the only writer of the log and tracks what waits for a commit. It knows none of those parts.
package core
