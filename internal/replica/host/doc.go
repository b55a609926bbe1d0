// Package host is the relay as replication sees it: its links, limits, counters, directories and machine.
// The owner of a log and the holder of other relays' logs share one Environment, and nothing else.
//
// Its invariants:
//
//   - The first error that any part reports with Fail stops all of them.
//   - A Stamp differs in every copy of its directory, and a volatile mark does not survive a reboot. Together they
//     show every rollback except a disk image with a reboot, and a restore with memory.
//   - One link serves both roles, and is held open for as long as either needs it.
package host
