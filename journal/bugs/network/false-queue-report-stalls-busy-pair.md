# False queue reports stalled busy pairs

**Found by** `TestDroppingRelayIsRoutedAroundWithoutShortcuts`, when an unrelated change shifted the simulator's schedule. Without that change, its case "queue report" failed
6 of 24 seeds: p99 was up to 7.1 s against a limit of 2 s, and one seed had 41 refused sends.

**Cause.** A report that a request is queued triples the timeout, because a copy would only join the queue. For those 1.8 s or more, a busy pair sent every new message
to the relay that had made the report, and learnt nothing. Only then did it try other paths, one every 250 ms.

**Fix.** Once 8 messages of a conversation are unanswered and the usual timeout has passed, up to 16 new messages each take a new path. They are no copies, so a true queue does not grow.
All 24 seeds pass, with a p99 of at most 1.3 s.

**Cost.** Up to 16 messages for a stalled destination take more hops. The simulated tests of overload keep their limits; the largest change in redundant copies was from 306 to 362 of 9,828 messages.

**Not changed.** The slowest messages, at 30 to 75 s, are alone in their conversations. Each of their probes is a copy, and a path that meets the hostile relay again looks like a true queue,
so they stay up to 12.5 s apart. That interval [protects an overloaded recipient](../../queue-reports.md), and the threat model lets a hostile relay delay messages.

**Test.** `TestFalseQueueReportsDoNotStallBusyPairs` has three of the seeds that failed.
