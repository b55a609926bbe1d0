// Package rawio provides a timer, TCP connections and system queries that wake one thread and no other.
//
// In an idle Go process, every ordinary system call and every runtime timer also wakes the
// runtime's monitor thread, which then polls until the process is idle again. On a relay that
// handles a few messages a second, that costs more than the messages. On Linux they use
// non-blocking raw system calls and the network poller instead; elsewhere they are the standard
// ones. journal/relay-runtime.md has the measurements.
package rawio
