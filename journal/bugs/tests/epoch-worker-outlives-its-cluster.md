# An epoch worker outlives its cluster

- **Found by** CI, once: `TestClientsWithstandEachFault/a_rename/Go` could not remove its cache directory, which was "not empty".
- **Cause.** A relay derives an epoch's files in a worker process. The worker has its own process group, for its priority, and exits when it reads the end of its input. `Cluster.Stop` and `cluster down` waited only for the relays, so a worker at niceness 10 could still create a file afterwards. With the cluster stopped during an epoch change on one core, the worker was still running in 1 of 32 runs.
- **Fix.** Every child of the launcher inherits a shared `flock` on `launcher/descendants.lock`, and passes it on to its own children. `Stop`, `cluster down` and the next `cluster up` wait for the exclusive lock, for at most 10 s. The same experiment then had 0 of 32.
- **Rejected.** `Pdeathsig` exists only on Linux, and only sends a signal: the worker can still be inside `open` when its relay has been reaped. A relay that somebody starts by hand lacks the lock, but `cluster down` ends that one with SIGTERM.
- **Elsewhere.** The browser tests killed Chromium's process group and waited only for its leader; they now wait for the end of a pipe that all its children hold. The scenarios ignore errors when they remove their directory. Three tests found a port by binding port 0 and closing it, so any outgoing connection could take it first; they now reserve one below the ephemeral range.
- **Test.** `TestNoChildOfARelayOutlivesItsCluster`. Without the fix, each of its three cases fails 5 of 5 runs.
- **Cost.** One open file in each relay of a test cluster.
