# A restart kept unsent automatic retries bound to a lost key

- **Found by** an independent test of [key bindings](restart-drops-untransmitted-auto-retries.md).
- **Symptom.** A sender restarted cleanly while a backlog drained, and its recipient was created again. 256 and 382 of 600 messages with `auto_retry` ended as `forgotten`, although nearly none had left.
- **Cause.** A replayed or imported binding counts as a transmission, and neither a shutdown nor an export unbound anything.
- **Fix.** A shutdown stops binding, unbinds what has not left, and waits until that and the receipts of the rest are committed. An export lists untransmitted messages as unbound. In 8 runs none was `forgotten`.
- **What failed.** Without the wait for the receipts' commit, 2 to 62 still were.
- **Cost.** A shutdown with such messages takes a round trip and a commit longer, and at most 5 s.
- **Limit.** After a crash, or a shutdown on a full disk, the log does not say which bound messages left. No record can, since a transmission follows its record. They count as in flight.
- **Test.** `meshtest/timing.TestShutdownUnbindsTheBacklogFromTheRecipientsKey` and `TestMessagesBoundInAdvanceAreUnboundWhenTheirSenderStops`.
